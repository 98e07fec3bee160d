#pragma once

#include <span>
#include <vector>

#include "tools/load/catalog_model.h"
#include "tools/load/search_answer.h"

namespace kestrel::load {

struct RecallEstimate {
  double mean;
  double standard_error;
};

// Returns the recall by product of each sample. `samples` must not be empty.
//
// The reference is float32 exact search over the images that each sample's buyer could see in the
// requested tiers at its as_of_position. A returned product counts if it is among the best `limit`
// or ties with the last, within 1e-5. One pass regenerates the corpus, in constant memory.
// It is fastest if samples of the same tiers are adjacent.
std::vector<double> measure_sample_recalls(const CatalogModel& model,
                                           std::span<const AnsweredSearch> samples,
                                           std::size_t thread_count);
// `recalls` must not be empty.
RecallEstimate summarize_recalls(std::span<const double> recalls);

inline RecallEstimate measure_recall(const CatalogModel& model,
                                     std::span<const AnsweredSearch> samples,
                                     std::size_t thread_count) {
  return summarize_recalls(measure_sample_recalls(model, samples, thread_count));
}

}  // namespace kestrel::load
