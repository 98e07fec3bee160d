#pragma once

#include <deque>
#include <optional>

#include "base/types.h"
#include "cluster/proto/node_status.pb.h"
#include "roles/gateway/recall/answer_quality.h"

namespace kestrel::recall {

enum class SampleSource : std::uint8_t { kQuery, kStoredImage };

struct Sample {
  SampleSource source;
  std::uint64_t id = 0;  // RecentQuery::id or an image ID.
  Measurement quality = std::optional<AnswerQuality>();
};

// One gateway's latest samples of one tier. A query or image that is sampled again counts once.
// Not thread-safe.
class SampleSeries {
 public:
  static constexpr auto kMaxAge = std::chrono::hours(6);
  // This many consecutive failures, or stored images that add no sample, exhaust the series.
  static constexpr std::size_t kMaxUnsuccessfulCount = 20;

  void add_sample(const Sample& sample, Clock::time_point now);
  // Keeps at most `capacity` samples, none older than kMaxAge.
  void trim_samples(std::size_t capacity, Clock::time_point now);

  // Stored images alternate with queries while those are too few, or match nothing in the tier.
  bool needs_stored_image() const { return needs_stored_image_; }
  bool is_exhausted() const {
    return std::max(failure_count_, stale_count_) >= kMaxUnsuccessfulCount;
  }
  // Whether `gateway_count` series like this one give a standard error of at most 0.002 for the
  // recall, and 0.003 for the share of missing best matches.
  bool is_precise(std::size_t gateway_count) const;
  pb::TierRecall make_report() const;

 private:
  struct Entry {
    SampleSource source;
    std::uint64_t id;
    AnswerQuality quality;
    Clock::time_point measured_at;
  };

  std::deque<Entry> entries_;  // Oldest first.
  std::uint64_t dropped_count_ = 0;
  std::string last_error_;
  std::size_t failure_count_ = 0;  // Consecutive.
  std::size_t stale_count_ = 0;    // Stored images since the last new sample.
  std::size_t empty_count_ = 0;    // Stored images that were not found since the last sample.
  bool needs_stored_image_ = false;
};

}  // namespace kestrel::recall
