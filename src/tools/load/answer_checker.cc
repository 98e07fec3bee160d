#include "tools/load/answer_checker.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "tools/synthetic/merchant_rules.h"

namespace kestrel::load {
namespace {

// Several times the error of an 8-bit score.
constexpr double kScoreTolerance = 0.02;
// With this many products in range for each hit, every buyer sees enough of them.
constexpr std::int64_t kSufficientProductsPerHit = 20;
constexpr std::int64_t kSufficientProductsPerRestrictedHit = 200;
constexpr std::size_t kMaxDeferredAnswerCount = 100'000;
constexpr std::size_t kRecheckInterval = 10'000;
constexpr std::uint32_t kExamplesPerKind = 3;
constexpr std::array kViolationNames = {"removed",        "hidden",    "stale",    "wrong_tier",
                                        "false_coverage", "wrong_hit", "malformed"};

// Returns the reason, or nullptr if the coverage is consistent.
const char* find_coverage_error(const Search& search, const Answer& answer) {
  LogPosition next_position = 1;
  bool is_partial = false;
  bool is_full = true;
  for (const CoverageRange& range : answer.ranges) {
    if (range.from_position != next_position || range.to_position < range.from_position) {
      return "ranges overlap or leave a gap";
    }
    if (range.is_cold ? range.to_position > answer.watermark
                      : range.from_position <= answer.watermark) {
      return "a range is on the wrong side of the watermark";
    }
    const bool is_requested = search.includes_cold || !range.is_cold;
    if (is_requested == (range.status == RangeStatus::kNotRequested)) {
      return "a range's status contradicts the requested tiers";
    }
    is_partial |= range.status == RangeStatus::kIncomplete;
    is_full &= range.status == RangeStatus::kCovered;
    next_position = range.to_position + 1;
  }
  if (next_position != answer.as_of_position + 1) return "ranges do not end at as_of_position";
  if (answer.is_partial != is_partial) return "`partial` contradicts the ranges";
  return answer.is_full != is_full ? "`full` contradicts the ranges" : nullptr;
}

bool must_fill_result(const CatalogModel& model, const AnsweredSearch& answered) {
  const Search& search = answered.search;
  const std::int64_t products_per_hit = synthetic::is_restricted_buyer(search.buyer_id)
                                            ? kSufficientProductsPerRestrictedHit
                                            : kSufficientProductsPerHit;
  return !answered.answer.is_partial && search.merchant_ids.empty() &&
         model.count_intact_products(answered.get_after_position()) * search.price_share >=
             products_per_hit * search.get_limit();
}

bool affects_image(const CatalogWrite& write, ImageId image_id) {
  switch (write.kind) {
    case WriteKind::kUpload:
      return image_id >= write.subject && image_id < write.subject + write.argument;
    case WriteKind::kChangePrices:
      for (std::uint64_t index = 0; index < kPriceChangesPerWrite; ++index) {
        if (get_price_change(write, index).product_id == synthetic::get_product_id(image_id))
          return true;
      }
      return false;
    case WriteKind::kDelete:
      return write.subject == image_id;
    case WriteKind::kDelist:
      return write.subject == synthetic::get_product_id(image_id);
    default:
      return write.subject == synthetic::get_merchant_id(image_id);
  }
}

bool is_image_affected(ImageId image_id, std::span<const CatalogWrite> writes) {
  return std::ranges::any_of(
      writes, [&](const CatalogWrite& write) { return affects_image(write, image_id); });
}

std::optional<Violation> find_hit_violation(const CatalogModel& model,
                                            const AnsweredSearch& answered, const AnswerHit& hit) {
  const auto& [search, answer] = answered;
  const ImageState state =
      model.get_image_state(hit.image_id, search.buyer_id, answer.as_of_position);
  const auto make_violation = [&](ViolationKind kind, std::string_view reason) {
    return Violation{
        kind,
        fmt::format("{}: image_id={} product_id={} merchant_id={} score={} position={}", reason,
                    hit.image_id, hit.product_id, hit.merchant_id, hit.score, state.position)};
  };
  switch (state.visibility) {
    case Visibility::kNotUploaded:
      return make_violation(ViolationKind::kWrongHit, "the image is not uploaded");
    case Visibility::kRemoved:
      return make_violation(ViolationKind::kRemoved, "the image is deleted or delisted");
    case Visibility::kHidden:
      return make_violation(ViolationKind::kHidden, "the buyer may not see the merchant");
    case Visibility::kVisible:
      break;
  }
  if (hit.is_cold != (state.position <= answer.watermark) ||
      state.position <= answered.get_after_position()) {
    return make_violation(ViolationKind::kWrongTier, hit.is_cold ? "tier=cold" : "tier=hot");
  }
  const float score =
      compute_dot_product(search.vector, model.get_corpus().embed_image(hit.image_id));
  if (hit.product_id != synthetic::get_product_id(hit.image_id) ||
      hit.merchant_id != synthetic::get_merchant_id(hit.image_id) ||
      !search.includes_merchant(hit.merchant_id) || std::abs(hit.score - score) > kScoreTolerance) {
    return make_violation(ViolationKind::kWrongHit, "the product, merchant or score is wrong");
  }
  if (!model.get_corpus().has_attributes) return std::nullopt;
  const std::int32_t price_cents = model.get_price(hit.product_id, answer.as_of_position);
  if (hit.price_cents != price_cents || !search.includes_price(price_cents)) {
    return make_violation(
        ViolationKind::kWrongHit,
        fmt::format("price_cents={} is not {}, or fails the filter", hit.price_cents, price_cents));
  }
  return std::nullopt;
}

std::optional<Violation> find_not_found_violation(const CatalogModel& model, const Search& search) {
  const LogPosition oldest_position =
      model.find_acknowledged_position(search.scheduled_time - kFreshnessBound);
  if (!model.is_visible_since(search.image_id, search.buyer_id, oldest_position)) {
    return std::nullopt;
  }
  return Violation{ViolationKind::kFalseCoverage,
                   fmt::format("404 for a visible query image: image_id={} buyer_id={}",
                               search.image_id, search.buyer_id)};
}

}  // namespace

std::optional<Violation> find_violation(const CatalogModel& model, const AnsweredSearch& answered,
                                        std::span<const CatalogWrite> unresolved_writes) {
  const auto& [search, answer] = answered;
  if (const char* reason = find_coverage_error(search, answer)) {
    return Violation{ViolationKind::kFalseCoverage, reason};
  }
  if (answer.hits.size() < search.get_limit() && must_fill_result(model, answered)) {
    return Violation{ViolationKind::kFalseCoverage,
                     fmt::format("a complete answer has only {} hits", answer.hits.size())};
  }
  const LogPosition required_position =
      model.find_acknowledged_position(search.scheduled_time - kFreshnessBound);
  if (answer.as_of_position < required_position) {
    return Violation{ViolationKind::kStale, fmt::format("required_position={}", required_position)};
  }
  for (auto hit = answer.hits.begin(); hit != answer.hits.end(); ++hit) {
    const bool is_misplaced = std::any_of(answer.hits.begin(), hit, [&](const AnswerHit& earlier) {
      return earlier.product_id == hit->product_id || earlier.score < hit->score;
    });
    if (is_misplaced || answer.hits.size() > search.get_limit()) {
      return Violation{ViolationKind::kWrongHit,
                       fmt::format("repeated, unsorted or excess hit: image_id={}", hit->image_id)};
    }
    if (hit->image_id >= kFirstForeignImageId ||
        is_image_affected(hit->image_id, unresolved_writes)) {
      continue;
    }
    if (auto violation = find_hit_violation(model, answered, *hit)) return violation;
  }
  return std::nullopt;
}

std::optional<AnsweredSearch> AnswerChecker::check_reply(const Search& search,
                                                         const std::string& body) {
  Result<Answer> answer = parse_answer(body);
  if (!answer.ok()) {
    const std::lock_guard lock(mutex_);
    count_violation({ViolationKind::kMalformed, get_message(answer.status())});
    return std::nullopt;
  }
  AnsweredSearch answered{search, *std::move(answer)};
  if (const auto violation = find_violation(model_, answered)) {
    const std::lock_guard lock(mutex_);
    if (++deferred_answer_total_ % kRecheckInterval == 0) {
      std::erase_if(deferred_answers_, [&](const AnsweredSearch& earlier) {
        return !find_violation(model_, earlier);
      });
    }
    if (deferred_answers_.size() < kMaxDeferredAnswerCount) {
      deferred_answers_.push_back(answered);
    } else {
      count_violation(*violation);
    }
  }
  return answered;
}

void AnswerChecker::check_not_found_reply(const Search& search) {
  const auto violation = find_not_found_violation(model_, search);
  if (!violation) return;
  const std::lock_guard lock(mutex_);
  if (deferred_not_found_searches_.size() == kMaxDeferredAnswerCount)
    return count_violation(*violation);
  deferred_not_found_searches_.push_back(search);
}

void AnswerChecker::report_violations(std::span<const CatalogWrite> unresolved_writes,
                                      pb::LoadReport& report) {
  const std::lock_guard lock(mutex_);
  for (const AnsweredSearch& answered : deferred_answers_) {
    std::optional<Violation> violation = find_violation(model_, answered, unresolved_writes);
    if (!violation) continue;
    violation->description +=
        fmt::format(" buyer_id={} watermark={} as_of_position={}", answered.search.buyer_id,
                    answered.answer.watermark, answered.answer.as_of_position);
    count_violation(*violation);
  }
  deferred_answers_.clear();
  for (const Search& search : deferred_not_found_searches_) {
    if (is_image_affected(search.image_id, unresolved_writes)) continue;
    if (const auto violation = find_not_found_violation(model_, search))
      count_violation(*violation);
  }
  deferred_not_found_searches_.clear();

  auto& violations = *report.mutable_violations();
  for (std::size_t kind = 0; kind < counts_.size(); ++kind) {
    violations[kViolationNames.at(kind)] = counts_[kind];
  }
  violations["total"] = std::reduce(counts_.begin(), counts_.end());
  report.mutable_violation_examples()->Assign(examples_.begin(), examples_.end());
}

void AnswerChecker::count_violation(const Violation& violation) {
  const auto kind = static_cast<std::size_t>(violation.kind);
  if (++counts_[kind] > kExamplesPerKind) return;
  examples_.push_back(fmt::format("{}: {}", kViolationNames.at(kind), violation.description));
}

}  // namespace kestrel::load
