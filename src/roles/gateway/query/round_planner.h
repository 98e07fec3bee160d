// Decides which partitions each round of a search asks in one tier, and when the last round starts.
// Every function is pure. TierRead executes the rounds. See journal/best-match-round.md.
//
// 1. The first hit round asks the query's own partition.
// 2. Further hit rounds ask the partitions that the last hit makes needed, until there are no more.
// 3. The match round asks the partitions that may still hold a row above the best hit of both
//    tiers. Most searches with a near match need none. With an exact Accuracy it is the proof: it
//    follows the true bounds of partitions and indexes, from the best hit or from the last one.
//
// Invariant: the requests whose hits enter a complete answer do not depend on which tier is faster.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>

#include "cluster/proto/search.pb.h"
#include "roles/gateway/query/read.h"
#include "roles/gateway/query/topology.h"

namespace kestrel::query {

// Up to this many rows in a tier, the match round follows the exact bound of each partition.
inline constexpr std::uint64_t kMaxExactlyRoutedRowCount = 4'000'000;

inline constexpr std::uint64_t kMinAllowance = 8'000'000;
// The match round of a query without a visible match costs several times its hit rounds.
inline constexpr std::uint64_t kMatchAllowanceFactor = 4;

// Returns the index::WorkUnits that the hit rounds of one search share in a tier of `row_count`
// rows. It only decides which work depends on idle capacity. See journal/fixed-allowance.md.
std::uint64_t compute_allowance(std::uint64_t row_count);

// Ranks the partitions of `layout` for the vector, the filters and the effort of `search`.
routing::Route route_search(const Topology::Layout& layout, const pb::SearchOperation& search,
                            Accuracy accuracy);

// Each count is the length of a prefix of Route::partitions.
struct FirstRound {
  std::size_t needed_count;
  // A node that is asked for a needed partition also searches its others among these, unless its
  // hits exclude them.
  std::size_t possible_count;
  std::size_t probable_count;  // The hit rounds will probably need this many.
};

FirstRound plan_first_round(const routing::Route& route, std::optional<float> min_score,
                            bool has_parallel_partitions);
// Returns the probability that the hit rounds need route.partitions[index].
float estimate_need(const routing::Route& route, std::size_t index);
// Returns how many partitions the hit rounds need. `score_bound` is the score that a row needs to
// enter the result. Without one, too few rows pass the filters, and every partition is needed.
std::size_t count_hit_partitions(const routing::Route& route, std::optional<float> score_bound);

using RouteIndexes = absl::InlinedVector<std::uint32_t, 8>;  // Into Route::partitions, ascending.

// The best scores from which partitions need no match round: see index::SearchTarget.
struct SufficientScores {
  absl::InlinedVector<float, 16> by_index;  // Parallel to a prefix of the route.
  float unsearched = HUGE_VALF;             // For the partitions beyond it.
};

// Returns the score from which a best hit is a clear match, so that the match round leaves out the
// partitions that the hit rounds did not need. The own partition, which reported `own_score`, has
// calibrated how rarely a better row lies apart from such a hit. `score_bound` is the last hit's.
float find_clear_match_score(const Topology::Layout& layout, float own_score,
                             std::optional<float> score_bound);

// Returns the partitions that a match round from `best_score` asks. A higher best_score never adds
// one.
RouteIndexes select_match_partitions(const routing::Route& route, const SufficientScores& scores,
                                     float best_score, std::optional<float> min_score);

// Whether `proved_indexes` include every partition that can hold a row with at least `score`.
bool is_bound_proved(const routing::Route& route, const RouteIndexes& proved_indexes, float score);

// What the hit rounds of one tier have produced. The default stands for a tier that is not read.
struct HitRoundsResult {
  enum class State : std::uint8_t { kRunning, kCovered, kIncomplete };

  State state = State::kCovered;
  // The score that the match round must beat: of the best hit other than a copy of the query's
  // photo. An exact Accuracy takes that of the first hit, or of the last.
  float best_score = -HUGE_VALF;
  bool needs_match_round = false;  // From this best_score, and so possibly from a higher one.
  bool is_truncated = false;       // They exceeded their allowance, and found no idle capacity.
};

enum class MatchPhase : std::uint8_t {
  kNotStarted,   // The tier's hit rounds are running.
  kWaiting,      // Those of the other tier are.
  kProvisional,  // The other tier is late, so a round has started from this tier's best hit.
  kFinal,        // The round that counts has started, or there is none.
};

struct MatchStep {
  MatchPhase phase;
  // If present, a match round starts from this score, and replaces a provisional one.
  std::optional<float> best_score = std::nullopt;
};

// Returns the next phase of the tier whose result is `own`. `is_other_late` is true once that tier
// must stop waiting for `other`.
MatchStep plan_match_step(MatchPhase phase, const HitRoundsResult& own,
                          const HitRoundsResult& other, bool is_other_late);

}  // namespace kestrel::query
