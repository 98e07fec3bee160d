#pragma once

#include <map>
#include <random>

#include "cluster/config/node_context.h"
#include "roles/gateway/read_driver.h"
#include "roles/gateway/recall/recent_queries.h"
#include "roles/gateway/recall/reference_scan.h"
#include "roles/gateway/recall/sample_series.h"

namespace kestrel::gateway {

// Takes samples of one tier's recall: it runs a search as a buyer's would run, but on idle
// capacity, and checks the answer with a recall::ReferenceScan. Its methods block, and require
// that the gateway has a manifest. Not thread-safe. Borrows every argument; `reads` runs on `loop`.
class RecallSampler {
 public:
  RecallSampler(Tier tier, const config::NodeContext& context, const ClusterState& cluster,
                rpc::EventLoop& loop, ReadDriver& reads);

  recall::Sample sample_query(const recall::RecentQuery& query);
  // `status` gives the segments' sizes and the nodes' readiness.
  recall::Sample sample_stored_image(const pb::ClusterStatus& status);
  // Returns the CPU time that samples have cost the tier's nodes since the last call.
  Clock::duration take_cpu_time() { return std::exchange(cpu_time_, {}); }

 private:
  // A complete answer.
  struct Answer {
    std::shared_ptr<const query::Topology> topology;
    query::ReadSpec spec;
    query::ReadResult result;
  };

  Result<std::optional<pb::Image>> draw_image(const pb::ClusterStatus& status);
  recall::Measurement measure_stored_image(const pb::Image& image);
  Result<bool> is_new_photo_missed(const pb::Image& image, float noise_norm);
  recall::Measurement measure_search(const query::ReadSpec& spec);
  query::ReadSpec make_spec(const pb::SearchOperation& search) const;
  Result<Answer> run_search(query::ReadSpec spec);
  // The result is finished, and borrows answer.topology.
  recall::ReferenceScan run_scan(const Answer& answer);
  Result<pb::ReadResponse> run_read(const query::Topology::Node& node,
                                    const pb::ReadRequest& request);
  void send_read(const query::Topology::Node& node, pb::ReadRequest request,
                 rpc::Callback<pb::ReadResponse> done);

  const Tier tier_;
  const config::NodeContext& context_;
  const ClusterState& cluster_;
  rpc::EventLoop& loop_;
  ReadDriver& reads_;
  std::map<std::pair<std::string, std::string>, rpc::Channel> channels_;  // By name and address.
  recall::NodeNames failed_nodes_;
  Deadline failures_expire_at_;
  Clock::duration cpu_time_ = {};
  std::mt19937_64 random_{std::random_device()()};
};

}  // namespace kestrel::gateway
