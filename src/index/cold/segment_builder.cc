#include "index/cold/segment_builder.h"

#include "base/parallel_tasks.h"
#include "index/cold/encoding/block_graph.h"
#include "index/cold/encoding/cell_encoder.h"
#include "index/cold/encoding/node_grouping.h"
#include "index/cold/encoding/row_attributes.h"
#include "index/cold/format/arrays.h"
#include "index/cold/search/cold_segment.h"

namespace kestrel::cold {
namespace {

constexpr std::size_t kPagesPerWrite = 256;

// Returns a header with the fields that follow from the rows alone.
SegmentHeader make_header(std::span<const ImageRow> rows) {
  SegmentHeader header{
      {.magic = kSegmentMagic, .version = kSegmentVersion, .image_count = rows.size()}};
  header.row_format = RowFormat::create({}, {});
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
  const auto images = std::ranges::minmax_element(rows, {}, &ImageRow::image_id);
  const auto products = std::ranges::minmax_element(rows, {}, &ImageRow::product_id);
  header.row_format =
      RowFormat::create({images.min->image_id, products.min->product_id, header.min_position,
                         static_cast<std::uint64_t>(header.min_time_ms)},
                        {images.max->image_id, products.max->product_id, header.max_position,
                         static_cast<std::uint64_t>(header.max_time_ms)});
  return header;
}

Status write_header(const File& file, SegmentHeader header) {
  header.checksum = compute_page_checksum(&header, 0, 0);
  return file.write_at(0, view_object_bytes(header));
}

// Writes the file of arranged rows.
class SegmentWriter {
 public:
  SegmentWriter(std::span<const ImageRow> rows, const File& file, std::size_t thread_count)
      : rows_(rows),
        thread_count_(thread_count),
        file_(file),
        header_(make_header(rows)),
        product_count_(count_products(rows)),
        layout_(
            arrange_rows(rows, product_count_, header_.row_format.rows_per_page, thread_count)) {}

  Status write_segment() {
    header_.row_count = layout_.input_indexes.size();
    header_.graph_row_count = resident_.graph_row_count = layout_.graph_row_count;
    resident_.cells = copy_to_huge_array(layout_.cells);
    resident_.duplicate_sets = copy_to_huge_array(layout_.duplicate_sets);
    RETURN_IF_ERROR(write_row_pages());
    const MemoryPlan plan = store_attributes();
    RETURN_IF_ERROR(encode_cells(std::bind_front(&SegmentWriter::copy_vectors, this),
                                 std::move(layout_.groups), plan, thread_count_, resident_));
    RETURN_IF_ERROR(write_lookup_tables(plan));
    RETURN_IF_ERROR(write_resident_sections());
    RETURN_IF_ERROR(write_header(file_, header_));
    return file_.truncate(header_.page_count * kPageBytes);
  }

 private:
  MemoryPlan store_attributes() {
    const std::vector<RowTag> tags = index_attributes(rows_, layout_, resident_);
    const std::vector<std::uint8_t> node_sizes = group_rows(layout_, tags, thread_count_);
    layout_.vectors = {};
    return pack_tags(tags, node_sizes, product_count_, header_, resident_);
  }

  // Returns null for a padding row.
  const ImageRow* find_input_row(std::size_t row_index) const {
    const std::uint32_t input_index = layout_.input_indexes[row_index];
    return input_index == kPaddingRow ? nullptr : &rows_[input_index];
  }

  Status copy_vectors(std::uint32_t first_row, std::span<HalfVector> vectors) const {
    for (std::size_t index = 0; index < vectors.size(); ++index) {
      if (const ImageRow* row = find_input_row(first_row + index)) vectors[index] = row->vector;
    }
    return {};
  }

  template <typename Page>
  Status write_pages(std::vector<Page>& pages, std::uint32_t first_page) const {
    for (std::uint32_t index = 0; index < pages.size(); ++index) {
      pages[index].checksum =
          compute_page_checksum(&pages[index], header_.salt, first_page + index);
    }
    return file_.write_at(first_page * kPageBytes, view_array_bytes(pages));
  }

  void fill_rows(std::size_t first_row, RowPage& page) const {
    for (std::size_t slot = 0; slot < layout_.rows_per_page; ++slot) {
      const ImageRow* const row = find_input_row(first_row + slot);
      if (row == nullptr) continue;
      header_.row_format.write_row({row->image_id, row->product_id, row->position,
                                    static_cast<std::uint64_t>(row->uploaded_at_ms)},
                                   row->vector, slot, page);
    }
  }

  Status write_row_pages() {
    const graph::NeighborLists neighbors =
        build_block_graph(layout_, header_.row_format.max_edge_count, thread_count_);
    const std::size_t block_count = layout_.graph_row_count / kRowsPerBlock;
    const std::size_t page_count = layout_.input_indexes.size() / layout_.rows_per_page;
    const std::size_t blocks_per_page = header_.row_format.get_blocks_per_page();
    header_.page_count = 1 + page_count;
    return run_parallel_tasks(
        thread_count_, divide_rounding_up(page_count, kPagesPerWrite), [&](auto task) {
          const std::size_t begin = task * kPagesPerWrite;
          const std::size_t end = std::min(begin + kPagesPerWrite, page_count);
          std::vector<RowPage> pages(end - begin);
          for (std::size_t index = begin; index < end; ++index) {
            fill_rows(index * layout_.rows_per_page, pages[index - begin]);
          }
          for (auto block = begin * blocks_per_page;
               block < std::min(end * blocks_per_page, block_count); ++block) {
            for (const graph::Neighbor& edge : neighbors.get_neighbors(block)) {
              header_.row_format.append_edge(edge.index, block % blocks_per_page,
                                             pages[block / blocks_per_page - begin]);
            }
          }
          return write_pages(pages, 1 + begin);
        });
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

  Status write_lookup_tables(const MemoryPlan& plan) {
    const std::vector<LookupEntry> image_entries = sort_by_image_id();
    std::array<std::vector<LookupPage>, kLookupKindCount> tables;
    run_in_parallel(thread_count_, tables.size(), 1, [&](auto kind, auto, auto) {
      if (kind == kByCategory && resident_.category_ids.size() <= 1) return;
      std::vector<LookupEntry> entries = image_entries;
      if (kind != kByImage) {
        for (LookupEntry& entry : entries) {
          const ImageRow& row = *find_input_row(entry.row_index);
          const std::uint64_t time_offset_ms = row.uploaded_at_ms - header_.min_time_ms;
          entry.key = std::array{row.image_id, row.product_id, row.merchant_id, time_offset_ms,
                                 std::uint64_t{row.category_id}}[kind];
        }
        std::ranges::stable_sort(entries, {}, &LookupEntry::key);
      }
      const std::array<std::size_t, kLookupKindCount> filter_bits = {plan.image_filter_bits,
                                                                     plan.product_filter_bits};
      tables[kind] = encode_lookup_table(entries, filter_bits[kind], resident_.lookups[kind]);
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
    const auto write_section = [&](std::string_view bytes) {
      header_.sections.at(section_index++) = {
          .first_page = header_.page_count,
          .byte_count = bytes.size(),
          .checksum = compute_checksum(bytes, header_.salt + header_.page_count)};
      if (status.ok()) status = file_.write_at(header_.page_count * kPageBytes, bytes);
      header_.page_count += divide_rounding_up(bytes.size(), kPageBytes);
    };
    resident_.visit_sections([&](const auto& array) { write_section(view_array_bytes(array)); });
    resident_.cell_index->visit_arrays(
        [&](const auto& array) { write_section(view_array_bytes(array.get_span())); });
    header_.cell_counts = resident_.cell_index->get_counts();
    return status;
  }

  const std::span<const ImageRow> rows_;
  const std::size_t thread_count_;
  const File& file_;
  SegmentHeader header_;
  const std::size_t product_count_;
  RowLayout layout_;
  ResidentSections resident_;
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
  RETURN_IF_ERROR(ColdSegment::calibrate_file(written_file, thread_count));
  RETURN_IF_ERROR(write_header(file, written_file.header));
  return file.sync();
}

}  // namespace kestrel::cold
