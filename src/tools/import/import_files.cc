#include "tools/import/import_files.h"

#include "base/mutex.h"
#include "cluster/manifest/append.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"
#include "cluster/routing/router.h"
#include "cluster/row_file/row_set.h"
#include "io/store/content_claim.h"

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
  AttributeTable attributes;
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
      const pb::TierLayout& layout = manifest::stages_layouts(job_)
                                         ? manifest::get_staged_layout(job_, tier)
                                         : manifest::get_layout(manifest_, tier);
      ASSIGN_OR_RETURN(routers_[tier], routing::Router::create(layout.routing()));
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
    PerTier<google::protobuf::RepeatedField<std::uint32_t>> file_checksums;
    for (const pb::ImportTaskResult& result : results) {
      input_checksum += result.input_checksum();
      file_checksums[Tier::kHot].MergeFrom(result.hot_file_checksums());
      file_checksums[Tier::kCold].MergeFrom(result.cold_file_checksums());
    }
    for (const Tier tier : kTiers) {
      pb::RowSet& files = manifest::get_mutable_import_files(plan_, tier);
      // The tasks that release 0.3.0 finished have no checksums.
      if (std::cmp_equal(file_checksums[tier].size(), files.file_count())) {
        *files.mutable_file_checksums() = file_checksums[tier];
      }
    }
    return check_input_unchanged(scan, input_checksum);
  }

  // Reads a batch while earlier ones are encoded and uploaded.
  Result<pb::ImportTaskResult> write_batches(RankedRowReader& reader, std::size_t begin,
                                             std::size_t end) const {
    RETURN_IF_ERROR(reader.load_ranks(begin, end));
    const std::size_t max_upload_count = std::clamp<std::uint64_t>(
        context_.options.max_rows_per_batch / plan_.rows_per_file(), 1, kMaxUploadCount);
    std::vector<PerTier<std::uint32_t>> file_checksums(end - begin);
    row_file::UploadQueue uploads;
    pb::ImportTaskResult result;
    for (std::size_t index = begin; index < end; ++index) {
      Batch batch(reader.get_batch_size(index));
      Mutex table_mutex;
      const auto add_block = [&](std::size_t first_index, std::span<const ImageRow> rows,
                                 const AttributeTable& attributes) {
        add_rows(first_index, rows, batch);
        if (attributes.get_size() == 0) return;
        const MutexLock lock(table_mutex);
        for (std::size_t row_index = first_index; const ImageRow& row : rows)
          batch.rows[row_index++].attribute_id =
              batch.attributes.add_values(attributes.get_values(row));
      };
      ASSIGN_OR_RETURN(const std::uint64_t input_checksum, reader.read_batch(index, add_block));
      result.set_input_checksum(result.input_checksum() + input_checksum);
      RETURN_IF_ERROR(uploads.wait_for_uploads(max_upload_count - 1));
      uploads.start_upload([&, index, batch = std::move(batch)]() mutable {
        return upload_batch(index, std::move(batch), file_checksums[index - begin]);
      });
    }
    RETURN_IF_ERROR(uploads.wait_for_uploads(0));
    for (std::size_t index = begin; index < end; ++index) {
      const PerTier<std::uint32_t>& checksums = file_checksums[index - begin];
      if (!file_keys_[Tier::kHot][index].empty()) {
        result.add_hot_file_checksums(checksums[Tier::kHot]);
      }
      if (!file_keys_[Tier::kCold][index].empty()) {
        result.add_cold_file_checksums(checksums[Tier::kCold]);
      }
    }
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

  // The input may have changed while this process was stalled, so its file may differ from the one
  // that another process has written. Claims are garbage once the import is no longer active.
  Status claim_file(const std::string& key, std::uint32_t checksum) const {
    const Status status = store::claim_contents(
        context_.store, fmt::format("{}claim-{:x}", context_.key_prefix, compute_checksum(key)),
        std::to_string(checksum));
    if (absl::IsAlreadyExists(status)) {
      return make_error(
          StatusCode::kInvalidArgument,
          "the input files changed after another run read them for key={}; run the command again",
          key);
    }
    RETURN_IF_ERROR(status);
    return context_.check_active();
  }

  Status upload_batch(std::size_t batch_index, Batch batch,
                      PerTier<std::uint32_t>& checksums) const {
    for (const Tier tier : kTiers) {
      const std::string& key = file_keys_[tier][batch_index];
      if (key.empty()) continue;
      const std::string bytes =
          row_file::encode_row_file(batch.rows, batch.section_ids[tier], batch.attributes);
      checksums[tier] = row_file::get_file_checksum(bytes);
      RETURN_IF_ERROR(claim_file(key, checksums[tier]));
      RETURN_IF_ERROR(context_.store.put_object(key, bytes));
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
