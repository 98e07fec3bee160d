// The erasures that a log has applied.
#pragma once

#include <memory>
#include <vector>

#include "base/persistent_set.h"
#include "base/types.h"
#include "cluster/proto/log_storage.pb.h"

namespace kestrel::record {

// Returns the records of an erasure's command, in log order: the deletions of its images, products
// and merchants, the replacement of the merchants' rules by a suspension, and the erasure itself.
// Omits the empty ones.
std::vector<pb::Write> split_erasure(const pb::Erasure& erasure);

// Where a write is in the log. A command has only an entry index, and a record only a position.
struct LogPoint {
  LogPosition position = 0;
  std::uint64_t entry_index = 0;
};

// Copying is O(1). Const methods are thread-safe, also while a copy is changed.
class ErasureSet {
 public:
  enum class Kind { kImage, kProduct, kMerchant };
  using SharedErasure = std::shared_ptr<const pb::StoredErasure>;

  // Requires ascending positions.
  void add_erasure(pb::StoredErasure stored);
  // Only the erasures up to ErasureProgress.rebuilt_position are *active*.
  void set_active_position(LogPosition position) { active_position_ = position; }
  LogPosition get_active_position() const { return active_position_; }

  // Whether an active erasure of the item follows `point`.
  bool is_erased(Kind kind, std::uint64_t id, LogPoint point) const;
  std::vector<SharedErasure> list_erasures() const;

 private:
  struct Erasure {
    SharedErasure stored;

    bool operator<(const Erasure& other) const {
      return stored->position() < other.stored->position();
    }
  };
  struct Item {
    Kind kind = Kind::kImage;
    std::uint64_t id = 0;
    std::vector<LogPoint> points;  // Of its erasures.

    bool operator<(const Item& other) const {
      return std::pair(kind, id) < std::pair(other.kind, other.id);
    }
  };

  PersistentSet<Erasure> erasures_;
  PersistentSet<Item> items_;
  LogPosition active_position_ = 0;
};

}  // namespace kestrel::record
