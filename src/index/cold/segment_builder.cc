#include "index/cold/segment_builder.h"

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <tuple>

#include "base/parallel.h"
#include "index/cold/arrays.h"
#include "index/cold/block_graph.h"
#include "index/cold/calibration.h"
#include "index/cold/row_layout.h"
#include "index/cold/segment_file.h"

namespace kestrel::cold {
namespace {

constexpr std::size_t kQuantizerSampleCount = 16'384;

constexpr std::size_t kPagesPerWrite = 256;

// Returns a header with the fields that follow from the rows alone.
SegmentHeader make_header(std::span<const ImageRow> rows) {
  SegmentHeader header{
      .magic = kSegmentMagic, .version = kSegmentVersion, .image_count = rows.size()};
  if (rows.empty()) return header;
  header.min_position = header.max_position = rows[0].position;
  header.min_time_ms = header.max_time_ms = rows[0].uploaded_at_ms;
  for (const ImageRow& row : rows) {
    header.salt = mix_bits(header.salt) + compute_checksum(view_object_bytes(row));
    header.min_position = std::min(header.min_position, row.position);
    header.max_position = std::max(header.max_position, row.position);
    header.min_time_ms = std::min(header.min_time_ms, row.uploaded_at_ms);
    header.max_time_ms = std::max(header.max_time_ms, row.uploaded_at_ms);
  }

  return header;
}

Status write_header(const File& file, SegmentHeader header) {
  header.checksum = compute_page_checksum(&header, 0, 0);
  return file.write_at(0, view_object_bytes(header));
}

Vector decode_centroid(const Cell& cell) {
  Vector centroid{};
  add_scaled_vector(simd::dequantize_vector(cell.direction), cell.length, centroid);
  return centroid;
}

// Writes the file of arranged rows.
class SegmentWriter {
 public:
  SegmentWriter(std::span<const ImageRow> rows, const File& file, std::size_t thread_count)
      : rows_(rows),
        thread_count_(thread_count),
        file_(file),
        header_(make_header(rows)),
        layout_(arrange_rows(rows, thread_count)) {}

  Status write_segment() {
    index_cells();
    index_merchants();
    choose_row_format();
    sample_time_bounds();
    RETURN_IF_ERROR(write_row_pages());
    encode_rows();
    layout_.vectors = {};
    RETURN_IF_ERROR(write_lookup_tables());
    RETURN_IF_ERROR(write_resident_sections());
    RETURN_IF_ERROR(write_header(file_, header_));
    return file_.truncate(header_.page_count * kPageBytes);
  }

 private:
  // Returns null for a padding row.
  const ImageRow* find_input_row(std::size_t row_index) const {
    const std::uint32_t input_index = layout_.input_indexes[row_index];
    return input_index == kPaddingRow ? nullptr : &rows_[input_index];
  }

  void index_cells() {
    resident_.tree = std::move(layout_.tree);
    resident_.cells = copy_to_huge_array(layout_.cells);
    resident_.duplicate_sets = copy_to_huge_array(layout_.duplicate_sets);
    std::vector<std::uint32_t> first_cells;
    for (std::uint32_t index = 0; index < layout_.cells.size(); ++index) {
      const Cell& cell = layout_.cells[index];
      first_cells.resize(divide_rounding_up(cell.first_row + cell.row_count, kRowsPerPage), index);
    }
    resident_.first_cell_by_page = copy_to_huge_array(first_cells);
  }

  void index_merchants() {
    absl::flat_hash_map<MerchantId, std::uint32_t> row_counts;
    for (const ImageRow& row : rows_) ++row_counts[row.merchant_id];
    std::vector<std::pair<MerchantId, std::uint32_t>> merchants(row_counts.begin(),
                                                                row_counts.end());
    std::ranges::sort(merchants);
    resident_.merchant_ids = simd::HugeArray<MerchantId>(merchants.size());
    resident_.merchant_row_counts = simd::HugeArray<std::uint32_t>(merchants.size());
    for (std::uint32_t index = 0; index < merchants.size(); ++index) {
      std::tie(resident_.merchant_ids[index], resident_.merchant_row_counts[index]) =
          merchants[index];
      merchant_indexes_[merchants[index].first] = index;
    }
  }

  void choose_row_format() {
    if (rows_.empty()) return;
    const auto images = std::ranges::minmax_element(rows_, {}, &ImageRow::image_id);
    const auto products = std::ranges::minmax_element(rows_, {}, &ImageRow::product_id);
    header_.row_format = RowFormat::create(
        {images.min->image_id, products.min->product_id, header_.min_position,
         static_cast<std::uint64_t>(header_.min_time_ms), 0},
        {images.max->image_id, products.max->product_id, header_.max_position,
         static_cast<std::uint64_t>(header_.max_time_ms), merchant_indexes_.size() - 1});
  }

  void sample_time_bounds() {
    if (rows_.empty()) return;
    constexpr std::size_t kSamplesPerBucket = 128;
    std::vector<TimeMs> times(kTimeBucketCount * kSamplesPerBucket);
    for (std::size_t index = 0; index < times.size(); ++index) {
      times[index] = rows_[mix_bits(index) % rows_.size()].uploaded_at_ms;
    }
    std::ranges::sort(times);
    resident_.time_bounds = simd::HugeArray<TimeMs>(kTimeBucketCount - 1);
    for (std::size_t bucket = 1; bucket < kTimeBucketCount; ++bucket) {
      resident_.time_bounds[bucket - 1] = times[bucket * kSamplesPerBucket];
    }
  }

  template <typename Page>
  Status write_pages(std::vector<Page>& pages, std::uint32_t first_page) const {
    for (std::uint32_t index = 0; index < pages.size(); ++index) {
      pages[index].checksum =
          compute_page_checksum(&pages[index], header_.salt, first_page + index);
    }
    return file_.write_at(first_page * kPageBytes, view_array_bytes(pages));
  }

  // Also sets the tags and the delisted flags of the page's rows.
  void fill_rows(std::size_t first_row, RowPage& page) {
    for (std::size_t slot = 0; slot < kRowsPerPage; ++slot) {
      __builtin_prefetch(find_input_row(first_row + slot));
    }
    for (std::size_t slot = 0; slot < kRowsPerPage; ++slot) {
      page.vectors[slot] = layout_.vectors[first_row + slot];
      const ImageRow* const row = find_input_row(first_row + slot);
      if (row == nullptr) continue;
      page.refinements[slot] = simd::compute_refinement(row->vector);
      const std::uint32_t merchant_index = merchant_indexes_.at(row->merchant_id);
      header_.row_format.write_fields(
          {row->image_id, row->product_id, row->position,
           static_cast<std::uint64_t>(row->uploaded_at_ms), merchant_index},
          slot, page);
      tags_[first_row + slot] = {.scale = 1,
                                 .has_older_copy = layout_.has_older_copy[first_row + slot],
                                 .time_bucket = resident_.find_time_bucket(row->uploaded_at_ms),
                                 .merchant_class = merchant_index % kMerchantClassCount};
      if (row->is_delisted != 0) resident_.delisted_masks[first_row / kRowsPerPage] |= 1U << slot;
    }
  }

  Status write_row_pages() {
    const graph::NeighborLists neighbors =
        build_block_graph(layout_, header_.row_format.max_edge_count, thread_count_);
    const std::size_t block_count = layout_.graph_row_count / kRowsPerBlock;
    const std::size_t page_count = layout_.input_indexes.size() / kRowsPerPage;
    tags_.resize(layout_.input_indexes.size());
    resident_.delisted_masks = simd::HugeArray<std::uint32_t>(page_count);
    header_.page_count = 1 + page_count;
    std::mutex status_mutex;
    Status status;
    run_in_parallel(thread_count_, page_count, kPagesPerWrite, [&](auto begin, auto end, auto) {
      std::vector<RowPage> pages(end - begin);
      for (std::size_t index = begin; index < end; ++index) {
        fill_rows(index * kRowsPerPage, pages[index - begin]);
      }
      for (auto block = begin * kBlocksPerPage; block < std::min(end * kBlocksPerPage, block_count);
           ++block) {
        for (const graph::Neighbor& edge : neighbors.get_neighbors(block)) {
          header_.row_format.append_edge(edge.index, block % kBlocksPerPage,
                                         pages[block / kBlocksPerPage - begin]);
        }
      }
      const Status write_status = write_pages(pages, 1 + begin);
      const std::lock_guard lock(status_mutex);
      status.Update(write_status);
    });
    return status;
  }

  ResidualQuantizer train_quantizer() const {
    const auto sample_count = std::min<std::size_t>(kQuantizerSampleCount, layout_.graph_row_count);
    std::vector<Vector> vectors;
    std::vector<Vector> centroids;
    for (std::size_t index = 0; index < sample_count; ++index) {
      const std::uint32_t row = index * layout_.graph_row_count / sample_count;
      vectors.push_back(simd::dequantize_vector(layout_.vectors[row]));
      centroids.push_back(decode_centroid(layout_.cells[resident_.find_cell(row)]));
    }
    return ResidualQuantizer::train(vectors, centroids);
  }

  void encode_rows() {
    resident_.quantizer = simd::HugeArray<ResidualQuantizer>(1);
    const ResidualQuantizer& quantizer = resident_.quantizer[0] = train_quantizer();
    resident_.code_blocks =
        simd::HugeArray<simd::CodeBlock>(layout_.graph_row_count / kRowsPerBlock);
    run_in_parallel(thread_count_, layout_.cells.size(), 1, [&](auto index, auto, auto) {
      const Cell& cell = layout_.cells[index];
      const Vector centroid = quantizer.rotate_vector(decode_centroid(cell));
      for (std::size_t row = cell.first_row; row < cell.first_row + cell.row_count; ++row) {
        if (layout_.input_indexes[row] == kPaddingRow) continue;
        const Vector vector =
            quantizer.rotate_vector(simd::dequantize_vector(layout_.vectors[row]));

        quantizer.encode_vector(vector, centroid, std::bit_cast<std::uint32_t>(tags_[row]),
                                row % kRowsPerBlock, resident_.code_blocks[row / kRowsPerBlock]);
      }
    });
    tags_.erase(tags_.begin(), tags_.begin() + layout_.graph_row_count);
    resident_.copy_tags = copy_to_huge_array(tags_);
  }

  // Returns the entries of the image table.
  std::vector<LookupEntry> sort_by_image_id() const {
    std::vector<LookupEntry> entries(rows_.size());
    for (std::uint32_t row_index = 0; row_index < layout_.input_indexes.size(); ++row_index) {
      const std::uint32_t input_index = layout_.input_indexes[row_index];
      if (input_index != kPaddingRow) entries[input_index].row_index = row_index;
    }
    for (std::size_t index = 0; index < rows_.size(); ++index)
      entries[index].key = rows_[index].image_id;
    std::ranges::stable_sort(entries, {}, &LookupEntry::key);
    return entries;
  }

  Status write_lookup_tables() {
    const std::vector<LookupEntry> image_entries = sort_by_image_id();
    std::array<std::vector<LookupPage>, kLookupKindCount> tables;
    run_in_parallel(thread_count_, tables.size(), 1, [&](auto kind, auto, auto) {
      std::vector<LookupEntry> entries = image_entries;
      if (kind != kByImage) {
        for (LookupEntry& entry : entries) {
          const ImageRow& row = *find_input_row(entry.row_index);
          const std::uint64_t time_offset_ms = row.uploaded_at_ms - header_.min_time_ms;
          entry.key =
              std::array{row.image_id, row.product_id, row.merchant_id, time_offset_ms}[kind];
        }
        std::ranges::stable_sort(entries, {}, &LookupEntry::key);
      }
      const bool has_filter = kind == kByImage || kind == kByProduct;
      tables[kind] = encode_lookup_table(entries, has_filter, resident_.lookups[kind]);
    });
    for (std::size_t kind = 0; kind < tables.size(); ++kind) {
      header_.first_lookup_pages[kind] = header_.page_count;
      RETURN_IF_ERROR(write_pages(tables[kind], header_.page_count));
      header_.page_count += tables[kind].size();
    }
    return {};
  }

  Status write_resident_sections() {
    Status status;
    std::size_t section_index = 0;
    resident_.visit_sections([&](const auto& array) {
      const std::string_view bytes = view_array_bytes(array);
      header_.sections.at(section_index++) = {
          .first_page = header_.page_count,
          .byte_count = bytes.size(),
          .checksum = compute_checksum(bytes, header_.salt + header_.page_count)};
      if (status.ok()) status = file_.write_at(header_.page_count * kPageBytes, bytes);
      header_.page_count += divide_rounding_up(bytes.size(), kPageBytes);
    });
    return status;
  }

  const std::span<const ImageRow> rows_;
  const std::size_t thread_count_;
  const File& file_;
  SegmentHeader header_;
  RowLayout layout_;
  ResidentSections resident_;
  absl::flat_hash_map<MerchantId, std::uint32_t> merchant_indexes_;
  std::vector<RowTag> tags_;
};

}  // namespace

Status build_segment(std::span<const ImageRow> rows, const Path& path, std::size_t thread_count) {
  if (rows.size() > kMaxImageCount) {
    return make_error(StatusCode::kInvalidArgument,
                      "row_count={} exceeds the limit of {} per cold segment", rows.size(),
                      kMaxImageCount);
  }
  ASSIGN_OR_RETURN(const File file, File::open(path, O_WRONLY | O_CREAT | O_TRUNC));
  RETURN_IF_ERROR(SegmentWriter(rows, file, thread_count).write_segment());
  ASSIGN_OR_RETURN(SegmentFile written_file, SegmentFile::open(path));
  ColdSegment segment(std::move(written_file));
  SegmentHeader final_header = segment.get_file().header;
  ASSIGN_OR_RETURN(final_header.scan_width, calibrate_scan_width(segment, rows));
  RETURN_IF_ERROR(write_header(file, final_header));
  return file.sync();
}

}  // namespace kestrel::cold
