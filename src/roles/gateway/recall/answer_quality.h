#pragma once

#include <optional>

#include "base/status.h"

namespace kestrel::recall {

// One answer, compared with the nearest products. Ties count as found.
struct AnswerQuality {
  double recall = 0;
  // It lowers the recall of 10 products by only 0.1, although it is what the buyer looked for.
  bool is_best_match_missing = false;
};

// Nothing if the tier has no row for the query. An error drops the sample.
using Measurement = Result<std::optional<AnswerQuality>>;

}  // namespace kestrel::recall
