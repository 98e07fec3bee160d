// A sorted multimap from 64-bit keys to row indexes. The entries stay on disk; memory holds the
// first key of each page and an optional Bloom filter.
#pragma once

#include <span>
#include <vector>

#include "base/bloom_filter.h"
#include "index/cold/format/page_reader.h"

namespace kestrel::cold {

struct LookupEntry {
  std::uint64_t key;
  std::uint32_t row_index;
};

// Both ends are inclusive.
struct KeyRange {
  std::uint64_t min_key;
  std::uint64_t max_key;
};

// The resident part of a table.
struct LookupIndex {
  using FilterBlock = BloomBlock;

  simd::HugeArray<std::uint64_t> first_keys;
  // May be empty.
  simd::HugeArray<FilterBlock> filter;
};

// Encodes `entries`, which must be sorted by key. Fills `index` and returns the pages, whose
// checksums are not set. With 0 filter bits per key there is no filter.
std::vector<LookupPage> encode_lookup_table(std::span<const LookupEntry> entries,
                                            std::size_t filter_bits_per_key, LookupIndex& index);

// A thread-safe view that borrows `source` and `index`.
class LookupTable {
 public:
  LookupTable(const PageFile& source, std::uint32_t first_page, const LookupIndex& index)
      : source_(source), first_page_(first_page), index_(index) {}

  // Returns the pages that find_entries reads. Both ends of `ranges` must be in ascending order.
  std::vector<std::uint32_t> select_pages(std::span<const KeyRange> ranges) const;
  // Returns the entries within `ranges` in stored order. Blocks on batched reads.
  Result<std::vector<LookupEntry>> find_entries(std::span<const KeyRange> ranges) const;
  // The same within some of the pages that select_pages returns.
  Result<std::vector<LookupEntry>> find_entries(std::span<const KeyRange> ranges,
                                                std::span<const std::uint32_t> page_indexes) const;
  // Never false for a stored key. Reads no page.
  bool may_contain(std::uint64_t key) const;

 private:
  const PageFile& source_;
  std::uint32_t first_page_;
  const LookupIndex& index_;
};

}  // namespace kestrel::cold
