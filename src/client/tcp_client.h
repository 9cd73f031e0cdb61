#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/clock.h"
#include "base/tls_session.h"
#include "client/address_ranking.h"
#include "client/client.h"
#include "client/transport_race.h"

namespace zephyr {

/// TCP and TLS streams on an event loop that one thread runs.
class TcpTransport final : public Transport {
 public:
  TcpTransport(boost::asio::io_context& context, const Clock& clock, TlsContext tls_context);

  std::unique_ptr<ByteStream> open_stream(const std::string& address,
                                          ByteStreamListener& listener) override;
  /// The same; `first_peer`, if set, is tried before the host's other addresses.
  std::unique_ptr<ByteStream> open_stream(const std::string& address, ByteStreamListener& listener,
                                          const std::optional<SocketAddress>& first_peer);

  /// The peers of `address`, best first.
  [[nodiscard]] Result<std::vector<SocketAddress>> resolve_peers(std::string_view address) const;
  [[nodiscard]] AddressRanking& get_ranking() { return ranking_; }

 private:
  boost::asio::io_context& context_;
  const Clock& clock_;
  TlsContext tls_context_;
  AddressRanking ranking_;
  /// Shared by all streams, so it stays in the processor's cache.
  Bytes read_buffer_;
};

/// A `Client` with real TCP and QUIC sockets and its periodic timer. Callbacks run on the thread
/// that runs `context`, which must not run after this object's destruction.
class TcpClient {
 public:
  /// `tls_context` is from `load_tls_client_context`; null trusts the system's certificates.
  explicit TcpClient(boost::asio::io_context& context, ClientConfig config = {},
                     TlsContext tls_context = nullptr);

  [[nodiscard]] Client& get_client() { return client_; }
  [[nodiscard]] TimePoint get_time() const { return clock_.get_time(); }

 private:
  void schedule_tick();

  Clock clock_;
  TcpTransport tcp_transport_;
  RacingTransport transport_;
  Client client_;
  boost::asio::steady_timer timer_;
};

}  // namespace zephyr
