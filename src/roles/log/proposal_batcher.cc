#include "roles/log/proposal_batcher.h"

namespace kestrel::log {

void ProposalBatcher::add_proposal(std::string command, rpc::Callback<std::string> done) {
  const bool is_concurrent = unanswered_count_++ > 0;
  const std::lock_guard lock(mutex_);
  batch_.push_back({std::move(command), std::move(done)});
  if (batch_.size() > 1) return;
  if (is_concurrent || flushed_batch_size_ > 1) {
    loop_.post_after(flushed_at_ + batch_interval_ - Clock::now(), [this] { flush_batch(); });
  } else {
    loop_.post([this] { flush_batch(); });
  }
}

void ProposalBatcher::flush_batch() {
  std::vector<Proposal> batch;
  {
    const std::lock_guard lock(mutex_);
    batch.swap(batch_);
    flushed_at_ = Clock::now();
    flushed_batch_size_ = batch.size();
  }
  for (Proposal& proposal : batch) {
    propose_(std::move(proposal.command), [this, done = std::move(proposal.done)](auto result) {
      --unanswered_count_;
      done(std::move(result));
    });
  }
}

}  // namespace kestrel::log
