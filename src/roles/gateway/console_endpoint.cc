#include "roles/gateway/endpoints.h"

namespace kestrel::gateway {
namespace {

struct ConsoleFile {
  std::string_view name;
  std::string_view content;
};

constexpr ConsoleFile kConsoleFiles[] = {
#include "roles/gateway/console_files.inc"
};

constexpr const char* kConsoleHeaders =
    "Content-Security-Policy: default-src 'self'; form-action 'none'; frame-ancestors 'none'\r\n"
    "X-Content-Type-Options: nosniff\r\n"
    "Cache-Control: no-cache\r\n";

std::string_view get_content_type(std::string_view name) {
  if (name.ends_with(".html")) return "text/html; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  return name.ends_with(".svg") ? "image/svg+xml" : "text/javascript; charset=utf-8";
}

}  // namespace

void handle_get_console_file(const Call& call) {
  const std::string_view name = call.path_parameter.empty() ? "index.html" : call.path_parameter;
  const ConsoleFile* file = std::ranges::find(kConsoleFiles, name, &ConsoleFile::name);
  if (file == std::end(kConsoleFiles))
    return call.send_error(404, "not_found", "the console has no such file");
  call.send_response({200, std::string(file->content), get_content_type(name), kConsoleHeaders});
}

}  // namespace kestrel::gateway
