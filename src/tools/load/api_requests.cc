#include "tools/load/api_requests.h"

#include <fmt/ranges.h>

#include <charconv>

#include "tools/synthetic/merchant_rules.h"

namespace kestrel::load {
namespace {

std::string_view get_mode_name(pb::MerchantMode mode) {
  if (mode == pb::MERCHANT_MODE_PUBLIC) return "public";
  return mode == pb::MERCHANT_MODE_APPROVED_ONLY ? "approved_only" : "suspended";
}

// fmt::join was the largest user-space cost of sending a search.
std::string format_components(const Vector& vector) {
  constexpr std::size_t kMaxComponentLength = 16;
  std::array<char, kDimension*(kMaxComponentLength + 1)> text;
  char* end = text.data();
  for (const float component : vector) {
    end = std::to_chars(end, end + kMaxComponentLength, component).ptr;
    *end++ = ',';
  }
  return {text.data(), end - 1};
}

HttpRequest make_list_request(std::string path, std::string_view field,
                              const std::vector<std::string>& items) {
  return {"POST", std::move(path), fmt::format(R"({{"{}":[{}]}})", field, fmt::join(items, ","))};
}

HttpRequest make_upload_request(ImageId first_image_id, std::uint64_t image_count,
                                const ImportedCorpus& corpus) {
  std::vector<std::string> images;
  for (ImageId image_id = first_image_id; image_id < first_image_id + image_count; ++image_id) {
    const ProductId product_id = synthetic::get_product_id(image_id);
    const std::string attributes =
        corpus.has_attributes
            ? R"(,"attributes":)" + synthetic::ProductValues(product_id).format_json()
            : "";
    images.push_back(
        fmt::format(R"({{"image_id":"{}","product_id":"{}","merchant_id":"{}","vector":[{}]{}}})",
                    image_id, product_id, synthetic::get_merchant_id(image_id),
                    format_components(corpus.embed_image(image_id)), attributes));
  }
  return make_list_request("/v1/images", "images", images);
}

HttpRequest make_price_request(const CatalogWrite& write) {
  std::vector<std::string> changes;
  for (std::uint64_t index = 0; index < kPriceChangesPerWrite; ++index) {
    const PriceChange change = get_price_change(write, index);
    changes.push_back(fmt::format(R"({{"product_id":"{}","set":{{"price_cents":{}}}}})",
                                  change.product_id, change.price_cents));
  }
  return make_list_request("/v1/products/attributes", "changes", changes);
}

std::string format_rule_field(const CatalogWrite& write) {
  if (write.kind == WriteKind::kSuspend) {
    const pb::MerchantMode mode = write.clears_flag
                                      ? synthetic::make_merchant_rule(write.subject).mode()
                                      : pb::MERCHANT_MODE_SUSPENDED;
    return fmt::format(R"("mode":"{}")", get_mode_name(mode));
  }
  if (write.kind == WriteKind::kExcludeRegion) {
    return fmt::format(R"("{}_regions":["{}"])", write.clears_flag ? "include" : "exclude",
                       synthetic::kRegions.at(write.argument));
  }
  const char* action = write.clears_flag ? "revoke" : "approve";
  if (write.kind == WriteKind::kBlockBuyer) action = write.clears_flag ? "unblock" : "block";
  return fmt::format(R"("{}_buyers":["{}"])", action, write.argument);
}

}  // namespace

HttpRequest make_search_request(const Search& search, std::string_view extra_fields) {
  std::string body = search.kind == SearchKind::kByImageId
                         ? fmt::format(R"({{"image_id":"{}")", search.image_id)
                         : fmt::format(R"({{"vector":[{}])", format_components(search.vector));
  const auto output = std::back_inserter(body);
  if (search.get_limit() != kHitLimit) fmt::format_to(output, R"(,"limit":{})", search.get_limit());
  if (!search.merchant_ids.empty()) {
    fmt::format_to(output, R"(,"merchant_ids":{})", search.merchant_ids);
  }
  if (search.kind == SearchKind::kFiltered) {
    const synthetic::PriceRange prices = synthetic::make_price_range(search.price_share);
    fmt::format_to(output, R"(,"filter":{{"price_cents":{{"gte":{},"lte":{}}}}})", prices.min_cents,
                   prices.max_cents);
  }
  fmt::format_to(output, R"(,"buyer":{{"id":"{}","region":"{}"}},"tiers":"{}"{}}})",
                 search.buyer_id, synthetic::get_buyer_region(search.buyer_id),
                 search.includes_cold ? "all" : "hot", extra_fields);
  return {"POST", "/v1/search", std::move(body)};
}

HttpRequest make_write_request(const CatalogWrite& write, const ImportedCorpus& corpus) {
  const std::string subject = fmt::format(R"("{}")", write.subject);
  switch (write.kind) {
    case WriteKind::kUpload:
      return make_upload_request(write.subject, write.argument, corpus);
    case WriteKind::kChangePrices:
      return make_price_request(write);
    case WriteKind::kDelete:
      return make_list_request("/v1/images/delete", "image_ids", {subject});
    case WriteKind::kDelist:
      return make_list_request(write.clears_flag ? "/v1/products/relist" : "/v1/products/delist",
                               "product_ids", {subject});
    default:
      return make_list_request(
          "/v1/merchants/visibility", "changes",
          {fmt::format(R"({{"merchant_id":{},{}}})", subject, format_rule_field(write))});
  }
}

HttpRequest make_rules_request(const pb::VisibilityChanges& rules) {
  std::vector<std::string> changes;
  for (const pb::VisibilityChange& rule : rules.changes()) {
    const std::string mode = rule.mode() == pb::MERCHANT_MODE_UNSPECIFIED
                                 ? ""
                                 : fmt::format(R"("mode":"{}",)", get_mode_name(rule.mode()));
    changes.push_back(fmt::format(
        R"({{"merchant_id":{},{}"approve_buyers":{},"block_buyers":{},"exclude_regions":{}}})",
        rule.merchant_id(), mode, rule.approve_buyers(), rule.block_buyers(),
        rule.exclude_regions()));
  }
  return make_list_request("/v1/merchants/visibility", "changes", changes);
}

}  // namespace kestrel::load
