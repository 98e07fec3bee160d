#pragma once

#include <cstdint>
#include <string>

namespace kestrel::config {

// Tunable values, set in the configuration file for the cluster or for one node, or with
// `--set KEY=VALUE`. Field types are std::uint64_t, double, bool and std::string.
// docs/configuration.md describes each key.
struct Settings {
  // Loading the configuration replaces 0 with the cores and memory that the process may use.
  std::uint64_t node_threads = 0;
  std::uint64_t node_memory_mb = 0;
  std::string node_listen_address;
  std::string node_probe_address;
  std::string node_zone;

  std::string store_url = "store";
  std::string store_region = "us-east-1";
  std::string store_credentials_file;
  std::string store_ca_file;
  bool store_virtual_host = false;

  std::string embedding_model;

  // Log.
  bool log_trim = false;
  double log_retention_days = 0;  // 0 keeps every record.
  std::uint64_t log_chunk_kb = 16 << 10;
  std::uint64_t log_min_free_mb = 256;
  std::uint64_t log_scrub_interval_s = 30;
  std::uint64_t log_voter_timeout_s = 180;

  // Partitions and builds.
  std::uint64_t partition_max_rows = 120'000'000;
  std::uint64_t partition_replicas = 2;
  // Splits by a hash of the vector, which balances skewed traffic perfectly. Off because every
  // search then visits every partition. Turn it on only to repeat the comparison in
  // journal/routing.md.
  bool partition_hash_routing = false;
  std::uint64_t hot_capacity_rows = 0;    // 0 derives it from the hot nodes' memory.
  std::uint64_t hot_max_replay_rows = 0;  // 0 derives it from the hot nodes' threads.
  std::uint64_t hot_delta_positions = 250'000;
  double handoff_age_days = 150;
  double controller_node_timeout_s = 90;
  double controller_gc_delay_s = 60;
  double controller_join_delay_s = 600;
  double controller_scrub_interval_s = 86'400;

  // Search nodes.
  std::uint64_t cold_checkpoint_positions = 250'000;
  std::uint64_t search_queue_limit = 4096;

  // Gateways.
  double search_effort = 1;
  // Each saves a search up to one round trip, by not waiting for the hits that would bound its
  // work: those of the hot tier, and those of the nearest partition. Off because they cost CPU,
  // messages and page reads. Turn them on if round trips dominate latency. See
  // journal/seeded-search.md.
  bool search_parallel_partitions = false;
  double recall_cpu_percent = 0.5;
  std::uint64_t gateway_threads = 0;
  double gateway_id_filter_memory_percent = 40;
  std::uint64_t gateway_max_connections = 4096;
  double gateway_idle_timeout_s = 650;
  double gateway_drain_s = 5;
  double gateway_slow_search_ms = 150;
  std::string gateway_certificate_file;
  std::string gateway_private_key_file;

  // Calls visit(key, field) for every setting.
  template <typename Visitor>
  void visit_fields(Visitor&& visit) {
    visit("node.threads", node_threads);
    visit("node.memory_mb", node_memory_mb);
    visit("node.listen_address", node_listen_address);
    visit("node.probe_address", node_probe_address);
    visit("node.zone", node_zone);

    visit("store.url", store_url);
    visit("store.region", store_region);
    visit("store.credentials_file", store_credentials_file);
    visit("store.ca_file", store_ca_file);
    visit("store.virtual_host", store_virtual_host);

    visit("embedding.model", embedding_model);

    visit("log.trim", log_trim);
    visit("log.retention_days", log_retention_days);
    visit("log.chunk_kb", log_chunk_kb);
    visit("log.min_free_mb", log_min_free_mb);
    visit("log.scrub_interval_s", log_scrub_interval_s);
    visit("log.voter_timeout_s", log_voter_timeout_s);

    visit("partition.max_rows", partition_max_rows);
    visit("partition.replicas", partition_replicas);
    visit("partition.hash_routing", partition_hash_routing);
    visit("hot.capacity_rows", hot_capacity_rows);
    visit("hot.max_replay_rows", hot_max_replay_rows);
    visit("hot.delta_positions", hot_delta_positions);
    visit("handoff.age_days", handoff_age_days);
    visit("controller.node_timeout_s", controller_node_timeout_s);
    visit("controller.gc_delay_s", controller_gc_delay_s);
    visit("controller.join_delay_s", controller_join_delay_s);
    visit("controller.scrub_interval_s", controller_scrub_interval_s);

    visit("cold.checkpoint_positions", cold_checkpoint_positions);
    visit("search.queue_limit", search_queue_limit);

    visit("search.effort", search_effort);
    visit("search.parallel_partitions", search_parallel_partitions);
    visit("recall.cpu_percent", recall_cpu_percent);
    visit("gateway.threads", gateway_threads);
    visit("gateway.id_filter_memory_percent", gateway_id_filter_memory_percent);
    visit("gateway.max_connections", gateway_max_connections);
    visit("gateway.idle_timeout_s", gateway_idle_timeout_s);
    visit("gateway.drain_s", gateway_drain_s);
    visit("gateway.slow_search_ms", gateway_slow_search_ms);
    visit("gateway.certificate_file", gateway_certificate_file);
    visit("gateway.private_key_file", gateway_private_key_file);
  }
};

}  // namespace kestrel::config
