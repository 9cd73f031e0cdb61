#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/clock.h"
#include "client/address_ranking.h"
#include "client/client.h"
#include "client/host_resolver.h"
#include "client/transport_race.h"
#include "net/tls_session.h"

namespace zephyr {

/// TCP and TLS streams on an event loop that one thread runs.
class TcpTransport final : public Transport {
 public:
  using PeerHandler = std::function<void(const std::vector<SocketAddress>& peers)>;

  TcpTransport(boost::asio::io_context& context, const Clock& clock, TlsContext tls_context);

  std::unique_ptr<ByteStream> open_stream(const std::string& address,
                                          ByteStreamListener& listener) override;
  /// The same; `handle_peers` gets the host's addresses, best first, once they are resolved. That
  /// is before this function returns or before the first event, and only while the stream exists.
  std::unique_ptr<ByteStream> open_stream(const std::string& address, ByteStreamListener& listener,
                                          PeerHandler handle_peers);
  /// The same without a lookup: `first_peer` is tried before the host's other known addresses.
  std::unique_ptr<ByteStream> open_stream(const std::string& address, ByteStreamListener& listener,
                                          const SocketAddress& first_peer);

  /// Calls `handle_peers` with the addresses of the host, best first; see `HostResolver`.
  [[nodiscard]] HostResolver::Request resolve_peers(const std::string& address,
                                                    HostResolver::ResultHandler handle_peers);

  [[nodiscard]] AddressRanking& get_ranking() { return ranking_; }

 private:
  /// Null for a plain `address`.
  TlsContext select_tls_context(std::string_view address);

  boost::asio::io_context& context_;
  const Clock& clock_;
  TlsContext tls_context_;
  HostResolver resolver_;
  AddressRanking ranking_;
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
