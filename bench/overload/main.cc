// Sends prepared requests open-loop through a pool of connections, and prints the count of each
// outcome as JSON. It does not check answers, so that one core can overload a gateway.
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include <deque>
#include <future>
#include <map>
#include <optional>

#include "tools/load/http_connection.h"

namespace kestrel::load {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

struct Options {
  std::string url;
  std::string path;
  std::string key;
  std::string body_file;
  std::size_t connection_count = 4000;
  double rate = 0;
  double duration_s = 8;
  double max_latency_s = 0.4;
  double timeout_s = 5;
};

std::string classify_reply(const Result<HttpReply>& reply, bool is_late) {
  if (!reply.ok()) return absl::IsDeadlineExceeded(reply.status()) ? "client_timeout" : "reset";
  if (reply->status_code != 200) return fmt::format("http_{}", reply->status_code);
  constexpr std::string_view kReason = R"("reason":")";
  const std::size_t index = reply->body.rfind(kReason);
  if (index == std::string::npos) return is_late ? "late" : "complete";
  const std::size_t begin = index + kReason.size();
  return "partial_" + reply->body.substr(begin, reply->body.find('"', begin) - begin);
}

class LoadRun {
 public:
  LoadRun(const Options& options, GatewayAddress address, std::vector<std::string> requests)
      : options_(options),
        address_(std::move(address)),
        requests_(std::move(requests)),
        clients_(options.connection_count) {}
  ~LoadRun() { loop_.stop(); }

  std::map<std::string, std::size_t> run_load() {
    loop_.post_task([this] {
      for (Client& client : clients_) open_connection(client);
      run_tick();
    });
    return outcome_promise_.get_future().get();
  }

 private:
  struct Client {
    std::shared_ptr<HttpConnection> connection;
    std::optional<Clock::time_point> scheduled_at;  // Of the pending request.
  };

  void open_connection(Client& client) {
    client.connection = HttpConnection::create(loop_, address_);
    client.connection->open_session([this, &client](const Result<HttpReply>& reply) {
      reply.ok() ? idle_clients_.push_back(&client) : open_connection(client);
    });
  }

  void run_tick() {
    const Clock::time_point now = Clock::now();
    if (!started_at_ && idle_clients_.size() == clients_.size()) started_at_ = now;
    if (started_at_ && now - *started_at_ >= Seconds(options_.duration_s)) {
      return outcome_promise_.set_value(outcomes_);
    }
    if (started_at_) send_due_requests(*started_at_, now);
    if (now >= next_timeout_check_at_) cancel_late_requests(now);
    loop_.post_after(500us, [this] { run_tick(); });
  }

  // A request that finds every connection busy is counted as unsent, and the schedule goes on.
  void send_due_requests(Clock::time_point start, Clock::time_point now) {
    const std::size_t due_count = options_.rate > 0 ? Seconds(now - start).count() * options_.rate
                                                    : scheduled_count_ + idle_clients_.size();
    for (; scheduled_count_ < due_count && !idle_clients_.empty(); ++scheduled_count_) {
      const Seconds offset =
          options_.rate > 0 ? Seconds(scheduled_count_ / options_.rate) : now - start;
      send_request(start + std::chrono::duration_cast<Clock::duration>(offset));
    }
    outcomes_["unsent"] += due_count - std::exchange(scheduled_count_, due_count);
  }

  void send_request(Clock::time_point scheduled_at) {
    Client& client = *idle_clients_.front();
    idle_clients_.pop_front();
    client.scheduled_at = scheduled_at;
    client.connection->send_request(
        requests_[sent_count_++ % requests_.size()],
        [=, this, &client](const Result<HttpReply>& reply) {
          client.scheduled_at.reset();
          ++outcomes_[classify_reply(
              reply, Clock::now() - scheduled_at > Seconds(options_.max_latency_s))];
          reply.ok() ? idle_clients_.push_back(&client) : open_connection(client);
        });
  }

  void cancel_late_requests(Clock::time_point now) {
    next_timeout_check_at_ = now + 20ms;
    for (const Client& client : clients_) {
      if (client.scheduled_at && now - *client.scheduled_at > Seconds(options_.timeout_s))
        std::shared_ptr(client.connection)->cancel_operation();
    }
  }

  const Options& options_;
  const GatewayAddress address_;
  const std::vector<std::string> requests_;
  rpc::EventLoop loop_;
  std::vector<Client> clients_;
  std::deque<Client*> idle_clients_;
  std::optional<Clock::time_point> started_at_;
  Clock::time_point next_timeout_check_at_;
  std::size_t scheduled_count_ = 0;
  std::size_t sent_count_ = 0;
  std::map<std::string, std::size_t> outcomes_;
  std::promise<std::map<std::string, std::size_t>> outcome_promise_;
};

Status run_client(const Options& options) {
  ASSIGN_OR_RETURN(GatewayAddress address, parse_gateway_url(options.url, {}));
  ASSIGN_OR_RETURN(const std::string bodies, read_file(options.body_file));
  std::vector<std::string> requests;
  for (const absl::string_view body : absl::StrSplit(bodies, '\n', absl::SkipEmpty())) {
    requests.push_back(fmt::format(
        "POST {} HTTP/1.1\r\nHost: {}\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\r\n{}",
        options.path, address.authority, options.key, body.size(), std::string(body)));
  }
  if (requests.empty())
    return make_error(StatusCode::kInvalidArgument, "--bodies={} is empty", options.body_file);
  std::vector<std::string> fields;
  for (const auto& [name, count] : LoadRun(options, address, std::move(requests)).run_load())
    fields.push_back(fmt::format("\"{}\": {}", name, count));
  fmt::print("{{{}}}\n", fmt::join(fields, ", "));
  return {};
}

}  // namespace
}  // namespace kestrel::load

int main(int argc, char** argv) {
  kestrel::load::Options options;
  CLI::App app("Open-loop client of the overload benchmark");
  app.add_option("--url", options.url)->required();
  app.add_option("--path", options.path)->required();
  app.add_option("--key", options.key)->required();
  app.add_option("--bodies", options.body_file, "One JSON body per line")->required();
  app.add_option("--connections", options.connection_count);
  app.add_option("--rate", options.rate, "Requests per second; 0 keeps every connection busy");
  app.add_option("--duration-s", options.duration_s);
  app.add_option("--max-latency-s", options.max_latency_s, "A slower answer is not complete");
  app.add_option("--timeout-s", options.timeout_s, "The client then disconnects and reconnects");
  CLI11_PARSE(app, argc, argv);
  const kestrel::Status status = kestrel::load::run_client(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", kestrel::get_message(status));
  return status.ok() ? 0 : 1;
}
