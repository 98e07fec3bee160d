#include "simulation/catalog_writes.h"

#include "base/bytes.h"
#include "cluster/record/attribute_words.h"
#include "cluster/record/kept_images.h"
#include "cluster/record/versions.h"
#include "simulation/versioned_writes.h"
#include "support/attribute_writes.h"

namespace kestrel::simulation {
namespace {

// The IDs are those of a DeletionClient.
constexpr int kCatalogProductCount = 6;
constexpr int kCatalogImageCount = 27;
constexpr int kCatalogAttributeCount = 4;
constexpr int kCatalogTagCount = 200;
constexpr std::size_t kRecentViewCount = 4;
constexpr LogPosition kBuildInterval = 16;

using Image = CatalogChecker::Image;

Image get_uploaded_image(const pb::ImageUpload& upload, int index, LogPosition position) {
  return {upload.product_ids(index), upload.merchant_ids(index), position,
          upload.vectors().substr(index * sizeof(HalfVector), sizeof(HalfVector))};
}

bool is_image_stored(const CatalogChecker::View& view, ImageId id, const Image& image) {
  const auto stored = view.images.find(id);
  return stored != view.images.end() && stored->second.product_id == image.product_id &&
         stored->second.merchant_id == image.merchant_id && stored->second.vector == image.vector;
}

void set_value(std::uint32_t attribute, const std::set<std::string>& value, Image& image) {
  image.values[attribute] = value;
  if (value.empty()) image.values.erase(attribute);
}

}  // namespace

void CatalogChecker::check_entry(const pb::LogCommand& command, const pb::AppendResponse& response,
                                 const std::vector<pb::Record>& records, Counters& counters) {
  if (!request_ids_.insert(command.identity().request_id()).second) return;
  const pb::Write& write = command.write();
  counters["outdated_comparisons"] += response.outcome() == pb::APPEND_OUTCOME_IMAGES_CHANGED;
  if (response.outcome() == pb::APPEND_OUTCOME_STALE_TAGS)
    record::remove_stale_values(response.stale_indexes(), retry_.emplace(write));
  for (const pb::Record& record : records)
    view_.schema = attributes::extend_schema(view_.schema, record.write()).value();
  if (response.outcome() == pb::APPEND_OUTCOME_ACCEPTED && write.has_change_product_attributes())
    apply_changes(write, response, counters);
  for (const pb::Record& record : records) {
    view_.position = record.last_position();
    apply_deletion(record.write());
    if (record.write().has_upload_images()) apply_upload(write, record, counters);
    check_built_rows(record);
  }
}

CatalogChecker::Values CatalogChecker::decode_values(const attributes::ValueList& list) const {
  Values values;
  for (const pb::AttributeValue& value : list) {
    std::set<std::string>& items = values[value.attribute()];
    if (value.has_integer()) items = {std::to_string(value.integer())};
    for (const std::string_view tag :
         attributes::decode_tags(view_.schema->get_attribute(value.attribute()), value.tags())) {
      items.emplace(tag);
    }
  }
  return values;
}

void CatalogChecker::apply_changes(const pb::Write& write, const pb::AppendResponse& response,
                                   Counters& counters) {
  std::set<std::pair<std::uint32_t, std::string>> used_tags;
  for (std::uint32_t index = 0; const auto& change : write.change_product_attributes().changes()) {
    const bool is_stale = change.has_version() && change.version() <= versions_[change.id()];
    check_property(is_stale == (std::ranges::count(response.stale_indexes(), index++) > 0 ||
                                response.are_all_items_stale()),
                   "wrong stale changes: product_id={} version={} position={}", change.id(),
                   change.version(), view_.position);
    ++counters[is_stale ? "stale_attribute_changes" : "attribute_changes"];
    counters["removed_stale_values"] += change.is_stale();
    if (is_stale) continue;
    if (change.has_version()) versions_[change.id()] = change.version();
    auto& history = changed_values_[change.id()];
    for (const auto& [attribute, value] : decode_values(change.values())) {
      if (change.has_version()) history[attribute].version = change.version();
      if (history.contains(attribute)) history[attribute].value = value;
      for (const std::string& tag : value) used_tags.emplace(attribute, tag);
      for (auto& [image_id, image] : view_.images) {
        if (image.product_id == change.id()) set_value(attribute, value, image);
      }
    }
  }
  for (const pb::NewTag& tag : write.new_tags()) {
    check_property(
        response.are_all_items_stale() || used_tags.contains({tag.attribute(), tag.name()}),
        "a stale change has added a tag: position={}", view_.position);
  }
}

// DeletionChecker and VersionChecker judge which items a record has.
void CatalogChecker::apply_deletion(const pb::Write& write) {
  const auto& product_ids = write.delete_products().ids();
  for (int index = 0; index < std::min(write.versions_size(), product_ids.size()); ++index)
    versions_[product_ids[index]] = std::max(versions_[product_ids[index]], write.versions(index));
  std::erase_if(view_.images, [&](const auto& entry) {
    return std::ranges::count(write.delete_images().ids(), entry.first) > 0 ||
           std::ranges::count(product_ids, entry.second.product_id) > 0 ||
           (std::ranges::count(write.delete_merchants().ids(), entry.second.merchant_id) > 0 &&
            !write.has_finished_scan());
  });
}

void CatalogChecker::apply_upload(const pb::Write& write, const pb::Record& record,
                                  Counters& counters) {
  const pb::ImageUpload& upload = record.write().upload_images();
  const ProductId product_id = upload.product_ids(0);
  // The client gives all images of a write the same values.
  const auto& lists = write.upload_images().attributes();
  Values values = lists.empty() ? Values() : decode_values(lists[0].values());
  for (const std::uint64_t version : write.versions()) {
    versions_[product_id] = std::max(versions_[product_id], version);
    for (const auto& [attribute, changed] : changed_values_[product_id]) {
      if (changed.version > version) values[attribute] = changed.value;
      counters["newer_values_in_replacements"] += changed.version > version;
    }
  }
  std::map<ImageId, Image> images;
  for (int index = 0; index < upload.image_ids_size(); ++index) {
    const ImageId id = upload.image_ids(index);
    Image& image = images[id] = get_uploaded_image(upload, index, record.first_position() + index);
    for (const auto& [attribute, value] : values) set_value(attribute, value, image);
    if (!write.upload_images().has_kept_images() || !is_image_stored(view_, id, image)) continue;
    image.position = view_.images[id].position;
    ++counters["kept_images"];
  }
  std::erase_if(view_.images, [&](const auto& entry) {
    return images.contains(entry.first) ||
           (upload.replaces_product() && entry.second.product_id == product_id);
  });
  view_.images.merge(images);
}

void CatalogChecker::check_built_rows(const pb::Record& record) {
  const RowBatch uploaded = record::decode_rows(record).value();
  rows_.add_rows(uploaded.rows, uploaded.attributes);
  changes_.add_record(record);
  RowBatch built = rows_;
  changes_.apply_to_rows(built.rows, built.attributes);
  std::map<ImageId, Image> images;
  for (const ImageRow& row : built.rows) {
    attributes::ValueList values;
    record::unpack_attributes(built.attributes.get_values(row), values);
    images[row.image_id] = {row.product_id, row.merchant_id, row.position,
                            std::string(view_array_bytes(row.vector)), decode_values(values)};
  }
  check_property(images.size() == built.rows.size() && images == view_.images,
                 "a build has wrong rows: position={} expected_count={} actual_count={}",
                 view_.position, view_.images.size(), built.rows.size());
  if (view_.position % kBuildInterval != 0) return;
  rows_ = std::move(built);
  changes_.clear();
}

pb::Write CatalogClient::draw_write() {
  if (checker_.get_view().position < 2 || scheduler_.draw_percent(30))
    return deletion_client_.draw_write();
  if (std::optional<pb::Write> retry = checker_.take_retry()) return *retry;
  views_.push_back(checker_.get_view());
  if (views_.size() > kRecentViewCount) views_.pop_front();
  const CatalogChecker::View& view = scheduler_.draw_element(views_);
  pb::Write write;
  attributes::TagEncoder tags(view.schema);
  if (const std::int64_t choice = scheduler_.draw_between(0, 19); choice < 2) {
    const std::int64_t number = scheduler_.draw_between(0, kCatalogAttributeCount - 1);
    write = attributes::make_declaration(
        fmt::format("name{}", number),
        number % 2 == 0 ? pb::ATTRIBUTE_TYPE_TAGS : pb::ATTRIBUTE_TYPE_INTEGER);
  } else if (choice < 3) {
    write.mutable_delete_images()->add_ids(scheduler_.draw_between(1, kCatalogImageCount));
  } else if (choice < 4) {
    write.mutable_delete_products()->add_ids(scheduler_.draw_between(1, kCatalogProductCount));
  } else {
    write = choice < 10 ? draw_changes(view, tags) : draw_replacement(view, tags);
  }
  *write.mutable_new_tags() = tags.get_new_tags();
  return write;
}

// About as high as those of a DeletionClient.
std::uint64_t CatalogClient::draw_version(const CatalogChecker::View& view) {
  return 1 + view.position / 8 + scheduler_.draw_between(0, 6);
}

attributes::ValueList CatalogClient::draw_values(const CatalogChecker::View& view, bool may_unset,
                                                 attributes::TagEncoder& tags) {
  attributes::ValueList values;
  for (attributes::AttributeIndex index = 0; index < view.schema->get_size(); ++index) {
    if (scheduler_.draw_percent(40)) continue;
    pb::AttributeValue& value = *values.Add() = attributes::make_unset_value(index);
    if (may_unset && scheduler_.draw_percent(25)) continue;
    if (view.schema->get_attribute(index).type() == pb::ATTRIBUTE_TYPE_INTEGER) {
      value.set_integer(static_cast<std::int32_t>(scheduler_.draw_between(-1000, 1000)));
      continue;
    }
    const std::int64_t max_tag = scheduler_.draw_percent(80) ? 2 : kCatalogTagCount;
    check_property(tags.add_tag(index, std::to_string(scheduler_.draw_between(0, max_tag)),
                                *value.mutable_tags())
                       .ok(),
                   "cannot encode a tag");
  }
  return values;
}

pb::Write CatalogClient::draw_changes(const CatalogChecker::View& view,
                                      attributes::TagEncoder& tags) {
  pb::Write write;
  for (auto count = scheduler_.draw_between(1, 4); count > 0; --count) {
    pb::AttributeChange& change = *write.mutable_change_product_attributes()->add_changes();
    change.set_id(scheduler_.draw_between(1, kCatalogProductCount));
    *change.mutable_values() = draw_values(view, /*may_unset=*/true, tags);
    if (scheduler_.draw_percent(70)) change.set_version(draw_version(view));
  }
  return write;
}

// Mostly the images that the product has at the newest view, which `view` may lack.
pb::Write CatalogClient::draw_replacement(const CatalogChecker::View& view,
                                          attributes::TagEncoder& tags) {
  pb::Write write;
  pb::ImageUpload& upload = *write.mutable_upload_images();
  const ProductId product_id = scheduler_.draw_between(1, kCatalogProductCount);
  const MerchantId merchant_id = 1 + product_id % 2;
  const auto& sent_images = (scheduler_.draw_percent(50) ? view : views_.back()).images;
  const ImageId new_id = scheduler_.draw_between(1, kCatalogImageCount);
  for (const auto& [id, image] : sent_images) {
    if (id == new_id || !scheduler_.draw_percent(image.product_id == product_id ? 85 : 3)) continue;
    upload.add_image_ids(id);
    upload.add_product_ids(product_id);
    upload.add_merchant_ids(merchant_id);
    upload.mutable_vectors()->append(image.vector);
  }
  if (upload.image_ids().empty() || scheduler_.draw_percent(60))
    add_random_image(scheduler_, new_id, product_id, merchant_id, upload);
  upload.set_replaces_product(true);
  if (scheduler_.draw_percent(40)) write.add_versions(draw_version(view));
  const attributes::ValueList values = draw_values(view, /*may_unset=*/false, tags);
  std::vector<bool> are_kept;
  for (int index = 0; index < upload.image_ids_size(); ++index) {
    if (!values.empty()) *upload.add_attributes()->mutable_values() = values;
    are_kept.push_back(
        is_image_stored(view, upload.image_ids(index), get_uploaded_image(upload, index, 0)));
  }
  record::keep_images(are_kept, upload);
  upload.mutable_kept_images()->set_checked_position(view.position);
  upload.mutable_kept_images()->set_attribute_mask(view.schema->get_product_attribute_mask());
  return write;
}

}  // namespace kestrel::simulation
