// What a search knows of each row without a read, packed into as few bits as the segment needs.
#pragma once

#include <cstdint>
#include <cstring>

#include "index/simd/huge_array.h"

namespace kestrel::cold {

struct RowTag {
  // The owners of a segment are its merchants, then its large products. A padding row has the
  // owner count.
  std::uint32_t owner_index;
  std::uint32_t category_index;
  std::uint32_t time_bucket;  // The number of time bounds <= the upload time.
  bool has_older_copy;        // Another row has the same vector and is older.
  bool continues_product;     // The preceding row is a graph row of the same product.
};

// The fields of a tag follow each other from its lowest bit, the flags last. Stored as is.
struct TagFormat {
  std::uint32_t count_bits() const { return owner_bits + category_bits + time_bits + 2; }

  // The result has room for a whole word at the last tag.
  simd::HugeArray<std::uint8_t> allocate_tags(std::size_t row_count) const {
    return simd::HugeArray<std::uint8_t>(row_count * count_bits() / 8 + sizeof(std::uint64_t));
  }
  std::size_t get_byte_offset(std::size_t row_index) const { return row_index * count_bits() / 8; }

  RowTag read_tag(const std::uint8_t* tags, std::size_t row_index) const {
    std::uint64_t word = 0;
    std::memcpy(&word, tags + get_byte_offset(row_index), sizeof(word));
    word >>= row_index * count_bits() % 8;
    const auto take_bits = [&](unsigned bit_count) {
      const std::uint32_t value = word & ((1U << bit_count) - 1);
      word >>= bit_count;
      return value;
    };
    return {take_bits(owner_bits), take_bits(category_bits), take_bits(time_bits),
            take_bits(1) != 0, take_bits(1) != 0};
  }

  // Requires that the row's bits are 0. Also rewrites the following bytes, so it is not
  // thread-safe.
  void write_tag(const RowTag& tag, std::size_t row_index, std::uint8_t* tags) const {
    std::uint64_t value = (tag.continues_product ? 2 : 0) | (tag.has_older_copy ? 1 : 0);
    value = value << time_bits | tag.time_bucket;
    value = value << category_bits | tag.category_index;
    value = value << owner_bits | tag.owner_index;
    std::uint64_t word = 0;
    std::memcpy(&word, tags + get_byte_offset(row_index), sizeof(word));
    word |= value << (row_index * count_bits() % 8);
    std::memcpy(tags + get_byte_offset(row_index), &word, sizeof(word));
  }

  std::uint8_t owner_bits;
  std::uint8_t category_bits;
  std::uint8_t time_bits;
};

}  // namespace kestrel::cold
