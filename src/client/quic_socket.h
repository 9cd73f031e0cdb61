#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>

#include "base/clock.h"
#include "last_mile/direct_channel.h"
#include "net/udp_socket.h"

namespace zephyr {

/// A client's connection on its own UDP socket. The socket is not connected, so the kernel
/// chooses a new source address when the device changes networks.
class QuicSocket final : private last_mile::QuicListener {
 public:
  using DatagramHandler = std::function<void(ByteSpan payload, TimePoint arrival_time)>;
  using ConnectionFactory = std::function<std::unique_ptr<last_mile::SecureConnection>(
      last_mile::QuicListener& listener, const last_mile::QuicPath& path)>;

  /// Throws if no socket can be opened. `clock` outlives the socket.
  QuicSocket(boost::asio::io_context& context, const Clock& clock, const SocketAddress& edge,
             const ConnectionFactory& create_connection, DatagramHandler handle_datagram);
  ~QuicSocket() override { waiter_.release(); }

  /// Calls `callback` once, with an error code, when `read_datagrams` has work.
  void wait_for_input(auto callback) {
    waiter_.async_wait(boost::asio::posix::descriptor_base::wait_read, std::move(callback));
  }
  void cancel_wait() { waiter_.cancel(); }
  void read_datagrams();
  [[nodiscard]] bool has_pending_input() const;

  /// Requires an established connection.
  void send_packet(ByteSpan packet);
  /// Sends what the connection has produced, and returns when to call again.
  TimePoint flush_output(TimePoint now);

  [[nodiscard]] last_mile::SecureConnection& get_connection() { return *connection_; }
  /// The QUIC connection has presented this certificate. Empty for a resumed connection.
  [[nodiscard]] const std::optional<Digest>& get_certificate_hash() const {
    return certificate_hash_;
  }
  /// True once after each ICMP message that says that nothing listens on the edge's port.
  [[nodiscard]] bool take_refusal() { return std::exchange(is_refused_, false); }
  [[nodiscard]] bool has_received_input() const { return arrival_time_ != never; }

 private:
  void send_udp_datagram(const last_mile::QuicPath& path, ByteSpan bytes) override;
  void handle_datagram(ByteSpan payload) override { handle_datagram_(payload, arrival_time_); }
  void read_errors();
  void receive_datagram(ByteSpan bytes);

  const Clock& clock_;
  DatagramHandler handle_datagram_;
  UdpSocket socket_;
  /// Does not own the socket's descriptor.
  boost::asio::posix::stream_descriptor waiter_;
  last_mile::QuicPath path_;
  std::unique_ptr<last_mile::SecureConnection> connection_;
  /// The predecessor of `connection_`, until the edge has shown that its handshake is complete.
  std::unique_ptr<last_mile::SecureConnection> handshake_;
  std::optional<Digest> certificate_hash_;
  std::optional<last_mile::DirectChannel> direct_;
  /// Of the latest datagram.
  TimePoint arrival_time_ = never;
  bool has_queued_output_ = false;
  bool is_refused_ = false;
};

}  // namespace zephyr
