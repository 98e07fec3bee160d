#include "tools/local/supervisor.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <csignal>
#include <sstream>

#include "base/types.h"

namespace kestrel::local {
namespace {

constexpr auto kMinStartInterval = std::chrono::seconds(1);
constexpr timespec kPollInterval{.tv_sec = 0, .tv_nsec = 200'000'000};

// One node's child process, which is killed on destruction or when the supervisor dies.
class NodeProcess {
 public:
  NodeProcess(const config::NodeConfig& node, std::vector<std::string> arguments, File output)
      : node_(node), command_(std::move(arguments)), output_(std::move(output)) {
    command_.insert(command_.begin(), std::filesystem::read_symlink("/proc/self/exe"));
  }

  ~NodeProcess() {
    if (!is_running_) return;
    // Nodes are crash-only, and SIGKILL also ends a stopped process.
    ::kill(process_id_, SIGKILL);
    ::waitpid(process_id_, nullptr, 0);
  }

  Status start() {
    std::vector<char*> arguments(command_.size() + 1);
    std::ranges::transform(command_, arguments.begin(), [](auto& text) { return text.data(); });
    started_at_ = Clock::now();
    process_id_ = ::fork();
    if (process_id_ < 0) return absl::ErrnoToStatus(errno, "fork");
    if (process_id_ == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      const sigset_t no_signals{};
      ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
      ::dup2(output_.get_descriptor(), STDOUT_FILENO);
      ::dup2(output_.get_descriptor(), STDERR_FILENO);
      ::execv(arguments[0], arguments.data());
      ::_exit(127);
    }
    is_running_ = true;
    return {};
  }

  void collect_exit_status() {
    int status = 0;
    if (!is_running_ || ::waitpid(process_id_, &status, WNOHANG) != process_id_) return;
    is_running_ = false;
    spdlog::warn("node={} ended with {}={}; see {}", node_.name,
                 WIFSIGNALED(status) ? "signal" : "exit_code",
                 WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status),
                 output_.get_path().string());
  }

  bool can_restart() const {
    return !is_running_ && Clock::now() > started_at_ + kMinStartInterval;
  }

  toml::table describe_process() const {
    toml::array command;
    command.insert(command.cend(), command_.begin(), command_.end());
    return toml::table{{"name", node_.name},       {"role", config::get_role_name(node_.role)},
                       {"address", node_.address}, {"pid", process_id_},
                       {"running", is_running_},   {"data_dir", node_.data_directory.string()},
                       {"command", command}};
  }

 private:
  const config::NodeConfig& node_;
  std::vector<std::string> command_;
  File output_;
  pid_t process_id_ = 0;
  bool is_running_ = false;
  Clock::time_point started_at_;
};

using ProcessList = std::vector<std::unique_ptr<NodeProcess>>;

Status write_process_list(const ProcessList& processes, const Path& directory) {
  toml::array list;
  for (const auto& process : processes) list.push_back(process->describe_process());
  std::ostringstream text;
  text << toml::json_formatter(list) << '\n';
  return write_file_atomically(directory / "processes.json", text.str());
}

}  // namespace

Status supervise_nodes(const config::ClusterConfig& cluster, const Path& config_path,
                       bool should_restart) {
  sigset_t signals{};
  for (const int signal : {SIGCHLD, SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals, signal);
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);

  const Path log_directory = cluster.directory / "logs";
  RETURN_IF_ERROR(create_directories_durably(log_directory));
  const auto start_process =
      [&](const config::NodeConfig& node,
          std::vector<std::string> arguments) -> Result<std::unique_ptr<NodeProcess>> {
    ASSIGN_OR_RETURN(File output, File::open(log_directory / (node.name + ".log"),
                                             O_WRONLY | O_CREAT | O_APPEND));
    auto process = std::make_unique<NodeProcess>(node, std::move(arguments), std::move(output));
    RETURN_IF_ERROR(process->start());
    return process;
  };
  ProcessList processes;
  for (const config::NodeConfig& node : cluster.nodes) {
    ASSIGN_OR_RETURN(processes.emplace_back(),
                     start_process(node, {"serve", "--config", config_path, "--node", node.name}));
  }
  // A local cluster is often stopped for days, so its start implies that the clock is right.
  const config::NodeConfig command{.name = "accept-time"};
  ASSIGN_OR_RETURN(const auto command_process,
                   start_process(command, {command.name, "--config", config_path}));
  RETURN_IF_ERROR(write_process_list(processes, cluster.directory));

  while (true) {
    const int signal = ::sigtimedwait(&signals, nullptr, &kPollInterval);
    if (signal > 0 && signal != SIGCHLD) return {};
    bool has_changed = signal == SIGCHLD;
    Status status;
    for (const auto& process : processes) {
      process->collect_exit_status();
      if (!should_restart || !process->can_restart()) continue;
      status.Update(process->start());
      has_changed = true;
    }
    if (has_changed) status.Update(write_process_list(processes, cluster.directory));
    // A full disk must not stop the running nodes.
    if (!status.ok()) spdlog::error("{}", get_message(status));
  }
}

}  // namespace kestrel::local
