#include "index/cold/format/row_page.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "index/simd/residual_codes.h"

namespace kestrel::cold {
namespace {

// This leaves 13 to 48 edges per block, depending on the fields. 20 rows would leave more, but
// they gain little.
constexpr std::uint8_t kHalfRowsPerPage = 24;
constexpr std::size_t kMaxEdgeCount = 48;

struct TenBitPage {
  std::array<std::uint8_t, 1536> fields_and_edges;
  std::array<simd::Refinement, kMaxRowsPerPage> refinements;
  std::array<simd::Int8Vector, kMaxRowsPerPage> codes;
};
static_assert(sizeof(TenBitPage) == kPageBytes);

std::size_t get_edge_offset(const RowFormat& format, std::size_t block_slot) {
  return format.rows_per_page * format.row_bytes +
         block_slot * format.max_edge_count * sizeof(Edge);
}

std::size_t get_vector_offset(const RowFormat& format, std::size_t row_slot) {
  return sizeof(RowPage::packed_bytes) - (format.rows_per_page - row_slot) * sizeof(HalfVector);
}

}  // namespace

RowFormat RowFormat::create(const RowFields& minima, const RowFields& maxima) {
  RowFormat format{.minima = minima, .rows_per_page = kHalfRowsPerPage};
  for (std::size_t field = 0; field < kRowFieldCount; ++field) {
    format.field_bytes[field] = (std::bit_width((maxima[field] - minima[field]) | 1) + 7) / 8;
    format.row_bytes += format.field_bytes[field];
  }
  const std::size_t edge_bytes = get_vector_offset(format, 0) - get_edge_offset(format, 0);
  format.max_edge_count =
      std::min(kMaxEdgeCount, edge_bytes / sizeof(Edge) / format.get_blocks_per_page());
  return format;
}

void RowFormat::write_row(const RowFields& fields, const HalfVector& vector, std::size_t row_slot,
                          RowPage& page) const {
  std::memcpy(&page.packed_bytes[get_vector_offset(*this, row_slot)], &vector, sizeof(vector));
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
    // Edges follow the last field, so this stays in bounds.
    std::memcpy(&word, input, sizeof(word));
    fields[field] += word & (~0ULL >> (64 - 8 * field_bytes[field]));
  }
  return fields;
}

HalfVector RowFormat::read_vector(const RowPage& page, std::size_t row_slot) const {
  if (vector_encoding == VectorEncoding::kTenBits) {
    return simd::dequantize_fine_vector(read_fine_vector(page, row_slot));
  }
  HalfVector vector;
  std::memcpy(&vector, &page.packed_bytes[get_vector_offset(*this, row_slot)], sizeof(vector));
  return vector;
}

void RowFormat::multiply_vectors(const RowPage& page, const Vector& query, float* products) const {
  if (vector_encoding == VectorEncoding::kHalf) {
    return simd::multiply_half_vectors(query, &page.packed_bytes[get_vector_offset(*this, 0)],
                                       rows_per_page, products);
  }
  for (std::size_t slot = 0; slot < rows_per_page; ++slot) {
    products[slot] = compute_dot_product(query, decode_half_vector(read_vector(page, slot)));
  }
}

simd::FineVector RowFormat::read_fine_vector(const RowPage& page, std::size_t row_slot) const {
  if (vector_encoding == VectorEncoding::kHalf) {
    return simd::quantize_finely(read_vector(page, row_slot));
  }
  const auto& rows = reinterpret_cast<const TenBitPage&>(page);
  return simd::combine_codes(rows.codes[row_slot], rows.refinements[row_slot]);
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
