// Checks search answers against the catalog model.
#pragma once

#include <mutex>
#include <optional>
#include <span>

#include "cluster/proto/load_report.pb.h"
#include "tools/load/catalog_model.h"
#include "tools/load/search_answer.h"

namespace kestrel::load {

inline constexpr auto kFreshnessBound = std::chrono::seconds(4);

enum class ViolationKind {
  kRemoved,        // A hit is deleted or delisted at as_of_position.
  kHidden,         // The buyer may not see a hit's merchant at as_of_position.
  kStale,          // as_of_position omits a write acknowledged 4 s before the search.
  kWrongTier,      // A hit's tier contradicts the watermark, or was not requested.
  kFalseCoverage,  // The ranges or flags are inconsistent, or an answer lacks images.
  kWrongHit,       // A hit is unknown, repeated, out of order, or has a wrong field.
  kMalformed,      // The reply cannot be parsed.
};

struct Violation {
  ViolationKind kind;
  std::string description;
};

// Returns the first violation. Skips the hits that one of `unresolved_writes` may have affected.
std::optional<Violation> find_violation(const CatalogModel& model, const AnsweredSearch& answered,
                                        std::span<const CatalogWrite> unresolved_writes = {});

// An answer can reflect a write whose acknowledgement has not arrived, so an answer that fails the
// check is kept, until it passes or every write has ended. Thread-safe.
class AnswerChecker {
 public:
  // Borrows `model`.
  explicit AnswerChecker(const CatalogModel& model) : model_(model) {}

  // Parses and checks the body of a 200 reply. Returns nothing if it is malformed.
  std::optional<AnsweredSearch> check_reply(const Search& search, const std::string& body);
  // Checks a 404 reply to a search by image ID, which has no as_of_position.
  void check_not_found_reply(const Search& search);
  // Sets `violations` and `violation_examples`, for every reply since construction.
  void report_violations(std::span<const CatalogWrite> unresolved_writes, pb::LoadReport& report);

 private:
  // Requires mutex_.
  void count_violation(const Violation& violation);

  const CatalogModel& model_;
  std::mutex mutex_;  // Guards the fields below.
  std::vector<AnsweredSearch> deferred_answers_;
  std::vector<Search> deferred_not_found_searches_;
  std::size_t deferred_answer_total_ = 0;
  std::array<std::uint32_t, static_cast<std::size_t>(ViolationKind::kMalformed) + 1> counts_{};
  std::vector<std::string> examples_;
};

}  // namespace kestrel::load
