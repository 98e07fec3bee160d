// The random choices of the evening peak and mixed peak workloads.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <random>

#include "tools/load/bench_options.h"
#include "tools/load/catalog_model.h"
#include "tools/load/search_answer.h"

namespace kestrel::load {

using Random = std::mt19937_64;

inline double draw_fraction(Random& random) { return std::generate_canonical<double, 53>(random); }
BuyerId draw_buyer(Random& random);

struct GeneratedSearch {
  Search search;
  // The popularity rank of the target product, from 1, or the maximum value without a target.
  std::uint64_t target_rank;
};

// Each search is a new photo by a random buyer. 10% show a design that the corpus lacks. The rest
// show a Zipf-distributed product of the tiers that they search.
class SearchGenerator {
 public:
  // Borrows `model`. Hot targets are the images above `watermark`.
  SearchGenerator(const CatalogModel& model, LogPosition watermark, double cold_share,
                  const SearchMix& mix = {});

  GeneratedSearch generate_search(Random& random) const;

 private:
  GeneratedSearch generate_photo_search(bool includes_cold, Random& random) const;

  const CatalogModel& model_;
  const ImageId first_hot_image_id_;
  const double cold_share_;
  const SearchMix mix_;
};

// An image, and a search that returned it.
struct RemovalTarget {
  Search search;
  ImageId image_id = 0;
};

// Passes recent hits from searches to the writes that remove or hide them. Thread-safe.
class RemovalTargetPool {
 public:
  // Takes few hits from the most popular products, whose neighborhoods would otherwise be emptied.
  void offer_hits(const AnsweredSearch& answered, std::uint64_t target_rank, Random& random);
  std::optional<RemovalTarget> take_target();

 private:
  std::atomic<bool> is_full_ = false;
  std::mutex mutex_;
  std::deque<RemovalTarget> targets_;  // Guarded by mutex_.
};

// Chooses writes that continue the history given to observe_write.
class WriteGenerator {
 public:
  // Borrows `model`.
  explicit WriteGenerator(const CatalogModel& model);

  // Call it for each write of earlier runs, and for each later write when it is acknowledged.
  void observe_write(const CatalogWrite& write, bool is_acknowledged);

  CatalogWrite generate_upload(std::uint64_t image_count);
  // The next two methods reverse the oldest change, unless too few are in effect.
  std::optional<CatalogWrite> generate_relisting();
  std::optional<CatalogWrite> generate_rule_reversal();
  // Approves the target's buyer at some merchant, or hides the target's merchant from that buyer.
  CatalogWrite generate_rule_change(const RemovalTarget& target, Random& random) const;

 private:
  const CatalogModel& model_;
  ImageId next_image_id_;
  std::deque<CatalogWrite> relistings_;
  std::deque<CatalogWrite> rule_reversals_;
};

}  // namespace kestrel::load
