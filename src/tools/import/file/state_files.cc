#include "tools/import/file/state_files.h"

#include <map>

#include "base/bytes.h"
#include "roles/gateway/api_values.h"
#include "roles/gateway/write_json.h"
#include "tools/import/file/json_lines_file.h"
#include "tools/import/file/line_reader.h"

namespace kestrel::import_file {
namespace {

// Within the log's limits whatever the stored lists hold, and not paced as a bulk edit.
constexpr std::size_t kMaxItemsPerWrite = 10'000;

Status visit_file_lines(const Path& path, http::JsonVisitor visit) {
  ASSIGN_OR_RETURN(LineReader lines, LineReader::open(path));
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

Status visit_lines(const std::vector<std::string>& paths, http::JsonVisitor visit) {
  for (const std::string& path : paths) {
    const Status status = visit_file_lines(path, visit);
    if (!status.ok()) return make_error(status.code(), "{}: {}", path, get_message(status));
  }
  return {};
}

class RuleWriteBuilder {
 public:
  void add_lists(const pb::VisibilityChange& rules) {
    const MerchantId id = rules.merchant_id();
    // A merchant without a mode or list items still has rules.
    if (rules.mode() == pb::MERCHANT_MODE_UNSPECIFIED) add_item(id);
    for (const BuyerId buyer_id : rules.approve_buyers()) add_item(id).add_approve_buyers(buyer_id);
    for (const BuyerId buyer_id : rules.block_buyers()) add_item(id).add_block_buyers(buyer_id);
    for (const auto& region : rules.exclude_regions()) add_item(id).add_exclude_regions(region);
  }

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

  std::vector<pb::Write> take_writes() { return std::move(writes_); }

 private:
  std::vector<pb::Write> writes_;
  std::size_t item_count_ = 0;  // Of the last write.
};

Result<std::vector<pb::Write>> read_rules(const std::vector<std::string>& paths) {
  RuleWriteBuilder builder;
  std::map<MerchantId, pb::MerchantMode> modes;
  RETURN_IF_ERROR(visit_lines(paths, [&](const http::JsonValue& line) {
    pb::VisibilityChange rules;
    gateway::read_merchant_rules(line, rules);
    builder.add_lists(rules);
    if (rules.mode() == pb::MERCHANT_MODE_UNSPECIFIED) return;
    if (modes.emplace(rules.merchant_id(), rules.mode()).first->second != rules.mode()) {
      line.report_error(
          fmt::format("merchant {} has another mode in an earlier row", rules.merchant_id()));
    }
  }));
  for (const auto& [merchant_id, mode] : modes) builder.add_item(merchant_id).set_mode(mode);
  return builder.take_writes();
}

std::shared_ptr<const visibility::RuleSet> apply_writes(std::span<const pb::Write> writes) {
  auto rules = std::make_shared<const visibility::RuleSet>();
  for (const pb::Write& write : writes) rules = rules->apply_changes(write.change_visibility());
  return rules;
}

bool are_equal(const visibility::MerchantRule& left, const visibility::MerchantRule& right) {
  return left.mode == right.mode &&
         left.approved_buyers.list_items() == right.approved_buyers.list_items() &&
         left.blocked_buyers.list_items() == right.blocked_buyers.list_items() &&
         std::ranges::equal(left.excluded_regions.list_items(), right.excluded_regions.list_items(),
                            {}, &visibility::Region::get_name, &visibility::Region::get_name);
}

}  // namespace

Result<CatalogState> read_state_files(const std::vector<std::string>& rules_paths,
                                      const std::vector<std::string>& delisted_paths) {
  CatalogState state;
  ASSIGN_OR_RETURN(state.rule_writes, read_rules(rules_paths));
  std::vector<ProductId>& ids = state.delisted_product_ids;
  RETURN_IF_ERROR(visit_lines(delisted_paths, [&](const http::JsonValue& line) {
    line.read_object(
        {{"product_id", http::kRequired, [&](auto& value) { ids.push_back(value.read_id()); }}});
  }));
  if (!ids.empty()) state.checksum = compute_checksum(view_array_bytes(ids));
  for (const pb::Write& write : state.rule_writes) {
    state.checksum = compute_checksum(write.SerializeAsString(), state.checksum);
  }
  if (!rules_paths.empty() || !delisted_paths.empty()) {
    fmt::print("Read the rules of {} merchants, and {} delisted products. Checksum: {:016x}\n",
               apply_writes(state.rule_writes)->get_entries().get_size(), ids.size(),
               state.checksum);
  }
  return state;
}

Status check_rule_conflicts(const CatalogState& state, const visibility::RuleSet& existing) {
  const auto rules = apply_writes(state.rule_writes);
  std::vector<MerchantId> merchant_ids;
  for (const auto& [merchant_id, rule] : rules->get_entries().list_items()) {
    if (existing.has_mode(merchant_id) && !are_equal(*rule, *existing.find_rule(merchant_id)))
      merchant_ids.push_back(merchant_id);
  }
  if (merchant_ids.empty()) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "{} merchants already have other visibility rules than in the files (the first "
                    "is merchant_id={}). Correct them, or pass --keep-existing-rules if the "
                    "cluster's are right; nothing was imported",
                    merchant_ids.size(), merchant_ids.front());
}

}  // namespace kestrel::import_file
