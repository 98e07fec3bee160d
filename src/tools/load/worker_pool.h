#pragma once

#include <mutex>
#include <span>
#include <thread>

#include "tools/load/bench_options.h"
#include "tools/load/catalog_model.h"
#include "tools/load/search_results.h"
#include "tools/load/worker_link.h"

namespace kestrel::load {

// Directs the workers of `kestrel bench`, and forwards each write of the model to them, so that
// they check their own answers. It may have no worker.
class WorkerPool {
 public:
  // Borrows `model`.
  WorkerPool(const CatalogModel& model, std::vector<WorkerLink> links);

  std::size_t get_worker_count() const { return links_.size(); }
  // Returns when each worker has connected to the gateways, to send options.search_rate.
  Status prepare_trial(const BenchOptions& options, LogPosition watermark);
  Status start_searches();
  Status stop_searches();
  // Adds the workers' searches to `results`, and their violations to `report`.
  Status collect_results(std::span<const CatalogWrite> unresolved_writes, SearchResults& results,
                         pb::LoadReport& report);

 private:
  Status send_command(pb::WorkerStep step, pb::WorkerCommand command = {});

  const CatalogModel& model_;
  std::vector<WorkerLink> links_;
  std::mutex send_mutex_;
  std::size_t sent_write_count_ = 0;  // Guarded by send_mutex_.
  std::jthread forwarder_;
};

}  // namespace kestrel::load
