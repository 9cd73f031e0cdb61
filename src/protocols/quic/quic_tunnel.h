#pragma once

#include "edge/connection.h"
#include "protocols/native/native_carrier.h"

namespace zephyr {

class QuicEndpoint;

/// The edge's end of a TCP connection that carries the packets of a QUIC session. The two may
/// belong to different workers, so each calls the other through its event loop.
class QuicTunnel : public std::enable_shared_from_this<QuicTunnel> {
 public:
  /// What the session holds. Its functions may be called from any thread.
  class Handle {
   public:
    explicit Handle(const std::shared_ptr<QuicTunnel>& tunnel)
        : tunnel_(tunnel), worker_(&tunnel->connection_.get_worker()) {}

    /// `messages` are native messages, one for each packet.
    void send_messages(std::vector<Bytes> messages) const;
    /// For the session of an accepted publisher; see `WriteTarget::allow_media_input`.
    void allow_media_input() const;
    void close_tunnel() const;

    bool operator==(const Handle& other) const {
      return !tunnel_.owner_before(other.tunnel_) && !other.tunnel_.owner_before(tunnel_);
    }

   private:
    std::weak_ptr<QuicTunnel> tunnel_;
    Worker* worker_;
  };

  /// `connection` and `carrier` outlive the tunnel. `endpoint` has issued `session_token`.
  QuicTunnel(Connection& connection, NativeCarrier& carrier, QuicEndpoint& endpoint,
             std::string session_token)
      : connection_(connection),
        carrier_(carrier),
        endpoint_(endpoint),
        session_token_(std::move(session_token)) {}
  ~QuicTunnel();

  /// Closes the connection if the session does not exist.
  void attach_to_session();
  /// Drops `packet` if the session's worker is too far behind.
  void forward_packet(ByteSpan packet, TimePoint arrival_time);

 private:
  Connection& connection_;
  NativeCarrier& carrier_;
  QuicEndpoint& endpoint_;
  std::string session_token_;
  std::optional<Handle> handle_;
  /// Each packet on its way to the session holds a copy.
  std::shared_ptr<bool> packet_counter_ = std::make_shared<bool>();
};

}  // namespace zephyr
