#include "simulation/erasures.h"

#include <google/protobuf/io/coded_stream.h>

#include "cluster/manifest/update.h"
#include "roles/controller/erasure_progress.h"
#include "simulation/simulated_log.h"
#include "support/log_writes.h"

namespace kestrel::simulation {
namespace {

constexpr int kErasedMerchantCount = 4;
constexpr int kErasedProductCount = 12;
constexpr int kErasedImageCount = 40;
constexpr std::uint32_t kProductAttribute = 0;
constexpr std::uint32_t kMerchantAttribute = 1;
// A secret's number is a varint of 5 bytes: the marker, two of its serial number, and 6.
constexpr std::string_view kSecretMarker = "\xf0\xe2";
constexpr std::size_t kSecretKeySize = 4;

std::string encode_varint(std::uint64_t number) {
  std::array<std::uint8_t, 10> buffer;
  return {buffer.data(),
          google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(number, buffer.data())};
}

pb::Write make_declaration() {
  pb::Write write;
  for (const auto target : {pb::ATTRIBUTE_TARGET_PRODUCT, pb::ATTRIBUTE_TARGET_MERCHANT}) {
    pb::Attribute& attribute = *write.mutable_declare_attributes()->add_attributes();
    attribute.set_name(target == pb::ATTRIBUTE_TARGET_PRODUCT ? "price" : "rating");
    attribute.set_type(pb::ATTRIBUTE_TYPE_INTEGER);
    attribute.set_target(target);
  }
  return write;
}

}  // namespace

void ErasureChecker::add_entry(const pb::LogCommand& command,
                               const std::vector<pb::Record>& records) {
  // A rejected command stays in the log too.
  const pb::Write& write = command.write();
  const auto add_values = [&](const auto& values, Secret secret) {
    for (const pb::AttributeValue& value : values) {
      // With the field's tag, so that no checksum is likely to equal it.
      secret.bytes = '\x10' + encode_varint(std::uint64_t{2} * value.integer());
      secret.marker_offset = 1;
      add_secret(secret);
    }
  };
  const pb::ImageUpload& upload = write.upload_images();
  for (int index = 0; index < upload.image_ids_size(); ++index) {
    const Secret secret{
        .bytes = upload.vectors().substr(index * sizeof(HalfVector), sizeof(HalfVector)),
        .image_id = upload.image_ids(index),
        .product_id = upload.product_ids(index),
        .merchant_id = upload.merchant_ids(index)};
    add_secret(secret);
    add_values(upload.attributes(index).values(), secret);
  }
  for (const pb::AttributeChange& change : write.change_product_attributes().changes())
    add_values(change.values(), {.product_id = change.id()});
  for (const pb::AttributeChange& change : write.change_merchant_attributes().changes())
    add_values(change.values(), {.merchant_id = change.id()});
  for (const pb::VisibilityChange& change : write.change_visibility().changes()) {
    for (const auto* buyers : {&change.approve_buyers(), &change.unblock_buyers()}) {
      for (const BuyerId buyer_id : *buyers)
        add_secret({.bytes = encode_varint(buyer_id), .merchant_id = change.merchant_id()});
    }
  }
  for (const pb::Record& record : records) {
    check_property(state_.apply_record(record).ok(), "a follower rejects position={}",
                   record.first_position());
    const pb::Erasure& erasure = record.write().erase();
    for (auto& [key, secret] : secrets_) {
      if (!record.write().has_erase()) break;
      if (std::ranges::count(erasure.image_ids(), secret.image_id) > 0 ||
          std::ranges::count(erasure.product_ids(), secret.product_id) > 0 ||
          std::ranges::count(erasure.merchant_ids(), secret.merchant_id) > 0) {
        secret.erased_position = std::min(secret.erased_position, record.last_position());
      }
    }
  }
}

void ErasureChecker::add_secret(Secret secret) {
  const std::string key = secret.bytes.substr(secret.marker_offset, kSecretKeySize);
  check_property(secrets_.emplace(key, std::move(secret)).second, "a secret is repeated");
}

std::map<std::size_t, const ErasureChecker::Secret*> ErasureChecker::find_secrets(
    std::string_view bytes) const {
  std::map<std::size_t, const Secret*> found;
  for (std::size_t offset = 0;
       (offset = bytes.find(kSecretMarker, offset)) != std::string_view::npos; ++offset) {
    const auto entry = secrets_.find(bytes.substr(offset, kSecretKeySize));
    if (entry == secrets_.end() || offset < entry->second.marker_offset) continue;
    const std::size_t first_offset = offset - entry->second.marker_offset;
    if (bytes.substr(first_offset).starts_with(entry->second.bytes))
      found[first_offset] = &entry->second;
  }
  return found;
}

bool ErasureChecker::is_redaction(std::string_view original, std::string_view actual) const {
  if (original.size() != actual.size()) return false;
  const LogPosition position = state_.manifest->erasure().rebuilt_position();
  const auto secrets = find_secrets(original);
  const bool has_erased_image = std::ranges::any_of(secrets, [&](const auto& entry) {
    return entry.second->image_id != 0 && entry.second->erased_position <= position;
  });
  std::string expected(original);
  for (const auto& [offset, secret] : secrets) {
    // The record of a replacement has a copy of the newer values of its product.
    const bool is_copy = has_erased_image && secret->image_id == 0;
    if (secret->erased_position <= position || is_copy)
      expected.replace(offset, secret->bytes.size(), actual.substr(offset, secret->bytes.size()));
  }
  return expected == actual;
}

void ErasureChecker::check_absence(std::string_view name, std::string_view bytes,
                                   LogPosition position) const {
  for (const auto& [offset, secret] : find_secrets(bytes)) {
    check_property(secret->erased_position > position,
                   "{} holds data of the erasure at position={}: offset={}", name,
                   secret->erased_position, offset);
  }
}

pb::Write ErasureClient::draw_write(int leader) {
  const log_client::LogState state =
      log_.get_machine(leader).process->get_state_machine().get_summary().state;
  pb::Write write;
  if (state.position == 0) {
    write = make_first_manifest_write();
    write.mutable_update_manifest()->mutable_manifest()->set_feature_level(kFeatureLevel);
    return write;
  }
  if (state.schema->get_size() == 0) return make_declaration();
  if (const std::optional<pb::Manifest> next = plan_manifest(leader)) {
    *write.mutable_update_manifest() = manifest::make_update(*state.manifest, *next);
    return write;
  }
  const std::int64_t kind = scheduler_.draw_between(0, 99);
  if (kind < 45) return draw_upload();
  if (kind < 70) return draw_rule_change();
  if (kind < 78 && is_erasing_) return draw_erasure();
  const bool is_product = kind < 92;
  pb::AttributeChange& change = *(is_product ? write.mutable_change_product_attributes()
                                             : write.mutable_change_merchant_attributes())
                                     ->add_changes();
  change.set_id(
      scheduler_.draw_between(1, is_product ? kErasedProductCount : kErasedMerchantCount));
  *change.add_values() = draw_value(is_product ? kProductAttribute : kMerchantAttribute);
  // Above that of the next replacements, which must then keep the value.
  if (scheduler_.draw_percent(70)) change.set_version(secret_count_ + 200);
  return write;
}

bool ErasureClient::are_erasures_done(int leader) const {
  const log_client::LogState state =
      log_.get_machine(leader).process->get_state_machine().get_summary().state;
  return state.erasures->empty() ||
         state.erasures->rbegin()->position() == state.manifest->erasure().done_position();
}

std::string ErasureClient::describe_reports() const {
  std::string text;
  for (int index = 0; index < log_.get_machine_count(); ++index) {
    const auto& process = log_.get_machine(index).process;
    if (!process) continue;
    const replica::RedactionStatus status = process->get_status().redaction;
    text +=
        fmt::format("\n  {}: files={} {} store={}", SimulatedLog::get_name(index), status.id,
                    status.problem, process->get_store_redactor().get_report().ShortDebugString());
  }
  return text;
}

std::uint64_t ErasureClient::draw_secret_number() {
  check_property(++secret_count_ < 1 << 14, "the workload has too many secrets");
  return 0x70 | 0x62 << 7 | secret_count_ << 14 | std::uint64_t{6} << 28;
}

pb::AttributeValue ErasureClient::draw_value(std::uint32_t attribute) {
  pb::AttributeValue value;
  value.set_attribute(attribute);
  value.set_integer(static_cast<std::int32_t>(draw_secret_number() / 2));
  return value;
}

pb::Write ErasureClient::draw_upload() {
  pb::Write write;
  pb::ImageUpload& upload = *write.mutable_upload_images();
  upload.set_replaces_product(scheduler_.draw_percent(40));
  if (upload.replaces_product()) write.add_versions(secret_count_ + 1);
  const ImageId first_id = scheduler_.draw_between(1, kErasedImageCount);
  for (auto offset = scheduler_.draw_between(0, 2); offset >= 0; --offset) {
    const bool is_like_first = upload.replaces_product() && !upload.image_ids().empty();
    upload.add_image_ids(first_id + offset);
    upload.add_product_ids(is_like_first ? upload.product_ids(0)
                                         : scheduler_.draw_between(1, kErasedProductCount));
    upload.add_merchant_ids(is_like_first ? upload.merchant_ids(0)
                                          : scheduler_.draw_between(1, kErasedMerchantCount));
    std::string vector = encode_varint(draw_secret_number());
    vector.resize(sizeof(HalfVector), 'v');
    upload.mutable_vectors()->append(vector);
    *upload.add_attributes()->add_values() = draw_value(kProductAttribute);
  }
  return write;
}

pb::Write ErasureClient::draw_rule_change() {
  pb::Write write = make_mode_write(scheduler_.draw_between(1, kErasedMerchantCount));
  pb::VisibilityChange& change = *write.mutable_change_visibility()->mutable_changes(0);
  constexpr BuyerId kHighBits = std::uint64_t{0x1234567} << 35;
  change.add_approve_buyers(draw_secret_number() | kHighBits);
  change.add_unblock_buyers(draw_secret_number() | kHighBits);
  return write;
}

pb::Write ErasureClient::draw_erasure() {
  pb::Write write;
  pb::Erasure& erasure = *write.mutable_erase();
  erasure.add_image_ids(scheduler_.draw_between(1, kErasedImageCount));
  if (scheduler_.draw_percent(50))
    erasure.add_product_ids(scheduler_.draw_between(1, kErasedProductCount));
  if (scheduler_.draw_percent(30))
    erasure.add_merchant_ids(scheduler_.draw_between(1, kErasedMerchantCount));
  return write;
}

std::optional<pb::Manifest> ErasureClient::plan_manifest(int leader) {
  const ReplicaProcess& process = *log_.get_machine(leader).process;
  const log_client::LogState state = process.get_state_machine().get_summary().state;
  const pb::Manifest& current = *state.manifest;
  pb::Manifest next = current;
  pb::Segment& snapshot = *next.mutable_hot()->mutable_partitions(0)->mutable_segments(0);
  if (snapshot.reflected_position() < current.refresh_position()) {
    if (!scheduler_.draw_percent(30)) return std::nullopt;
    snapshot.set_id(manifest::allocate_ids(next));
    snapshot.set_through_position(state.position);
    snapshot.set_reflected_position(state.position);
    return next;
  }

  const replica::ReplicaStatus status = process.get_status();
  pb::ClusterStatus cluster;
  cluster.set_leader_name(SimulatedLog::get_name(leader));
  cluster.set_log_time_ms(scheduler_.get_time_ms());
  std::vector<pb::NodeStatus> nodes(1);
  nodes[0].set_role("controller");
  nodes[0].mutable_store_erasure()->set_position(current.erasure().purged_position());
  for (const replica::Member& member : status.members) {
    pb::NodeStatus& node = nodes.emplace_back();
    node.set_name(member.name);
    node.set_role("log");
    const auto& peer = log_.get_machine(SimulatedLog::get_index(member.name)).process;
    if (!peer) continue;
    (*node.mutable_metrics())["log_stored_position"] =
        peer->get_tail_writer().get_stored_position(status.term);
    node.mutable_file_erasure()->set_position(peer->get_status().redaction.id);
    *node.mutable_store_erasure() = peer->get_store_redactor().get_report();
  }
  if (!controller::advance_erasures(*state.erasures, {current, cluster, nodes}, next))
    return std::nullopt;
  if (next.erasure().done_position() > current.erasure().done_position())
    check_files(status, next.erasure().done_position());
  return next;
}

void ErasureClient::check_files(const replica::ReplicaStatus& status, LogPosition position) const {
  const ErasureChecker& checker = *log_.get_checker().erasure_checker;
  for (const replica::Member& member : status.members) {
    const int index = SimulatedLog::get_index(member.name);
    for (const auto& [name, bytes] : log_.get_machine(index).disk.copy_image())
      checker.check_absence(fmt::format("file {} of {}", name, member.name), bytes, position);
  }
  // An erasure cannot see a put that has failed, and arrives seconds later.
  if (!log_.store->has_had_delayed_put()) {
    log_.store->visit_objects([&](const std::string& key, std::string_view bytes) {
      checker.check_absence(key, bytes, position);
    });
  }
  ++scheduler_.counters["finished_erasure_batches"];
}

}  // namespace kestrel::simulation
