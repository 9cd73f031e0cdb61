#include "protocols/native/native_connection.h"

#include <spdlog/spdlog.h>

#include "edge/client_log.h"
#include "protocols/native/native_session.h"
#include "protocols/quic/quic_service.h"
#include "protocols/quic/quic_tunnel.h"

namespace zephyr {
namespace {

/// Clients ping at least every 4 s, so one that is silent for a whole period has vanished.
constexpr Duration client_silence_period = 10s;

class TcpCarrier final : public NativeCarrier {
 public:
  explicit TcpCarrier(Connection& connection) : connection_(connection) {}

  void send_message(Bytes message) override { connection_.send_bytes(std::move(message)); }

 private:
  Connection& connection_;
};

class NativeHandler final : public ConnectionHandler, private NativeTransport {
 public:
  NativeHandler(Connection& connection, std::unique_ptr<NativeCarrier> carrier, QuicService* quic)
      : connection_(connection),
        quic_(quic),
        carrier_(std::move(carrier)),
        session_(connection.get_worker(), connection, *carrier_, &connection, this) {}

  void handle_data(ByteSpan data, TimePoint arrival_time) override {
    has_received_data_ = true;
    const bool had_handshake = session_.has_completed_handshake();
    if (const Result<void> result = session_.handle_bytes(data, arrival_time); !result) {
      connection_.get_worker().get_statistics().protocol_errors.add();
      spdlog::log(select_client_log_level(session_.has_published()), "closing native client {}: {}",
                  connection_.get_peer_address(), result.error().message);
      connection_.close_after_sending();
    } else if (!had_handshake && session_.has_completed_handshake()) {
      connection_.set_timer(client_silence_period);
    }
  }

  void handle_timer(TimePoint /*now*/) override {
    if (std::exchange(has_received_data_, false)) {
      connection_.set_timer(client_silence_period);
    } else {
      connection_.close_socket();
    }
  }

  void handle_status_change(const EdgeStatus& /*status*/) override {
    session_.report_status_change();
  }

 private:
  Result<void> handle_hello(const proto::native::Hello& hello,
                            proto::native::EdgeStatus& reply) override {
    if (hello.requests_quic_offer() && quic_ != nullptr) {
      if (const auto offer =
              quic_->create_offer(is_tls(), connection_.get_worker().get_clock().get_wall_time())) {
        *reply.mutable_quic_offer() = *offer;
      }
    }
    if (hello.session_token().empty()) {
      return {};
    }
    QuicEndpoint* endpoint =
        quic_ != nullptr ? quic_->find_endpoint(hello.session_token()) : nullptr;
    if (endpoint == nullptr) {
      return make_error("session_token names no QUIC session of this edge");
    }
    tunnel_ =
        std::make_shared<QuicTunnel>(connection_, *carrier_, *endpoint, hello.session_token());
    tunnel_->attach_to_session();
    return {};
  }

  bool try_forward_packet(ByteSpan packet, TimePoint arrival_time) override {
    if (tunnel_) {
      tunnel_->forward_packet(packet, arrival_time);
    }
    return tunnel_ != nullptr;
  }

  [[nodiscard]] bool is_tls() const override { return connection_.is_tls(); }

  Connection& connection_;
  QuicService* quic_;
  std::unique_ptr<NativeCarrier> carrier_;
  std::shared_ptr<QuicTunnel> tunnel_;
  NativeSession session_;
  bool has_received_data_ = false;
};

}  // namespace

std::unique_ptr<ConnectionHandler> create_native_handler(Connection& connection,
                                                         QuicService* quic) {
  return create_carrier_handler(connection, std::make_unique<TcpCarrier>(connection), quic);
}

std::unique_ptr<ConnectionHandler> create_carrier_handler(Connection& connection,
                                                          std::unique_ptr<NativeCarrier> carrier,
                                                          QuicService* quic) {
  return std::make_unique<NativeHandler>(connection, std::move(carrier), quic);
}

}  // namespace zephyr
