// Measures the log alone: append and delivery latency under open-loop load, the replicas' CPU use,
// replay and bootstrap. Start only the log nodes of a new cluster first.
#include <CLI/CLI.hpp>

#include <latch>
#include <list>

#include "base/bytes.h"
#include "cluster/log_client/follower.h"
#include "cluster/manifest/layout.h"
#include "tools/synthetic/merchant_rules.h"

namespace kestrel {
namespace {

using namespace std::chrono_literals;
using log_client::LogClient;

struct Options {
  std::string config_path;
  std::size_t write_rate = 1500;
  std::size_t batch_size = 1;
  std::size_t duration_s = 10;
  std::size_t follower_count = 10;

  std::size_t get_write_count() const { return write_rate * duration_s; }
};

struct Schedule {
  Clock::duration interval;
  std::atomic<Clock::time_point> started_at = {};

  Clock::time_point get_send_time(std::size_t index) const {
    return started_at.load() + index * interval;
  }
  double get_latency_ms(std::size_t index) const {
    return (Clock::now() - get_send_time(index)) / 1.0ms;
  }
};

// Checks that it receives every write once and in order.
struct MeasuredFollower {
  MeasuredFollower(const config::ClusterContext& context, log_client::FollowerOptions options,
                   const Schedule& schedule)
      : client(context) {
    options.on_record = [&](const pb::Record& record, const auto&) {
      const std::size_t index = record.write().upload_images().product_ids(0);
      KESTREL_CHECK(index == latencies_ms.size(), "unexpected write index={}", index);
      latencies_ms.push_back(schedule.get_latency_ms(index));
    };
    follower = std::make_unique<log_client::Follower>(client, std::move(options));
  }

  void wait_for_position(LogPosition position) const {
    while (follower->get_state().value_or(log_client::LogState()).position < position) {
      std::this_thread::sleep_for(10ms);
    }
  }

  LogClient client;
  std::vector<double> latencies_ms;
  std::unique_ptr<log_client::Follower> follower;
};

void print_latencies(std::string_view name, std::vector<double> values) {
  std::ranges::sort(values);
  const auto get_percentile = [&](std::size_t rank) {
    return values[(values.size() - 1) * rank / 100];
  };
  fmt::print("{} ms: p50={:.1f} p95={:.1f} p99={:.1f} max={:.1f}\n", name, get_percentile(50),
             get_percentile(95), get_percentile(99), values.back());
}

LogPosition get_accepted_position(const Result<pb::AppendResponse>& response) {
  KESTREL_CHECK(response.value().outcome() == pb::APPEND_OUTCOME_ACCEPTED, "{}",
                response->message());
  return response->last_position();
}

// Returns the commit position.
LogPosition prepare_log(LogClient& client) {
  const auto allow_uploads = [](pb::ManifestUpdate& update) {
    if (!update.manifest().controller().empty()) {
      return absl::FailedPreconditionError("refusing to load a cluster that has had a controller");
    }
    if (update.manifest().version() == 0)
      *update.mutable_manifest() = manifest::make_initial_manifest();
    update.mutable_manifest()->set_upload_limit(~std::uint64_t{0});
    return Status();
  };
  const Status status = client.update_manifest(allow_uploads, make_deadline(30s)).status();
  KESTREL_CHECK(status.ok(), "{}", get_message(status));
  LogPosition position = 0;
  for (const pb::Write& write : synthetic::make_merchant_rule_writes()) {
    position = get_accepted_position(client.append(write));
  }
  return position;
}

double get_replica_cpu_seconds(LogClient& client) {
  std::this_thread::sleep_for(600ms);  // One heartbeat.
  const pb::ClusterStatus status = client.get_cluster_status(make_deadline(30s)).value();
  double cpu_seconds = 0;
  for (const pb::NodeStatus& node : status.nodes()) cpu_seconds += node.cpu_seconds();
  return cpu_seconds;
}

void send_writes(LogClient& client, const Options& options, Schedule& schedule) {
  std::vector<double> latencies_ms(options.get_write_count());
  std::latch pending_writes(latencies_ms.size());
  schedule.started_at = Clock::now();
  for (std::size_t index = 0; index < latencies_ms.size(); ++index) {
    pb::Write write;
    pb::ImageUpload& upload = *write.mutable_upload_images();
    for (std::size_t item = 0; item < options.batch_size; ++item) {
      upload.add_image_ids(index * options.batch_size + item);
      upload.add_product_ids(index);
      upload.add_merchant_ids(1 + index % synthetic::kMerchantCount);
    }
    upload.mutable_vectors()->resize(options.batch_size * sizeof(HalfVector));
    std::this_thread::sleep_until(schedule.get_send_time(index));
    client.append(std::move(write), {}, [&, index](const auto& response) {
      get_accepted_position(response);
      latencies_ms[index] = schedule.get_latency_ms(index);
      pending_writes.count_down();
    });
  }
  pending_writes.wait();
  print_latencies("append", std::move(latencies_ms));
}

// Returns the commit position.
LogPosition measure_delivery(const config::ClusterContext& context, LogClient& client,
                             const Options& options, LogPosition start_position) {
  Schedule schedule{Clock::duration(1s) / static_cast<Clock::rep>(options.write_rate)};
  std::list<MeasuredFollower> followers;
  for (std::size_t index = 0; index < options.follower_count; ++index) {
    const log_client::FollowerOptions follower_options{.with_vectors = index % 3 == 0};
    followers.emplace_back(context, follower_options, schedule).wait_for_position(start_position);
  }
  const double start_cpu_seconds = get_replica_cpu_seconds(client);
  send_writes(client, options, schedule);
  const LogPosition position = start_position + options.get_write_count() * options.batch_size;
  std::vector<double> latencies_ms;
  for (const MeasuredFollower& follower : followers) {
    follower.wait_for_position(position);
    std::ranges::copy(follower.latencies_ms, std::back_inserter(latencies_ms));
  }
  print_latencies("delivery", std::move(latencies_ms));
  fmt::print("cores used by all replicas: {:.2f}\n",
             (get_replica_cpu_seconds(client) - start_cpu_seconds) / options.duration_s);
  return position;
}

void measure_replay(LogClient& client, const log_client::RecordRange& range) {
  const auto started_at = Clock::now();
  const Status status = client.read_records(range, [](const auto&) { return Status(); });
  KESTREL_CHECK(status.ok(), "{}", get_message(status));
  fmt::print("replay with_vectors={}: {:.0f} positions/s\n", range.with_vectors,
             range.through_position / ((Clock::now() - started_at) / 1.0s));
}

void measure_bootstrap(LogClient& client) {
  const auto started_at = Clock::now();
  const Status status = client.get_state(make_deadline(30s)).status();
  KESTREL_CHECK(status.ok(), "{}", get_message(status));
  fmt::print("bootstrap: {:.0f} ms\n", (Clock::now() - started_at) / 1.0ms);
}

}  // namespace
}  // namespace kestrel

int main(int argc, char** argv) {
  using namespace kestrel;
  Options options;
  CLI::App app("Log benchmark");
  app.add_option("--config", options.config_path, "Cluster configuration file")->required();
  app.add_option("--rate", options.write_rate, "Writes per second")->check(CLI::PositiveNumber);
  app.add_option("--batch", options.batch_size, "Images per write")->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.duration_s, "Duration of the load")
      ->check(CLI::PositiveNumber);
  app.add_option("--followers", options.follower_count, "A third read vectors")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  const config::ClusterContext context = config::open_cluster_context(options.config_path).value();
  LogClient client(context);
  const LogPosition position = measure_delivery(context, client, options, prepare_log(client));
  for (const bool with_vectors : {true, false}) measure_replay(client, {0, position, with_vectors});
  measure_bootstrap(client);
  return 0;
}
