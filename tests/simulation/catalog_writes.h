// Changes of attributes and replacements that keep images, which race with each other and with
// deletions, and a model of the rows that they must leave.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "cluster/attributes/values.h"
#include "roles/builder/change_set.h"
#include "simulation/late_deletions.h"

namespace kestrel::simulation {

// Its model shares no code with the log. No version expires within a run.
class CatalogChecker {
 public:
  // By attribute: an integer's text, or the names of tags. An empty set unsets.
  using Values = std::map<std::uint32_t, std::set<std::string>>;
  struct Image {
    ProductId product_id;
    MerchantId merchant_id;
    LogPosition position;
    std::string vector;
    Values values = {};

    bool operator==(const Image&) const = default;
  };
  // What a gateway can read at one position.
  struct View {
    LogPosition position = 0;
    attributes::SharedSchema schema = std::make_shared<attributes::Schema>();
    std::map<ImageId, Image> images = {};
  };

  // Call it once for each committed entry, in order. Throws Violation if the entry keeps other
  // images than the unchanged ones, calls other changes stale than the older ones, adds a tag of a
  // stale change, or makes a builder compute other rows than the model has.
  void check_entry(const pb::LogCommand& command, const pb::AppendResponse& response,
                   const std::vector<pb::Record>& records, Counters& counters);

  const View& get_view() const { return view_; }
  // Returns what a gateway would send after the last APPEND_OUTCOME_STALE_TAGS, once.
  std::optional<pb::Write> take_retry() { return std::exchange(retry_, std::nullopt); }

 private:
  struct VersionedValue {
    std::uint64_t version;
    std::set<std::string> value;
  };

  Values decode_values(const attributes::ValueList& list) const;
  void apply_changes(const pb::Write& write, const pb::AppendResponse& response,
                     Counters& counters);
  void apply_upload(const pb::Write& write, const pb::Record& record, Counters& counters);
  void apply_deletion(const pb::Write& write);
  void check_built_rows(const pb::Record& record);

  View view_;
  std::set<std::string> request_ids_;
  std::optional<pb::Write> retry_;
  std::map<ProductId, std::uint64_t> versions_;  // The highest of any kind.
  std::map<ProductId, std::map<std::uint32_t, VersionedValue>> changed_values_;
  // A builder's input: the rows of an earlier build and of the log, and the changes since.
  RowBatch rows_;
  builder::ChangeSet changes_{pb::Manifest()};
};

// Acts as several gateways that read behind the log.
class CatalogClient {
 public:
  CatalogClient(Scheduler& scheduler, CatalogChecker& checker, DeletionClient deletion_client)
      : scheduler_(scheduler), checker_(checker), deletion_client_(std::move(deletion_client)) {}

  pb::Write draw_write();

 private:
  std::uint64_t draw_version(const CatalogChecker::View& view);
  attributes::ValueList draw_values(const CatalogChecker::View& view, bool may_unset,
                                    attributes::TagEncoder& tags);
  pb::Write draw_changes(const CatalogChecker::View& view, attributes::TagEncoder& tags);
  pb::Write draw_replacement(const CatalogChecker::View& view, attributes::TagEncoder& tags);

  Scheduler& scheduler_;
  CatalogChecker& checker_;
  DeletionClient deletion_client_;
  std::deque<CatalogChecker::View> views_;  // The latest that were read.
};

}  // namespace kestrel::simulation
