#include "io/rpc/address_order.h"

#include <map>
#include <mutex>

namespace kestrel::rpc {
namespace {

struct OutcomeTable {
  std::mutex mutex;
  // By "host:port": the last IP address that was used, and whether it failed.
  std::map<std::string, std::pair<boost::asio::ip::address, bool>> outcomes;
};

OutcomeTable& get_outcome_table() {
  static auto* const table = new OutcomeTable();
  return *table;
}

}  // namespace

IpAddresses order_addresses(const std::string& address, IpAddresses ip_addresses) {
  OutcomeTable& table = get_outcome_table();
  const std::lock_guard lock(table.mutex);
  const auto outcome = table.outcomes.find(address);
  if (outcome == table.outcomes.end()) return ip_addresses;
  const auto& [ip_address, has_failed] = outcome->second;
  const auto last_used = std::ranges::find(ip_addresses, ip_address);
  if (last_used != ip_addresses.end())
    std::rotate(ip_addresses.begin(), last_used + (has_failed ? 1 : 0), ip_addresses.end());
  return ip_addresses;
}

void record_address_outcome(const std::string& address, const boost::asio::ip::address& ip_address,
                            bool has_failed) {
  OutcomeTable& table = get_outcome_table();
  const std::lock_guard lock(table.mutex);
  table.outcomes[address] = {ip_address, has_failed};
}

}  // namespace kestrel::rpc
