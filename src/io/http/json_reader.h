// Strict reading of JSON request bodies. An error names the path of the value, such as
// "images[3].vector". The first error is kept: a failed read returns a default value, and objects
// and arrays visit nothing more, so callers check for an error once. Not thread-safe.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/time/time.h>
#include <simdjson.h>

#include <optional>
#include <span>

#include "base/status.h"

namespace kestrel::http {

class JsonValue;
struct JsonField;
using JsonVisitor = absl::FunctionRef<void(const JsonValue&)>;

enum Presence { kOptional, kRequired };

// Accepts only decimal digits.
std::optional<std::uint64_t> parse_decimal(std::string_view text);

// In a catalog, "00123" and "123" may name two items, so only one of them can be an image, product,
// merchant or buyer ID. Versions and log positions are quantities, and may be padded.
bool has_leading_zero(std::string_view text);
inline constexpr std::string_view kLeadingZeroMessage =
    "has a leading zero, so it could name the same item as another ID";

// Valid only inside the visitor that receives it.
class JsonValue {
 public:
  // Rejects unknown, duplicate and missing fields. Takes at most 64 fields.
  void read_object(std::initializer_list<JsonField> fields) const;
  // Visits the members of an object whose keys are data. A value may be null, and a key may repeat.
  void read_members(absl::FunctionRef<void(std::string_view key, const JsonValue&)> visit) const;
  void read_array(std::size_t min_size, std::size_t max_size, JsonVisitor visit) const;
  // Reads an array of exactly numbers.size() numbers.
  void read_numbers(std::span<double> numbers) const;

  // An unsigned 64-bit integer, or its decimal string.
  std::uint64_t read_uint64() const;
  // Likewise, but without a leading zero.
  std::uint64_t read_id() const;
  std::uint32_t read_integer(std::uint32_t min_value, std::uint32_t max_value) const;
  double read_number(double min_value, double max_value) const;
  bool read_bool() const;
  std::string_view read_string() const;
  // Returns the index of the string in `choices`.
  std::size_t read_choice(std::span<const std::string_view> choices) const;
  // RFC 3339.
  absl::Time read_time() const;

  // For callers that word their own errors.
  bool is_object() const { return element_.is_object(); }
  bool is_array() const { return element_.is_array(); }
  bool is_string() const { return element_.is_string(); }
  bool is_bool() const { return element_.is_bool(); }
  std::optional<std::int32_t> find_int32() const;
  std::optional<std::string_view> find_string_member(std::string_view key) const;
  // The start of the value's JSON text.
  std::string format_excerpt() const;

  // Ignores whitespace, the order of fields, and the notation of numbers, for which a decimal
  // string counts too. The log stores results, so they must not change between releases.
  std::uint64_t compute_fingerprint() const;

  void report_error(std::string_view message) const;
  bool has_error() const { return !status_.ok(); }

 private:
  friend class JsonReader;

  JsonValue(simdjson::dom::element element, Status& status, const JsonValue* parent = nullptr,
            std::optional<std::string_view> key = {}, std::size_t index = 0)
      : element_(element), status_(status), parent_(parent), key_(key), index_(index) {}

  std::string get_path() const;

  simdjson::dom::element element_;
  Status& status_;
  const JsonValue* parent_;
  std::optional<std::string_view> key_;  // Absent for an array item.
  std::size_t index_;
};

struct JsonField {
  std::string_view name;
  Presence presence;
  JsonVisitor visit;
};

// Reuses its buffers between documents.
class JsonReader {
 public:
  static constexpr std::size_t kMaxDepth = 8;
  // Parsing needs up to 13 times the size of a document. That of a larger one is freed afterwards.
  static constexpr std::size_t kMaxReusedDocumentBytes = 2 << 20;

  JsonReader();
  // Returns kInvalidArgument for malformed JSON or the first reported error. An empty text counts
  // as an empty object, and a byte order mark is ignored.
  Status read_document(const std::string& text, JsonVisitor visit);

 private:
  simdjson::dom::parser parser_;
};

}  // namespace kestrel::http
