// Lets the shards of an export agree on one plan, whatever the order in which they run.
//
// The first shard stores the plan as builds/ID-export-plan, and publishes a pin named
// export-of-N-[NAME:]ID that keeps it and its row files. Later shards of the same count and name
// join that pin. Each claims its shard when it starts, and stores a marker when it ends. The last
// removes the pin.
//
// Without a name, a shard that has finished belongs to an earlier run of all shards, and so starts
// a new export. So does one that was claimed for another directory, unless it is resumed. If
// another shard has finished, it is refused instead, because that shard would not follow it.
#pragma once

#include "cluster/proto/export.pb.h"
#include "io/store/object_store.h"
#include "tools/backup/manifest_pin.h"
#include "tools/export/image_export.h"

namespace kestrel::catalog_export {

// Not thread-safe.
class SharedExport {
 public:
  // Creates `pin`, and returns the plan. Writes the state files to the paths given to open_plan.
  using PlanFactory = std::function<Result<pb::ExportPlan>(backup::ManifestPin& pin)>;

  SharedExport(log_client::LogClient& client, store::ObjectStore& store,
               const ExportOptions& options, std::string output_id)
      : client_(client),
        store_(store),
        shard_index_(options.shard_index),
        shard_count_(options.shard_count),
        export_name_(options.export_name),
        output_id_(std::move(output_id)),
        should_resume_(options.should_resume) {}

  // Joins the export in progress, or starts one. Afterwards, shard 0 has the plan's state files at
  // `state_paths`. The plan's objects stay in the store while this object exists.
  Result<pb::ExportPlan> open_plan(const PlanFactory& create_plan,
                                   std::span<const Path> state_paths);
  // Returns kAborted if another export has replaced this one.
  Status check_current();
  Status finish_shard();
  // Ends the export if its plan has damaged objects, or if no other shard has joined it.
  Status fail_shard(const Status& error);

 private:
  std::string get_pin_prefix() const;
  // Returns 0 if there is no export with this shard count and name.
  std::uint64_t find_export_id(const pb::Manifest& manifest) const;
  // Returns the ID of the new export, or of one that another shard published meanwhile.
  Result<std::uint64_t> start_export(const PlanFactory& create_plan,
                                     std::span<const Path> state_paths, std::uint64_t replaced_id);
  // Returns kAlreadyExists if this run must start another export.
  Status claim_shard(std::uint64_t export_id) const;
  Status remove_pin();

  log_client::LogClient& client_;
  store::ObjectStore& store_;
  const std::uint64_t shard_index_;
  const std::uint64_t shard_count_;
  const std::string export_name_;
  const std::string output_id_;
  const bool should_resume_;
  std::uint64_t export_id_ = 0;
  std::optional<backup::ManifestPin> pin_;
};

}  // namespace kestrel::catalog_export
