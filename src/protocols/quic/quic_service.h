#pragma once

#include "edge/edge_server.h"
#include "last_mile/quic_certificate.h"
#include "wire/native.pb.h"

namespace zephyr {

class QuicEndpoint;

/// Serves the native protocol over QUIC, on the UDP ports that have the numbers of its TCP ports.
/// Each worker has its own socket on a port, and the kernel steers datagrams by connection id.
class QuicService final : public EdgeService {
 public:
  explicit QuicService(EdgeServer& server);
  ~QuicService() override;

  /// Valid before the workers start. Throws if `address` cannot be bound.
  void add_listener(const SocketAddress& address, bool is_tls);

  /// These may be called from any thread.
  [[nodiscard]] last_mile::QuicCertificate get_certificate(WallTime now);
  /// Returns nothing if there is no listener.
  [[nodiscard]] std::optional<proto::native::QuicOffer> create_offer(bool is_tls, WallTime now);
  /// Returns the endpoint of the worker that has issued `session_token`, or null.
  [[nodiscard]] QuicEndpoint* find_endpoint(std::string_view session_token) const;
  /// Closes the session of `session_token`, if it exists, on the thread of its worker.
  void close_session(std::string session_token) const;

  void collect_metrics(MetricsSink& sink) const override;

 private:
  /// By worker index.
  std::vector<std::unique_ptr<QuicEndpoint>> endpoints_;
  uint16_t plain_port_ = 0;
  uint16_t tls_port_ = 0;
  std::mutex certificate_mutex_;
  last_mile::QuicCertificate certificate_;
  WallTime certificate_time_;
};

}  // namespace zephyr
