#include <malloc.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <system_error>

#include "base/version.h"
#include "tools/cli/command.h"

namespace {

// The exit status is the one that a shell reports for a process that the signal killed.
void exit_on_signal(int signal) { ::_exit(128 + signal); }

void configure_process() {
  std::signal(SIGPIPE, SIG_IGN);
  // The kernel applies no default action to process 1 of a PID namespace, as in a container.
  if (::getpid() == 1) {
    for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, exit_on_signal);
  }
  // By default glibc raises this threshold to 32 MB, and each thread's arena then keeps freed
  // blocks below it, which malloc_trim does not release.
  ::mallopt(M_MMAP_THRESHOLD, 1 << 20);
  rlimit descriptor_limit{};
  ::getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &descriptor_limit);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("kestrel"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
}

}  // namespace

int main(int argc, char** argv) {
  using namespace kestrel::cli;
  configure_process();

  CLI::App app("Kestrel photo search", "kestrel");
  app.set_version_flag("--version", std::string(kestrel::get_version()));
  app.require_subcommand(1);
  add_local_command(app);
  add_init_command(app);
  add_bootstrap_command(app);
  add_serve_command(app);
  add_backup_command(app);
  add_restore_command(app);
  add_recover_log_command(app);
  add_accept_time_command(app);
  add_import_command(app);
  add_export_command(app);
  add_status_command(app);
  add_recall_command(app);
  add_node_command(app);
  add_key_command(app);
  add_rotate_certificate_command(app);
  add_embed_command(app);
  add_bench_command(app);
  add_bench_worker_command(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::system_error& error) {
    // From std::filesystem, or from fmt::print, which could throw again.
    std::fprintf(stderr, "kestrel: %s\n", error.what());
    return 1;
  }
  return 0;
}
