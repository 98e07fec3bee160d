#include "tools/import/stored_images.h"

#include <fmt/format.h>

#include <map>
#include <thread>

#include "base/mutex.h"
#include "base/parallel_tasks.h"
#include "cluster/manifest/layout.h"
#include "cluster/proto/search_methods.h"
#include "io/rpc/channel.h"

namespace kestrel::bulk_import {
namespace {

constexpr auto kListingLogTimeout = std::chrono::seconds(60);
constexpr auto kIdPageTimeout = std::chrono::seconds(2);
constexpr auto kListingRetryInterval = std::chrono::milliseconds(500);
// The listing takes CPU time and page reads from searches, so few pages are in flight.
constexpr std::size_t kListingThreadCount = 4;

// The requested IDs that the listings have had.
struct ListedIds {
  std::vector<bool> in_any_segment;
  // Such a segment was built at or after the base position, so each of its masks follows that.
  std::vector<bool> in_new_segment;
};

struct ListingOptions {
  bool includes_masked_rows = false;
  LogPosition base_position = 0;
};

class StoredImageFinder {
 public:
  StoredImageFinder(log_client::LogClient& client, const rpc::Credentials& credentials,
                    std::span<const ImageId> image_ids, ListingOptions options)
      : client_(client),
        credentials_(credentials),
        image_ids_(image_ids),
        options_(options),
        flags_{std::vector<bool>(image_ids.size()), std::vector<bool>(image_ids.size())} {}

  Result<ListedIds> list_ids(const std::function<Status()>& check_active) {
    // An image only moves from the hot to the cold tier, so in this order no handoff hides it.
    for (const Tier tier : {Tier::kHot, Tier::kCold})
      RETURN_IF_ERROR(list_tier(tier, check_active));
    const MutexLock lock(mutex_);
    return std::move(flags_);
  }

 private:
  struct Listing {
    pb::IdCursor cursor;
    bool is_finished = false;
    std::uint64_t failure_count = 0;  // Selects the replica.
  };

  struct Target {
    Tier tier;
    const pb::Manifest& manifest;
    const pb::Partition& partition;
    const pb::Segment& segment;
    Listing& listing;
  };

  // Reads the manifest again until it has listed all of one version's segments.
  Status list_tier(Tier tier, const std::function<Status()>& check_active) {
    std::map<std::uint64_t, Listing> listings;
    for (int attempt_count = 1;; ++attempt_count) {
      RETURN_IF_ERROR(check_active());
      ASSIGN_OR_RETURN(const auto state, client_.get_manifest(make_deadline(kListingLogTimeout)));
      std::vector<Target> targets;
      for (const pb::Partition& partition :
           manifest::get_layout(state.manifest(), tier).partitions()) {
        for (const pb::Segment& segment : partition.segments()) {
          // A hot cursor is valid in the partition's later snapshots too.
          Listing& listing = listings[tier == Tier::kHot ? partition.id() : segment.id()];
          if (tier == Tier::kHot || segment.row_count() > 0)
            targets.push_back({tier, state.manifest(), partition, segment, listing});
        }
      }
      Status status =
          run_parallel_tasks(kListingThreadCount, targets.size(),
                             [&](std::size_t index) { return list_segment(targets[index]); });
      if (!absl::IsUnavailable(status)) return status;
      if (attempt_count == 5)
        fmt::print(stderr, "Waiting for search nodes: {}\n", get_message(status));
      std::this_thread::sleep_for(kListingRetryInterval);
    }
  }

  Status list_segment(const Target& target) {
    Listing& listing = target.listing;
    const auto& replicas = target.partition.replicas();
    Status error = absl::UnavailableError("it has no replica");
    for (int failure_count = 0; !listing.is_finished;) {
      // A cold segment lists its IDs in ascending order, so it can skip to the next requested one.
      const auto next_id = std::ranges::lower_bound(image_ids_, listing.cursor.min_id());
      if (next_id == image_ids_.end()) break;
      if (target.tier == Tier::kCold) listing.cursor.set_min_id(*next_id);
      if (failure_count == replicas.size()) {
        return make_error(StatusCode::kUnavailable, "cannot list the IDs of {} partition_id={}: {}",
                          get_tier_name(target.tier), target.partition.id(), get_message(error));
      }
      const Result<pb::IdPage> page = fetch_page(
          target, replicas[(target.partition.id() + listing.failure_count) % replicas.size()]);
      if (absl::IsPermissionDenied(page.status())) return page.status();
      if (!page.ok()) {
        error = page.status();
        ++listing.failure_count;
        ++failure_count;
        continue;
      }
      failure_count = 0;
      add_page(*page, target.segment.reflected_position() >= options_.base_position);
      listing.cursor = page->next_cursor();
      listing.is_finished = !page->has_next_cursor() || listing.cursor.has_listed_images();
    }
    return {};
  }

  Result<pb::IdPage> fetch_page(const Target& target, const std::string& node_name) {
    const auto node = std::ranges::find(target.manifest.nodes(), node_name, &pb::SearchNode::name);
    if (node == target.manifest.nodes().end())
      return make_error(StatusCode::kUnavailable, "{} has no address", node_name);
    ASSIGN_OR_RETURN(const auto commit, client_.confirm_commit(make_deadline(kListingLogTimeout)));
    pb::ReadRequest request;
    request.add_targets()->set_segment_id(target.segment.id());
    request.set_watermark(target.manifest.watermark());
    request.set_read_position(commit.commit_position());
    request.set_timeout_us(kIdPageTimeout / std::chrono::microseconds(1));
    request.set_client_id(kRecallClientId);
    request.mutable_list_ids()->set_lists_undeleted_images(!options_.includes_masked_rows);
    *request.mutable_list_ids()->mutable_cursor() = target.listing.cursor;
    ASSIGN_OR_RETURN(
        pb::ReadResponse response,
        get_channel(*node).call_and_wait(kReadMethod, request, make_deadline(2 * kIdPageTimeout)));
    const auto outcome =
        response.outcomes_size() == 1 ? response.outcomes(0) : pb::TARGET_OUTCOME_UNSPECIFIED;
    if (outcome == pb::TARGET_OUTCOME_COMPLETE) return std::move(*response.mutable_id_page());
    return make_error(StatusCode::kUnavailable, "{} answered {}", node_name,
                      pb::TargetOutcome_Name(outcome));
  }

  rpc::Channel& get_channel(const pb::SearchNode& node) {
    const MutexLock lock(mutex_);
    return channels_
        .try_emplace({node.name(), node.address()}, loop_, credentials_, node.address(),
                     node.name())
        .first->second;
  }

  void add_page(const pb::IdPage& page, bool is_new_segment) {
    std::vector<ImageId> ids;
    ids.reserve(page.image_id_deltas_size());
    for (ImageId id = 0; const std::int64_t delta : page.image_id_deltas())
      ids.push_back(id += static_cast<std::uint64_t>(delta));
    if (!std::ranges::is_sorted(ids)) std::ranges::sort(ids);
    std::vector<std::size_t> indexes;
    // An exponential search costs the logarithm of the distance between two listed IDs.
    for (std::size_t index = 0; const ImageId id : ids) {
      std::size_t step = 1;
      for (; index + step < image_ids_.size() && image_ids_[index + step] < id; step *= 2)
        index += step;
      const auto candidates = image_ids_.subspan(index, std::min(step, image_ids_.size() - index));
      index += std::ranges::lower_bound(candidates, id) - candidates.begin();
      if (index == image_ids_.size()) break;
      if (image_ids_[index] == id) indexes.push_back(index);
    }
    const MutexLock lock(mutex_);
    for (const std::size_t index : indexes) {
      flags_.in_any_segment[index] = true;
      if (is_new_segment) flags_.in_new_segment[index] = true;
    }
  }

  log_client::LogClient& client_;
  const rpc::Credentials& credentials_;
  const std::span<const ImageId> image_ids_;
  const ListingOptions options_;
  rpc::EventLoop loop_;
  Mutex mutex_;  // Guards the fields below.
  ListedIds flags_;
  std::map<std::pair<std::string, std::string>, rpc::Channel> channels_;  // By name and address.
};

}  // namespace

Result<std::vector<StoredState>> find_stored_images(log_client::LogClient& client,
                                                    const rpc::Credentials& credentials,
                                                    std::span<const ImageId> image_ids,
                                                    LogPosition base_position,
                                                    const std::function<Status()>& check_active) {
  ASSIGN_OR_RETURN(const ListedIds held,
                   StoredImageFinder(client, credentials, image_ids,
                                     {.includes_masked_rows = true, .base_position = base_position})
                       .list_ids(check_active));
  // New images need no second listing.
  std::vector<ImageId> held_ids;
  for (std::size_t index = 0; index < image_ids.size(); ++index) {
    if (held.in_any_segment[index]) held_ids.push_back(image_ids[index]);
  }
  ASSIGN_OR_RETURN(const ListedIds unmasked,
                   StoredImageFinder(client, credentials, held_ids, {}).list_ids(check_active));
  std::vector<StoredState> states(image_ids.size(), StoredState::kUnknown);
  for (std::size_t index = 0, held_index = 0; index < image_ids.size(); ++index) {
    if (!held.in_any_segment[index]) continue;
    if (unmasked.in_any_segment[held_index++]) {
      states[index] = StoredState::kExisting;
    } else if (held.in_new_segment[index]) {
      states[index] = StoredState::kRemoved;
    }
  }
  return states;
}

}  // namespace kestrel::bulk_import
