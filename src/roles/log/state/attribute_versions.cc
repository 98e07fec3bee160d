#include "roles/log/state/attribute_versions.h"

#include <google/protobuf/io/coded_stream.h>

#include <map>

#include "cluster/record/redaction.h"

namespace kestrel::log {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr TimeMs kAttributeHourMs = 3'600'000;
constexpr TimeMs kAttributeRetentionMs = 170 * kAttributeHourMs;
constexpr TimeMs kMaxAttributeTimeStepMs = kAttributeHourMs / 2;
constexpr TimeMs kAttributeGenerationMs = 12 * kAttributeHourMs;
constexpr std::size_t kFullVersionGenerationCount = 32;
constexpr std::size_t kAttributeBlockBytes = 2 << 20;

struct VersionedValue {
  std::uint64_t version = 0;
  pb::AttributeValue value;
};

// One entry. docs/formats/log-state.md describes its encoding.
struct ProductHistory {
  ProductId product_id = 0;
  std::uint64_t version = 0;
  std::map<attributes::AttributeIndex, VersionedValue> values;
};

std::string encode_history(const ProductHistory& history) {
  std::string bytes;
  const auto write_varint = [&](std::uint64_t number) {
    std::array<std::uint8_t, 10> buffer;
    bytes.append(buffer.data(), CodedOutputStream::WriteVarint64ToArray(number, buffer.data()));
  };
  write_varint(history.product_id);
  write_varint(history.version);
  write_varint(history.values.size());
  for (const auto& [attribute, item] : history.values) {
    const auto& [version, value] = item;
    write_varint(history.version - version);
    write_varint(value.ByteSizeLong());
    value.AppendToString(&bytes);
  }
  return bytes;
}

// Removes the entry from the start of `bytes`.
ProductHistory decode_history(std::string_view& bytes) {
  CodedInputStream input(reinterpret_cast<const std::uint8_t*>(bytes.data()), std::ssize(bytes));
  const auto read_varint = [&] {
    std::uint64_t number = 0;
    KESTREL_CHECK(input.ReadVarint64(&number), "truncated attribute version");
    return number;
  };
  ProductHistory history{.product_id = read_varint(), .version = read_varint()};
  for (std::uint64_t count = read_varint(); count > 0; --count) {
    VersionedValue item{.version = history.version - read_varint()};
    const int size = static_cast<int>(read_varint());
    const char* data = bytes.data() + input.CurrentPosition();
    KESTREL_CHECK(input.Skip(size) && item.value.ParseFromArray(data, size),
                  "malformed attribute version: product_id={}", history.product_id);
    const attributes::AttributeIndex attribute = item.value.attribute();
    history.values.emplace(attribute, std::move(item));
  }
  bytes.remove_prefix(input.CurrentPosition());
  return history;
}

}  // namespace

void redact_attribute_versions(pb::AttributeVersionBlock& block,
                               absl::FunctionRef<bool(ProductId, std::size_t)> is_erased) {
  std::string& entries = *block.mutable_entries();
  for (std::string_view rest = entries; !rest.empty();) {
    const std::size_t offset = entries.size() - rest.size();
    ProductHistory history = decode_history(rest);
    if (!is_erased(history.product_id, offset)) continue;
    for (auto& [attribute, item] : history.values) record::redact_value(item.value);
    std::ranges::copy(encode_history(history), entries.data() + offset);
  }
}

void AttributeVersions::erase_values(ProductId product_id) {
  const std::optional<std::uint64_t> version = find_version(product_id);
  if (!version) return;
  for (Generation& generation : generations_) {
    if (generation.offsets.contains(product_id))
      generation.erased_ends[product_id] = generation.entries->size();
  }
  append_entry(product_id, encode_history({product_id, *version}));
}

void AttributeVersions::advance_time(TimeMs time_ms) {
  elapsed_ms_ += std::clamp<TimeMs>(time_ms - log_time_ms_, 0, kMaxAttributeTimeStepMs);
  log_time_ms_ = time_ms;
  while (!generations_.empty() &&
         elapsed_ms_ - generations_.front().last_time_ms >= kAttributeRetentionMs) {
    remove_oldest_generation();
  }
  if (generations_.empty()) elapsed_ms_ = 0;
}

void AttributeVersions::add_change(const pb::AttributeChange& change,
                                   std::optional<std::uint64_t> images_version) {
  std::string_view stored = find_entry(change.id());
  if (stored.empty() && !change.has_version()) return;
  ProductHistory history = stored.empty() ? ProductHistory{change.id()} : decode_history(stored);
  std::erase_if(history.values,
                [&](const auto& item) { return item.second.version <= images_version; });
  bool has_changed = change.has_version();
  history.version = std::max(history.version, change.version());
  for (const pb::AttributeValue& value : change.values()) {
    if (change.has_version()) {
      history.values[value.attribute()] = {change.version(), value};
    } else if (const auto item = history.values.find(value.attribute());
               item != history.values.end()) {
      item->second.value = value;
      has_changed = true;
    }
  }
  if (has_changed) append_entry(change.id(), encode_history(history));
}

void AttributeVersions::append_entry(ProductId product_id, std::string_view entry) {
  if (generations_.empty() ||
      generations_.back().get_memory_bytes() >= max_bytes_ / kFullVersionGenerationCount ||
      elapsed_ms_ - generations_.back().first_time_ms >= kAttributeGenerationMs) {
    if (!generations_.empty()) generations_.back().entries->shrink_to_fit();
    generations_.push_back({.first_time_ms = elapsed_ms_});
  }
  Generation& generation = generations_.back();
  memory_bytes_ -= generation.get_memory_bytes();
  generation.offsets[product_id] = generation.entries->size();
  generation.entries->append(entry);
  generation.last_time_ms = elapsed_ms_;
  memory_bytes_ += generation.get_memory_bytes();
  while (memory_bytes_ > max_bytes_ && generations_.size() > 1) remove_oldest_generation();
}

void AttributeVersions::remove_oldest_generation() {
  memory_bytes_ -= generations_.front().get_memory_bytes();
  generations_.pop_front();
}

std::string_view AttributeVersions::find_entry(ProductId product_id) const {
  for (auto generation = generations_.rbegin(); generation != generations_.rend(); ++generation) {
    if (const auto found = generation->offsets.find(product_id); found != generation->offsets.end())
      return std::string_view(*generation->entries).substr(found->second);
  }
  return {};
}

std::optional<std::uint64_t> AttributeVersions::find_version(ProductId product_id) const {
  std::string_view stored = find_entry(product_id);
  return stored.empty() ? std::nullopt : std::optional(decode_history(stored).version);
}

attributes::ValueList AttributeVersions::list_newer_values(ProductId product_id,
                                                           std::uint64_t version) const {
  attributes::ValueList values;
  std::string_view stored = find_entry(product_id);
  if (stored.empty()) return values;
  for (auto& [attribute, item] : decode_history(stored).values) {
    if (item.version > version) values.Add(std::move(item.value));
  }
  return values;
}

SnapshotPart AttributeVersions::capture_snapshot() const {
  std::vector<Generation> copies;
  for (const Generation& generation : generations_) {
    const bool is_open = &generation == &generations_.back();
    copies.push_back(
        {generation.first_time_ms, generation.last_time_ms,
         is_open ? std::make_shared<std::string>(*generation.entries) : generation.entries,
         /*offsets=*/{}, generation.erased_ends});
  }
  return [copies = std::move(copies), elapsed_ms = elapsed_ms_,
          log_time_ms = log_time_ms_](const SnapshotSink& sink) {
    for (const Generation& generation : copies) {
      for (std::string_view rest = *generation.entries; !rest.empty();) {
        const std::string_view start = rest;
        while (!rest.empty() && start.size() - rest.size() < kAttributeBlockBytes)
          decode_history(rest);
        pb::LogSnapshotBlock block;
        pb::AttributeVersionBlock& part = *block.mutable_attribute_versions();
        part.set_starts_generation(start.size() == generation.entries->size());
        part.set_first_time_ms(generation.first_time_ms);
        part.set_last_time_ms(generation.last_time_ms);
        part.set_entries(start.data(), start.size() - rest.size());
        if (!generation.erased_ends.empty()) {
          const std::size_t first_offset = generation.entries->size() - start.size();
          redact_attribute_versions(part, [&](ProductId product_id, std::size_t offset) {
            const auto end = generation.erased_ends.find(product_id);
            return end != generation.erased_ends.end() && first_offset + offset < end->second;
          });
        }
        part.set_elapsed_ms(elapsed_ms);
        part.set_log_time_ms(log_time_ms);
        RETURN_IF_ERROR(sink(std::move(block)));
      }
    }
    return Status();
  };
}

void AttributeVersions::restore_block(const pb::AttributeVersionBlock& block) {
  elapsed_ms_ = block.elapsed_ms();
  log_time_ms_ = block.log_time_ms();
  if (block.starts_generation() || generations_.empty()) {
    if (!generations_.empty()) generations_.back().entries->shrink_to_fit();
    generations_.push_back({block.first_time_ms(), block.last_time_ms()});
  }
  Generation& generation = generations_.back();
  memory_bytes_ -= generation.get_memory_bytes();
  generation.entries->append(block.entries());
  for (std::string_view rest = block.entries(); !rest.empty();) {
    const std::size_t offset = generation.entries->size() - rest.size();
    generation.offsets[decode_history(rest).product_id] = offset;
  }
  memory_bytes_ += generation.get_memory_bytes();
}

}  // namespace kestrel::log
