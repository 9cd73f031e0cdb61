#include "testbed/hosts/history_transfer.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <fstream>

#include "testbed/shutdown_signal.h"

// A sender writes the line `<run id> <host index> <byte count>` and the file. The receiver answers
// with `stored_reply`.
namespace zephyr {
namespace {

using boost::asio::ip::tcp;

constexpr std::string_view stored_reply = "stored";
constexpr uint64_t max_history_bytes = uint64_t{4} << 30;
/// The receiver reads one connection at a time, so a sender waits for all earlier ones.
constexpr Duration history_send_timeout = 10min;

bool copy_stream_bytes(std::istream& input, std::ostream& output, uint64_t byte_count) {
  std::vector<char> buffer(1 << 20);
  while (byte_count > 0 && input && output) {
    input.read(buffer.data(), std::min<std::streamsize>(std::ssize(buffer), byte_count));
    output.write(buffer.data(), input.gcount());
    byte_count -= input.gcount();
  }
  return byte_count == 0 && output.flush();
}

}  // namespace

HistoryReceiver::HistoryReceiver(const SocketAddress& address, double start_time_s) try
    : run_id_(std::bit_cast<uint64_t>(start_time_s)),
      acceptor_(context_, address.to_endpoint<tcp::endpoint>()) {
} catch (const boost::system::system_error& error) {
  throw_error("cannot listen on {} for histories: {}", address.to_string(), error.code().message());
}

std::vector<std::filesystem::path> HistoryReceiver::receive_histories(
    const std::filesystem::path& path_prefix, size_t host_count, Duration timeout) {
  std::set<std::filesystem::path> paths;
  pollfd request{.fd = acceptor_.native_handle(), .events = POLLIN};
  while (paths.size() + 1 < host_count && !is_shutdown_requested() &&
         poll(&request, 1, static_cast<int>(to_milliseconds(timeout))) > 0) {
    tcp::iostream connection(acceptor_.accept());
    connection.expires_after(timeout);
    uint64_t run_id = 0;
    size_t index = 0;
    uint64_t byte_count = 0;
    (connection >> run_id >> index >> byte_count).ignore();
    if (!connection || run_id != run_id_ || index == 0 || index >= host_count ||
        byte_count > max_history_bytes) {
      spdlog::warn("ignored a connection that announced no history of this run");
      continue;
    }
    const std::filesystem::path path = fmt::format("{}.{}", path_prefix.string(), index);
    std::ofstream file(path, std::ios::binary);
    if (copy_stream_bytes(connection, file, byte_count)) {
      paths.insert(path);
      connection << stored_reply << '\n' << std::flush;
    } else {
      spdlog::warn("cannot copy the {} bytes of host {} to {}", byte_count, index, path.string());
    }
  }
  return {paths.begin(), paths.end()};
}

void send_history(const std::filesystem::path& path, const SocketAddress& receiver,
                  double start_time_s, size_t host_index) {
  const uint64_t byte_count = std::filesystem::file_size(path);
  std::ifstream file(path, std::ios::binary);
  tcp::iostream connection;
  connection.expires_after(history_send_timeout);
  connection.connect(receiver.to_endpoint<tcp::endpoint>());
  connection << std::bit_cast<uint64_t>(start_time_s) << ' ' << host_index << ' ' << byte_count
             << '\n';
  std::string reply;
  if (!copy_stream_bytes(file, connection, byte_count) || !(connection >> reply) ||
      reply != stored_reply) {
    throw_error("cannot send {} to {}: {}; copy it there and run `zephyr check`", path.string(),
                receiver.to_string(), connection.error().message());
  }
}

}  // namespace zephyr
