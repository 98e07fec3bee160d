#include "index/cold/format/lookup_table.h"

#include <algorithm>

#include "index/cold/format/arrays.h"

namespace kestrel::cold {
namespace {

constexpr int kKeyCodeBits = 4;
constexpr std::uint64_t kLongKeyCode = (1 << kKeyCodeBits) - 1;
constexpr std::size_t kMaxEntryBytes = 6 + 10;

simd::HugeArray<LookupIndex::FilterBlock> build_filter(std::span<const LookupEntry> entries,
                                                       std::size_t bits_per_key) {
  std::size_t key_count = 0;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    key_count += index == 0 || entries[index].key != entries[index - 1].key;
  }
  simd::HugeArray<LookupIndex::FilterBlock> filter(
      divide_rounding_up(key_count * bits_per_key, 8 * sizeof(LookupIndex::FilterBlock)));
  for (const LookupEntry& entry : entries) {
    const BloomProbe probe(entry.key);
    probe.set_bits(filter[probe.get_block_index(filter.size())]);
  }
  return filter;
}

// The photos of a product have consecutive rows and nearly equal keys, so most entries take 1 byte.
void encode_entry(const LookupEntry& previous, const LookupEntry& entry, std::uint8_t*& output) {
  const std::uint64_t key_difference = entry.key - previous.key;
  const std::uint64_t row_code =
      entry.row_index == previous.row_index + 1 ? 0 : entry.row_index + 1;
  write_varint(row_code << kKeyCodeBits | std::min(key_difference, kLongKeyCode), output);
  if (key_difference >= kLongKeyCode) write_varint(key_difference, output);
}

// Replaces `entry` with its successor.
void decode_entry(const std::uint8_t*& input, LookupEntry& entry) {
  const std::uint64_t codes = read_varint(input);
  const std::uint64_t key_code = codes & kLongKeyCode;
  const std::uint32_t row_code = codes >> kKeyCodeBits;
  entry.key += key_code == kLongKeyCode ? read_varint(input) : key_code;
  entry.row_index = row_code == 0 ? entry.row_index + 1 : row_code - 1;
}

}  // namespace

std::vector<LookupPage> encode_lookup_table(std::span<const LookupEntry> entries,
                                            std::size_t filter_bits_per_key, LookupIndex& index) {
  std::vector<LookupPage> pages;
  std::vector<std::uint64_t> first_keys;
  for (auto entry = entries.begin(); entry != entries.end();) {
    LookupPage& page = pages.emplace_back();
    LookupEntry previous{.key = first_keys.emplace_back(entry->key)};
    std::uint8_t* output = page.entries.data();
    const std::uint8_t* const last_output = output + page.entries.size() - kMaxEntryBytes;
    for (; entry != entries.end() && output <= last_output; ++entry, ++page.entry_count) {
      encode_entry(previous, *entry, output);
      previous = *entry;
    }
  }
  index.first_keys = copy_to_huge_array(first_keys);
  if (filter_bits_per_key > 0) index.filter = build_filter(entries, filter_bits_per_key);
  return pages;
}

bool LookupTable::may_contain(std::uint64_t key) const {
  if (index_.filter.size() == 0) return true;
  const BloomProbe probe(key);
  return probe.test_bits(index_.filter[probe.get_block_index(index_.filter.size())]);
}

std::vector<std::uint32_t> LookupTable::select_pages(std::span<const KeyRange> ranges) const {
  const auto& first_keys = index_.first_keys;
  std::vector<std::uint32_t> page_indexes;
  std::ptrdiff_t page = 0;
  for (const auto& [min_key, max_key] : ranges) {
    if (min_key == max_key && !may_contain(min_key)) continue;
    // The entries of a key may start on the page before the first one that begins with it.
    page = std::max(page, std::ranges::lower_bound(first_keys, min_key) - first_keys.begin() - 1);
    const std::ptrdiff_t end = std::ranges::upper_bound(first_keys, max_key) - first_keys.begin();
    for (; page < end; ++page) page_indexes.push_back(first_page_ + page);
  }
  return page_indexes;
}

Result<std::vector<LookupEntry>> LookupTable::find_entries(std::span<const KeyRange> ranges) const {
  return find_entries(ranges, select_pages(ranges));
}

Result<std::vector<LookupEntry>> LookupTable::find_entries(
    std::span<const KeyRange> ranges, std::span<const std::uint32_t> page_indexes) const {
  std::vector<LookupEntry> entries;
  auto range = ranges.begin();
  const auto collect_entries = [&](std::size_t index, const LookupPage& page) {
    LookupEntry entry{.key = index_.first_keys[page_indexes[index] - first_page_]};
    const std::uint8_t* input = page.entries.data();
    for (std::uint32_t count = 0; count < page.entry_count; ++count) {
      decode_entry(input, entry);
      while (range != ranges.end() && range->max_key < entry.key) ++range;
      if (range == ranges.end()) return;
      if (entry.key >= range->min_key) entries.push_back(entry);
    }
  };
  RETURN_IF_ERROR(visit_pages<LookupPage>(source_, page_indexes, collect_entries));
  return entries;
}

}  // namespace kestrel::cold
