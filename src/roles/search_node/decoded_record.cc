#include "roles/search_node/decoded_record.h"

#include <absl/container/flat_hash_set.h>

#include "cluster/record/decoding.h"
#include "cluster/record/kept_images.h"

namespace kestrel::search_node {
namespace {

// A merchant can own a large share of every segment.
constexpr std::size_t kWorkPerMerchant = 100'000;

std::span<const std::uint64_t> find_kept_ids(const pb::Write& write, RowChange change,
                                             std::uint64_t id) {
  if (change == RowChange::kMaskProduct) return record::list_kept_images(write.upload_images());
  return record::find_kept_products(write.kept_products(), id);
}

}  // namespace

DecodedRecord::DecodedRecord(const pb::Record& record)
    : attribute_changes_(record::list_attribute_changes(record)) {
  record_.set_first_position(record.first_position());
  record_.set_last_position(record.last_position());
  record_.set_time_ms(record.time_ms());
  record_.set_term(record.term());
  if (record::list_row_changes(record.write()).empty()) return;
  record_ = record;
  for (const auto& [change, ids] : record::list_row_changes(record_.write())) {
    absl::flat_hash_set<std::uint64_t> seen_ids;
    std::size_t begin = 0;
    for (std::size_t end = 0; end <= ids.size(); ++end) {
      const bool has_effect = end < ids.size() && (is_upload() || seen_ids.insert(ids[end]).second);
      const auto kept_ids = has_effect ? find_kept_ids(record_.write(), change, ids[end])
                                       : std::span<const std::uint64_t>();
      if (has_effect && kept_ids.empty()) continue;
      if (end > begin) {
        runs_.push_back({change, ids.subspan(begin, end - begin), get_first_position() + begin});
      }
      if (has_effect) {
        runs_.push_back({change, ids.subspan(end, 1), get_first_position() + end, kept_ids});
      }
      begin = end + 1;
    }
  }
}

std::size_t DecodedRecord::estimate_work() const {
  std::size_t work = attribute_changes_.size();
  for (const index::RowChangeRun& run : runs_) {
    work += run.ids.size() * (run.change == RowChange::kMaskMerchant ? kWorkPerMerchant : 1);
    if (run.change == RowChange::kMaskProduct) work += run.kept_ids.size();
  }
  return work;
}

void DecodedRecord::append_runs(LogPosition after_position,
                                std::vector<index::RowChangeRun>& runs) const {
  for (const index::RowChangeRun& run : runs_) {
    const LogPosition first_position = std::max(run.first_position, after_position + 1);
    const std::size_t skipped_count = first_position - run.first_position;
    if (skipped_count >= run.ids.size()) continue;
    runs.push_back({run.change, run.ids.subspan(skipped_count), first_position, run.kept_ids});
  }
}

RowBatch DecodedRecord::select_rows(const std::shared_ptr<const routing::Router>& router,
                                    PartitionId partition_id, LogPosition after_position,
                                    std::uint64_t import_id) const {
  const MutexLock lock(mutex_);
  if (uploaded_.rows.empty()) {
    Result<RowBatch> decoded = record::decode_rows(record_);
    KESTREL_CHECK(decoded.ok(), "{}", get_message(decoded.status()));
    uploaded_ = *std::move(decoded);
  }
  std::vector<PartitionId>& partition_ids = partition_ids_by_router_[router];
  for (std::size_t index = partition_ids.size(); index < uploaded_.rows.size(); ++index) {
    partition_ids.push_back(router->assign_partition(uploaded_.rows[index].vector));
  }
  RowBatch selected;
  for (std::size_t index = 0; index < uploaded_.rows.size(); ++index) {
    if (partition_ids[index] == partition_id && uploaded_.rows[index].position > after_position) {
      selected.add_rows({&uploaded_.rows[index], 1}, uploaded_.attributes);
    }
  }
  record::apply_staged_delistings(record_, import_id, selected.rows);
  return selected;
}

}  // namespace kestrel::search_node
