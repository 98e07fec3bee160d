#include "tools/load/bench_context.h"

#include <absl/container/flat_hash_set.h>

#include <thread>

#include "base/secrets.h"
#include "tools/load/api_requests.h"
#include "tools/synthetic/merchant_rules.h"

namespace kestrel::load {
namespace {

// Enough that an earlier run cannot have deleted them all.
constexpr std::uint64_t kUnusedIdProbeCount = 8;
constexpr float kMinStoredScore = 0.99F;  // Of an image with its stored form.

Status write_merchant_rules(ClusterApi& api, const std::vector<pb::Write>& writes) {
  for (const pb::Write& write : writes) {
    HttpRequest request = make_rules_request(write.change_visibility());
    request.idempotency_key = generate_random_token(16);
    RETURN_IF_ERROR(api.send_write(request).status());
  }
  return {};
}

Status resolve_unknown_writes(ClusterApi& api, StateFile& state_file,
                              const ImportedCorpus& corpus) {
  for (std::size_t index = 0; index < state_file.get_writes().size(); ++index) {
    if (state_file.get_writes()[index].outcome != kOutcomeUnknown) continue;
    HttpRequest request = make_write_request(state_file.get_writes()[index].write, corpus);
    request.idempotency_key = state_file.get_idempotency_key(index);
    ASSIGN_OR_RETURN(const LogPosition position, api.send_write(request));
    state_file.set_outcome(index, position);
  }
  return state_file.flush_changes();
}

Status verify_vector(ClusterApi& api, ImageId image_id, synthetic::Corpus corpus) {
  ASSIGN_OR_RETURN(const Vector stored, api.get_image_vector(image_id));
  if (compute_dot_product(stored, synthetic::embed_image(image_id, corpus)) > kMinStoredScore)
    return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "image {} has the vector of another corpus: pass the import's --corpus",
                    image_id);
}

// Derives the import's positions from its last undeleted image.
Result<ImportedCorpus> locate_corpus(ClusterApi& api, const StateFile& state_file,
                                     std::uint64_t image_count, synthetic::Corpus corpus) {
  absl::flat_hash_set<ImageId> deleted_ids;
  for (const auto& [write, outcome] : state_file.get_writes()) {
    if (write.kind == WriteKind::kDelete) deleted_ids.insert(write.subject);
  }
  for (ImageId image_id = image_count; image_id-- > 0;) {
    if (deleted_ids.contains(image_id)) continue;
    ASSIGN_OR_RETURN(const auto position, api.find_image_position(image_id));
    if (position && *position > image_id) {
      RETURN_IF_ERROR(verify_vector(api, image_id, corpus));
      return ImportedCorpus{image_count, *position - image_id, corpus};
    }
    return make_error(
        StatusCode::kFailedPrecondition,
        "image {} is not imported: --images {} requires `kestrel import --synthetic 0:{}`",
        image_id, image_count, image_count);
  }
  return ImportedCorpus{.image_count = image_count, .kind = corpus};
}

Status verify_history(ClusterApi& api, const StateFile& state_file, const BenchOptions& options) {
  LogPosition last_position = 0;
  ImageId unused_id = options.imported_image_count;
  for (const auto& [write, outcome] : state_file.get_writes()) {
    if (outcome != kOutcomeRejected) last_position = std::max(last_position, outcome);
    if (write.kind == WriteKind::kUpload) unused_id = write.subject + write.argument;
  }
  ASSIGN_OR_RETURN(const ClusterStatus status, api.get_status());
  if (last_position > status.commit_position) {
    return make_error(StatusCode::kFailedPrecondition,
                      "state file {} has a write at position {}, but commit_position is {}: it "
                      "belongs to another cluster, or writes were lost",
                      options.state_file, last_position, status.commit_position);
  }
  for (ImageId image_id = unused_id; image_id < unused_id + kUnusedIdProbeCount; ++image_id) {
    ASSIGN_OR_RETURN(const auto position, api.find_image_position(image_id));
    if (!position) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "image {} exists, but neither --images nor state file {} includes it: pass "
                      "the import's size and the state file of earlier runs",
                      image_id, options.state_file);
  }
  return {};
}

}  // namespace

BenchContext::BenchContext(const GatewayAccess& gateway_access, StateFile opened_state_file,
                           ImportedCorpus corpus)
    : SearchContext(gateway_access, corpus), api(access), state_file(std::move(opened_state_file)) {
  const Clock::time_point now = Clock::now();
  for (const auto& [write, outcome] : state_file.get_writes()) {
    write_generator.observe_write(write, outcome != kOutcomeRejected);
    if (outcome != kOutcomeRejected) model.add_write(write, outcome, now);
  }
}

Result<std::unique_ptr<BenchContext>> open_bench_context(const BenchOptions& options) {
  ASSIGN_OR_RETURN(const GatewayAccess access,
                   load_gateway_access(options.gateway_urls, options.key_file, options.ca_file));
  ASSIGN_OR_RETURN(StateFile state_file,
                   StateFile::open(options.state_file, options.imported_image_count));
  ClusterApi api(access);
  RETURN_IF_ERROR(verify_history(api, state_file, options));
  if (options.imported_image_count == 0 && state_file.get_writes().empty()) {
    RETURN_IF_ERROR(write_merchant_rules(api, synthetic::make_merchant_rule_writes()));
  }
  if (options.mix.restricted_buyer_share > 0) {
    RETURN_IF_ERROR(write_merchant_rules(api, synthetic::make_restriction_writes()));
    std::this_thread::sleep_for(kFreshnessBound);
  }
  RETURN_IF_ERROR(resolve_unknown_writes(
      api, state_file, {.kind = options.corpus, .has_attributes = options.has_attributes}));
  ASSIGN_OR_RETURN(ImportedCorpus corpus,
                   locate_corpus(api, state_file, options.imported_image_count, options.corpus));
  corpus.has_attributes = options.has_attributes;
  return std::make_unique<BenchContext>(access, std::move(state_file), corpus);
}

TrialSchedule make_schedule(const BenchOptions& options) {
  const Clock::time_point start_time = Clock::now();
  const Clock::time_point measurement_time = start_time + convert_seconds(options.warmup_s);
  return {start_time, measurement_time, measurement_time + convert_seconds(options.duration_s)};
}

}  // namespace kestrel::load
