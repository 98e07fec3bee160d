#include "io/rpc/host_lookup.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "base/types.h"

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
    addresses.push_back(entry.endpoint().address());
  }
  if (!addresses.empty()) return addresses;
  return make_error(
      error == asio::error::host_not_found ? StatusCode::kNotFound : StatusCode::kUnavailable,
      "cannot resolve host={}: {}", host, error.message());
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
