// The row changes of ranges of the log, at about 12 bytes per position. The tasks of a handoff all
// need the same range, which a builder then reads from the log only once. Thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "cluster/delta/hot_delta.h"
#include "roles/builder/change_set.h"

namespace kestrel::builder {

// The changes of the records that overlap (after_position, through_position].
class ChangeBlock {
 public:
  void add_record(const pb::Record& record);
  std::size_t get_memory_bytes() const {
    return sizeof(*this) + runs_.capacity() * sizeof(Run) +
           ids_.capacity() * sizeof(std::uint64_t) + kept_product_bytes_ +
           attribute_changes_.capacity() * sizeof(StoredChange) +
           attribute_words_.capacity() * sizeof(AttributeWord);
  }

  // Calls visit(ChangeRun) in log order, for the records that start at or before `max_position`.
  // Skips the staged records of every import but `import_id`.
  template <typename Visit>
  void visit_runs(LogPosition max_position, std::uint64_t import_id, const Visit& visit) const {
    const std::uint64_t* ids = ids_.data();
    for (const Run& run : runs_) {
      if (run.first_position > max_position) return;
      if (!run.is_staged || staged_import_ids_.at(run.first_position) == import_id) {
        visit(ChangeRun{static_cast<RowChange>(run.change),
                        {ids, run.id_count},
                        run.first_position,
                        run.is_upload,
                        run.keeps_products ? &kept_products_.at(run.first_position) : nullptr,
                        static_cast<ImportMask>(run.import_mask),
                        {ids + run.id_count, run.kept_image_count}});
      }
      ids += run.id_count + run.kept_image_count;
    }
  }

  // Calls visit(product_id, position, words) in log order, through `max_position`.
  template <typename Visit>
  void visit_attribute_changes(LogPosition max_position, const Visit& visit) const {
    AttributeSpan words = attribute_words_;
    for (const StoredChange& change : attribute_changes_) {
      if (change.position > max_position) return;
      visit(change.product_id, change.position, words.first(change.word_count));
      words = words.subspan(change.word_count);
    }
  }

  LogPosition after_position = 0;
  LogPosition through_position = 0;

 private:
  struct Run {
    LogPosition first_position;
    std::uint32_t id_count;
    std::uint32_t kept_image_count : 24;  // They follow the run's IDs.
    std::uint8_t change : 4;
    bool is_upload : 1;
    bool keeps_products : 1;
    bool is_staged : 1;
    std::uint8_t import_mask : 2;
  };

  struct StoredChange {
    ProductId product_id;
    LogPosition position;
    std::size_t word_count;
  };

  std::vector<StoredChange> attribute_changes_;
  std::vector<AttributeWord> attribute_words_;
  std::vector<Run> runs_;
  std::vector<std::uint64_t> ids_;
  std::map<LogPosition, std::uint64_t> staged_import_ids_;         // By first_position.
  std::map<LogPosition, record::KeptProductLists> kept_products_;  // Likewise.
  std::size_t kept_product_bytes_ = 0;
};

class ChangeCache {
 public:
  explicit ChangeCache(std::uint64_t max_bytes) : max_bytes_(max_bytes) {}

  // Returns a block that contains the position after `after_position`. If it is not cached, it is
  // read from the log, and ends at or before `through_position`, which must be committed.
  Result<std::shared_ptr<const ChangeBlock>> get_block(LogPosition after_position,
                                                       LogPosition through_position,
                                                       const delta::RecordReader& read_records);
  // Has no effect during get_block.
  void try_clear();

 private:
  const std::uint64_t max_bytes_;
  // Guards the fields below. It is held while reading the log, so that no range is read twice.
  std::mutex mutex_;
  std::map<LogPosition, std::shared_ptr<const ChangeBlock>> blocks_;  // By through_position.
  std::uint64_t used_bytes_ = 0;
};

}  // namespace kestrel::builder
