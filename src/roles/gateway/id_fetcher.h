#pragma once

#include <map>
#include <set>
#include <thread>

#include "base/mutex.h"
#include "cluster/config/node_context.h"
#include "io/rpc/channel.h"
#include "roles/gateway/query/id_directory.h"

namespace kestrel::gateway {

// Fills an IdDirectory from the search nodes on threads of its own, a few filters at a time. The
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
  // Counts `byte_count` toward the memory limit, if necessary instead of oversized filters.
  Status reserve_memory(double byte_count, double bytes_per_row);
  // Returns null if the node has failed in the current pass.
  rpc::Channel* find_channel(const std::string& name, const std::string& address);
  Result<pb::IdPage> fetch_page(const Source& source, const Version& version,
                                const pb::IdCursor& cursor);

  const config::NodeContext& context_;
  rpc::EventLoop& loop_;
  query::IdDirectory& directory_;
  const double memory_limit_bytes_;

  Mutex mutex_;
  // By name and address.
  std::map<std::pair<std::string, std::string>, rpc::Channel> channels_ ABSL_GUARDED_BY(mutex_);
  std::set<std::string> failed_addresses_ ABSL_GUARDED_BY(mutex_);  // In the current pass.
  double reserved_bytes_ ABSL_GUARDED_BY(mutex_) = 0;               // For unfinished filters.

  std::jthread thread_;
};

}  // namespace kestrel::gateway
