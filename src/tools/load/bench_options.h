#pragma once

#include <string>
#include <vector>

#include "base/types.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::load {

// The shares of searches that are not a buyer's plain photo search.
struct SearchMix {
  double restricted_buyer_share = 0;  // Independent of the other shares.
  double named_merchant_share = 0;
  double max_limit_share = 0;
  double image_id_share = 0;
  double random_vector_share = 0;
  double filtered_share = 0;
  double filter_percent = 0;  // Of the products that pass. 0 draws 50, 5, 1 or 0.1 for each search.
};
inline constexpr SearchMix kMixedPeak = {0.05, 0.02, 0.01, 0.01, 0.02};
// What the mixed peak adds if the products have attributes.
inline constexpr double kMixedFilteredShare = 0.05;
inline constexpr double kMixedPriceChangeRate = 500;

// The options of `kestrel bench`. The defaults are the evening peak workload.
struct BenchOptions {
  std::vector<std::string> gateway_urls;
  std::string key_file;
  std::string ca_file;
  std::string state_file;
  std::uint64_t imported_image_count = 0;
  synthetic::Corpus corpus = synthetic::Corpus::kReference;
  bool has_attributes = false;

  double duration_s = 60;
  double warmup_s = 2;
  double search_rate = 2000;
  double cold_share = 0.2;
  SearchMix mix;
  double upload_rate = 1500;  // Images per second.
  std::uint64_t upload_batch_size = 4;
  // Multiplies the rates of deletes, delistings, relistings and rule changes.
  double change_scale = 1;
  double price_change_rate = 0;  // Products per second.
  std::uint64_t handoff_image_count = 0;

  std::size_t recall_sample_count = 1000;  // For each tier. Smaller classes get at most a quarter.
  bool finds_max_rate = false;
  std::size_t search_thread_count = 0;  // 0 derives it from search_rate.
  // Other processes that each send an equal share of the searches, and where they connect.
  std::size_t worker_count = 0;
  std::string coordinator_address;
};

inline Clock::duration convert_seconds(double seconds) {
  return std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(seconds));
}

}  // namespace kestrel::load
