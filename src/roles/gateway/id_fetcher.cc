#include "roles/gateway/id_fetcher.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <random>

#include "base/parallel.h"
#include "base/sleep.h"
#include "cluster/proto/search_methods.h"
#include "roles/gateway/recall/reference_scan.h"

namespace kestrel::gateway {
namespace {

using namespace std::chrono_literals;

constexpr auto kPassInterval = 500ms;
constexpr auto kReadTimeout = 2s;
constexpr auto kResponseDelay = 1s;
// Pages share a position, which the nodes have then applied already. They keep it for 10 s.
constexpr auto kMaxVersionAge = 2s;
// With 4 photos per product, under 0.5% of the filters without a key match it.
constexpr double kMaxBytesPerRow = 2;
// With less, over 70% of them match.
constexpr double kMinBytesPerRow = 0.125;
// A filter is replaced for its size only if that frees a twentieth of it.
constexpr double kOversizeFactor = 1.05;
constexpr std::size_t kConcurrentFetchCount = 4;
// A partition can have several small segments, whose false positives add up.
constexpr std::uint64_t kSmallRowCount = 1'000'000;
constexpr double kSmallSizeFactor = 2;
constexpr std::uint64_t kMinRowCount = 1024;

// Returns the rows that all filters together are sized for.
std::uint64_t count_rows(const query::Topology& topology) {
  std::uint64_t row_count = 0;
  for (const Tier tier : kTiers) {
    for (const pb::Partition& partition : topology.get_manifest_layout(tier).partitions()) {
      for (const pb::Segment& segment : partition.segments())
        row_count += segment.row_count() + kMinRowCount;
    }
  }
  return row_count;
}

double compute_filter_bytes(std::uint64_t row_count, double bytes_per_row) {
  const bool is_small = row_count < kSmallRowCount && bytes_per_row == kMaxBytesPerRow;
  return (row_count + kMinRowCount) * bytes_per_row * (is_small ? kSmallSizeFactor : 1);
}

}  // namespace

IdFetcher::IdFetcher(const config::NodeContext& context, rpc::EventLoop& loop,
                     query::IdDirectory& directory)
    : context_(context),
      loop_(loop),
      directory_(directory),
      memory_limit_bytes_(context.node.settings.gateway_id_filter_memory_percent / 100 *
                          context.node.settings.node_memory_mb * (1 << 20)),
      thread_([this](const std::stop_token& stop_token) {
        while (sleep_unless_stopped(stop_token, kPassInterval)) fetch_stale_filters(stop_token);
      }) {}

void IdFetcher::fetch_stale_filters(const std::stop_token& stop_token) {
  const std::vector<Source> sources = directory_.list_stale_sources();
  if (sources.empty()) return;
  // A tenth of the memory is left for small segments, growth and the filter being replaced.
  const double bytes_per_row = std::min(
      kMaxBytesPerRow, 0.9 * memory_limit_bytes_ / count_rows(*directory_.get_version().topology));
  if (bytes_per_row < kMinBytesPerRow) return;
  {
    const MutexLock lock(mutex_);
    failed_addresses_.clear();
  }
  const auto fetch_source = [&](std::size_t index, std::size_t, std::size_t) {
    const Source& source = sources[index];
    directory_.start_fetch(source);
    const Status status = fetch_filter(source, bytes_per_row, stop_token);
    if (status.ok()) return;
    directory_.abandon_fetch(source);
    spdlog::debug("no ID filter for partition_id={}: {}", source.partition_id, get_message(status));
    if (absl::IsResourceExhausted(status)) sleep_unless_stopped(stop_token, 20 * kPassInterval);
  };
  run_in_parallel(kConcurrentFetchCount, sources.size(), 1, fetch_source);
}

// Filters that were sized for a smaller corpus make room, and a later pass fetches them again.
Status IdFetcher::reserve_memory(double byte_count, double bytes_per_row) {
  const auto get_max_bytes = [&](std::uint64_t row_count) {
    return kOversizeFactor * compute_filter_bytes(row_count + kMinRowCount, bytes_per_row);
  };
  const MutexLock lock(mutex_);
  while (directory_.get_usage().memory_bytes + reserved_bytes_ + byte_count > memory_limit_bytes_) {
    if (!directory_.drop_oversized_filter(get_max_bytes))
      return absl::ResourceExhaustedError("gateway.id_filter_memory_percent is used up");
  }
  reserved_bytes_ += byte_count;
  return {};
}

Status IdFetcher::fetch_filter(const Source& source, double bytes_per_row,
                               const std::stop_token& stop_token) {
  std::optional<query::IdFilter> filter;
  std::uint64_t row_count = 0;
  double byte_count = 0;
  const absl::Cleanup release_memory = [&] {
    const MutexLock lock(mutex_);
    if (filter) reserved_bytes_ -= byte_count;
  };
  Version version;
  Deadline version_expires_at;
  for (pb::IdCursor cursor; !stop_token.stop_requested();) {
    if (const Version newest = directory_.get_version();
        newest.topology != version.topology || Clock::now() >= version_expires_at) {
      version = newest;
      version_expires_at = make_deadline(kMaxVersionAge);
    }
    ASSIGN_OR_RETURN(const pb::IdPage page, fetch_page(source, version, cursor));
    if (!filter) {
      row_count = page.row_count();
      byte_count = compute_filter_bytes(row_count, bytes_per_row);
      RETURN_IF_ERROR(reserve_memory(byte_count, bytes_per_row));
      filter.emplace(byte_count, row_count);
    }
    filter->add_page(page);
    if (!page.has_next_cursor()) {
      directory_.finish_fetch(source, *std::move(filter), row_count, version.position);
      return {};
    }
    cursor = page.next_cursor();
  }
  return absl::CancelledError("the gateway is stopping");
}

rpc::Channel* IdFetcher::find_channel(const std::string& name, const std::string& address) {
  const MutexLock lock(mutex_);
  if (failed_addresses_.contains(address)) return nullptr;
  return &channels_.try_emplace({name, address}, loop_, context_.credentials, address, name)
              .first->second;
}

Result<pb::IdPage> IdFetcher::fetch_page(const Source& source, const Version& version,
                                         const pb::IdCursor& cursor) {
  const query::Topology& topology = *version.topology;
  const auto partition = topology.layouts[source.tier].partitions.find(source.partition_id);
  if (partition == topology.layouts[source.tier].partitions.end())
    return absl::AbortedError("the manifest no longer has it");
  pb::ReadRequest request;
  request.add_targets()->set_segment_id(source.tier == kHot ? partition->second.segment_ids.front()
                                                            : source.segment_id);
  request.set_watermark(topology.manifest.watermark());
  request.set_read_position(version.position);
  request.set_timeout_us(kReadTimeout / 1us);
  request.set_client_id(kRecallClientId);
  *request.mutable_list_ids()->mutable_cursor() = cursor;

  Status status = absl::UnavailableError("no replica is reachable");
  std::vector<std::size_t> node_indexes = partition->second.node_indexes;
  thread_local std::minstd_rand random(std::random_device{}());
  std::ranges::shuffle(node_indexes, random);
  for (const std::size_t node_index : node_indexes) {
    const std::string& name = topology.nodes[node_index].name;
    const std::string& address = topology.nodes[node_index].address;
    rpc::Channel* channel = find_channel(name, address);
    if (channel == nullptr) continue;
    Result<pb::ReadResponse> response =
        channel->call_and_wait(kReadMethod, request, make_deadline(kReadTimeout + kResponseDelay));
    status = recall::check_outcomes(response, 1);
    if (status.ok()) return std::move(*response->mutable_id_page());
    if (response.ok() && response->applied_position() >= version.position) continue;
    const MutexLock lock(mutex_);
    failed_addresses_.insert(address);
  }
  return status;
}

}  // namespace kestrel::gateway
