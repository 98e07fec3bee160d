#include "tools/export/image_export.h"

#include "base/bytes.h"
#include "base/parallel_tasks.h"
#include "cluster/manifest/layout.h"
#include "roles/builder/change_set.h"
#include "tools/export/part_writer.h"
#include "tools/import/progress_printer.h"

namespace kestrel::catalog_export {
namespace {

// Small exports get enough parts for all cores, and large ones files of at most about 500 MB.
constexpr std::uint64_t kTargetPartCount = 256;
constexpr std::uint64_t kMinPartRowCount = 1 << 16;
constexpr std::uint64_t kMaxPartRowCount = 1 << 22;

// The rows in (after_position, through_position] of one row file's section, or of the log.
struct RowSource {
  const pb::RowSet* row_set;  // Null for the log.
  std::uint64_t file_index;
  LogPosition after_position;
  LogPosition through_position;
  std::uint64_t estimated_row_count;
};

// Each row that the manifest's position may hold is in exactly one source.
struct ExportInput {
  std::vector<RowSource> sources;
  // The rows reflect every change up to here.
  LogPosition reflected_position = 0;

  void add_segment(const pb::Segment& segment, LogPosition after_position,
                   LogPosition through_position) {
    std::uint64_t file_count = 0;
    for (const pb::RowSet& row_set : segment.row_sets()) file_count += row_set.file_count();
    for (const pb::RowSet& row_set : segment.row_sets()) {
      reflected_position = std::min(reflected_position, row_set.reflected_position());
      for (std::uint64_t index = 0; index < row_set.file_count(); ++index) {
        sources.push_back({&row_set, index, after_position, through_position,
                           segment.row_count() / file_count + 1});
      }
    }
  }
};

ExportInput list_sources(const pb::ExportPlan& plan) {
  const pb::Manifest& manifest = plan.manifest();
  // The log provides every row that some hot partition's files may lack.
  LogPosition stored_position = plan.position();
  for (const pb::Partition& partition : manifest.hot().partitions()) {
    stored_position = std::min(stored_position, partition.segments().rbegin()->through_position());
  }
  stored_position = std::max(stored_position, manifest.watermark());
  ExportInput input{.reflected_position = stored_position};
  for (const pb::Partition& partition : manifest.cold().partitions()) {
    for (const pb::Segment& segment : partition.segments()) {
      input.add_segment(segment, segment.after_position(), segment.through_position());
    }
  }
  for (const pb::Partition& partition : manifest.hot().partitions()) {
    for (const pb::Segment& segment : partition.segments()) {
      if (stored_position > manifest.watermark())
        input.add_segment(segment, manifest.watermark(), stored_position);
    }
  }
  for (LogPosition after = stored_position; after < plan.position(); after += kMinPartRowCount) {
    const LogPosition through = std::min(after + kMinPartRowCount, plan.position());
    input.sources.push_back({nullptr, 0, after, through, through - after});
  }
  return input;
}

// Returns the sources of each of the shard's parts.
std::vector<std::span<const RowSource>> select_parts(std::span<const RowSource> sources,
                                                     const ExportOptions& options) {
  std::uint64_t total_row_count = 0;
  for (const RowSource& source : sources) total_row_count += source.estimated_row_count;
  const std::uint64_t part_row_count =
      std::clamp(total_row_count / kTargetPartCount, kMinPartRowCount, kMaxPartRowCount);
  std::vector<std::span<const RowSource>> parts;
  for (std::uint64_t part_index = 0; !sources.empty(); ++part_index) {
    std::size_t source_count = 0;
    for (std::uint64_t row_count = 0;
         source_count < sources.size() && row_count < part_row_count;) {
      row_count += sources[source_count++].estimated_row_count;
    }
    if (part_index % options.shard_count == options.shard_index)
      parts.push_back(sources.first(source_count));
    sources = sources.subspan(source_count);
  }
  return parts;
}

// Bounds the image IDs that the records after `after_position` mask. Imported rows mask none.
std::uint64_t count_mask_positions(const pb::ExportPlan& plan, LogPosition after_position) {
  const pb::Manifest& manifest = plan.manifest();
  const LogPosition imported_after =
      std::max(after_position, manifest.earlier_uploads().last_position());
  const LogPosition imported_through = std::max(
      {imported_after, manifest.imported_through_position(), manifest.reserved_position_count()});
  return plan.position() - after_position - (imported_through - imported_after);
}

// Each pass takes one share of the image IDs and one of the product IDs.
struct PassCounts {
  std::uint64_t image_share_count = 1;
  std::uint64_t product_share_count = 1;
};

Result<PassCounts> count_passes(const pb::ExportPlan& plan, LogPosition after_position,
                                const bulk_import::RecordReader& read_records,
                                std::uint64_t max_mask_count) {
  // A changed value takes the memory of this many masks. Masks and values then get half each.
  constexpr std::uint64_t kMasksPerValue = 3;
  std::uint64_t change_count = 0;
  std::uint64_t value_count = 0;
  if (plan.schema().attributes_size() > 0) {
    RETURN_IF_ERROR(read_records(
        {after_position, plan.position(), /*with_vectors=*/false}, [&](const pb::Record& record) {
          for (const auto& change : record.write().change_product_attributes().changes()) {
            ++change_count;
            value_count += change.values_size();
          }
          return Status();
        }));
  }
  const std::uint64_t position_count = count_mask_positions(plan, after_position);
  const std::uint64_t limit = value_count == 0 ? max_mask_count : (max_mask_count + 1) / 2;
  return PassCounts{(position_count - std::min(position_count, change_count)) / limit + 1,
                    value_count * kMasksPerValue / limit + 1};
}

class ImageExport {
 public:
  ImageExport(const pb::ExportPlan& plan, store::ObjectStore& store,
              const bulk_import::RecordReader& read_records, const ExportOptions& options)
      : plan_(plan),
        store_(store),
        read_records_(read_records),
        options_(options),
        columns_(plan.schema()),
        input_(list_sources(plan)),
        parts_(select_parts(input_.sources, options)) {}

  Result<std::vector<import_file::ExportPart>> write_parts() {
    ASSIGN_OR_RETURN(passes_, count_passes(plan_, input_.reflected_position, read_records_,
                                           options_.max_masks_per_pass));
    const std::uint64_t pass_count = passes_.image_share_count * passes_.product_share_count;
    std::vector<import_file::ExportPart> outputs(pass_count * parts_.size());
    if (outputs.empty()) return outputs;
    bulk_import::ProgressPrinter progress("Writing files", 0, outputs.size());
    for (std::uint64_t pass = 0; pass < pass_count; ++pass) {
      ASSIGN_OR_RETURN(const builder::ChangeSet changes, read_changes(pass));
      const auto write_output = [&](std::size_t part_index) -> Status {
        const std::size_t output_index = pass * parts_.size() + part_index;
        import_file::ExportPart& output = outputs[output_index];
        output.name = fmt::format("{}{:05}", make_part_prefix(options_.shard_index), output_index);
        ASSIGN_OR_RETURN(output.image_count,
                         write_part(parts_[part_index], pass, changes, output.name));
        progress.add_progress(1);
        return {};
      };
      RETURN_IF_ERROR(run_parallel_tasks(options_.thread_count, parts_.size(), write_output));
    }
    std::erase_if(outputs, [](const auto& output) { return output.image_count == 0; });
    return outputs;
  }

 private:
  bool has_image(std::uint64_t pass, ImageId image_id) const {
    const std::uint64_t count = passes_.image_share_count;
    return count == 1 || mix_bits(image_id) % count == pass % count;
  }
  bool has_product(std::uint64_t pass, ProductId product_id) const {
    const std::uint64_t count = passes_.product_share_count;
    return count == 1 || mix_bits(~product_id) % count == pass / passes_.image_share_count;
  }

  Result<builder::ChangeSet> read_changes(std::uint64_t pass) const {
    builder::ChangeSet changes(plan_.manifest(),
                               std::bind_front(&ImageExport::has_image, this, pass),
                               std::bind_front(&ImageExport::has_product, this, pass));
    RETURN_IF_ERROR(read_records_({.after_position = input_.reflected_position,
                                   .through_position = plan_.position(),
                                   .with_vectors = false},
                                  [&](const pb::Record& record) {
                                    // The delisted products have a file of their own.
                                    if (!record.write().has_delist_products() &&
                                        !record.write().has_relist_products()) {
                                      changes.add_record(record);
                                    }
                                    return Status();
                                  }));
    return changes;
  }

  Result<RowBatch> read_rows(const RowSource& source) const {
    if (source.row_set != nullptr) {
      auto rows = row_file::read_file_rows(store_, *source.row_set, source.file_index);
      if (!absl::IsDataLoss(rows.status())) return rows;
      return make_error(StatusCode::kDataLoss,
                        "{}; POST /v1/admin/rebuild repairs row files, so export again after it",
                        get_message(rows.status()));
    }
    RowBatch batch;
    RETURN_IF_ERROR(bulk_import::read_uploaded_rows(
        read_records_, source.after_position, source.through_position,
        [&](std::span<const ImageRow> rows, const AttributeTable& attributes) {
          batch.add_rows(rows, attributes);
          return Status();
        }));
    return batch;
  }

  Result<std::uint64_t> write_part(std::span<const RowSource> sources, std::uint64_t pass,
                                   const builder::ChangeSet& changes,
                                   const std::string& name) const {
    PartWriter writer(options_.output_directory / name, columns_);
    for (const RowSource& source : sources) {
      ASSIGN_OR_RETURN(RowBatch batch, read_rows(source));
      std::erase_if(batch.rows, [&](const ImageRow& row) {
        return row.position <= source.after_position || row.position > source.through_position ||
               !has_image(pass, row.image_id) || !has_product(pass, row.product_id);
      });
      changes.apply_to_rows(batch.rows, batch.attributes);
      RETURN_IF_ERROR(writer.add_rows(batch));
    }
    return writer.finish_files();
  }

  const pb::ExportPlan& plan_;
  store::ObjectStore& store_;
  const bulk_import::RecordReader& read_records_;
  const ExportOptions& options_;
  const AttributeColumns columns_;
  const ExportInput input_;
  const std::vector<std::span<const RowSource>> parts_;  // Borrow from input_.
  PassCounts passes_;
};

}  // namespace

std::string make_part_prefix(std::uint64_t shard_index) {
  return fmt::format("images-{:03}-", shard_index);
}

Result<std::vector<import_file::ExportPart>> export_images(
    const pb::ExportPlan& plan, store::ObjectStore& store,
    const bulk_import::RecordReader& read_records, const ExportOptions& options) {
  return ImageExport(plan, store, read_records, options).write_parts();
}

}  // namespace kestrel::catalog_export
