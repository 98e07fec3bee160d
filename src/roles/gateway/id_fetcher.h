#pragma once

#include <map>
#include <random>
#include <set>
#include <thread>

#include "cluster/config/node_context.h"
#include "io/rpc/channel.h"
#include "roles/gateway/query/id_directory.h"

namespace kestrel::gateway {

// Fills an IdDirectory from the search nodes on a thread of its own, one request at a time. The
// filters stay within gateway.id_filter_memory_percent. Borrows its constructor arguments.
class IdFetcher {
 public:
  IdFetcher(const config::NodeContext& context, rpc::EventLoop& loop,
            query::IdDirectory& directory);

 private:
  using Source = query::IdDirectory::Source;
  using Version = query::IdDirectory::Version;

  void fetch_stale_filters(const std::stop_token& stop_token);
  Status fetch_filter(const Source& source, double bytes_per_row,
                      const std::stop_token& stop_token);
  Result<pb::IdPage> fetch_page(const Source& source, const Version& version,
                                const pb::IdCursor& cursor);

  const config::NodeContext& context_;
  rpc::EventLoop& loop_;
  query::IdDirectory& directory_;
  const double memory_limit_bytes_;

  // Only thread_ uses these.
  std::map<std::pair<std::string, std::string>, rpc::Channel> channels_;  // By name and address.
  std::set<std::string> failed_addresses_;                                // In the current pass.
  std::minstd_rand random_{std::random_device()()};

  std::jthread thread_;
};

}  // namespace kestrel::gateway
