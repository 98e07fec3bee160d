// Log nodes in one process, with real sockets, files and a directory store.
#pragma once

#include "base/secrets.h"
#include "cluster/log_client/log_client.h"
#include "cluster/ownership/log_permit.h"
#include "roles/log/log_node.h"
#include "support/log_writes.h"
#include "support/replica_cluster.h"

namespace kestrel {

// Nodes 0 to 2 are the initial members. Node 3 is a spare that other processes do not know.
class LogCluster {
 public:
  LogCluster() {
    context.credentials = reservations_.options.credentials;
    context.cluster.cluster_id = generate_random_token(16);
    context.store = std::make_shared<ownership::OwnedStore>(
        store::open_object_store({.url = get_store_directory()}).value(),
        context.cluster.cluster_id);
    KESTREL_CHECK(ownership::issue_log_permit(*context.store).ok(), "cannot write the permit");
    context.cluster.admin_key_sha256 = std::string(64, 'a');
    context.cluster.settings.log_min_free_mb = 0;
    for (int index = 0; index < 3; ++index) {
      context.cluster.nodes.push_back(get_node_config(index));
      context.cluster.initial_log_members.push_back(get_node_config(index).name);
    }
  }

  config::NodeConfig get_node_config(int index) const {
    const std::string name = replica::ReplicaCluster::get_name(index);
    return {name,
            config::Role::kLog,
            reservations_.get_address(index),
            name,
            reservations_.get_directory(index),
            context.cluster.settings};
  }
  Path get_store_directory() const { return store_directory_.get_path(); }

  void start_nodes(const std::vector<int>& indexes = {0, 1, 2}) {
    for (const int index : indexes) {
      nodes_[index] = log::LogNode::start({context, get_node_config(index)}).value();
    }
  }
  void stop_nodes(const std::vector<int>& indexes = {0, 1, 2}) {
    for (const int index : indexes) nodes_[index].reset();
  }

  log_client::LogClient& get_client() { return client_ ? *client_ : client_.emplace(context); }
  static Deadline get_deadline() { return make_deadline(std::chrono::seconds(60)); }

  int find_leader() {
    return get_client().confirm_commit(get_deadline()).value().leader_name().back() - '0';
  }

  // Aborts unless the write is accepted.
  LogPosition commit_write(pb::Write write) {
    const auto response =
        get_client().append(std::move(write), {.deadline = get_deadline()}).value();
    KESTREL_CHECK(response.outcome() == pb::APPEND_OUTCOME_ACCEPTED, "{}", response.message());
    return response.last_position();
  }

  // Starts the initial members and commits positions 1 and 2, after which uploads are accepted.
  void start_and_allow_uploads() {
    start_nodes();
    commit_write(make_first_manifest_write());
    commit_write(make_mode_write());
  }

  // Returns the serialized records up to `through_position`.
  std::vector<std::string> read_log(LogPosition through_position) {
    std::vector<std::string> records;
    const Status status = get_client().read_records({0, through_position}, [&](const auto& record) {
      records.push_back(record.SerializeAsString());
      return Status();
    });
    KESTREL_CHECK(status.ok(), "{}", get_message(status));
    return records;
  }

  config::ClusterContext context;

 private:
  replica::ReplicaCluster reservations_;  // Provides ports and directories; never started.
  TemporaryDirectory store_directory_;
  std::array<std::unique_ptr<log::LogNode>, 4> nodes_;
  std::optional<log_client::LogClient> client_;
};

}  // namespace kestrel
