#include "tools/import/row_tags.h"

#include <absl/container/flat_hash_set.h>

#include "tools/import/schema_import.h"

namespace kestrel::bulk_import {
namespace {

Result<attributes::SharedSchema> add_row_tags(attributes::SharedSchema schema,
                                              const InputScan& scan) {
  for (const pb::AttributeSchema& addition : scan.new_tags) {
    ASSIGN_OR_RETURN(schema, merge_schema(schema, addition));
  }
  return schema;
}

}  // namespace

Status check_row_tags(const RowSource& source, const InputScan& scan) {
  return add_row_tags(source.get_catalog_state().schema, scan).status();
}

Status store_row_tags(log_client::LogClient& client, const RowSource& source,
                      const InputScan& scan) {
  if (source.get_catalog_state().schema->get_size() == 0) return {};
  ASSIGN_OR_RETURN(const auto planned, add_row_tags(source.get_catalog_state().schema, scan));
  ASSIGN_OR_RETURN(const attributes::SharedSchema stored, store_schema(client, planned));
  return source.set_final_schema(stored);
}

double estimate_attribute_bytes(const attributes::SharedSchema& schema, const InputScan& scan,
                                std::span<const ImageRow> product_sample) {
  // A cold segment stores the values again for each group of a product's photos.
  constexpr double kRunsPerProduct = 1.5;
  // The summary holds an integer as 16 bits, and every other bit once more.
  constexpr double kIntegerBits = 21 + 16;
  constexpr double kBitsPerRow = 2;
  if (std::ranges::none_of(product_sample, &ImageRow::attribute_id)) return 0;
  const attributes::SharedSchema merged = add_row_tags(schema, scan).value_or(schema);
  double bits_per_run = 2;
  for (const pb::Attribute& attribute : merged->get_message().attributes()) {
    if (attribute.target() != pb::ATTRIBUTE_TARGET_PRODUCT) continue;
    bits_per_run += attribute.type() == pb::ATTRIBUTE_TYPE_INTEGER
                        ? kIntegerBits
                        : 2 * std::max(attribute.tags_size(), 2);
  }
  absl::flat_hash_set<ProductId> product_ids;
  for (const ImageRow& row : product_sample) product_ids.insert(row.product_id);
  const double runs_per_row =
      std::min(1.0, kRunsPerProduct * product_ids.size() / product_sample.size());
  return (kBitsPerRow + runs_per_row * bits_per_run) / 8;
}

}  // namespace kestrel::bulk_import
