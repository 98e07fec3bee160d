#include "cluster/manifest/message_delta.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/util/field_mask_util.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

namespace kestrel::manifest {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::Reflection;
using google::protobuf::internal::WireFormatLite;
using Piece = pb::MessageDelta::Piece;

// Maps and the members of a oneof are treated as scalars.
bool is_shared_field(const FieldDescriptor* field) {
  return field != nullptr && field->type() == FieldDescriptor::TYPE_MESSAGE && !field->is_map() &&
         field->real_containing_oneof() == nullptr;
}

// Removes the first field from `bytes`, a valid message, and returns it with its tag.
std::string_view take_field(std::string_view& bytes, int& number, std::string_view& payload) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  const std::uint32_t tag = input.ReadTag();
  number = WireFormatLite::GetTagFieldNumber(tag);
  int size = 0;
  const bool is_valid =
      WireFormatLite::GetTagWireType(tag) == WireFormatLite::WIRETYPE_LENGTH_DELIMITED
          ? input.ReadVarintSizeAsInt(&size) && input.Skip(size)
          : WireFormatLite::SkipField(&input, tag);
  KESTREL_CHECK(is_valid, "malformed field: number={}", number);
  const std::string_view field = bytes.substr(0, input.CurrentPosition());
  payload = field.substr(field.size() - size);
  bytes.remove_prefix(field.size());
  return field;
}

using EncodedElements = std::vector<std::string_view>;

struct EncodedMessage {
  EncodedMessage(const Descriptor& type, std::string_view bytes) {
    while (!bytes.empty()) {
      int number = 0;
      std::string_view payload;
      const std::string_view field = take_field(bytes, number, payload);
      if (is_shared_field(type.FindFieldByNumber(number))) {
        elements_by_number[number].push_back(payload);
      } else {
        scalars += field;
      }
    }
  }

  std::string scalars;
  std::map<int, EncodedElements> elements_by_number;
};

std::string_view get_key(std::string_view element) {
  int number = 0;
  std::string_view payload;
  return element.empty() ? element : take_field(element, number, payload);
}

// Pairs the elements of two versions of a field, in ascending order on both sides.
class ElementMatcher {
 public:
  ElementMatcher(const EncodedElements& base, const EncodedElements& next) : base_(base) {
    for (std::size_t index = 0; index < base.size(); ++index) {
      base_indexes_.emplace(get_key(base[index]), index);
    }
    for (const std::string_view element : next) next_keys_.insert(get_key(element));
  }

  std::optional<std::size_t> match_next_element(std::string_view element) {
    if (cursor_ == base_.size()) return std::nullopt;
    const std::string_view key = get_key(element);
    const std::string_view cursor_key = get_key(base_[cursor_]);
    if (key == cursor_key) return cursor_++;
    const auto match = base_indexes_.find(key);
    if (match != base_indexes_.end() && match->second > cursor_) {
      cursor_ = match->second;
    } else if (next_keys_.contains(cursor_key)) {
      return std::nullopt;
    }
    return cursor_++;
  }

 private:
  const EncodedElements& base_;
  absl::flat_hash_map<std::string_view, std::size_t> base_indexes_;
  absl::flat_hash_set<std::string_view> next_keys_;
  std::size_t cursor_ = 0;
};

pb::MessageDelta compute_encoded_delta(const Descriptor& type, std::string_view base_bytes,
                                       std::string_view next_bytes);

void add_pieces(const Descriptor& type, const EncodedElements& base, const EncodedElements& next,
                pb::MessageDelta::Field& field) {
  ElementMatcher matcher(base, next);
  Piece* previous = nullptr;
  for (const std::string_view element : next) {
    const std::optional<std::size_t> index = matcher.match_next_element(element);
    const bool is_unchanged = index && base[*index] == element;
    if (is_unchanged && previous != nullptr && previous->has_unchanged_count() &&
        previous->base_index() + previous->unchanged_count() == *index) {
      previous->set_unchanged_count(previous->unchanged_count() + 1);
      continue;
    }
    Piece& piece = *(previous = field.add_pieces());
    piece.set_base_index(index.value_or(0));
    if (is_unchanged) {
      piece.set_unchanged_count(1);
    } else if (index) {
      *piece.mutable_delta() = compute_encoded_delta(type, base[*index], element);
    } else {
      piece.set_added(element.data(), element.size());
    }
  }
}

pb::MessageDelta compute_encoded_delta(const Descriptor& type, std::string_view base_bytes,
                                       std::string_view next_bytes) {
  EncodedMessage base(type, base_bytes);
  EncodedMessage next(type, next_bytes);
  pb::MessageDelta delta;
  delta.set_scalars(std::move(next.scalars));
  for (int index = 0; index < type.field_count(); ++index) {
    const FieldDescriptor& descriptor = *type.field(index);
    const EncodedElements& base_elements = base.elements_by_number[descriptor.number()];
    const EncodedElements& next_elements = next.elements_by_number[descriptor.number()];
    if (base_elements == next_elements) continue;
    pb::MessageDelta::Field& field = *delta.add_fields();
    field.set_number(descriptor.number());
    add_pieces(*descriptor.message_type(), base_elements, next_elements, field);
  }
  return delta;
}

using Elements = std::vector<SharedMessage>;

// The deleter of a message that borrows its submessages. It keeps them alive, and detaches them
// before it deletes the message.
struct BorrowedElements {
  void operator()(Message* message) const {
    const Reflection& reflection = *message->GetReflection();
    for (const auto& [field, elements] : by_field) {
      for (std::size_t count = elements->size(); count > 0; --count) {
        static_cast<void>(field->is_repeated()
                              ? reflection.UnsafeArenaReleaseLast(message, field)
                              : reflection.UnsafeArenaReleaseMessage(message, field));
      }
    }
    delete message;
  }

  std::vector<std::pair<const FieldDescriptor*, std::shared_ptr<const Elements>>> by_field;
};

// Null if the field is empty.
std::shared_ptr<const Elements> find_elements(const SharedMessage& message,
                                              const FieldDescriptor* field) {
  if (const auto* borrowed = std::get_deleter<BorrowedElements>(message)) {
    for (const auto& [borrowed_field, elements] : borrowed->by_field) {
      if (borrowed_field == field) return elements;
    }
    return nullptr;
  }
  // The elements of an ordinary message keep that message alive.
  const Reflection& reflection = *message->GetReflection();
  Elements elements;
  if (field->is_repeated()) {
    for (int index = 0; index < reflection.FieldSize(*message, field); ++index) {
      elements.emplace_back(message, &reflection.GetRepeatedMessage(*message, field, index));
    }
  } else if (reflection.HasField(*message, field)) {
    elements.emplace_back(message, &reflection.GetMessage(*message, field));
  }
  return elements.empty() ? nullptr : std::make_shared<Elements>(std::move(elements));
}

Status make_misfit_error(const std::string& name, std::string_view reason) {
  return make_error(StatusCode::kFailedPrecondition, "invalid delta of {}: {}", name, reason);
}

Result<Elements> apply_pieces(const FieldDescriptor& field, const Elements& base,
                              const pb::MessageDelta::Field& change) {
  Elements elements;
  elements.reserve(base.size());
  // Each element of `base` is used at most once, so a small delta cannot multiply a large message.
  std::size_t cursor = 0;
  for (const Piece& piece : change.pieces()) {
    if (piece.has_added()) {
      auto* factory = google::protobuf::MessageFactory::generated_factory();
      std::shared_ptr<Message> element(factory->GetPrototype(field.message_type())->New());
      if (!element->ParseFromString(piece.added())) {
        return make_misfit_error(field.full_name(), "malformed element");
      }
      elements.push_back(std::move(element));
      continue;
    }
    const std::size_t begin = piece.base_index();
    const std::size_t end = begin + (piece.has_delta() ? 1 : piece.unchanged_count());
    if (begin < std::exchange(cursor, end) || end > base.size()) {
      return make_misfit_error(field.full_name(), fmt::format("base_index={}", begin));
    }
    if (piece.has_delta()) {
      ASSIGN_OR_RETURN(elements.emplace_back(), apply_delta(base[begin], piece.delta()));
    } else {
      elements.insert(elements.end(), base.begin() + begin, base.begin() + end);
    }
  }
  if (field.is_repeated() || elements.size() <= 1) return elements;
  return make_misfit_error(field.full_name(), "several elements in a singular field");
}

SharedMessage attach_elements(std::unique_ptr<Message> message, BorrowedElements borrowed) {
  const Reflection& reflection = *message->GetReflection();
  for (const auto& [field, elements] : borrowed.by_field) {
    for (const SharedMessage& element : *elements) {
      // The result is const, so nothing modifies the element through it.
      auto* pointer = const_cast<Message*>(element.get());
      field->is_repeated()
          ? reflection.UnsafeArenaAddAllocatedMessage(message.get(), field, pointer)
          : reflection.UnsafeArenaSetAllocatedMessage(message.get(), pointer, field);
    }
  }
  return {message.release(), std::move(borrowed)};
}

}  // namespace

pb::MessageDelta compute_delta(const Message& base, const Message& next) {
  return compute_encoded_delta(*base.GetDescriptor(), base.SerializeAsString(),
                               next.SerializeAsString());
}

void copy_scalars(const Message& source, Message& target) {
  const Reflection& reflection = *source.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(source, &fields);
  google::protobuf::FieldMask mask;
  for (const FieldDescriptor* field : fields) {
    if (!is_shared_field(field)) mask.add_paths(field->name());
  }
  // An empty mask would select every field.
  if (!mask.paths().empty()) {
    google::protobuf::util::FieldMaskUtil::MergeMessageTo(source, mask, {}, &target);
  }
  reflection.MutableUnknownFields(&target)->MergeFrom(reflection.GetUnknownFields(source));
}

Result<SharedMessage> apply_delta(const SharedMessage& base, const pb::MessageDelta& delta) {
  const Descriptor& type = *base->GetDescriptor();
  std::unique_ptr<Message> message(base->New());
  if (!message->ParseFromString(delta.scalars())) {
    return make_misfit_error(type.full_name(), "malformed scalars");
  }
  BorrowedElements borrowed;
  int applied_field_count = 0;
  for (int index = 0; index < type.field_count(); ++index) {
    const FieldDescriptor* field = type.field(index);
    if (!is_shared_field(field)) continue;
    const Reflection& reflection = *message->GetReflection();
    if (field->is_repeated() ? reflection.FieldSize(*message, field) > 0
                             : reflection.HasField(*message, field)) {
      return make_misfit_error(field->full_name(), "a message among the scalars");
    }
    std::shared_ptr<const Elements> elements = find_elements(base, field);
    const auto change =
        std::ranges::find(delta.fields(), static_cast<std::uint32_t>(field->number()),
                          &pb::MessageDelta::Field::number);
    if (change != delta.fields().end()) {
      const Elements no_elements;
      ASSIGN_OR_RETURN(Elements changed,
                       apply_pieces(*field, elements ? *elements : no_elements, *change));
      elements = std::make_shared<Elements>(std::move(changed));
      ++applied_field_count;
    }
    if (elements) borrowed.by_field.emplace_back(field, std::move(elements));
  }
  if (applied_field_count != delta.fields_size()) {
    return make_misfit_error(type.full_name(), "an unknown or repeated field number");
  }
  return attach_elements(std::move(message), std::move(borrowed));
}

void read_changed_parts(const pb::MessageDelta& delta, Message& message) {
  message.ParseFromString(delta.scalars());
  const Reflection& reflection = *message.GetReflection();
  for (const pb::MessageDelta::Field& change : delta.fields()) {
    const FieldDescriptor* field =
        message.GetDescriptor()->FindFieldByNumber(static_cast<int>(change.number()));
    if (!is_shared_field(field)) continue;
    for (const Piece& piece : change.pieces()) {
      if (piece.has_unchanged_count()) continue;
      Message& element = field->is_repeated() ? *reflection.AddMessage(&message, field)
                                              : *reflection.MutableMessage(&message, field);
      if (piece.has_delta()) {
        read_changed_parts(piece.delta(), element);
      } else {
        element.ParseFromString(piece.added());
      }
    }
  }
}

}  // namespace kestrel::manifest
