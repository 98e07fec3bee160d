#include "tools/load/worker.h"

#include <optional>

#include "tools/load/search_group.h"
#include "tools/load/worker_link.h"

namespace kestrel::load {
namespace {

void apply_trial_options(const pb::WorkerTrial& trial, BenchOptions& options) {
  options.warmup_s = trial.warmup_s();
  options.duration_s = trial.duration_s();
  options.search_rate = trial.search_rate();
  options.cold_share = trial.cold_share();
  options.mix = {trial.restricted_buyer_share(), trial.named_merchant_share(),
                 trial.max_limit_share(),        trial.image_id_share(),
                 trial.random_vector_share(),    trial.filtered_share(),
                 trial.filter_percent()};
  options.recall_sample_count = 0;
}

void add_acknowledged_writes(const pb::WorkerCommand& command, CatalogModel& model) {
  for (const pb::BenchWrite& write : command.acknowledged_writes()) {
    model.add_write(decode_write(write), write.position(),
                    Clock::now() - convert_seconds(write.age_s()));
  }
}

// Returns the next command with a step, and adds the writes until then to `model`.
Result<pb::WorkerCommand> receive_step(WorkerLink& link, pb::WorkerStep step, CatalogModel& model) {
  pb::WorkerCommand command;
  do {
    RETURN_IF_ERROR(link.receive_message(command));
    add_acknowledged_writes(command, model);
  } while (command.step() == pb::WORKER_STEP_NONE);
  if (command.step() == step) return command;
  return make_error(StatusCode::kInvalidArgument, "expected {}, got {}", pb::WorkerStep_Name(step),
                    pb::WorkerStep_Name(command.step()));
}

Status run_worker_trial(WorkerLink& link, SearchContext& context, const BenchOptions& options,
                        LogPosition watermark) {
  SearchGroup searches(context, options, watermark);
  RETURN_IF_ERROR(link.send_message(pb::WorkerReport()));
  RETURN_IF_ERROR(receive_step(link, pb::WORKER_STEP_START, context.model).status());
  const TrialSchedule schedule = make_schedule(options);
  searches.start_searches(schedule);
  RETURN_IF_ERROR(receive_step(link, pb::WORKER_STEP_STOP, context.model).status());
  searches.stop_searches(std::min(Clock::now(), schedule.end_time));
  ASSIGN_OR_RETURN(const auto command, receive_step(link, pb::WORKER_STEP_REPORT, context.model));

  pb::WorkerReport report = searches.collect_results().encode();
  std::vector<CatalogWrite> unresolved_writes;
  std::ranges::transform(command.unresolved_writes(), std::back_inserter(unresolved_writes),
                         decode_write);
  context.checker.report_violations(unresolved_writes, *report.mutable_violations());
  return link.send_message(report);
}

}  // namespace

Status run_worker(BenchOptions options) {
  ASSIGN_OR_RETURN(const GatewayAccess access,
                   load_gateway_access(options.gateway_urls, options.key_file, options.ca_file));
  ASSIGN_OR_RETURN(WorkerLink link, WorkerLink::connect(options.coordinator_address));
  pb::WorkerCommand command;
  RETURN_IF_ERROR(link.receive_message(command));
  const pb::WorkerTrial& trial = command.trial();
  SearchContext context(access, {trial.imported_image_count(), trial.first_imported_position(),
                                 trial.is_trained_corpus() ? synthetic::Corpus::kTrained
                                                           : synthetic::Corpus::kReference,
                                 trial.has_attributes()});
  do {
    add_acknowledged_writes(command, context.model);
    apply_trial_options(command.trial(), options);
    RETURN_IF_ERROR(run_worker_trial(link, context, options, command.trial().watermark()));
  } while (link.receive_message(command).ok());
  return {};
}

}  // namespace kestrel::load
