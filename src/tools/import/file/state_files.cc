#include "tools/import/file/state_files.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <deque>
#include <map>

#include "base/bytes.h"
#include "roles/gateway/api_values.h"
#include "roles/gateway/write_json.h"
#include "tools/import/file/json_lines_file.h"
#include "tools/import/file/line_reader.h"
#include "tools/import/file/path_fields.h"

namespace kestrel::import_file {
namespace {

// Within the log's limits whatever the stored lists hold, and not paced as a bulk edit.
constexpr std::size_t kMaxItemsPerWrite = 10'000;

Status visit_file_lines(const InputPath& input, http::JsonVisitor visit) {
  ASSIGN_OR_RETURN(LineReader lines, LineReader::open(input.path));
  http::JsonReader reader;
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<std::string_view> line, lines.read_line());
    if (!line) return {};
    const std::string text(trim_whitespace(*line));
    if (text.empty()) continue;
    Status status = check_object_line(text);
    if (status.ok()) status = reader.read_document(text, visit);
    if (!status.ok())
      return make_error(status.code(), "row {}: {}", lines.get_line_number(), get_message(status));
  }
}

Status visit_lines(const InputPath& path, http::JsonVisitor visit) {
  const Status status = visit_file_lines(path, visit);
  return status.ok() ? status : make_error(status.code(), "{}: {}", path.name, get_message(status));
}

// Refuses a component that may name one of `optional_names`, the normalized fields whose absence
// from a line is no error. No option may drop such a value.
Status check_path_field(const InputPath& input, const PathField& field,
                        std::initializer_list<std::string_view> optional_names,
                        UnknownFields& unknown_fields) {
  const std::string name = normalize_name(field.name);
  const bool has_several_fields = name.find('=') != std::string::npos;
  if (std::ranges::any_of(optional_names, [&](std::string_view optional_name) {
        return has_several_fields
                   ? (name + '=').find(std::string(optional_name) + '=') != std::string::npos
                   : name == optional_name;
      })) {
    return make_error(StatusCode::kInvalidArgument,
                      "{}: path: {} cannot be read from a path, nor ignored; put the field into "
                      "the file's lines and remove it from the path",
                      input.name, quote_text(field.name));
  }
  if (!find_field(name)) unknown_fields.add_field(field.name, input.name, 0);
  return {};
}

// Checks the path of a rules file. Returns MERCHANT_MODE_UNSPECIFIED if it has no mode.
Result<pb::MerchantMode> read_path_mode(const InputPath& input, UnknownFields& unknown_fields) {
  std::optional<std::string> mode_name;
  for (const PathField& field : list_path_fields(input.name)) {
    if (normalize_name(field.name) != "mode") {
      RETURN_IF_ERROR(check_path_field(
          input, field, {"mode", "approvedbuyers", "blockedbuyers", "excludedregions"},
          unknown_fields));
    } else if (const auto previous = std::exchange(mode_name, field.value);
               previous && previous != field.value) {
      return make_error(StatusCode::kInvalidArgument, "{}: path: has two modes", input.name);
    }
  }
  if (!mode_name || mode_name->empty()) return pb::MERCHANT_MODE_UNSPECIFIED;
  const auto* const match = std::ranges::find(gateway::kModeNames, *mode_name);
  if (match != std::end(gateway::kModeNames))
    return static_cast<pb::MerchantMode>(match - std::begin(gateway::kModeNames) + 1);
  return make_error(StatusCode::kInvalidArgument, "{}: path: mode is {}, expected one of {}",
                    input.name, quote_text(*mode_name), fmt::join(gateway::kModeNames, ", "));
}

Status check_paths(const std::vector<InputPath>& inputs,
                   std::initializer_list<std::string_view> optional_names,
                   UnknownFields& unknown_fields) {
  for (const InputPath& input : inputs) {
    for (const PathField& field : list_path_fields(input.name))
      RETURN_IF_ERROR(check_path_field(input, field, optional_names, unknown_fields));
  }
  return {};
}

class RuleWriteBuilder {
 public:
  // Returns a change of the merchant in a write that has space for one more item.
  pb::VisibilityChange& add_item(MerchantId merchant_id) {
    if (writes_.empty() || item_count_ == kMaxItemsPerWrite ||
        writes_.back().change_visibility().changes_size() == gateway::kMaxItemCount) {
      writes_.emplace_back();
      item_count_ = 0;
    }
    ++item_count_;
    auto& changes = *writes_.back().mutable_change_visibility()->mutable_changes();
    if (changes.empty() || changes.rbegin()->merchant_id() != merchant_id)
      changes.Add()->set_merchant_id(merchant_id);
    return *changes.rbegin();
  }

  void move_writes(std::vector<pb::Write>& output) {
    std::ranges::move(writes_, std::back_inserter(output));
  }

 private:
  std::vector<pb::Write> writes_;
  std::size_t item_count_ = 0;  // Of the last write.
};

// Appends the blocks and regions, then the approvals, then the modes. Returns the merchant count.
Result<std::size_t> read_rules(const std::vector<InputPath>& paths, UnknownFields& unknown_fields,
                               std::vector<pb::Write>& writes) {
  RuleWriteBuilder restrictions;
  RuleWriteBuilder grants;
  std::map<MerchantId, pb::MerchantMode> modes;
  std::size_t line_count = 0;
  pb::MerchantMode path_mode = pb::MERCHANT_MODE_UNSPECIFIED;
  const auto read_line = [&](const http::JsonValue& line) {
    ++line_count;
    pb::VisibilityChange rules;
    gateway::read_merchant_rules(line, rules);
    if (rules.mode() == pb::MERCHANT_MODE_UNSPECIFIED) rules.set_mode(path_mode);
    if (path_mode != pb::MERCHANT_MODE_UNSPECIFIED && rules.mode() != path_mode)
      line.report_error("mode differs from the one in the file's path");
    const MerchantId id = rules.merchant_id();
    for (const BuyerId buyer : rules.block_buyers())
      restrictions.add_item(id).add_block_buyers(buyer);
    for (const auto& region : rules.exclude_regions())
      restrictions.add_item(id).add_exclude_regions(region);
    for (const BuyerId buyer : rules.approve_buyers())
      grants.add_item(id).add_approve_buyers(buyer);
    pb::MerchantMode& mode = modes[id];
    if (mode == pb::MERCHANT_MODE_UNSPECIFIED) mode = rules.mode();
    if (rules.mode() != pb::MERCHANT_MODE_UNSPECIFIED && rules.mode() != mode) {
      line.report_error(fmt::format("merchant {} has another mode in an earlier row", id));
    }
  };
  for (const InputPath& path : paths) {
    ASSIGN_OR_RETURN(path_mode, read_path_mode(path, unknown_fields));
    RETURN_IF_ERROR(visit_lines(path, read_line));
    if (std::exchange(line_count, 0) > 0) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "{}: has no rules; omit it from --visibility if that is intended", path.name);
  }
  for (const auto& [merchant_id, mode] : modes) grants.add_item(merchant_id).set_mode(mode);
  restrictions.move_writes(writes);
  grants.move_writes(writes);
  return modes.size();
}

// Returns the product count.
Result<std::size_t> read_delistings(const std::vector<InputPath>& paths,
                                    std::vector<pb::Write>& writes) {
  std::size_t product_count = 0;
  const auto add_product = [&](const http::JsonValue& value) {
    if (product_count++ % gateway::kMaxItemCount == 0) writes.emplace_back();
    writes.back().mutable_delist_products()->add_ids(value.read_id());
  };
  for (const InputPath& path : paths) {
    RETURN_IF_ERROR(visit_lines(path, [&](const http::JsonValue& line) {
      line.read_object({{"product_id", http::kRequired, add_product}});
    }));
  }
  return product_count;
}

struct VersionLine {
  pb::VersionKind kind = {};
  std::uint32_t age_hours = 0;
  std::uint64_t id = 0;
  std::uint64_t version = 0;
};

constexpr auto kVersionTypeNames = [] {
  std::array<std::string_view, kVersionKindNames.size() + 1> names;
  *std::ranges::copy(kVersionKindNames, names.begin()).out = kSnapshotVersionName;
  return names;
}();

// Sorts the lines, and keeps the highest version of each item.
void remove_lower_versions(std::deque<VersionLine>& lines) {
  std::ranges::sort(lines, {}, [](const VersionLine& line) {
    return std::tuple(line.kind, line.id, ~line.version, line.age_hours);
  });
  const auto is_same_item = [](const VersionLine& left, const VersionLine& right) {
    return left.kind == right.kind && left.id == right.id;
  };
  lines.erase(std::unique(lines.begin(), lines.end(), is_same_item), lines.end());
}

std::string describe_version_limit(std::size_t max_count) {
  return fmt::format(
      "--versions has more than {} items, which would leave the log's version table no room for "
      "later writes. If all events share one sequence, pass --snapshot-version instead. Otherwise "
      "list only the items whose events the change feed may still deliver",
      max_count);
}

// Returns the item count. Stops reading soon after it has more than `max_count`.
Result<std::size_t> read_versions(const std::vector<InputPath>& paths, std::size_t max_count,
                                  bulk_import::CatalogState& state) {
  std::deque<VersionLine> lines;
  const auto read_line = [&](const http::JsonValue& object) {
    VersionLine line;
    std::size_t type = 0;
    object.read_object({
        {"type", http::kRequired,
         [&](auto& value) { type = value.read_choice(kVersionTypeNames); }},
        {"id", http::kRequired, [&](auto& value) { line.id = value.read_id(); }},
        {"version", http::kRequired, [&](auto& value) { line.version = value.read_uint64(); }},
        {"age_hours", http::kOptional,
         [&](auto& value) { line.age_hours = value.read_integer(0, UINT32_MAX); }},
    });
    if (type == kVersionKindNames.size()) {
      state.snapshot_version = std::max(state.snapshot_version.value_or(0), line.version);
      return;
    }
    line.kind = static_cast<pb::VersionKind>(type);
    lines.push_back(line);
    if (lines.size() - lines.size() / 5 <= max_count) return;
    remove_lower_versions(lines);
    if (lines.size() > max_count) object.report_error(describe_version_limit(max_count));
  };
  for (const InputPath& path : paths) RETURN_IF_ERROR(visit_lines(path, read_line));
  remove_lower_versions(lines);
  if (lines.size() > max_count)
    return absl::InvalidArgumentError(describe_version_limit(max_count));
  const std::size_t item_count = lines.size();
  for (pb::VersionList* list = nullptr; !lines.empty(); lines.pop_front()) {
    const VersionLine& line = lines.front();
    const bool is_same_kind = list != nullptr && list->kind() == line.kind;
    if (!is_same_kind || list->ids_size() == kMaxItemsPerWrite) {
      list = state.writes.emplace_back().mutable_import_versions();
      list->set_kind(line.kind);
    }
    list->add_ids(line.id);
    list->add_versions(line.version);
    list->add_ages_hours(line.age_hours);
  }
  return item_count;
}

// Adds the files' tags to state.schema. Returns the line count. `checksum` covers the lines, since
// the indexes of their values depend on when the cluster's schema was read.
Result<std::size_t> read_merchant_attributes(const std::vector<InputPath>& paths,
                                             bulk_import::CatalogState& state,
                                             std::uint64_t& checksum) {
  gateway::AttributeReader reader(state.schema);
  std::size_t line_count = 0;
  for (const InputPath& path : paths) {
    RETURN_IF_ERROR(visit_lines(path, [&](const http::JsonValue& line) {
      if (line_count++ % gateway::kMaxItemCount == 0) state.writes.emplace_back();
      reader.read_change(line, pb::ATTRIBUTE_TARGET_MERCHANT,
                         *state.writes.back().mutable_change_merchant_attributes()->add_changes());
      if (!line.has_error())
        checksum = compute_checksum(std::to_string(line.compute_fingerprint()), checksum);
    }));
  }
  pb::Write extension;
  *extension.mutable_new_tags() = reader.get_new_tags();
  ASSIGN_OR_RETURN(state.schema, attributes::extend_schema(state.schema, extension));
  return line_count;
}

}  // namespace

Result<bulk_import::CatalogState> read_catalog_state(const StateFiles& files,
                                                     const FileSourceOptions& options,
                                                     UnknownFields& unknown_fields) {
  RETURN_IF_ERROR(check_paths(files.delistings, {}, unknown_fields));
  RETURN_IF_ERROR(check_paths(files.versions, {"agehours"}, unknown_fields));
  bulk_import::CatalogState state{{}, options.merchant_mode, options.keeps_existing_rules};
  state.schema = options.schema;
  std::uint64_t checksum = 0;
  ASSIGN_OR_RETURN(const auto attribute_line_count,
                   read_merchant_attributes(files.merchant_attributes, state, checksum));
  if (attribute_line_count > 0)
    fmt::print("Read the attributes of {} merchants.\n", attribute_line_count);
  ASSIGN_OR_RETURN(const auto product_count, read_delistings(files.delistings, state.writes));
  ASSIGN_OR_RETURN(const auto merchant_count,
                   read_rules(files.rules, unknown_fields, state.writes));
  ASSIGN_OR_RETURN(const auto version_count,
                   read_versions(files.versions, options.max_version_count, state));
  if (version_count > 0) fmt::print("Read {} versions.\n", version_count);
  for (const pb::Write& write : state.writes) {
    if (!write.has_change_merchant_attributes())
      checksum = compute_checksum(write.SerializeAsString(), checksum);
  }
  if (!files.rules.empty() || !files.delistings.empty()) {
    fmt::print("Read the rules of {} merchants, and {} delisted products. Checksum: {:016x}\n",
               merchant_count, product_count, checksum);
  }
  if (checksum != 0 || state.default_mode != pb::MERCHANT_MODE_UNSPECIFIED) {
    state.fingerprint =
        fmt::format("checksum={:016x} {}{}", checksum, pb::MerchantMode_Name(state.default_mode),
                    state.keeps_existing_rules ? " keep-existing-rules" : "");
  }
  return state;
}

}  // namespace kestrel::import_file
