#include "tools/import/import_files.h"

#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"
#include "cluster/routing/router.h"
#include "cluster/row_file/row_set.h"

namespace kestrel::bulk_import {
namespace {

constexpr std::uint64_t kMaxUploadCount = 4;

struct Batch {
  explicit Batch(std::size_t row_count)
      : storage(std::make_unique_for_overwrite<ImageRow[]>(row_count)),
        rows(storage.get(), row_count) {
    for (auto& ids : section_ids) ids.assign(row_count, row_file::kNoSection);
  }

  std::unique_ptr<ImageRow[]> storage;
  std::span<ImageRow> rows;
  PerTier<std::vector<std::uint64_t>> section_ids;
};

class ImportFileWriter {
 public:
  ImportFileWriter(const ImportContext& context, const pb::Manifest& manifest)
      : context_(context),
        manifest_(manifest),
        job_(*manifest::find_job(manifest, pb::JOB_KIND_IMPORT)),
        plan_(job_.import_plan()) {}

  Result<pb::ImportPlan> write_files(const InputScan& scan, const DistinctRows& rows) {
    for (const Tier tier : kTiers) {
      ASSIGN_OR_RETURN(routers_[tier],
                       routing::Router::create(manifest::get_staged_layout(job_, tier).routing()));
    }
    ASSIGN_OR_RETURN(
        const RowRanks ranks,
        rank_rows(context_, scan, rows,
                  {make_stage_name("rank"), plan_.rows_per_file(), plan_.cold_row_count()}));
    number_files(ranks);
    RETURN_IF_ERROR(write_source_files(scan, ranks));
    plan_.set_are_files_written(true);
    return plan_;
  }

 private:
  // These stages depend on the job, whose key prefix is random.
  std::string make_stage_name(std::string_view name) const {
    return fmt::format("{}{:x}", name, compute_checksum(plan_.hot_files().key_prefix()));
  }

  // A batch has a file in each tier in which it has rows.
  void number_files(const RowRanks& ranks) {
    for (const Tier tier : kTiers) {
      pb::RowSet& files = manifest::get_mutable_import_files(plan_, tier);
      std::uint64_t file_count = 0;
      for (std::size_t index = 0; index < ranks.batch_count; ++index) {
        file_keys_[tier].push_back(
            ranks.count_batch_rows(index, tier) == 0
                ? ""
                : manifest::make_row_file_key(files.key_prefix(), file_count++));
      }
      files.set_file_count(file_count);
    }
  }

  Status write_source_files(const InputScan& scan, const RowRanks& ranks) {
    RankedRowReader reader(context_, scan, ranks);
    const std::size_t task_count =
        count_key_tasks(context_, scan.get_row_count(), ranks.batch_count);
    const auto run_task = [&](std::size_t task_index, const std::string&) {
      return write_batches(reader, get_share_begin(ranks.batch_count, task_index, task_count),
                           get_share_begin(ranks.batch_count, task_index + 1, task_count));
    };
    ASSIGN_OR_RETURN(
        const TaskResults results,
        run_stage(context_, {make_stage_name("write"), "Writing row files", task_count, run_task}));
    std::uint64_t input_checksum = 0;
    for (const pb::ImportTaskResult& result : results) input_checksum += result.input_checksum();
    return check_input_unchanged(scan, input_checksum);
  }

  // Reads a batch while earlier ones are encoded and uploaded.
  Result<pb::ImportTaskResult> write_batches(RankedRowReader& reader, std::size_t begin,
                                             std::size_t end) const {
    RETURN_IF_ERROR(reader.load_ranks(begin, end));
    const std::size_t max_upload_count = std::clamp<std::uint64_t>(
        context_.options.max_rows_per_batch / plan_.rows_per_file(), 1, kMaxUploadCount);
    row_file::UploadQueue uploads;
    pb::ImportTaskResult result;
    for (std::size_t index = begin; index < end; ++index) {
      Batch batch(reader.get_batch_size(index));
      ASSIGN_OR_RETURN(const std::uint64_t input_checksum,
                       reader.read_batch(index, [&](std::size_t first_index, auto rows) {
                         add_rows(first_index, rows, batch);
                       }));
      result.set_input_checksum(result.input_checksum() + input_checksum);
      RETURN_IF_ERROR(uploads.wait_for_uploads(max_upload_count - 1));
      uploads.start_upload([this, index, batch = std::move(batch)]() mutable {
        return upload_batch(index, std::move(batch));
      });
    }
    RETURN_IF_ERROR(uploads.wait_for_uploads(0));
    return result;
  }

  void add_rows(std::size_t index, std::span<const ImageRow> rows, Batch& batch) const {
    for (const ImageRow& row : rows) {
      if (row.position != kNoRank) {
        const Tier tier = row.position < plan_.cold_row_count() ? Tier::kCold : Tier::kHot;
        batch.section_ids[tier][index] = routers_[tier]->assign_partition(row.vector);
        batch.rows[index] = row;
        batch.rows[index].position += manifest_.pending_import().first_position();
      }
      ++index;
    }
  }

  Status upload_batch(std::size_t batch_index, Batch batch) const {
    for (const Tier tier : kTiers) {
      const std::string& key = file_keys_[tier][batch_index];
      if (key.empty()) continue;
      RETURN_IF_ERROR(context_.store.put_object(
          key, row_file::encode_row_file(batch.rows, batch.section_ids[tier])));
    }
    return {};
  }

  const ImportContext& context_;
  const pb::Manifest& manifest_;
  const pb::Job& job_;
  pb::ImportPlan plan_;
  PerTier<std::shared_ptr<const routing::Router>> routers_;
  PerTier<std::vector<std::string>> file_keys_;  // By batch; empty if it has no file.
};

}  // namespace

Result<pb::ImportPlan> write_import_files(const ImportContext& context, const InputScan& scan,
                                          const DistinctRows& rows, const pb::Manifest& manifest) {
  return ImportFileWriter(context, manifest).write_files(scan, rows);
}

}  // namespace kestrel::bulk_import
