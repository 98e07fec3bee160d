// Erasures that race with writes and faults, and a model of the bytes that they must remove and
// keep.
#pragma once

#include <map>

#include "cluster/log_client/log_state.h"
#include "cluster/proto/log_storage.pb.h"
#include "roles/log/replica/replica.h"
#include "simulation/scheduler.h"

namespace kestrel::simulation {

class SimulatedLog;

// Every vector, attribute value and buyer of the workload is a unique sequence of bytes, a
// *secret*. Shares no code with the log.
class ErasureChecker {
 public:
  // Call it once for each committed entry, in order.
  void add_entry(const pb::LogCommand& command, const std::vector<pb::Record>& records);

  // Whether the two differ only in secrets that the log may have redacted by now.
  bool is_redaction(std::string_view original, std::string_view actual) const;
  // Throws Violation if `bytes` hold a secret of an erasure up to `position`.
  void check_absence(std::string_view name, std::string_view bytes, LogPosition position) const;

 private:
  struct Secret {
    std::string bytes;
    std::size_t marker_offset = 0;
    // 0 where an erasure of that kind does not concern it.
    ImageId image_id = 0;
    ProductId product_id = 0;
    MerchantId merchant_id = 0;
    LogPosition erased_position = UINT64_MAX;
  };

  void add_secret(Secret secret);
  // Returns each secret in `bytes`, by its offset.
  std::map<std::size_t, const Secret*> find_secrets(std::string_view bytes) const;

  std::map<std::string, Secret, std::less<>> secrets_;  // By their marker and serial number.
  log_client::LogState state_;
};

// Acts as the gateways, the builders and the controller.
class ErasureClient {
 public:
  ErasureClient(Scheduler& scheduler, SimulatedLog& log) : scheduler_(scheduler), log_(log) {}

  // Returns a write for the replica `leader`. Throws Violation if it would declare an erasure done
  // whose secrets are in a member's file or in the store.
  pb::Write draw_write(int leader);
  void stop_erasures() { is_erasing_ = false; }
  bool are_erasures_done(int leader) const;
  std::string describe_reports() const;

 private:
  std::uint64_t draw_secret_number();
  pb::AttributeValue draw_value(std::uint32_t attribute);
  pb::Write draw_upload();
  pb::Write draw_rule_change();
  pb::Write draw_erasure();
  std::optional<pb::Manifest> plan_manifest(int leader);
  void check_files(const replica::ReplicaStatus& status, LogPosition position) const;

  Scheduler& scheduler_;
  SimulatedLog& log_;
  bool is_erasing_ = true;
  std::uint64_t secret_count_ = 0;
};

}  // namespace kestrel::simulation
