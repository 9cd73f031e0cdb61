#include "client/tunnel_client.h"

#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr size_t max_tunnel_control_bytes = size_t{16} << 10;

}  // namespace

TunnelClient::TunnelClient(Transport& tcp_transport, const std::string& address,
                           const std::string& session_token, Callbacks callbacks)
    : callbacks_(std::move(callbacks)),
      reader_(max_tunnel_control_bytes),
      stream_(tcp_transport.open_stream(address, *this)) {
  proto::native::ClientMessage message;
  message.mutable_hello()->set_version(native_protocol_version);
  message.mutable_hello()->set_session_token(session_token);
  append_control_message(stream_->prepare_output(), connection_channel, message);
}

void TunnelClient::handle_bytes(ByteSpan bytes, TimePoint now) {
  while (!bytes.empty()) {
    const Result<std::optional<NativeMessage>> message = reader_.read_message(bytes);
    if (!message) {
      handle_disconnect(message.error(), now);
      return;
    }
    if (message->has_value() && (*message)->type == NativeMessageType::packet) {
      if (!std::exchange(is_started_, true)) {
        callbacks_.handle_start();
      }
      callbacks_.handle_packet((*message)->body, now);
    }
  }
}

void TunnelClient::handle_disconnect(const Error& error, TimePoint /*now*/) {
  callbacks_.handle_failure(error);
}

}  // namespace zephyr
