#include "roles/log/service/paged_states.h"

namespace kestrel::log {

PagedStates::PagedStates(Clock::duration idle_timeout)
    : idle_timeout_(idle_timeout),
      expiry_thread_([this](const std::stop_token& stop_token) { expire_states(stop_token); }) {}

pb::StatePage PagedStates::export_first_page(const log_client::LogState& state) {
  constexpr std::size_t kMaxStateCount = 64;
  pb::StatePage page = state.export_page(0);
  if (page.next_cursor() == 0) return page;
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[state.position];
  entry = {state, entry.reader_count + 1, make_deadline(idle_timeout_)};
  if (entries_.size() > kMaxStateCount) entries_.erase(entries_.begin());
  return page;
}

Result<log_client::LogState> PagedStates::find_state(LogPosition position) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(position);
  if (entry == entries_.end())
    return make_error(StatusCode::kUnavailable, "the state at position={} has expired", position);
  entry->second.expiry_time = make_deadline(idle_timeout_);
  return entry->second.state;
}

void PagedStates::finish_read(LogPosition position) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(position);
  if (entry != entries_.end() && --entry->second.reader_count == 0) entries_.erase(entry);
}

void PagedStates::expire_states(const std::stop_token& stop_token) {
  std::condition_variable_any stop_condition;
  for (std::unique_lock lock(mutex_); !stop_token.stop_requested();) {
    stop_condition.wait_for(lock, stop_token, idle_timeout_ / 10, [] { return false; });
    std::erase_if(entries_,
                  [](const auto& entry) { return entry.second.expiry_time <= Clock::now(); });
  }
}

}  // namespace kestrel::log
