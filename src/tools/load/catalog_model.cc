#include "tools/load/catalog_model.h"

#include <algorithm>
#include <mutex>

#include "tools/synthetic/merchant_rules.h"

namespace kestrel::load {

ImageId ImportedCorpus::find_first_image_after(LogPosition position) const {
  return position < first_position ? 0 : std::min(position - first_position + 1, image_count);
}

std::uint64_t get_region_index(BuyerId buyer_id) {
  return std::ranges::find(synthetic::kRegions, synthetic::get_buyer_region(buyer_id)) -
         synthetic::kRegions.begin();
}

bool is_restricted(BuyerId buyer_id, MerchantId merchant_id) {
  return synthetic::is_restricted_buyer(buyer_id) &&
         synthetic::excludes_restricted_region(merchant_id);
}

CatalogModel::CatalogModel(ImportedCorpus corpus)
    : corpus_(corpus), is_approved_only_(synthetic::kMerchantCount + 1) {
  for (MerchantId merchant_id = 1; merchant_id <= synthetic::kMerchantCount; ++merchant_id) {
    const pb::VisibilityChange rule = synthetic::make_merchant_rule(merchant_id);
    is_approved_only_[merchant_id] = rule.mode() == pb::MERCHANT_MODE_APPROVED_ONLY;
    for (const BuyerId buyer_id : rule.approve_buyers()) {
      add_flag_change({WriteKind::kApproveBuyer, merchant_id, buyer_id}, 0);
    }
    for (const BuyerId buyer_id : rule.block_buyers()) {
      add_flag_change({WriteKind::kBlockBuyer, merchant_id, buyer_id}, 0);
    }
    for (std::size_t index = 0; index < synthetic::kRegions.size(); ++index) {
      if (std::ranges::count(rule.exclude_regions(), synthetic::kRegions[index]) == 0) continue;
      add_flag_change({WriteKind::kExcludeRegion, merchant_id, index}, 0);
    }
  }
}

void CatalogModel::add_write(const CatalogWrite& write, LogPosition position,
                             Clock::time_point acknowledged_at) {
  const std::unique_lock lock(mutex_);
  writes_.push_back({write, position, acknowledged_at});
  if (write.kind == WriteKind::kUpload) {
    uploads_by_last_image_id_[write.subject + write.argument - 1] = {write.subject,
                                                                     position - write.argument + 1};
  } else if (write.kind == WriteKind::kChangePrices) {
    for (std::uint64_t index = 0; index < kPriceChangesPerWrite; ++index) {
      const PriceChange change = get_price_change(write, index);
      changed_prices_[{change.product_id, position - kPriceChangesPerWrite + 1 + index}] =
          change.price_cents;
    }
  } else {
    add_flag_change(write, position);
  }
  if (acknowledgements_.empty() || position > acknowledgements_.back().position) {
    acknowledgements_.push_back({acknowledged_at, position});
  }
}

std::vector<AcknowledgedWrite> CatalogModel::list_writes(std::size_t skipped_count) const {
  const std::shared_lock lock(mutex_);
  return {writes_.begin() + skipped_count, writes_.end()};
}

ImageState CatalogModel::get_image_state(ImageId image_id, BuyerId buyer_id,
                                         LogPosition as_of_position) const {
  const MerchantId merchant_id = synthetic::get_merchant_id(image_id);
  const std::uint64_t region_index = get_region_index(buyer_id);
  const auto is_set = [&](WriteKind kind, std::uint64_t subject, std::uint64_t argument = 0) {
    return is_flag_set(kind, subject, argument, as_of_position);
  };

  const std::shared_lock lock(mutex_);
  const std::optional<LogPosition> position = find_position(image_id);
  if (!position || *position > as_of_position) return {};
  // A delete that precedes the upload has no effect, unlike a delisting.
  if (is_flag_set(WriteKind::kDelete, image_id, 0, as_of_position, *position) ||
      is_set(WriteKind::kDelist, synthetic::get_product_id(image_id))) {
    return {Visibility::kRemoved, *position};
  }
  const bool is_hidden =
      is_restricted(buyer_id, merchant_id) || is_set(WriteKind::kSuspend, merchant_id) ||
      is_set(WriteKind::kBlockBuyer, merchant_id, buyer_id) ||
      is_set(WriteKind::kExcludeRegion, merchant_id, region_index) ||
      (is_approved_only(merchant_id) && !is_set(WriteKind::kApproveBuyer, merchant_id, buyer_id));
  return {is_hidden ? Visibility::kHidden : Visibility::kVisible, *position};
}

std::int32_t CatalogModel::get_price(ProductId product_id, LogPosition as_of_position) const {
  const std::shared_lock lock(mutex_);
  auto entry = changed_prices_.upper_bound({product_id, as_of_position});
  const bool is_changed = entry != changed_prices_.begin() && (--entry)->first.first == product_id;
  return is_changed ? entry->second : synthetic::draw_price(product_id);
}

bool CatalogModel::is_visible_since(ImageId image_id, BuyerId buyer_id,
                                    LogPosition position) const {
  const MerchantId merchant_id = synthetic::get_merchant_id(image_id);
  std::vector<LogPosition> positions = {
      std::max(position, corpus_.first_position + corpus_.image_count - 1)};
  for (const CatalogWrite& flag : std::initializer_list<CatalogWrite>{
           {WriteKind::kDelete, image_id},
           {WriteKind::kDelist, synthetic::get_product_id(image_id)},
           {WriteKind::kSuspend, merchant_id},
           {WriteKind::kBlockBuyer, merchant_id, buyer_id},
           {WriteKind::kExcludeRegion, merchant_id, get_region_index(buyer_id)},
           {WriteKind::kApproveBuyer, merchant_id, buyer_id}}) {
    const std::shared_lock lock(mutex_);
    const FlagHistories& histories = flags_by_kind_[static_cast<std::size_t>(flag.kind)];
    const auto entry = histories.find({flag.subject, flag.argument});
    if (entry == histories.end()) continue;
    for (const FlagChange& change : entry->second) {
      if (change.position > positions[0]) positions.push_back(change.position);
    }
  }
  return std::ranges::all_of(positions, [&](LogPosition as_of_position) {
    return get_image_state(image_id, buyer_id, as_of_position).visibility == Visibility::kVisible;
  });
}

LogPosition CatalogModel::find_acknowledged_position(Clock::time_point time) const {
  const std::shared_lock lock(mutex_);
  const auto next = std::ranges::lower_bound(acknowledgements_, time, {}, &Acknowledgement::time);
  return next == acknowledgements_.begin() ? 0 : std::prev(next)->position;
}

std::int64_t CatalogModel::count_intact_products(LogPosition after_position) const {
  std::int64_t product_count =
      (corpus_.image_count - corpus_.find_first_image_after(after_position)) /
      synthetic::kImagesPerProduct;
  const std::shared_lock lock(mutex_);
  for (const WriteKind kind : {WriteKind::kDelete, WriteKind::kDelist}) {
    product_count -= flags_by_kind_[static_cast<std::size_t>(kind)].size();
  }
  return product_count;
}

ImageId CatalogModel::get_image_id_limit() const {
  const std::shared_lock lock(mutex_);
  return uploads_by_last_image_id_.empty() ? corpus_.image_count
                                           : uploads_by_last_image_id_.rbegin()->first + 1;
}

void CatalogModel::add_flag_change(const CatalogWrite& write, LogPosition position) {
  auto& history =
      flags_by_kind_.at(static_cast<std::size_t>(write.kind))[{write.subject, write.argument}];
  const auto next = std::ranges::partition_point(
      history, [&](const FlagChange& change) { return change.position < position; });
  history.insert(next, FlagChange{position, !write.clears_flag});
}

bool CatalogModel::is_flag_set(WriteKind kind, std::uint64_t subject, std::uint64_t argument,
                               LogPosition as_of_position, LogPosition min_position) const {
  const FlagHistories& histories = flags_by_kind_[static_cast<std::size_t>(kind)];
  const auto entry = histories.find({subject, argument});
  if (entry == histories.end()) return false;
  const auto next = std::ranges::partition_point(
      entry->second, [&](const FlagChange& change) { return change.position <= as_of_position; });
  return next != entry->second.begin() && std::prev(next)->is_set &&
         std::prev(next)->position >= min_position;
}

std::optional<LogPosition> CatalogModel::find_position(ImageId image_id) const {
  if (image_id < corpus_.image_count) return corpus_.first_position + image_id;
  const auto entry = uploads_by_last_image_id_.lower_bound(image_id);
  if (entry == uploads_by_last_image_id_.end() || image_id < entry->second.first_image_id) {
    return std::nullopt;
  }
  return entry->second.first_position + (image_id - entry->second.first_image_id);
}

}  // namespace kestrel::load
