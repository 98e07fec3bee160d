#include "roles/log/admission/proposal_batcher.h"

#include <utility>

namespace kestrel::log {

void ProposalBatcher::add_proposal(std::string command, rpc::Callback<std::string> done,
                                   bool is_urgent, Precondition precondition) {
  const std::lock_guard lock(mutex_);
  // More writers than a steady batch has.
  if (unanswered_count_++ >= previous_size_ && repeat_count_ >= kSteadyBatchCount)
    repeat_count_ = 0;
  last_added_at_ = Clock::now();
  if (batch_.empty()) first_added_at_ = last_added_at_;
  batch_bytes_ += command.size();
  batch_.push_back({std::move(command), std::move(done), std::move(precondition)});
  if (is_complete_) return;
  is_complete_ = is_urgent || is_batch_complete();
  if (is_complete_ || batch_.size() == 1) loop_.post_task([this] { check_batch(); });
}

bool ProposalBatcher::is_batch_complete() const {
  const bool is_probe = previous_size_ > 1 && repeat_count_ % kProbePeriod == 0;
  const bool is_steady = repeat_count_ >= kSteadyBatchCount && !is_probe;
  return batch_.size() >=
             (is_steady ? std::min(previous_size_, limits_.max_count) : limits_.max_count) ||
         batch_bytes_ >= limits_.max_bytes;
}

void ProposalBatcher::check_batch() {
  std::unique_lock lock(mutex_);
  if (batch_.empty()) return;
  const Deadline deadline =
      std::min(last_added_at_ + limits_.max_gap, first_added_at_ + limits_.max_delay);
  if (!is_complete_ && Clock::now() < deadline) {
    return timer_.schedule(deadline, [this] { check_batch(); });
  }
  repeat_count_ = batch_.size() == previous_size_ ? repeat_count_ + 1 : 1;
  previous_size_ = batch_.size();
  batch_bytes_ = 0;
  is_complete_ = false;
  std::vector<Proposal> batch = std::exchange(batch_, {});
  lock.unlock();
  propose_batch(std::move(batch));
}

void ProposalBatcher::propose_batch(std::vector<Proposal> batch) {
  for (Proposal& proposal : batch) {
    auto finish_proposal = [this, done = std::move(proposal.done)](Result<std::string> result) {
      --unanswered_count_;
      done(std::move(result));
    };
    const Status status = proposal.precondition ? proposal.precondition() : Status();
    status.ok() ? propose_(std::move(proposal.command), std::move(finish_proposal))
                : finish_proposal(status);
  }
}

}  // namespace kestrel::log
