#include "tools/load/worker_pool.h"

namespace kestrel::load {
namespace {

constexpr auto kForwardingInterval = std::chrono::milliseconds(20);

}  // namespace

WorkerPool::WorkerPool(const CatalogModel& model, std::vector<WorkerLink> links)
    : model_(model), links_(std::move(links)) {}

Status WorkerPool::prepare_trial(const BenchOptions& options, LogPosition watermark) {
  pb::WorkerCommand command;
  pb::WorkerTrial& trial = *command.mutable_trial();
  trial.set_imported_image_count(model_.get_corpus().image_count);
  trial.set_first_imported_position(model_.get_corpus().first_position);
  trial.set_is_trained_corpus(model_.get_corpus().kind == synthetic::Corpus::kTrained);
  trial.set_watermark(watermark);
  trial.set_warmup_s(options.warmup_s);
  trial.set_duration_s(options.duration_s);
  trial.set_search_rate(options.search_rate);
  trial.set_cold_share(options.cold_share);
  trial.set_restricted_buyer_share(options.mix.restricted_buyer_share);
  trial.set_named_merchant_share(options.mix.named_merchant_share);
  trial.set_max_limit_share(options.mix.max_limit_share);
  trial.set_image_id_share(options.mix.image_id_share);
  trial.set_random_vector_share(options.mix.random_vector_share);
  trial.set_filtered_share(options.mix.filtered_share);
  trial.set_filter_percent(options.mix.filter_percent);
  trial.set_has_attributes(options.has_attributes);
  RETURN_IF_ERROR(send_command(pb::WORKER_STEP_CONNECT, std::move(command)));
  pb::WorkerReport reply;
  for (WorkerLink& link : links_) RETURN_IF_ERROR(link.receive_message(reply));
  return {};
}

Status WorkerPool::start_searches() {
  RETURN_IF_ERROR(send_command(pb::WORKER_STEP_START));
  if (links_.empty()) return {};
  // A lost worker also fails the next step, which reports it.
  forwarder_ = std::jthread([this](const std::stop_token& token) {
    while (!token.stop_requested() && send_command(pb::WORKER_STEP_NONE).ok()) {
      std::this_thread::sleep_for(kForwardingInterval);
    }
  });
  return {};
}

Status WorkerPool::stop_searches() { return send_command(pb::WORKER_STEP_STOP); }

Status WorkerPool::collect_results(std::span<const CatalogWrite> unresolved_writes,
                                   SearchResults& results, pb::LoadReport& report) {
  forwarder_ = {};
  pb::WorkerCommand command;
  for (const CatalogWrite& write : unresolved_writes) {
    *command.add_unresolved_writes() = encode_write(write);
  }
  RETURN_IF_ERROR(send_command(pb::WORKER_STEP_REPORT, std::move(command)));
  for (WorkerLink& link : links_) {
    pb::WorkerReport reply;
    RETURN_IF_ERROR(link.receive_message(reply));
    ASSIGN_OR_RETURN(const SearchResults worker_results, SearchResults::decode(reply));
    results += worker_results;
    for (const auto& [kind, count] : reply.violations().violations()) {
      (*report.mutable_violations())[kind] += count;
    }
    report.mutable_violation_examples()->MergeFrom(reply.violations().violation_examples());
  }
  return {};
}

Status WorkerPool::send_command(pb::WorkerStep step, pb::WorkerCommand command) {
  if (links_.empty()) return {};
  command.set_step(step);
  const std::lock_guard lock(send_mutex_);
  for (const AcknowledgedWrite& acknowledged : model_.list_writes(sent_write_count_)) {
    pb::BenchWrite& write = *command.add_acknowledged_writes() = encode_write(acknowledged.write);
    write.set_position(acknowledged.position);
    write.set_age_s(convert_to_ms(Clock::now() - acknowledged.time) / 1000);
    ++sent_write_count_;
  }
  for (WorkerLink& link : links_) RETURN_IF_ERROR(link.send_message(command));
  return {};
}

}  // namespace kestrel::load
