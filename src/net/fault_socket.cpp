#include "net/fault_socket.h"

#include <poll.h>

#include "base/digest.h"
#include "base/error.h"
#include "base/file_io.h"

namespace zephyr {
namespace {

using boost::asio::local::datagram_protocol;

constexpr size_t max_message_bytes = size_t{64} << 10;
constexpr Duration reply_timeout = 60s;
/// The first byte of a reply.
constexpr char success_mark = '+';
constexpr char failure_mark = '-';

/// A socket path holds 107 bytes; this one is short however deep the directory is.
std::string get_socket_path(const FileDescriptor& directory) {
  return fmt::format("/proc/self/fd/{}/fault.sock", directory.get_value());
}

bool wait_until_readable(datagram_protocol::socket& socket, Duration timeout) {
  pollfd request{.fd = socket.native_handle(), .events = POLLIN};
  return poll(&request, 1, static_cast<int>(to_milliseconds(timeout))) > 0;
}

}  // namespace

FaultServer::FaultServer(const std::filesystem::path& state_directory)
    : socket_(context_, datagram_protocol()) {
  std::optional<FileDescriptor> directory = try_lock_directory(state_directory);
  if (!directory) {
    throw_error("another `zephyr up` uses state directory {}; stop it or choose another directory",
                state_directory.string());
  }
  directory_ = std::move(*directory);
  const std::string path = get_socket_path(directory_);
  std::filesystem::remove(path);
  socket_.bind(path);
  std::filesystem::permissions(path, std::filesystem::perms{0600});
  socket_.non_blocking(true);
}

FaultServer::~FaultServer() {
  unlink(get_socket_path(directory_).c_str());
}

void FaultServer::serve_request(Duration timeout, const Handler& handler) {
  if (!wait_until_readable(socket_, timeout)) {
    return;
  }
  std::string request(max_message_bytes, '\0');
  datagram_protocol::endpoint sender;
  request.resize(socket_.receive_from(boost::asio::buffer(request), sender));
  std::string reply;
  try {
    reply = success_mark + handler(request);
  } catch (const std::exception& error) {
    reply = failure_mark + std::string(error.what());
  }
  // The sender may have exited.
  boost::system::error_code ignored_error;
  socket_.send_to(boost::asio::buffer(reply), sender, 0, ignored_error);
}

std::string send_fault(const std::filesystem::path& state_directory, std::string_view json_text) {
  if (json_text.size() > max_message_bytes) {
    throw_error("the event has {} bytes; the limit is {}", json_text.size(), max_message_bytes);
  }
  boost::asio::io_context context;
  const FileDescriptor directory = open_directory(state_directory);
  datagram_protocol::socket socket(
      context, fmt::format("{}zephyr-fault-{:x}", '\0', generate_random_uint64()));
  boost::system::error_code error;
  if (socket.connect(get_socket_path(directory), error)) {
    throw_error("no cluster answers in {}: {}; start one with `zephyr up`",
                state_directory.string(), error.message());
  }
  socket.send(boost::asio::buffer(json_text));
  if (!wait_until_readable(socket, reply_timeout)) {
    throw_error("the cluster in {} did not answer within {} s", state_directory.string(),
                to_seconds(reply_timeout));
  }
  std::string reply(max_message_bytes, '\0');
  reply.resize(socket.receive(boost::asio::buffer(reply)));
  if (!reply.starts_with(success_mark)) {
    throw_error("{}", reply.substr(1));
  }
  return reply.substr(1);
}

}  // namespace zephyr
