#include "roles/gateway/rule_body.h"

#include "roles/gateway/api_values.h"

namespace kestrel::gateway {
namespace {

// An item takes at most 67 bytes, for a region of quotation marks.
constexpr std::size_t kItemsPerStep = 64;
constexpr std::size_t kMinPartBytes = http::kResponsePartBytes - 67 * kItemsPerStep;

class RuleBody {
 public:
  RuleBody(MerchantId merchant_id, std::shared_ptr<const visibility::MerchantRule> rule)
      : rule_(std::move(rule)) {
    writer_.begin_object().add_key("merchant_id").add_id(merchant_id);
    write_mode_field(*rule_, writer_);
  }

  bool operator()(std::string& output) {
    while (list_index_ < kListCount && writer_.get_size() < kMinPartBytes) {
      if (list_index_ == 0) {
        write_items("approved_buyers", rule_->approved_buyers);
      } else if (list_index_ == 1) {
        write_items("blocked_buyers", rule_->blocked_buyers);
      } else {
        write_items("excluded_regions", rule_->excluded_regions);
      }
    }
    if (list_index_ == kListCount) writer_.end_object();
    output += writer_.take_text();
    return list_index_ < kListCount;
  }

 private:
  static constexpr int kListCount = 3;

  void write_item(BuyerId id) { writer_.add_id(id); }
  void write_item(const visibility::Region& region) { writer_.add_string(region.get_name()); }

  template <typename Set>
  void write_items(std::string_view key, const Set& items) {
    if (item_index_ == 0) writer_.add_key(key).begin_array();
    for (const auto& item : items.list_items(item_index_, kItemsPerStep)) write_item(item);
    item_index_ += kItemsPerStep;
    if (item_index_ < items.get_size()) return;
    writer_.end_array();
    ++list_index_;
    item_index_ = 0;
  }

  std::shared_ptr<const visibility::MerchantRule> rule_;
  http::JsonWriter writer_;
  int list_index_ = 0;
  std::size_t item_index_ = 0;
};

}  // namespace

http::BodySource make_rule_body(MerchantId merchant_id,
                                std::shared_ptr<const visibility::MerchantRule> rule) {
  return {RuleBody(merchant_id, std::move(rule))};
}

// The tree's nodes add about a quarter.
std::size_t estimate_rule_bytes(const visibility::MerchantRule& rule) {
  const std::size_t buyer_count = rule.approved_buyers.get_size() + rule.blocked_buyers.get_size();
  const std::size_t item_bytes =
      buyer_count * sizeof(BuyerId) + rule.excluded_regions.get_size() * sizeof(visibility::Region);
  return item_bytes + item_bytes / 4;
}

}  // namespace kestrel::gateway
