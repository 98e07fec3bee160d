#include "tools/load/latency_histogram.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace kestrel::load {
namespace {

// Bucket i ends at kFirstBoundaryMs * kBucketRatio^i.
constexpr double kFirstBoundaryMs = 0.001;
constexpr double kBucketRatio = 1.01;

}  // namespace

void LatencyHistogram::add_latency(Clock::duration latency) {
  const double latency_ms = std::max(convert_to_ms(latency), kFirstBoundaryMs);
  const std::size_t index =
      std::ceil(std::log(latency_ms / kFirstBoundaryMs) / std::log(kBucketRatio));
  bucket_counts_.resize(std::max(bucket_counts_.size(), index + 1));
  ++bucket_counts_[index];
  ++total_count_;
  max_ms_ = std::max(max_ms_, latency_ms);
}

LatencyHistogram& LatencyHistogram::operator+=(const LatencyHistogram& other) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  for (std::size_t index = 0; index < other.bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  total_count_ += other.total_count_;
  max_ms_ = std::max(max_ms_, other.max_ms_);
  return *this;
}

double LatencyHistogram::get_quantile_ms(double quantile) const {
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= quantile * total_count_) {
      return std::min(max_ms_, kFirstBoundaryMs * std::pow(kBucketRatio, index));
    }
  }
  return 0;
}

pb::LatencyReport LatencyHistogram::make_report() const {
  pb::LatencyReport report;
  report.set_count(total_count_);
  report.set_p50_ms(get_quantile_ms(0.5));
  report.set_p95_ms(get_quantile_ms(0.95));
  report.set_p99_ms(get_quantile_ms(0.99));
  report.set_max_ms(max_ms_);
  return report;
}

pb::LatencyBuckets LatencyHistogram::encode() const {
  pb::LatencyBuckets buckets;
  buckets.mutable_counts()->Assign(bucket_counts_.begin(), bucket_counts_.end());
  buckets.set_max_ms(max_ms_);
  return buckets;
}

LatencyHistogram LatencyHistogram::decode(const pb::LatencyBuckets& buckets) {
  LatencyHistogram histogram;
  histogram.bucket_counts_.assign(buckets.counts().begin(), buckets.counts().end());
  histogram.total_count_ = std::reduce(buckets.counts().begin(), buckets.counts().end());
  histogram.max_ms_ = buckets.max_ms();
  return histogram;
}

}  // namespace kestrel::load
