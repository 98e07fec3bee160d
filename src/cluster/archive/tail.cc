#include "cluster/archive/tail.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cstring>

#include "cluster/archive/envelope.h"

namespace kestrel::archive {
namespace {

constexpr std::string_view kTailMagic = "KLTL";

}  // namespace

std::string TailKey::get_key() const {
  return fmt::format("{}{:020}-{:020}-{:020}", kTailKeyPrefix, term, range.last_position,
                     range.after_position);
}

std::optional<TailKey> parse_tail_key(const std::string& text) {
  if (!text.starts_with(kTailKeyPrefix)) return std::nullopt;
  const std::vector<std::string> numbers =
      absl::StrSplit(text.substr(std::strlen(kTailKeyPrefix)), '-');
  TailKey key;
  if (numbers.size() == 3 && absl::SimpleAtoi(numbers[0], &key.term) &&
      absl::SimpleAtoi(numbers[1], &key.range.last_position) &&
      absl::SimpleAtoi(numbers[2], &key.range.after_position)) {
    return key;
  }
  return std::nullopt;
}

Result<std::set<TailKey>> list_tail_keys(store::ObjectStore& store) {
  ASSIGN_OR_RETURN(const auto objects, store.list_objects(kTailKeyPrefix));
  std::set<TailKey> keys;
  for (const store::ObjectInfo& object : objects) {
    if (const std::optional<TailKey> key = parse_tail_key(object.key)) keys.insert(*key);
  }
  return keys;
}

Status write_tail_object(store::ObjectStore& store, TailKey key, const pb::TailObject& tail) {
  return put_verified_object(store, key.get_key(), encode_envelope(kTailMagic, tail));
}

Result<pb::TailObject> read_tail_object(store::ObjectStore& store, TailKey key) {
  ASSIGN_OR_RETURN(const std::string bytes, store.get_object(key.get_key()));
  pb::TailObject tail;
  RETURN_IF_ERROR(decode_envelope(kTailMagic, key.get_key(), bytes, tail));
  if (tail.history().last_position() == key.range.last_position &&
      holds_range(tail.records(), key.range)) {
    return tail;
  }
  return make_error(StatusCode::kDataLoss, "the records do not match their key={}", key.get_key());
}

}  // namespace kestrel::archive
