#include "tools/admin/certificates.h"
#include "tools/cli/command.h"

namespace kestrel::cli {

void add_rotate_certificate_command(CLI::App& app) {
  auto config_path = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand(
      "rotate-certificate", "Replace the operator's certificate, and revoke the previous one");
  command->add_option("--config", *config_path, "Cluster configuration file")->required();
  set_action(*command, [config_path]() -> Status {
    RETURN_IF_ERROR(admin::rotate_operator_certificate(*config_path));
    fmt::print(
        "Replaced tls/admin.crt and tls/admin.key. Copies of the previous files no longer work.\n");
    return {};
  });
}

}  // namespace kestrel::cli
