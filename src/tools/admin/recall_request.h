// `kestrel recall`. The request reaches the gateways through the manifest, and their sums return
// in heartbeats, so the command needs no API key and no query leaves a gateway's read path.
#pragma once

#include "cluster/log_client/log_client.h"
#include "cluster/summary/recall_summary.h"

namespace kestrel::admin {

struct RecallOptions {
  std::uint32_t timeout_s = 45;
  double cpu_percent = 1.5;
};

// Blocks until the figures are precise, the samples run out or options.timeout_s has passed.
// Returns kUnavailable if no gateway measured, or if every sample of a tier failed.
Result<PerTier<summary::RecallSummary>> measure_recall(log_client::LogClient& log,
                                                       const RecallOptions& options);

std::string format_recall_text(const PerTier<summary::RecallSummary>& tiers);
std::string format_recall_json(const PerTier<summary::RecallSummary>& tiers);

}  // namespace kestrel::admin
