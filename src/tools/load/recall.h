#pragma once

#include <span>
#include <vector>

#include "tools/load/catalog_model.h"
#include "tools/load/search_answer.h"

namespace kestrel::load {

struct SampleQuality {
  double recall;
  bool is_best_match_missing;
};

struct RecallEstimate {
  double mean;
  double standard_error;
  std::size_t missing_best_match_count;
};

// Returns the quality by product of each sample. `samples` must not be empty.
//
// The reference is float32 exact search over the images that each sample's buyer could see in the
// requested tiers at its as_of_position. A returned product counts if it is among the best `limit`
// or ties with the last, within 1e-5. The best match is missing if the first of those leads every
// returned product by more than 1e-4, the precision of stored vectors.
//
// One pass regenerates the corpus, in constant memory. It is fastest if samples of the same tiers
// are adjacent.
std::vector<SampleQuality> measure_sample_qualities(const CatalogModel& model,
                                                    std::span<const AnsweredSearch> samples,
                                                    std::size_t thread_count);
// `qualities` must not be empty.
RecallEstimate summarize_qualities(std::span<const SampleQuality> qualities);

inline RecallEstimate measure_recall(const CatalogModel& model,
                                     std::span<const AnsweredSearch> samples,
                                     std::size_t thread_count) {
  return summarize_qualities(measure_sample_qualities(model, samples, thread_count));
}

}  // namespace kestrel::load
