#pragma once

#include <boost/asio/io_context.hpp>

#include "base/clock.h"
#include "client/quic_socket.h"
#include "client/transport.h"
#include "net/socket_address.h"

namespace zephyr {

/// The native protocol in a `MediaSession` over UDP. While UDP does not work, the session
/// continues through a tunnel.
class QuicStream : public ByteStream {
 public:
  /// Valid from `handle_connect` on, which precedes any output.
  /// See `QuicSocket`.
  [[nodiscard]] virtual const std::optional<Digest>& get_certificate_hash() const = 0;
  /// True once any datagram has arrived.
  [[nodiscard]] virtual bool has_received_input() const = 0;
};

/// Connects to `edge`. `tcp_transport` opens tunnels to `address`; it and `clock` outlive the
/// stream. Throws if no socket can be opened.
std::unique_ptr<QuicStream> open_quic_stream(boost::asio::io_context& context, const Clock& clock,
                                             const SocketAddress& edge,
                                             const QuicSocket::ConnectionFactory& create_connection,
                                             Transport& tcp_transport, const std::string& address,
                                             ByteStreamListener& listener);

}  // namespace zephyr
