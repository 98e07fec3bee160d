#pragma once

#include <CLI/CLI.hpp>

#include <cerrno>
#include <cstdio>
#include <functional>

#include "base/status.h"

namespace kestrel::cli {

// Prints an error, and returns the exit code.
inline int report_status(const Status& status) {
  // In a log of both streams, the error must be the last line. A reader may close its pipe early.
  if (std::fflush(stdout) != 0 && errno != EPIPE && status.ok()) {
    std::perror("kestrel: cannot write to standard output");
    return 1;
  }
  if (!status.ok()) fmt::print(stderr, "kestrel: {}\n", get_message(status));
  return status.ok() ? 0 : 1;
}

// Runs `action` when `command` is selected. An error is printed and gives exit code 1.
inline void set_action(CLI::App& command, std::function<Status()> action) {
  command.callback([action = std::move(action)] {
    if (const int exit_code = report_status(action())) throw CLI::RuntimeError(exit_code);
  });
}

// Each function adds one subcommand and is defined in NAME_command.cc.
void add_accept_time_command(CLI::App& app);
void add_backup_command(CLI::App& app);
void add_bench_command(CLI::App& app);
void add_bench_worker_command(CLI::App& app);
void add_bootstrap_command(CLI::App& app);
void add_embed_command(CLI::App& app);
void add_export_command(CLI::App& app);
void add_import_command(CLI::App& app);
void add_init_command(CLI::App& app);
void add_key_command(CLI::App& app);
void add_local_command(CLI::App& app);
void add_recall_command(CLI::App& app);
void add_recover_log_command(CLI::App& app);
void add_restore_command(CLI::App& app);  // In backup_command.cc.
void add_rotate_certificate_command(CLI::App& app);
void add_node_command(CLI::App& app);
void add_serve_command(CLI::App& app);
void add_status_command(CLI::App& app);

}  // namespace kestrel::cli
