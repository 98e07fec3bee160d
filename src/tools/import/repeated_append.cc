#include "tools/import/repeated_append.h"

#include "cluster/manifest/message_delta.h"

namespace kestrel::bulk_import {

void record_empty_append_input(const InputScan& scan, pb::ImportPreparation& preparation) {
  preparation.set_input_signature(scan.compute_source_checksum());
}

void RepetitionDetector::add_write(const pb::Write& write) {
  // Every feature level with appends has deltas.
  if (!write.update_manifest().has_delta()) return;
  pb::Manifest changes;
  manifest::read_changed_parts(write.update_manifest().delta(), changes);
  for (const pb::Job& job : changes.jobs()) {
    if (job.import_plan().source_fingerprint() == scan_.fingerprint) job_ids_.insert(job.id());
  }
  const pb::ImportPreparation& preparation = changes.import_preparation();
  if (preparation.input_signature() == scan_.compute_source_checksum() &&
      preparation.base_position() >= base_position_) {
    preparation_ids_.insert(preparation.id());
  }
}

bool RepetitionDetector::is_repetition(const pb::Manifest& manifest) const {
  return std::ranges::any_of(manifest.appended_imports(), [&](const pb::AppendedImport& appended) {
    return preparation_ids_.contains(appended.preparation_id()) ||
           (job_ids_.contains(appended.id()) && appended.base_position() >= base_position_);
  });
}

}  // namespace kestrel::bulk_import
