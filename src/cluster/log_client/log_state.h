#pragma once

#include <algorithm>
#include <memory>

#include "base/status.h"
#include "cluster/attributes/merchant_values.h"
#include "cluster/proto/log.pb.h"
#include "cluster/visibility/rule_set.h"

namespace kestrel::log_client {

using ErasureRequests = google::protobuf::RepeatedPtrField<pb::ErasureRequest>;

// Returns the first request after `position`, or the end.
inline auto find_next_erasure(const ErasureRequests& requests, LogPosition position) {
  return std::ranges::upper_bound(requests, position, {}, &pb::ErasureRequest::position);
}

// The manifest, rules and attributes after the record that ends at `position`. Cheap to copy. The
// pointers change only when a record changes what they point to. `rules` and `merchant_values` are
// null if the rules were not requested.
struct LogState {
  LogPosition position = 0;
  TimeMs time_ms = 0;
  std::uint64_t uploaded_image_count = 0;
  std::shared_ptr<const pb::Manifest> manifest = std::make_shared<pb::Manifest>();
  std::shared_ptr<const visibility::RuleSet> rules = std::make_shared<visibility::RuleSet>();
  visibility::StagedRules staged_rules = std::nullopt;  // See staged_copy.h.
  std::uint64_t term = 0;                               // See pb::Record.
  attributes::SharedSchema schema = std::make_shared<attributes::Schema>();
  attributes::SharedMerchantValues merchant_values = std::make_shared<attributes::MerchantValues>();
  std::optional<attributes::SharedMerchantValues> staged_merchant_values = std::nullopt;
  // By ascending position.
  std::shared_ptr<const ErasureRequests> erasures = std::make_shared<ErasureRequests>();

  // Returns kDataLoss, and changes nothing, if `record` does not follow this state.
  Status apply_record(const pb::Record& record);
  // For the log itself: leaves the rules to the caller, and validates a manifest update in full.
  Status apply_record_without_rules(const pb::Record& record);

  // Serializes a few MiB of rules or merchants' attributes. The page with `cursor` 0 also holds the
  // manifest, the schema and the erasures.
  pb::StatePage export_page(std::uint64_t cursor) const;
  // Importing every page into an empty state recreates the exported state.
  void import_page(const pb::StatePage& page);
};

}  // namespace kestrel::log_client
