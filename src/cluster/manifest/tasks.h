// How a builder reports the outcome of a task attempt. Both functions return kNotFound if the
// attempt was reassigned or its job ended, so a stale builder changes nothing.
#pragma once

#include "base/status.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

// Returns nullptr unless the attempt is assigned and incomplete.
const pb::Task* find_attempt(const pb::Manifest& manifest, std::uint64_t attempt_id);

Status complete_attempt(pb::Manifest& manifest, std::uint64_t attempt_id,
                        const pb::TaskResult& result);
// An attempt of a handoff that fails with this error makes the controller start that job again.
Status make_job_restart_error(std::string_view cause);
Status fail_attempt(pb::Manifest& manifest, std::uint64_t attempt_id, const Status& error);

// Returns a base for edits of the running attempts of `builder`, without the cost of copying the
// manifest. Every other task is empty, and the rest is absent. make_update from it to an edited
// copy is valid for `manifest` too.
pb::Manifest extract_attempts(const pb::Manifest& manifest, const std::string& builder);

// The segment IDs that an attempt of the build may use.
std::uint64_t get_max_segment_count(const pb::BuildSpec& spec);

}  // namespace kestrel::manifest
