// A change feed that repeats and reorders events, and a model of which of them the log applies.
#pragma once

#include <map>

#include "cluster/proto/log.pb.h"
#include "cluster/proto/log_storage.pb.h"
#include "simulation/scheduler.h"

namespace kestrel::simulation {

// Independent of the other choices that the simulations derive from a seed's remainder.
inline bool has_versioned_writes(std::uint64_t seed) { return seed % 5 == 0; }

void add_random_image(Scheduler& scheduler, ImageId image_id, ProductId product_id,
                      MerchantId merchant_id, pb::ImageUpload& upload);
// Returns a write of any kind that has versions. They grow with time, but not monotonically.
pb::Write draw_versioned_write(Scheduler& scheduler);
// Returns a write for a backup, which makes many of a run's first writes stale.
pb::Write make_restored_versioned_write();

// Shares no code with the log. No version expires within a run.
class VersionChecker {
 public:
  // Call it once for each committed entry, in order. Throws Violation unless `response` and
  // `records`, which the entry produced, follow from the versions of the earlier entries.
  void check_entry(const pb::LogCommand& command, const pb::AppendResponse& response,
                   const std::vector<pb::Record>& records, Counters& counters);

 private:
  std::map<std::pair<std::string_view, std::uint64_t>, std::uint64_t> versions_;  // By kind and ID.
  std::map<std::string, pb::AppendResponse> responses_;  // By idempotency key, or else request ID.
};

}  // namespace kestrel::simulation
