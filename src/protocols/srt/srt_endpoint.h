#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/asio/posix/stream_descriptor.hpp>

#include "edge/edge_server.h"
#include "net/udp_socket.h"
#include "protocols/srt/srt_cookie.h"
#include "protocols/srt/srt_publisher.h"
#include "protocols/srt/srt_refusal_budget.h"

namespace zephyr {

/// srt_service.cpp describes each.
struct SrtStatistics {
  Statistic connections;
  Statistic refused_handshakes;
  Statistic lost_packets;
  Statistic invalid_datagrams;
  Statistic dropped_datagrams;
};

/// One worker's UDP socket and SRT connections. The workers' sockets share a port, and the kernel
/// assigns each caller's address to one of them.
class SrtEndpoint {
 public:
  /// For all endpoints of an edge; further callers are refused.
  static constexpr int64_t max_connection_count = 2000;

  /// `config` and `edge_connection_count` outlive the endpoint.
  SrtEndpoint(EdgeServer& server, Worker& worker, const SrtConfig& config,
              std::atomic<int64_t>& edge_connection_count, FileDescriptor socket);
  ~SrtEndpoint();

  [[nodiscard]] const SrtStatistics& get_statistics() const { return statistics_; }

 private:
  struct Caller {
    SocketAddress address;
    /// See `DatagramTrain::local_address`.
    SocketAddress local_address;
    SrtSocketId id{};
  };

  struct Connection {
    Caller caller;
    std::unique_ptr<SrtPublisher> publisher;
    uint64_t counted_lost_packets = 0;
  };

  void wait_for_datagrams();
  /// Returns a time before which every datagram has been handled.
  TimePoint receive_datagrams();
  /// Returns false for a datagram that is malformed or belongs to no connection.
  bool handle_datagram(const DatagramTrain& train, ByteSpan datagram, TimePoint arrival_time);
  bool handle_handshake(const Caller& caller, const SrtHandshake& request, TimePoint arrival_time);
  std::expected<void, SrtRejection> open_connection(const Caller& caller,
                                                    const SrtHandshake& conclusion,
                                                    TimePoint cookie_time);
  [[nodiscard]] SrtSocketId generate_socket_id() const;
  void schedule_timers();
  void run_timers();
  void send_packet(const Caller& caller, const SrtControlPacket& packet);
  void send_handshake(const Caller& caller, Bytes body);

  EdgeServer& server_;
  Worker& worker_;
  const SrtConfig& config_;
  std::atomic<int64_t>& edge_connection_count_;
  SrtStatistics statistics_;
  SrtCookieIssuer cookie_issuer_;
  SrtRefusalBudget refusal_budget_;
  UdpSocket socket_;
  /// Does not own the socket's descriptor.
  boost::asio::posix::stream_descriptor waiter_;
  /// Runs while there are connections.
  boost::asio::steady_timer timer_;
  absl::flat_hash_map<SrtSocketId, Connection> connections_;
  /// The key of `connections_`, by the caller's address and socket id.
  absl::flat_hash_map<std::pair<SocketAddress, SrtSocketId>, SrtSocketId> local_ids_;
};

}  // namespace zephyr
