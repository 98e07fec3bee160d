#include "io/store/pending_request.h"

#include <map>
#include <mutex>

namespace kestrel::store {
namespace {

struct RequestState {
  std::string kind;
  Clock::time_point progress_time;
  std::string message;
  Clock::duration timeout = Clock::duration::max();
};

struct RequestTable {
  std::mutex mutex;
  std::map<const PendingRequest*, RequestState> states;
};

// Never destroyed, because threads may send requests while the process exits.
RequestTable& get_request_table() {
  static auto* const kTable = new RequestTable();
  return *kTable;
}

}  // namespace

PendingRequest::PendingRequest(std::string kind) {
  RequestTable& table = get_request_table();
  const std::lock_guard lock(table.mutex);
  table.states[this] = {.kind = std::move(kind), .progress_time = Clock::now()};
}

PendingRequest::~PendingRequest() {
  RequestTable& table = get_request_table();
  const std::lock_guard lock(table.mutex);
  table.states.erase(this);
}

void PendingRequest::set_error(std::string message, Clock::duration timeout) const {
  RequestTable& table = get_request_table();
  const std::lock_guard lock(table.mutex);
  RequestState& state = table.states.at(this);
  state.message = std::move(message);
  state.timeout = timeout;
}

void PendingRequest::record_progress() const {
  RequestTable& table = get_request_table();
  const std::lock_guard lock(table.mutex);
  const std::string& kind = table.states.at(this).kind;
  for (auto& [request, state] : table.states) {
    if (request == this || (!kind.empty() && state.kind == kind))
      state.progress_time = Clock::now();
  }
}

std::string get_pending_request_error(Clock::time_point now) {
  RequestTable& table = get_request_table();
  const std::lock_guard lock(table.mutex);
  for (const auto& [request, state] : table.states) {
    if (now - state.progress_time >= state.timeout) return state.message;
  }
  return "";
}

}  // namespace kestrel::store
