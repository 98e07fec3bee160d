#include "cluster/manifest/tasks.h"

#include <absl/strings/escaping.h>

#include "cluster/manifest/message_delta.h"

namespace kestrel::manifest {
namespace {

constexpr std::size_t kMaxErrorLength = 300;
constexpr const char* kJobRestartPayload = "kestrel/job-restart";

Result<pb::Task*> end_attempt(pb::Manifest& manifest, std::uint64_t attempt_id) {
  auto* task = const_cast<pb::Task*>(find_attempt(manifest, attempt_id));
  if (task == nullptr) {
    return make_error(StatusCode::kNotFound, "attempt_id={} is no longer assigned", attempt_id);
  }
  task->clear_attempt_id();
  task->clear_builder_incarnation();
  return task;
}

}  // namespace

const pb::Task* find_attempt(const pb::Manifest& manifest, std::uint64_t attempt_id) {
  for (const auto& job : manifest.jobs()) {
    for (const auto& task : job.tasks()) {
      if (attempt_id != 0 && task.attempt_id() == attempt_id) return &task;
    }
  }
  return nullptr;
}

Status complete_attempt(pb::Manifest& manifest, std::uint64_t attempt_id,
                        const pb::TaskResult& result) {
  ASSIGN_OR_RETURN(auto* task, end_attempt(manifest, attempt_id));
  *task->mutable_result() = result;
  task->clear_last_error();
  task->clear_has_exceeded_memory();
  return {};
}

Status make_job_restart_error(std::string_view cause) {
  Status status = make_error(StatusCode::kAborted, "the handoff must start again: {}", cause);
  status.SetPayload(kJobRestartPayload, {});
  return status;
}

Status fail_attempt(pb::Manifest& manifest, std::uint64_t attempt_id, const Status& error) {
  ASSIGN_OR_RETURN(auto* task, end_attempt(manifest, attempt_id));
  task->set_failure_count(task->failure_count() + 1);
  // A protobuf string must be valid UTF-8.
  task->set_last_error(absl::CHexEscape(get_message(error).substr(0, kMaxErrorLength)));
  task->set_needs_job_restart(error.GetPayload(kJobRestartPayload).has_value());
  task->set_has_exceeded_memory(absl::IsResourceExhausted(error));
  return {};
}

pb::Manifest extract_attempts(const pb::Manifest& manifest, const std::string& builder) {
  pb::Manifest extract;
  copy_scalars(manifest, extract);
  for (const pb::Job& job : manifest.jobs()) {
    pb::Job& extracted_job = *extract.add_jobs();
    copy_scalars(job, extracted_job);
    for (const pb::Task& task : job.tasks()) {
      pb::Task& extracted_task = *extracted_job.add_tasks();
      if (task.attempt_id() != 0 && task.builder() == builder) extracted_task = task;
    }
  }
  return extract;
}

std::uint64_t get_max_segment_count(const pb::BuildSpec& spec) {
  constexpr std::uint64_t kMaxExtraColdSegmentCount = 256;
  return std::max(spec.max_child_count(), 1U) + (spec.is_hot() ? 0 : kMaxExtraColdSegmentCount);
}

}  // namespace kestrel::manifest
