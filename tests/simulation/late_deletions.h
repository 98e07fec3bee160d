// Late deletions of merchants that race with uploads and with each other, and a model of the images
// that they must delete and spare.
#pragma once

#include <deque>
#include <map>

#include "cluster/proto/log_storage.pb.h"
#include "simulation/scheduler.h"

namespace kestrel::simulation {

// Shares no code with the log. No version expires within a run.
class DeletionChecker {
 public:
  struct Image {
    ProductId product_id;
    MerchantId merchant_id;
    LogPosition position;
    std::uint64_t version;  // Of its write, or 0.
  };
  using Catalog = std::map<ImageId, Image>;

  // Call it once for each committed entry, in order. Throws Violation if a versioned deletion of a
  // merchant deletes an image that it must spare, or is accepted and leaves one that it must not.
  void check_entry(const pb::LogCommand& command, const pb::AppendResponse& response,
                   const std::vector<pb::Record>& records, Counters& counters);

  const Catalog& get_catalog() const { return catalog_; }
  LogPosition get_position() const { return position_; }
  // Those of the latest rejections since an outdated page. They may have ended.
  const std::deque<pb::MerchantScan>& get_scans() const { return scans_; }

 private:
  using Deletions = std::map<MerchantId, std::uint64_t>;  // With their versions.

  void apply_record(const pb::Record& record, const Deletions& deletions, Counters& counters);
  void apply_upload(const pb::Record& record);

  Catalog catalog_;
  LogPosition position_ = 0;
  Deletions stored_deletions_;
  std::deque<pb::MerchantScan> scans_;
};

// Acts as several gateways that crash at any step: it delays, repeats and abandons pages.
class DeletionClient {
 public:
  DeletionClient(Scheduler& scheduler, const DeletionChecker& checker)
      : scheduler_(scheduler), checker_(checker) {}

  // The first writes create the manifest and the merchants of an empty log.
  pb::Write draw_write();

 private:
  std::uint64_t draw_version();
  pb::Write draw_upload();
  pb::Write draw_deletion();
  pb::Write read_page();

  Scheduler& scheduler_;
  const DeletionChecker& checker_;
  std::deque<pb::Write> pages_;  // The latest that were read.
};

}  // namespace kestrel::simulation
