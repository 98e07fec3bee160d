#include "index/common/work_budget.h"

namespace kestrel::index {

bool WorkBudget::run_checkpoint() {
  if (status_.ok() && checkpoint_) status_ = checkpoint_(spent_work_);
  if (status_.ok() && Clock::now() >= deadline_) {
    status_ = make_error(StatusCode::kDeadlineExceeded, "the search timed out at spent_work={}",
                         spent_work_);
  }
  if (status_.ok()) next_checkpoint_work_ = spent_work_ + kCheckpointInterval;
  return status_.ok();
}

Status make_work_limit_error(WorkUnits spent_work, WorkUnits allowance) {
  return make_error(StatusCode::kAborted,
                    "the search was truncated at spent_work={} with allowance={}", spent_work,
                    allowance);
}

}  // namespace kestrel::index
