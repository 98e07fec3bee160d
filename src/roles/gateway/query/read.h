// The input and output of one read: a search, count, lookup or list.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/vector.h"
#include "cluster/proto/search.pb.h"
#include "roles/gateway/query/attempt_profile.h"

namespace kestrel::query {

class IdDirectory;
struct Image;

inline constexpr std::chrono::milliseconds kDefaultReadTimeout{400};

enum class TierSelection : std::uint8_t { kHotOnly, kAll, kAuto };
// What a complete answer to a search proves.
enum class Accuracy : std::uint8_t { kCalibrated, kExactFirstHit, kExact };

struct ReadSpec {
  // Only client_id and the operation, without min_score, are set. A search vector has kDimension
  // components.
  pb::ReadRequest request;
  TierSelection tiers = TierSelection::kAll;
  Accuracy accuracy = Accuracy::kCalibrated;
  float match_score = 1;         // kAuto reads the cold tier if no hot hit reaches this score.
  bool matches_nothing = false;  // A filter is empty, so no partition is needed.
  std::optional<float> min_score;
  LogPosition min_position = 0;  // The read waits for this position.
  // The read position of an earlier answer. The read goes below it only to avoid waiting for a
  // node that is known to lag.
  LogPosition preferred_position = 0;
  Clock::time_point received_at;  // The start of `timeout`.
  Clock::duration timeout = kDefaultReadTimeout;
  const IdDirectory* id_directory = nullptr;  // If null, every partition can hold any ID.
  bool has_parallel_partitions = false;       // See the setting search.parallel_partitions.
  // Set for a sample of recall, which searches only this tier, and only on idle capacity.
  std::optional<Tier> measured_tier = std::nullopt;
  // If set, a lookup treats an image as absent for which it returns true at the read position.
  std::function<bool(const Image&, LogPosition)> is_hidden = nullptr;
  // A lookup that finds nothing asks no partition that id_directory excludes.
  bool reads_only_candidates = false;
};

struct Image {
  ImageId image_id;
  ProductId product_id;
  MerchantId merchant_id;
  LogPosition position;
  TimeMs uploaded_at_ms;
  float score;
  bool is_delisted;
  Tier tier;
  CategoryId category_id;
  std::shared_ptr<const pb::AttributeValues> attributes = nullptr;  // Null if none is set.
};

// What a read, or one tier of a search, has found so far.
struct MergedHits {
  std::vector<Image> images;  // Merged.
  std::optional<HalfVector> vector;
};

struct ReadStatistics {
  std::uint32_t partition_count = 0;  // Partitions that were read completely.
  std::uint32_t node_count = 0;
  std::uint32_t attempt_count = 0;
  std::uint32_t extra_attempt_count = 0;  // Hedges and retries, included in attempt_count.
  std::uint64_t page_read_count = 0;
  std::uint64_t distance_count = 0;
  std::uint64_t spent_work = 0;  // In index::WorkUnits.
  // No row of the requested ranges that passes the filters scores above the first hit. Without a
  // hit, none passes them.
  bool is_first_hit_exact = false;
};

struct ReadResult {
  // Search: best first. List: ascending ID. Lookup: at most one, and the read ends when it is
  // found, whatever the coverage is by then.
  std::vector<Image> images;
  std::optional<HalfVector> vector;  // Of the image that a lookup found.
  PerTier<std::uint64_t> image_counts = {};
  Coverage coverage;
  ReadStatistics statistics;
  std::vector<AttemptProfile> profile;  // In the order of sending.
};

// The error is kUnavailable if freshness is unconfirmed, and kDeadlineExceeded if the gateway did
// not apply ReadSpec::min_position within the timeout.
using ReadCallback = std::function<void(Result<ReadResult>)>;

}  // namespace kestrel::query
