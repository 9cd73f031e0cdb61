#pragma once

#include <sys/socket.h>

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "edge/fair_share_index.h"
#include "edge/read_coalescer.h"
#include "edge/request_scheduler.h"
#include "edge/socket_poller.h"
#include "edge/socket_writer.h"
#include "edge/tcp_downlink_meter.h"
#include "edge/write_scheduler.h"
#include "net/tls_session.h"

namespace zephyr {

class Connection;
class Worker;

/// The protocol adapter of one connection, which owns it. It is destroyed after the connection
/// closes, never during one of its own functions, and that releases its subscriptions and
/// publications. All calls come from the connection's worker thread.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;

  /// `data` is valid during the call. `arrival_time` is when it reached the kernel: the ingest
  /// time of each frame that it completes. After a pause of the relay it is the start of the pause.
  virtual void handle_data(ByteSpan data, TimePoint arrival_time) = 0;
  /// See `Connection::set_timer`.
  virtual void handle_timer(TimePoint /*now*/) {}
  virtual void handle_status_change(const EdgeStatus& /*status*/) {}
  /// The input that this handler keeps in memory. A handler whose limit for a client without a
  /// publisher is within `Connection::unaccounted_input_bytes` need not count.
  [[nodiscard]] virtual size_t count_held_input_bytes() const { return 0; }
};

/// Called from every worker thread.
using HandlerFactory = std::function<std::unique_ptr<ConnectionHandler>(Connection&)>;

/// Returns the key of the peer of the socket `descriptor`.
ClientKey read_client_key(int descriptor);

using IdleConnectionHook = boost::intrusive::list_base_hook<boost::intrusive::tag<Connection>>;

/// A client's TCP or TLS connection. Frames wait in their streams, not here, until the socket can
/// send them, so a slow viewer holds no queue and the deadline is checked at the write.
class Connection final : public WriteTarget,
                         public IdleConnectionHook,
                         private SocketListener,
                         private CoalescedReader,
                         private RequestReader,
                         public std::enable_shared_from_this<Connection> {
 public:
  /// A connection with more unwritten bytes or messages from `send_bytes` is closed.
  static constexpr size_t max_backlog_bytes = size_t{128} << 20;
  static constexpr size_t max_backlog_count = size_t{1} << 18;
  /// Covers any ordinary request. What connections without a publisher hold beyond it counts toward
  /// `EdgeConfig::max_held_input_bytes`.
  static constexpr size_t unaccounted_input_bytes = size_t{16} << 10;

  /// Takes ownership of `descriptor`, a non-blocking socket. `tls_context` is null for plain TCP.
  Connection(Worker& worker, int descriptor, const TlsContext& tls_context);
  ~Connection() override;

  /// Creates the handler, and sets the timer to the handshake timeout.
  void start_reading(const HandlerFactory& create_handler);

  /// Queues a message that is never dropped. It is written at the end of this event loop
  /// iteration, ahead of frames that are not encoded yet, and never inside a frame.
  void send_bytes(SharedBytes bytes);
  void send_bytes(Bytes bytes) { send_bytes(SharedBytes(std::move(bytes))); }

  /// Replaces the one-shot timer. Until the first call to this function or to `cancel_timer`, the
  /// timer is the handshake timeout, which closes the connection.
  void set_timer(Duration delay);
  void cancel_timer();

  void add_admission() override;
  void remove_admission() override;

  void allow_media_input() override;
  /// Lets a busy worker read this connection less often, and so several frames at a time. The
  /// arrival time is then that of the previous read. For publishers that need no prompt replies.
  /// Implies `allow_media_input`.
  void allow_read_coalescing();
  /// Reads nothing before `resume_time`, so that TCP holds back a publisher. Ignores a past time.
  void pause_reading(TimePoint resume_time);

  /// For a viewer that checks no deadline. From now on, an outage of the downlink resets the
  /// connection, since TCP would otherwise retransmit the expired frames when the outage ends. Its
  /// capacity estimate also errs on the low side.
  void enable_outage_reset();

  /// Stops all calls to the handler and discards unwritten bytes.
  void close_socket();
  /// Stops all calls to the handler, and closes once the peer has the bytes from `send_bytes`.
  void close_after_sending();

  void close_target(const std::string& /*reason*/) override { close_socket(); }
  [[nodiscard]] ClientKey get_client_key() override;

  void notify_status_change(const EdgeStatus& status);
  void flush_output(TimePoint now) override;
  /// Writes the bytes from `send_bytes`. Frames keep their schedule, and so their share of a batch.
  void flush_messages();

  [[nodiscard]] Worker& get_worker() const { return worker_; }
  [[nodiscard]] bool is_tls() const { return tls_ != nullptr; }
  /// True if the input so far ends inside a TLS record, whose start the handler has not seen.
  [[nodiscard]] bool has_partial_record() const { return tls_ && tls_->has_partial_record(); }
  [[nodiscard]] bool is_open() const { return state_ == State::open; }
  /// Bytes from `send_bytes`, and remainders of frames, that the kernel has not accepted yet.
  [[nodiscard]] size_t get_backlog_bytes() const {
    return message_bytes_ + writer_.get_remainder_bytes();
  }
  [[nodiscard]] uint64_t count_acknowledged_bytes() const {
    return state_ == State::closed ? 0 : writer_.count_acknowledged_bytes();
  }
  /// When the last input reached the kernel, however late the worker read it.
  [[nodiscard]] TimePoint get_receive_time() const { return receive_time_; }
  /// For logs.
  [[nodiscard]] std::string get_peer_address();

 private:
  /// While `muted`, the socket only waits for the end of an outage, and while `resetting` for the
  /// outcome of `reset_tcp_connection`.
  enum class State : uint8_t { open, closing, muted, resetting, closed };

  void handle_readable() override;
  void handle_writable() override;
  void set_coalesced(bool is_coalesced) override;
  void read_coalesced_input() override;
  bool read_requests() override;
  void set_throttled(bool is_throttled) override;
  /// Returns true if the read took `max_byte_count`.
  bool read_input(size_t max_byte_count = ConnectionBuffers::read_bytes);
  /// Runs `task`, which calls the handler, and closes the socket if it throws.
  void call_handler(const auto& task);
  void select_events();
  /// Keeps this connection in the worker's `idle_connections_` or `viewer_connections_`, or in
  /// neither if it is closed or has a publisher.
  void update_idle_index();
  /// Updates the worker's `input_holders_`, and evicts the largest of them beyond the limit.
  void account_held_input();
  void handle_ciphertext(ByteSpan ciphertext, TimePoint arrival_time);
  TimePoint compute_arrival_time(const msghdr& message, TimePoint now);
  void start_timer(Duration delay, bool closes_connection);
  /// Ends the connection if its downlink has an outage, and otherwise schedules the next check.
  void check_for_outage();
  /// Resets the muted connection once its peer, silent since `silence_start`, has sent a segment,
  /// or after `max_mute_duration`.
  void await_outage_end(TimePoint silence_start);
  void reset_socket();
  [[nodiscard]] bool can_write() const { return state_ == State::open || state_ == State::closing; }

  void handle_blocked_write();
  /// These return false if the socket is full or has failed.
  bool write_messages();
  bool write_frames(TimePoint now);
  bool write_batch(const OutputBatch& batch);
  bool write_end_of_stream();
  [[nodiscard]] bool has_written_everything() const;
  void set_waiting_for_writability(bool is_waiting);

  // The members that a write of frames uses come first, to share cache lines.
  Worker& worker_;
  FileDescriptor socket_;
  State state_ = State::open;
  bool is_waiting_for_writability_ = false;
  /// No request is read until the client has read the replies to earlier ones.
  bool has_unread_replies_ = false;
  std::unique_ptr<TlsSession> tls_;
  size_t message_bytes_ = 0;
  SocketWriter writer_;
  TcpDownlinkMeter downlink_meter_;
  /// The bytes from `send_bytes` that `writer_` has not got yet.
  std::vector<SharedBytes> messages_;

  boost::asio::steady_timer timer_;
  uint64_t timer_generation_ = 0;
  /// Null until `enable_outage_reset`.
  std::unique_ptr<boost::asio::steady_timer> outage_timer_;
  /// Not null during `pause_reading`.
  std::unique_ptr<boost::asio::steady_timer> pause_timer_;
  TimePoint resume_time_ = TimePoint::min();
  /// This connection's part of the worker's `held_input_bytes_`.
  size_t held_input_bytes_ = 0;
  std::unique_ptr<ConnectionHandler> handler_;
  /// When a read last emptied the socket.
  TimePoint drained_time_ = TimePoint::min();
  TimePoint last_arrival_time_ = TimePoint::min();
  TimePoint receive_time_;
  TimePoint congestion_control_restart_time_;
  std::optional<ClientKey> client_key_;
  FairShareIndex<Connection, IdleConnectionHook>* eviction_index_ = nullptr;
  uint32_t admission_count_ = 0;
  bool accepts_media_ = false;
  bool is_throttled_ = false;
  bool is_read_coalesced_ = false;
  bool is_message_flush_pending_ = false;
};

}  // namespace zephyr
