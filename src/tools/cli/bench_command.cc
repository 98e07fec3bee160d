#include <fmt/ranges.h>

#include <csignal>

#include "tools/cli/bench_cluster_options.h"
#include "tools/cli/command.h"
#include "tools/load/benchmark.h"
#include "tools/load/report.h"
#include "tools/load/worker.h"

namespace kestrel::cli {
namespace {

struct BenchCommandOptions : load::BenchOptions {
  bool prints_json = false;
};

std::atomic<bool> is_interrupted = false;

// The first signal ends the run, which then reports. A second one ends the process.
void handle_interrupt(int signal_number) {
  is_interrupted = true;
  std::signal(signal_number, SIG_DFL);
}

Status run_bench(const BenchCommandOptions& options) {
  std::signal(SIGINT, handle_interrupt);
  std::signal(SIGTERM, handle_interrupt);
  ASSIGN_OR_RETURN(const pb::LoadReport report, load::run_benchmark(options, is_interrupted));
  fmt::print("{}", options.prints_json ? load::format_json(report) : load::format_table(report));
  if (report.passed()) return {};
  return make_error(StatusCode::kFailedPrecondition, "failed checks: {}",
                    fmt::join(load::list_failed_checks(report), ", "));
}

}  // namespace

void add_bench_command(CLI::App& app) {
  auto options = std::make_shared<BenchCommandOptions>();
  CLI::App* command = app.add_subcommand(
      "bench",
      "Run the evening peak workload on a cluster of synthetic images, and check every answer");
  add_bench_cluster_options(*command, *options);
  const auto add_number = [&](const char* name, auto& value, double minimum, double maximum,
                              const char* description) {
    return command->add_option(name, value, description)
        ->capture_default_str()
        ->check(CLI::Range(minimum, maximum).description(""));
  };
  add_number("--duration-s", options->duration_s, 0.1, 1e6, "Length of the measured interval");
  add_number("--warmup-s", options->warmup_s, 0, 1e6, "Load before the measured interval");
  add_number("--search-rate", options->search_rate, 1, 1e7, "Searches per second");
  add_number("--cold-share", options->cold_share, 0, 1, "Share of searches with tiers=all");
  CLI::Option* mixed = command->add_flag_callback(
      "--mixed", [options] { options->mix = load::kMixedPeak; }, "Run the mixed peak workload");
  add_number("--restricted-share", options->mix.restricted_buyer_share, 0, 1,
             "Share of searches by buyers who see about a tenth of the images")
      ->excludes(mixed);
  add_number("--merchant-share", options->mix.named_merchant_share, 0, 1,
             "Share of searches that name 1 to 20 merchants")
      ->excludes(mixed);
  CLI::Option* attributes =
      command->add_flag("--with-attributes", options->has_attributes, "As in the import");
  CLI::Option* filtered_share = add_number("--filtered-share", options->mix.filtered_share, 0, 1,
                                           "Share of searches with a range of prices")
                                    ->needs(attributes)
                                    ->excludes(mixed);
  add_number("--filter-percent", options->mix.filter_percent, 0, 100,
             "Percentage of the products in that range; 0 mixes 50, 5, 1 and 0.1")
      ->needs(filtered_share);
  CLI::Option* price_rate = add_number("--price-change-rate", options->price_change_rate, 0, 1e7,
                                       "Price changes per second")
                                ->needs(attributes);
  add_number("--upload-rate", options->upload_rate, 0, 1e7, "Uploaded images per second");
  add_number("--upload-batch", options->upload_batch_size, 1, 1000, "Images per upload request");
  add_number("--change-scale", options->change_scale, 0, 1000,
             "Multiplies the rates of deletes, listing changes and rule changes");
  add_number("--handoff-images", options->handoff_image_count, 0, 1e15,
             "Hand off this many of the oldest hot images during the run");
  add_number("--recall-samples", options->recall_sample_count, 0, 1e6,
             "Answers per class to compare with exact search");
  add_number("--threads", options->search_thread_count, 0, 128,
             "Threads that send searches; 0 derives it from the rate");
  CLI::Option* worker_count =
      add_number("--workers", options->worker_count, 0, 1000,
                 "`kestrel bench-worker` processes that share the searches");
  command->add_option("--listen", options->coordinator_address, "HOST:PORT that workers connect to")
      ->needs(worker_count);
  worker_count->needs("--listen");
  command->add_flag("--find-max-rate", options->finds_max_rate,
                    "Repeat the run to find the highest passing rate, starting at --search-rate");
  command->add_flag("--json", options->prints_json, "Print the report as JSON");
  set_action(*command, [options, mixed, price_rate] {
    if (options->has_attributes && mixed->count() > 0) {
      options->mix.filtered_share = load::kMixedFilteredShare;
      if (price_rate->count() == 0) options->price_change_rate = load::kMixedPriceChangeRate;
    }
    return run_bench(*options);
  });
}

void add_bench_worker_command(CLI::App& app) {
  auto options = std::make_shared<load::BenchOptions>();
  CLI::App* command = app.add_subcommand(
      "bench-worker", "Send and check a share of the searches of `kestrel bench --workers`");
  add_bench_gateway_options(*command, *options);
  command->add_option("--connect", options->coordinator_address, "The --listen address of `bench`")
      ->required();
  set_action(*command, [options] { return load::run_worker(*options); });
}

}  // namespace kestrel::cli
