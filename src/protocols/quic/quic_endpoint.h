#pragma once

#include <absl/container/flat_hash_set.h>

#include <list>

#include "base/timer_queue.h"
#include "base/token_bucket.h"
#include "edge/worker.h"
#include "last_mile/quic_acceptor.h"
#include "net/udp_socket.h"

namespace zephyr {

class QuicService;
class QuicSession;

/// quic_service.cpp describes each.
struct QuicStatistics {
  Statistic sessions;
  Statistic sent_packets;
  Statistic lost_packets;
  Statistic retransmitted_packets;
  Statistic parity_packets;
  Statistic dropped_frames;
  Statistic migrations;
  Statistic tunnels;
  Statistic retries;
  Statistic declined_handshakes;
  Statistic invalid_datagrams;
  Statistic discarded_datagrams;
  Statistic resumptions;
  Statistic rejected_resumptions;
};

/// One worker's socket on a QUIC port.
struct QuicPort {
  QuicPort(boost::asio::io_context& context, FileDescriptor descriptor, bool has_tls_clients);
  ~QuicPort() { waiter.release(); }

  /// See `UdpSocket::allocate_datagram`.
  MutableByteSpan allocate_datagram(const last_mile::QuicPath& path, size_t size) {
    static const SocketAddress bound_address;
    return socket.allocate_datagram(path.remote, size, is_wildcard ? path.local : bound_address);
  }
  void queue_datagram(const last_mile::QuicPath& path, ByteSpan bytes) {
    std::copy_n(bytes.data(), bytes.size(), allocate_datagram(path, bytes.size()).data());
  }

  UdpSocket socket;
  /// Does not own the socket's descriptor.
  boost::asio::posix::stream_descriptor waiter;
  SocketAddress address;
  /// The arrival of the last datagram read, while others wait; otherwise `never`.
  TimePoint backlog_time = never;
  bool is_wildcard;
  /// The port has the number of the TLS listener.
  bool is_tls;
};

using IdleSessionHook = boost::intrusive::list_base_hook<boost::intrusive::tag<QuicSession>>;

/// One worker's QUIC sessions, with their sockets, timers and admission.
class QuicEndpoint {
 public:
  /// From this many incomplete handshakes on, a client must first prove its address.
  static constexpr size_t max_unvalidated_handshake_count = 128;

  QuicEndpoint(Worker& worker, QuicService& service);
  ~QuicEndpoint();

  void add_socket(FileDescriptor descriptor, bool is_tls);

  /// Handles datagrams for a bounded time. Not for calls from a session.
  void read_sockets();

  /// The id steers the client's datagrams to this worker and to `session`.
  last_mile::QuicConnectionId add_connection_id(QuicSession& session);
  /// Returns false if `id` is in use.
  bool try_add_connection_id(last_mile::QuicConnectionId id, QuicSession& session) {
    return sessions_by_id_.emplace(id, &session).second;
  }
  void remove_connection_id(last_mile::QuicConnectionId id) { sessions_by_id_.erase(id); }
  /// The token names this worker.
  [[nodiscard]] std::string generate_session_token() const;
  /// Call it once the handshake of `session` is complete. Returns false if the worker is at its
  /// connection limit.
  bool try_admit_session(QuicSession& session);
  [[nodiscard]] QuicSession* find_session(const std::string& token) const;
  /// Destroys `session`, which is closed, in a later event loop iteration.
  void remove_session(QuicSession& session);

  /// Calls `QuicSession::send_output` at `new_time`, instead of at `time`, which is updated.
  void move_timer(QuicSession& session, TimePoint& time, TimePoint new_time);

  [[nodiscard]] Worker& get_worker() const { return worker_; }
  [[nodiscard]] QuicStatistics& get_statistics() { return statistics_; }
  /// The admitted sessions without a viewer or a publisher.
  [[nodiscard]] auto& get_idle_sessions() { return idle_sessions_; }

 private:
  void wait_for_datagrams(QuicPort& port);
  void receive_datagrams(QuicPort& port);
  /// Returns the session that has taken the datagram, if any.
  QuicSession* route_datagram(QuicPort& port, const last_mile::QuicPath& path, ByteSpan bytes,
                              TimePoint arrival_time, const QuicSession* previous_session);
  QuicSession* accept_connection(QuicPort& port, const last_mile::QuicPath& path, ByteSpan bytes,
                                 last_mile::QuicConnectionId id);
  QuicSession* resume_connection(QuicPort& port, const last_mile::QuicPath& path, ByteSpan bytes,
                                 last_mile::QuicConnectionId id, TimePoint arrival_time);
  QuicSession* add_session(std::unique_ptr<QuicSession> session, last_mile::QuicConnectionId id);
  [[nodiscard]] last_mile::QuicConnectionId generate_connection_id() const;
  [[nodiscard]] bool has_room_for_session();
  [[nodiscard]] bool is_at_connection_limit() const;
  void flush_sockets();
  void handle_timers();
  void arm_timer();

  Worker& worker_;
  QuicService& service_;
  QuicStatistics statistics_;
  last_mile::QuicAcceptor acceptor_;
  TokenBucket handshake_budget_;
  TokenBucket resumption_budget_;
  std::list<QuicPort> ports_;
  TimerQueue<QuicSession*> timers_;
  boost::asio::steady_timer timer_;
  /// When `timer_` expires.
  TimePoint armed_time_ = never;
  absl::flat_hash_map<last_mile::QuicConnectionId, QuicSession*> sessions_by_id_;
  /// The admitted sessions.
  absl::flat_hash_map<std::string, QuicSession*> sessions_by_token_;
  /// The resumed sessions that are not yet admitted.
  absl::flat_hash_set<QuicSession*> resuming_sessions_;
  FairShareIndex<QuicSession, IdleSessionHook> idle_sessions_;
  absl::flat_hash_map<QuicSession*, std::unique_ptr<QuicSession>> sessions_;
  std::vector<std::unique_ptr<QuicSession>> closed_sessions_;
};

}  // namespace zephyr
