#pragma once

#include <openssl/ssl.h>

#include <functional>
#include <memory>

#include "base/digest.h"
#include "base/error.h"
#include "protocols/webrtc/srtp_session.h"

namespace zephyr {

/// A self-signed certificate and the settings of every handshake. Threads may share it.
class DtlsContext {
 public:
  DtlsContext();

  [[nodiscard]] const Digest& get_fingerprint() const { return fingerprint_; }

 private:
  friend class DtlsTransport;

  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_;
  Digest fingerprint_{};
};

/// One DTLS 1.2 association, which only exchanges SRTP keys (RFC 5764).
class DtlsTransport {
 public:
  using Sender = std::function<void(ByteSpan datagram)>;

  DtlsTransport(const DtlsContext& context, bool is_client, const Digest& peer_fingerprint,
                Sender send_datagram);
  DtlsTransport(const DtlsTransport&) = delete;
  DtlsTransport& operator=(const DtlsTransport&) = delete;

  /// An empty `datagram` starts a client's handshake.
  Result<void> handle_datagram(ByteSpan datagram);
  /// Retransmits the last flight if it is due. Call periodically until `is_connected`.
  void handle_timer();
  void send_close_notification();

  /// The peer has proven that it owns the certificate with `peer_fingerprint`.
  [[nodiscard]] bool is_connected() const { return is_connected_; }
  [[nodiscard]] bool is_closed_by_peer() const;
  /// Requires `is_connected`.
  [[nodiscard]] SrtpKeys export_keys() const;

 private:
  [[nodiscard]] Result<void> verify_handshake() const;

  Digest peer_fingerprint_;
  Sender send_datagram_;
  std::unique_ptr<SSL, decltype(&SSL_free)> connection_;
  bool is_connected_ = false;
};

}  // namespace zephyr
