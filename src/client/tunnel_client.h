#pragma once

#include <functional>

#include "client/transport.h"
#include "wire/native_codec.h"

namespace zephyr {

/// Carries the packets of a QUIC session over TCP or TLS while UDP does not work.
class TunnelClient final : private ByteStreamListener {
 public:
  /// None of them may destroy the tunnel.
  struct Callbacks {
    /// Precedes the first packet.
    std::function<void()> handle_start;
    std::function<void(ByteSpan packet, TimePoint now)> handle_packet;
    std::function<void(const Error& error)> handle_failure;
  };

  TunnelClient(Transport& tcp_transport, const std::string& address,
               const std::string& session_token, Callbacks callbacks);

  void send_packet(ByteSpan packet) { append_packet_message(stream_->prepare_output(), packet); }

  /// True once the edge sends through the tunnel.
  [[nodiscard]] bool is_started() const { return is_started_; }
  [[nodiscard]] ByteStream& get_stream() { return *stream_; }

 private:
  void handle_connect(TimePoint /*now*/) override {}
  void handle_bytes(ByteSpan bytes, TimePoint now) override;
  void handle_disconnect(const Error& error, TimePoint now) override;

  Callbacks callbacks_;
  NativeMessageReader reader_;
  std::unique_ptr<ByteStream> stream_;
  bool is_started_ = false;
};

}  // namespace zephyr
