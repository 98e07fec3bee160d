#include "roles/log/replica/redactor.h"

#include <spdlog/spdlog.h>

namespace kestrel::replica {
namespace {

// A pass reads at most 50 MB/s.
constexpr std::uint64_t kRedactionBytesPerMs = 50'000;
constexpr TimeMs kRedactionRetryDelayMs = 2000;

}  // namespace

void Redactor::run_jobs() {
  if (snapshotter_.is_installing() || !context_.jobs.is_due(job_)) return;
  // Entries from a peer that has not redacted them yet.
  const std::optional<raft::Index> fetched_index =
      context_.storage.get_segments().take_first_fetched_index();
  if (fetched_index) {
    status_.id = 0;
    if (pass_) pass_->next_index = std::min(pass_->next_index, *fetched_index);
  }
  if (!pass_) {
    Redaction redaction = state_machine_.get_redaction();
    if (redaction.id == status_.id) return;
    pass_ = {.redaction = std::move(redaction),
             .snapshot_request = snapshotter_.request_snapshot(),
             .last_index = applier_.get_applied_index()};
  }
  advance_pass(*pass_);
}

void Redactor::advance_pass(Pass& pass) {
  // The snapshot also shows that the erasure and the entries before it are on this disk.
  if (!snapshotter_.has_taken_snapshot(pass.snapshot_request)) return;
  // A new replica would otherwise get the original entries from memory.
  consensus_.evict_entries(pass.last_index, /*retained_bytes=*/0);
  const SegmentStore& segments = context_.storage.get_segments();
  pass.next_index = std::max(pass.next_index, segments.get_first_index());
  if (pass.next_index > pass.last_index) return finish_pass();
  copy_segment(segments.find_segment(pass.next_index));
}

void Redactor::copy_segment(raft::Index segment) {
  SegmentStore& segments = context_.storage.get_segments();
  context_.jobs.run_job(
      job_, Thread::kSnapshot,
      [&segments, segment, redaction = pass_->redaction] {
        return segments.copy_segment(segment, redaction.redact_command);
      },
      [this, &segments, segment](const Result<SegmentCopy>& copy) {
        if (!copy.ok()) return skip_segment(segment, copy.status());
        switch (copy->outcome) {
          case SegmentCopy::kUnchanged:
            return finish_segment(*copy);
          case SegmentCopy::kActive:
            return change_segment([&segments, segment] { return segments.close_segment(segment); },
                                  [] {});
          case SegmentCopy::kWritten:
            return change_segment([&segments, copy] { return segments.adopt_copy(*copy); },
                                  [this, copy] { finish_segment(*copy); });
        }
      });
}

void Redactor::change_segment(std::function<Status()> change_files,
                              std::function<void()> on_success) {
  context_.jobs.run_job(job_, Thread::kWrite, std::move(change_files),
                        [this, on_success = std::move(on_success)](const Status& status) {
                          if (status.ok()) return on_success();
                          if (absl::IsAborted(status)) return;
                          if (!absl::IsResourceExhausted(status))
                            return context_.jobs.stop_with_error(status);
                          status_.problem = get_message(status);
                          context_.jobs.delay_job(job_, kRedactionRetryDelayMs);
                        });
}

void Redactor::finish_segment(const SegmentCopy& copy) {
  pass_->next_index = copy.end_index;
  if (!pass_->failed_index) status_.problem.clear();
  context_.jobs.delay_job(job_, static_cast<TimeMs>(copy.size_bytes / kRedactionBytesPerMs));
}

// One damaged segment must not keep the data in the others.
void Redactor::skip_segment(raft::Index segment, const Status& error) {
  const SegmentStore& segments = context_.storage.get_segments();
  if (absl::IsAborted(error) || segment < segments.get_first_index()) return;
  if (!pass_->failed_index) {
    const std::string problem = get_message(error);
    if (problem != status_.problem) spdlog::warn("cannot redact a log segment: {}", problem);
    status_.problem = problem;
  }
  pass_->failed_index = std::min(pass_->failed_index.value_or(segment), segment);
  pass_->next_index = segments.find_next_segment(segment).value_or(pass_->last_index + 1);
}

void Redactor::finish_pass() {
  if (const std::optional<raft::Index> index = std::exchange(pass_->failed_index, std::nullopt)) {
    pass_->next_index = *index;
    if (state_machine_.get_redaction().id != pass_->redaction.id) pass_.reset();
    return context_.jobs.delay_job(job_, kRedactionRetryDelayMs);
  }
  // A download that begins later runs after this job, on the same thread.
  if (snapshotter_.is_fetching()) return;
  context_.jobs.run_job(
      job_, Thread::kTransfer, [this] { return context_.storage.remove_leftover_files(); },
      [this](const Status& status) {
        status_.problem = get_message(status);
        if (!status.ok()) return context_.jobs.delay_job(job_, kRedactionRetryDelayMs);
        if (const auto index = context_.storage.get_segments().take_first_fetched_index()) {
          pass_->next_index = std::min(pass_->next_index, *index);
          return;
        }
        status_.id = pass_->redaction.id;
        pass_.reset();
      });
}

}  // namespace kestrel::replica
