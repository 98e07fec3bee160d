#include "index/cold/row_page.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace kestrel::cold {
namespace {

std::size_t get_edge_offset(const RowFormat& format, std::size_t block_slot) {
  return kRowsPerPage * format.row_bytes + block_slot * format.max_edge_count * sizeof(Edge);
}

}  // namespace

RowFormat RowFormat::create(const RowFields& minima, const RowFields& maxima) {
  RowFormat format{.minima = minima};
  for (std::size_t field = 0; field < kRowFieldCount; ++field) {
    format.field_bytes[field] = (std::bit_width((maxima[field] - minima[field]) | 1) + 7) / 8;
    format.row_bytes += format.field_bytes[field];
  }
  const std::size_t edge_bytes = sizeof(RowPage::packed_bytes) - get_edge_offset(format, 0);
  format.max_edge_count = std::min(kMaxEdgeCount, edge_bytes / sizeof(Edge) / kBlocksPerPage);
  return format;
}

void RowFormat::write_fields(const RowFields& fields, std::size_t row_slot, RowPage& page) const {
  std::uint8_t* output = &page.packed_bytes[row_slot * row_bytes];
  for (std::size_t field = 0; field < kRowFieldCount; output += field_bytes[field++]) {
    const std::uint64_t difference = fields[field] - minima[field];
    std::memcpy(output, &difference, field_bytes[field]);
  }
}

RowFields RowFormat::read_fields(const RowPage& page, std::size_t row_slot) const {
  const std::uint8_t* input = &page.packed_bytes[row_slot * row_bytes];
  RowFields fields = minima;
  for (std::size_t field = 0; field < kRowFieldCount; input += field_bytes[field++]) {
    std::uint64_t word = 0;
    std::memcpy(&word, input,
                sizeof(word));  // Edges follow the last field, so this stays in bounds.
    fields[field] += word & (~0ULL >> (64 - 8 * field_bytes[field]));
  }
  return fields;
}

void RowFormat::append_edge(std::uint32_t block_index, std::size_t block_slot,
                            RowPage& page) const {
  const std::size_t offset =
      get_edge_offset(*this, block_slot) + page.edge_counts[block_slot]++ * sizeof(Edge);
  std::memcpy(&page.packed_bytes[offset], &block_index, sizeof(Edge));
}

std::span<const Edge> RowFormat::get_edges(const RowPage& page, std::size_t block_slot) const {
  return {reinterpret_cast<const Edge*>(&page.packed_bytes[get_edge_offset(*this, block_slot)]),
          page.edge_counts[block_slot]};
}

}  // namespace kestrel::cold
