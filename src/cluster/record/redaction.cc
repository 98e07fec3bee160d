#include "cluster/record/redaction.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "base/vector.h"

namespace kestrel::record {
namespace {

using Kind = ErasureSet::Kind;

// Returns the lowest number whose varint has the size of that of `number`.
std::uint64_t get_placeholder(std::uint64_t number) {
  const std::size_t size = google::protobuf::io::CodedOutputStream::VarintSize64(number);
  return size == 1 ? 0 : std::uint64_t{1} << (7 * (size - 1));
}

auto list_buyer_fields(pb::VisibilityChange& change) {
  return std::array{change.mutable_approve_buyers(), change.mutable_revoke_buyers(),
                    change.mutable_block_buyers(), change.mutable_unblock_buyers()};
}

// A command that the log rejects may have arrays of any length.
bool redact_upload(const ErasureSet& erasures, LogPoint point, pb::ImageUpload& upload) {
  std::vector<int> indexes;
  for (int index = 0; index < upload.image_ids_size(); ++index) {
    const auto is_erased = [&](Kind kind, const auto& ids) {
      return index < ids.size() && erasures.is_erased(kind, ids[index], point);
    };
    if (is_erased(Kind::kImage, upload.image_ids()) ||
        is_erased(Kind::kProduct, upload.product_ids()) ||
        is_erased(Kind::kMerchant, upload.merchant_ids())) {
      indexes.push_back(index);
    }
  }
  // Such an upload has one set of values, which the kept images of the product get too.
  const bool shares_values =
      upload.has_kept_images() && std::ssize(indexes) < upload.image_ids_size();
  for (const int index : indexes) {
    if (const std::size_t offset = index * sizeof(HalfVector);
        offset + sizeof(HalfVector) <= upload.vectors().size()) {
      std::fill_n(upload.mutable_vectors()->data() + offset, sizeof(HalfVector), '\0');
    }
    if (shares_values || index >= upload.attributes_size()) continue;
    std::ranges::for_each(*upload.mutable_attributes(index)->mutable_values(), redact_value);
  }
  return !indexes.empty();
}

// Removes what a redaction may have replaced. The vectors that `other` still has stay.
pb::Record remove_redactable_data(pb::Record record, const pb::Record& other) {
  record.clear_is_redacted();
  pb::Write& write = *record.mutable_write();
  if (write.has_upload_images()) {
    pb::ImageUpload& upload = *write.mutable_upload_images();
    upload.clear_attributes();
    const std::string_view other_vectors = other.write().upload_images().vectors();
    const std::size_t size = std::min(upload.vectors().size(), other_vectors.size());
    for (std::size_t offset = 0; offset + sizeof(HalfVector) <= size;
         offset += sizeof(HalfVector)) {
      if (other_vectors.substr(offset, sizeof(HalfVector)).find_first_not_of('\0') ==
          std::string_view::npos) {
        std::fill_n(upload.mutable_vectors()->data() + offset, sizeof(HalfVector), '\0');
      }
    }
  } else if (write.has_change_visibility()) {
    // A replay of imported rules with placeholders can find other buyers overridden.
    for (pb::VisibilityChange& change : *write.mutable_change_visibility()->mutable_changes()) {
      for (auto* buyers : list_buyer_fields(change)) buyers->Clear();
    }
  } else if (write.has_change_product_attributes() || write.has_change_merchant_attributes()) {
    pb::AttributeChanges& changes = write.has_change_product_attributes()
                                        ? *write.mutable_change_product_attributes()
                                        : *write.mutable_change_merchant_attributes();
    for (pb::AttributeChange& change : *changes.mutable_changes()) change.clear_values();
  }
  return record;
}

}  // namespace

void redact_value(pb::AttributeValue& value) {
  using google::protobuf::internal::WireFormatLite;
  if (value.has_integer()) {
    const std::uint64_t placeholder =
        get_placeholder(WireFormatLite::ZigZagEncode32(value.integer()));
    value.set_integer(static_cast<std::int32_t>(placeholder / 2));
  } else if (value.has_boolean()) {
    value.set_boolean(false);
  } else if (!value.tags().empty()) {
    std::ranges::fill(*value.mutable_tags(), '\0');
    value.mutable_tags()->back() = 1;
  }
}

bool redact_rules(const ErasureSet& erasures, LogPoint point, pb::VisibilityChanges& rules) {
  bool has_erased_buyer = false;
  for (pb::VisibilityChange& change : *rules.mutable_changes()) {
    if (!erasures.is_erased(Kind::kMerchant, change.merchant_id(), point)) continue;
    for (auto* buyers : list_buyer_fields(change)) {
      has_erased_buyer |= !buyers->empty();
      std::ranges::transform(*buyers, buyers->begin(), get_placeholder);
    }
  }
  return has_erased_buyer;
}

bool redact_attribute_changes(const ErasureSet& erasures, LogPoint point, Kind kind,
                              pb::AttributeChanges& changes) {
  bool has_erased_value = false;
  for (pb::AttributeChange& change : *changes.mutable_changes()) {
    if (!erasures.is_erased(kind, change.id(), point)) continue;
    has_erased_value = true;
    std::ranges::for_each(*change.mutable_values(), redact_value);
  }
  return has_erased_value;
}

bool redact_write(const ErasureSet& erasures, LogPoint point, pb::Write& write) {
  if (write.has_upload_images())
    return redact_upload(erasures, point, *write.mutable_upload_images());
  if (write.has_change_visibility())
    return redact_rules(erasures, point, *write.mutable_change_visibility());
  if (write.has_change_product_attributes()) {
    return redact_attribute_changes(erasures, point, Kind::kProduct,
                                    *write.mutable_change_product_attributes());
  }
  return write.has_change_merchant_attributes() &&
         redact_attribute_changes(erasures, point, Kind::kMerchant,
                                  *write.mutable_change_merchant_attributes());
}

bool redact_record(const ErasureSet& erasures, pb::Record& record) {
  if (record.last_position() >= erasures.get_active_position() || !record.has_write() ||
      !redact_write(erasures, {.position = record.last_position()}, *record.mutable_write())) {
    return false;
  }
  record.set_is_redacted(true);
  return true;
}

bool are_same_record(const pb::Record& left, const pb::Record& right) {
  if (!left.is_redacted() && !right.is_redacted())
    return left.SerializeAsString() == right.SerializeAsString();
  return remove_redactable_data(left, right).SerializeAsString() ==
         remove_redactable_data(right, left).SerializeAsString();
}

}  // namespace kestrel::record
