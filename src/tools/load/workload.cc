#include "tools/load/workload.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "base/bytes.h"
#include "tools/synthetic/merchant_rules.h"

namespace kestrel::load {
namespace {

constexpr double kNoMatchShare = 0.1;
constexpr std::uint64_t kMaxNamedMerchantCount = 20;
constexpr std::array kPriceShares = {0.5, 0.05, 0.01, 0.001};
constexpr int kMaxImageDrawCount = 100;
// Products of this rank and more popular ones supply equally many removal targets.
constexpr double kUniformTargetRank = 256;
constexpr std::size_t kTargetPoolSize = 32;
// At the default rates, a delisting lasts at least 1 s and a rule change about 10 s.
constexpr std::size_t kMinActiveDelistingCount = 60;
constexpr std::size_t kMinActiveRuleChangeCount = 50;

ImageId draw_unknown_design(Random& random) {
  while (true) {
    const ImageId image_id = kFirstForeignImageId / 2 + random() % (kFirstForeignImageId / 2);
    if (synthetic::has_unique_design(image_id)) return image_id;
  }
}

// A merchant is drawn in proportion to its images.
std::vector<MerchantId> draw_merchants(Random& random) {
  std::set<MerchantId> ids;
  for (auto count = 1 + random() % kMaxNamedMerchantCount; count > 0; --count) {
    ids.insert(synthetic::get_merchant_id(random()));
  }
  return {ids.begin(), ids.end()};
}

Vector draw_unit_vector(Random& random) {
  std::normal_distribution<double> distribution;
  std::array<double, kDimension> components;
  for (double& component : components) component = distribution(random);
  return *normalize_vector(components);
}

template <typename Item>
std::optional<Item> take_oldest(std::deque<Item>& items, std::size_t retained_count) {
  if (items.size() <= retained_count) return std::nullopt;
  const Item item = items.front();
  items.pop_front();
  return item;
}

}  // namespace

BuyerId draw_buyer(Random& random) { return 1 + random() % synthetic::kBuyerCount; }

SearchGenerator::SearchGenerator(const CatalogModel& model, LogPosition watermark,
                                 double cold_share, const SearchMix& mix)
    : model_(model),
      first_hot_image_id_(model.get_corpus().find_first_image_after(watermark)),
      cold_share_(cold_share),
      mix_(mix) {}

GeneratedSearch SearchGenerator::generate_search(Random& random) const {
  GeneratedSearch generated = generate_photo_search(draw_fraction(random) < cold_share_, random);
  Search& search = generated.search;
  if (draw_fraction(random) < mix_.restricted_buyer_share) {
    search.kind = SearchKind::kRestrictedBuyer;
    search.buyer_id += synthetic::kBuyerCount;
  }
  double draw = draw_fraction(random);
  const auto is_drawn = [&](double share) { return (draw -= share) < 0; };
  if (is_drawn(mix_.named_merchant_share)) {
    search.kind = SearchKind::kNamedMerchants;
    search.merchant_ids = draw_merchants(random);
  } else if (is_drawn(mix_.max_limit_share)) {
    search.kind = SearchKind::kMaxLimit;
  } else if (is_drawn(mix_.image_id_share)) {
    for (int attempt = 0; attempt < kMaxImageDrawCount; ++attempt) {
      const ImageId id = generate_photo_search(search.includes_cold, random).search.image_id;
      const ImageState state = model_.get_image_state(id, search.buyer_id, kLatestPosition);
      if (state.visibility != Visibility::kVisible) continue;
      search.kind = SearchKind::kByImageId;
      search.image_id = id;
      search.vector = model_.get_corpus().embed_image(id);
      break;
    }
  } else if (is_drawn(mix_.filtered_share)) {
    search.kind = SearchKind::kFiltered;
    search.price_share = mix_.filter_percent > 0 ? mix_.filter_percent / 100
                                                 : kPriceShares[random() % kPriceShares.size()];
  } else if (is_drawn(mix_.random_vector_share)) {
    search.kind = SearchKind::kRandomVector;
    search.includes_cold = true;
    search.vector = draw_unit_vector(random);
  }
  return generated;
}

GeneratedSearch SearchGenerator::generate_photo_search(bool includes_cold, Random& random) const {
  const ImageId begin = includes_cold ? 0 : first_hot_image_id_;
  // Live uploads are targets only if the tiers hold no imported image, so that ranks are stable.
  const std::uint64_t imported_count = model_.get_corpus().image_count;
  const ImageId end = begin < imported_count ? imported_count : model_.get_image_id_limit();

  std::uint64_t rank = UINT64_MAX;
  ImageId target_id = 0;
  if (begin == end || draw_fraction(random) < kNoMatchShare) {
    target_id = draw_unknown_design(random);
  } else {
    // A log-uniform rank has a probability proportional to about 1 / rank.
    rank = std::pow(synthetic::get_product_id(end - begin) + 1, draw_fraction(random));
    target_id = begin + mix_bits(rank) % (end - begin);
  }
  return {{.vector = synthetic::embed_query(target_id, random(), model_.get_corpus().kind),
           .buyer_id = draw_buyer(random),
           .includes_cold = includes_cold,
           .kind = rank == UINT64_MAX ? SearchKind::kNoMatch : SearchKind::kMatch,
           .image_id = target_id},
          rank};
}

void RemovalTargetPool::offer_hits(const AnsweredSearch& answered, std::uint64_t target_rank,
                                   Random& random) {
  const std::vector<AnswerHit>& hits = answered.answer.hits;
  if (is_full_ || hits.empty() || draw_fraction(random) * kUniformTargetRank > target_rank) return;
  if (answered.search.kind > SearchKind::kNoMatch) return;
  const ImageId image_id = hits[random() % hits.size()].image_id;
  if (image_id >= kFirstForeignImageId) return;
  const std::lock_guard lock(mutex_);
  targets_.push_back({answered.search, image_id});
  is_full_ = targets_.size() >= kTargetPoolSize;
}

std::optional<RemovalTarget> RemovalTargetPool::take_target() {
  const std::lock_guard lock(mutex_);
  is_full_ = false;
  return take_oldest(targets_, 0);
}

WriteGenerator::WriteGenerator(const CatalogModel& model)
    : model_(model), next_image_id_(model.get_corpus().image_count) {}

void WriteGenerator::observe_write(const CatalogWrite& write, bool is_acknowledged) {
  if (write.kind == WriteKind::kUpload) {
    next_image_id_ = std::max(next_image_id_, write.subject + write.argument);
    return;
  }
  if (write.kind == WriteKind::kDelete || write.kind == WriteKind::kChangePrices ||
      !is_acknowledged)
    return;
  auto& reversals = write.kind == WriteKind::kDelist ? relistings_ : rule_reversals_;
  if (!write.clears_flag) {
    reversals.push_back({write.kind, write.subject, write.argument, true});
  } else if (const auto entry = std::ranges::find(reversals, write); entry != reversals.end()) {
    reversals.erase(entry);
  }
}

CatalogWrite WriteGenerator::generate_upload(std::uint64_t image_count) {
  next_image_id_ += image_count;
  return {WriteKind::kUpload, next_image_id_ - image_count, image_count};
}

std::optional<CatalogWrite> WriteGenerator::generate_relisting() {
  return take_oldest(relistings_, kMinActiveDelistingCount);
}

std::optional<CatalogWrite> WriteGenerator::generate_rule_reversal() {
  return take_oldest(rule_reversals_, kMinActiveRuleChangeCount);
}

CatalogWrite WriteGenerator::generate_rule_change(const RemovalTarget& target,
                                                  Random& random) const {
  const BuyerId buyer_id = target.search.buyer_id;
  MerchantId merchant_id = synthetic::get_merchant_id(target.image_id);
  const double choice = draw_fraction(random);
  if (choice < 0.1) return {WriteKind::kSuspend, merchant_id};
  if (choice < 0.3) return {WriteKind::kExcludeRegion, merchant_id, get_region_index(buyer_id)};
  if (choice < 0.7) return {WriteKind::kBlockBuyer, merchant_id, buyer_id};
  while (!model_.is_approved_only(merchant_id)) merchant_id = synthetic::get_merchant_id(random());
  return {WriteKind::kApproveBuyer, merchant_id, buyer_id};
}

}  // namespace kestrel::load
