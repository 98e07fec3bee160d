#include "io/rpc/host_lookup.h"

#include <boost/asio/io_context.hpp>

#include <algorithm>
#include <condition_variable>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "base/types.h"
#include "io/rpc/address.h"
#include "io/rpc/failure_log.h"

namespace kestrel::rpc {
namespace {

namespace asio = boost::asio;

// Reconnection attempts are much more frequent than this.
constexpr std::chrono::seconds kMinLookupInterval(1);

struct HostState {
  // An error only until the first successful lookup.
  std::optional<Result<IpAddresses>> result;
  // Deadline::max() while a lookup is in progress.
  Deadline next_lookup_time;
  std::map<const HostLookup*, HostLookup::Handler> handlers;
};

struct HostCache {
  std::mutex mutex;
  std::map<std::string, HostState> hosts;  // Guarded by mutex.
};

// Never destroyed, because getaddrinfo cannot be cancelled and may return during exit.
HostCache& get_cache() {
  static auto* const cache = new HostCache();
  return *cache;
}

void refresh_host(const std::string& host) {
  const Result<IpAddresses> result = resolve_host(host);
  const std::lock_guard lock(get_cache().mutex);
  HostState& state = get_cache().hosts[host];
  state.next_lookup_time = make_deadline(kMinLookupInterval);
  const auto handlers = std::exchange(state.handlers, {});
  if (!result.ok() && state.result && state.result->ok()) return;
  state.result = result;
  for (const auto& [lookup, handler] : handlers) handler(result);
}

}  // namespace

Result<IpAddresses> resolve_host(const std::string& host) {
  asio::io_context context;
  boost::system::error_code error;
  IpAddresses addresses;
  for (const auto& entry : asio::ip::tcp::resolver(context).resolve(
           host, "0", asio::ip::resolver_base::numeric_service, error)) {
    const asio::ip::address address = entry.endpoint().address();
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  if (!addresses.empty()) return addresses;
  return make_error(
      error == asio::error::host_not_found ? StatusCode::kNotFound : StatusCode::kUnavailable,
      "cannot resolve host={}: {}", host, error.message());
}

Result<IpAddresses> wait_for_host(const std::string& host) {
  for (;; std::this_thread::sleep_for(kMinLookupInterval)) {
    Result<IpAddresses> addresses = resolve_host(host);
    if (!absl::IsUnavailable(addresses.status())) return addresses;
    log_repeated_warning(get_message(addresses.status()));
  }
}

void resolve_majority(const std::vector<std::string>& addresses) {
  std::mutex mutex;
  std::condition_variable condition;
  std::set<std::string> resolved_addresses;
  std::size_t failure_count = 0;
  std::list<HostLookup> lookups;
  for (const std::string& address : addresses) {
    lookups.emplace_back(parse_address(address).value_or(Address()).host,
                         [&, address](const Result<IpAddresses>& result) {
                           const std::lock_guard lock(mutex);
                           if (result.ok()) resolved_addresses.insert(address);
                           failure_count += !result.ok();
                           condition.notify_one();
                         });
  }
  std::unique_lock lock(mutex);
  condition.wait(lock, [&] {
    return 2 * resolved_addresses.size() > addresses.size() ||
           resolved_addresses.size() + failure_count >= addresses.size();
  });
}

HostLookup::HostLookup(std::string host, Handler handler) : host_(std::move(host)) {
  boost::system::error_code parse_error;
  if (const auto address = asio::ip::make_address(host_, parse_error); !parse_error) {
    handler(IpAddresses{address});
    return;
  }
  const std::lock_guard lock(get_cache().mutex);
  HostState& state = get_cache().hosts[host_];
  if (Clock::now() >= state.next_lookup_time) {
    state.next_lookup_time = Deadline::max();
    std::thread(refresh_host, host_).detach();
  }
  const bool is_in_progress = state.next_lookup_time == Deadline::max();
  if (state.result && (state.result->ok() || !is_in_progress)) handler(*state.result);
  if (is_in_progress) state.handlers.emplace(this, std::move(handler));
}

HostLookup::~HostLookup() {
  const std::lock_guard lock(get_cache().mutex);
  const auto host = get_cache().hosts.find(host_);
  if (host != get_cache().hosts.end()) host->second.handlers.erase(this);
}

}  // namespace kestrel::rpc
