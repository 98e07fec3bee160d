#include "roles/log/state/attribute_writes.h"

#include "cluster/record/versions.h"
#include "roles/log/state/log_state_machine.h"

namespace kestrel::log {
namespace {

Status check_merchant_capacity(const LogState& state, const pb::Write& write) {
  if (!write.has_change_merchant_attributes()) return {};
  // The staged values include the live ones.
  const auto values = state.staged_merchant_values.value_or(state.merchant_values);
  const std::uint64_t byte_count =
      values->apply_changes(write.change_merchant_attributes())->estimate_memory_bytes();
  if (byte_count <= attributes::kMaxMerchantValueBytes) return {};
  return make_error(StatusCode::kResourceExhausted,
                    "the attributes of merchants would need {} bytes, and the limit is {}",
                    byte_count, attributes::kMaxMerchantValueBytes);
}

Status check_attribute_write(const LogState& state, const pb::Write& write) {
  ASSIGN_OR_RETURN(const auto schema, attributes::extend_schema(state.schema, write));
  RETURN_IF_ERROR(attributes::check_values(*schema, write));
  return check_merchant_capacity(state, write);
}

}  // namespace

std::optional<pb::AppendResponse> check_attributes(const LogState& state, const pb::Write& write) {
  const Status status = check_attribute_write(state, write);
  if (status.ok()) return std::nullopt;
  pb::AppendResponse rejection = make_rejection(pb::APPEND_OUTCOME_INVALID, get_message(status));
  if (absl::IsFailedPrecondition(status)) {
    rejection.set_outcome(pb::APPEND_OUTCOME_SCHEMA_CONFLICT);
  } else if (absl::IsResourceExhausted(status)) {
    rejection.set_outcome(pb::APPEND_OUTCOME_NO_SPACE);
  } else if (absl::IsAborted(status)) {
    rejection.set_outcome(pb::APPEND_OUTCOME_SCHEMA_OUTDATED);
    rejection.set_last_position(state.position);
  }
  return rejection;
}

std::vector<std::uint32_t> find_stale_changes(
    const pb::AttributeChanges& changes,
    absl::FunctionRef<std::optional<std::uint64_t>(std::uint64_t id)> find_stored_version) {
  std::vector<std::uint32_t> indexes;
  absl::flat_hash_map<std::uint64_t, std::optional<std::uint64_t>> versions;
  for (int index = 0; index < changes.changes_size(); ++index) {
    const pb::AttributeChange& change = changes.changes(index);
    if (!change.has_version()) continue;
    const auto [highest, is_new] = versions.try_emplace(change.id());
    if (is_new) highest->second = find_stored_version(change.id());
    if (change.version() > highest->second && !change.is_stale()) {
      highest->second = change.version();
    } else {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::optional<pb::AppendResponse> check_stale_tags(const pb::Write& write,
                                                   std::span<const std::uint32_t> stale_indexes) {
  const auto is_marked = [&](std::uint32_t index) {
    return record::find_attribute_changes(write)->changes(static_cast<int>(index)).is_stale();
  };
  if (write.new_tags().empty() || std::ranges::all_of(stale_indexes, is_marked))
    return std::nullopt;
  pb::AppendResponse rejection =
      make_rejection(pb::APPEND_OUTCOME_STALE_TAGS, "a stale change may have a new tag");
  rejection.mutable_stale_indexes()->Assign(stale_indexes.begin(), stale_indexes.end());
  return rejection;
}

}  // namespace kestrel::log
