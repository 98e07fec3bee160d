#include "tools/load/worker_link.h"

#include <google/protobuf/util/delimited_message_util.h>
#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include <thread>

#include "io/rpc/address.h"

namespace kestrel::load {
namespace {

using boost::asio::ip::tcp;

constexpr auto kConnectTimeout = std::chrono::minutes(5);
constexpr auto kConnectInterval = std::chrono::milliseconds(200);

Result<tcp::resolver::results_type> resolve_address(boost::asio::io_context& context,
                                                    const std::string& text) {
  ASSIGN_OR_RETURN(const rpc::Address address, rpc::parse_address(text));
  boost::system::error_code error;
  auto endpoints =
      tcp::resolver(context).resolve(address.host, std::to_string(address.port), error);
  if (!error) return endpoints;
  return make_error(StatusCode::kUnavailable, "cannot resolve {}: {}", text, error.message());
}

int release_descriptor(tcp::socket& socket) {
  socket.set_option(tcp::no_delay(true));
  return socket.release();
}

}  // namespace

WorkerLink::WorkerLink(int descriptor)
    : descriptor_(descriptor),
      input_(std::make_unique<google::protobuf::io::FileInputStream>(descriptor)) {
  input_->SetCloseOnDelete(true);
}

Result<std::vector<WorkerLink>> WorkerLink::accept_workers(const std::string& address,
                                                           std::size_t count) try {
  boost::asio::io_context context;
  ASSIGN_OR_RETURN(const auto endpoints, resolve_address(context, address));
  tcp::acceptor acceptor(context, endpoints.begin()->endpoint());
  std::vector<WorkerLink> links;
  while (links.size() < count) {
    tcp::socket socket = acceptor.accept();
    links.push_back(WorkerLink(release_descriptor(socket)));
  }
  return links;
} catch (const boost::system::system_error& error) {
  return make_error(StatusCode::kUnavailable, "cannot listen on {}: {}", address,
                    error.code().message());
}

Result<WorkerLink> WorkerLink::connect(const std::string& address) {
  boost::asio::io_context context;
  ASSIGN_OR_RETURN(const auto endpoints, resolve_address(context, address));
  boost::system::error_code error;
  for (const Deadline deadline = make_deadline(kConnectTimeout); Clock::now() < deadline;
       std::this_thread::sleep_for(kConnectInterval)) {
    tcp::socket socket(context);
    boost::asio::connect(socket, endpoints, error);
    if (!error) return WorkerLink(release_descriptor(socket));
  }
  return make_error(StatusCode::kUnavailable, "cannot connect to {}: {}", address, error.message());
}

Status WorkerLink::send_message(const google::protobuf::MessageLite& message) {
  if (google::protobuf::util::SerializeDelimitedToFileDescriptor(message, descriptor_)) return {};
  return absl::UnavailableError("a process of the benchmark has disconnected");
}

Status WorkerLink::receive_message(google::protobuf::MessageLite& message) {
  message.Clear();
  if (google::protobuf::util::ParseDelimitedFromZeroCopyStream(&message, input_.get(), nullptr)) {
    return {};
  }
  return absl::UnavailableError("a process of the benchmark has disconnected");
}

pb::BenchWrite encode_write(const CatalogWrite& write) {
  pb::BenchWrite encoded;
  encoded.set_kind(static_cast<std::uint32_t>(write.kind));
  encoded.set_subject(write.subject);
  encoded.set_argument(write.argument);
  encoded.set_clears_flag(write.clears_flag);
  return encoded;
}

CatalogWrite decode_write(const pb::BenchWrite& write) {
  return {static_cast<WriteKind>(write.kind()), write.subject(), write.argument(),
          write.clears_flag()};
}

}  // namespace kestrel::load
