#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <filesystem>

#include "base/time.h"
#include "testbed/cluster_layout.h"

/// Copies the history files of a run to its first machine over TCP, so that only the report has to
/// leave the machines. `start_time_s` identifies the run.
namespace zephyr {

class HistoryReceiver {
 public:
  /// Listens at once, so a machine that finishes early waits in the backlog.
  HistoryReceiver(const SocketAddress& address, double start_time_s);

  /// Writes the file of each machine from 1 to `host_count - 1` to `<path_prefix>.<index>`, and
  /// returns the paths. Machines that do not connect within `timeout` of the last are left out.
  std::vector<std::filesystem::path> receive_histories(const std::filesystem::path& path_prefix,
                                                       size_t host_count, Duration timeout);

 private:
  uint64_t run_id_;
  boost::asio::io_context context_;
  boost::asio::ip::tcp::acceptor acceptor_;
};

/// Returns once the receiver has stored the file. Throws an error that names `path` otherwise.
void send_history(const std::filesystem::path& path, const SocketAddress& receiver,
                  double start_time_s, size_t host_index);

}  // namespace zephyr
