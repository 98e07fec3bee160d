#include "tools/synthetic/product_values.h"

#include <fmt/format.h>

#include <array>

namespace kestrel::synthetic {
namespace {

constexpr std::array<std::uint32_t, 8> kMinOrders = {1, 6, 12, 50, 100, 200, 500, 1000};

}  // namespace

pb::AttributeSchema make_product_schema() {
  pb::AttributeSchema schema;
  for (const auto& [name, type] : {std::pair("price_cents", pb::ATTRIBUTE_TYPE_INTEGER),
                                   std::pair("min_order", pb::ATTRIBUTE_TYPE_INTEGER),
                                   std::pair("in_stock", pb::ATTRIBUTE_TYPE_BOOLEAN),
                                   std::pair("colors", pb::ATTRIBUTE_TYPE_TAGS)}) {
    pb::Attribute& attribute = *schema.add_attributes();
    attribute.set_name(name);
    attribute.set_type(type);
  }
  for (std::uint32_t color = 0; color < kColorCount; ++color)
    schema.mutable_attributes(kColors)->add_tags(fmt::format("c{}", color));
  return schema;
}

ProductValues::ProductValues(ProductId product_id) : price_cents(draw_price(product_id)) {
  const std::uint64_t hash = mix_bits(mix_bits(~product_id));
  min_order = kMinOrders[hash % kMinOrders.size()];
  in_stock = (hash >> 8) % 5 != 0;
  color = (hash >> 4) % kColorCount;
}

AttributeValues ProductValues::pack_words() const {
  return {{kPriceCents, AttributeKind::kInteger, 0, static_cast<std::uint32_t>(price_cents)},
          {kMinOrder, AttributeKind::kInteger, 0, min_order},
          {kInStock, AttributeKind::kBoolean, 0, in_stock ? 1U : 0U},
          {kColors, AttributeKind::kTags, 0, 1U << color}};
}

std::string ProductValues::format_json() const {
  return fmt::format(R"({{"price_cents":{},"min_order":{},"in_stock":{},"colors":["c{}"]}})",
                     price_cents, min_order, in_stock, color);
}

}  // namespace kestrel::synthetic
