// Times every endpoint and search option on a cluster that holds the synthetic corpus.
#include "endpoints/case_timer.h"
#include "tools/cli/bench_cluster_options.h"
#include "tools/cli/command.h"

namespace kestrel::endpoints {
namespace {

Status time_endpoints(const load::BenchOptions& options, const std::string& name_filter) {
  if (options.imported_image_count == 0)
    return absl::InvalidArgumentError("--images must not be 0");
  ASSIGN_OR_RETURN(const auto context, load::open_bench_context(options));
  CaseTimer timer(*context, name_filter);
  RETURN_IF_ERROR(time_searches(timer));
  RETURN_IF_ERROR(time_catalog_reads(timer));
  RETURN_IF_ERROR(time_writes(timer));
  RETURN_IF_ERROR(time_listing_options(timer));
  RETURN_IF_ERROR(time_product_images(timer));
  RETURN_IF_ERROR(time_accuracy_options(timer));
  RETURN_IF_ERROR(time_unchanged_replacements(timer));
  if (options.has_attributes) {
    RETURN_IF_ERROR(time_attribute_filters(timer));
    RETURN_IF_ERROR(time_attribute_endpoints(timer));
  }
  return time_erasures(timer);
}

}  // namespace
}  // namespace kestrel::endpoints

int main(int argc, char** argv) {
  CLI::App app("Time every endpoint and search option");
  kestrel::load::BenchOptions options;
  std::string name_filter;
  kestrel::cli::add_bench_cluster_options(app, options);
  app.add_flag("--with-attributes", options.has_attributes, "As in the import");
  app.add_option("--filter", name_filter, "Part of the names of the cases to run, or 'write'");
  kestrel::cli::set_action(
      app, [&] { return kestrel::endpoints::time_endpoints(options, name_filter); });
  CLI11_PARSE(app, argc, argv);
}
