#include "protocols/native_connection.h"

#include <spdlog/spdlog.h>

#include "edge/client_log.h"
#include "protocols/native_session.h"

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

class NativeHandler final : public ConnectionHandler {
 public:
  NativeHandler(Connection& connection, std::unique_ptr<NativeCarrier> carrier)
      : connection_(connection),
        carrier_(std::move(carrier)),
        session_(connection.get_worker(), connection, *carrier_, &connection) {}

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
    session_.handle_status_change();
  }

 private:
  Connection& connection_;
  std::unique_ptr<NativeCarrier> carrier_;
  NativeSession session_;
  bool has_received_data_ = false;
};

}  // namespace

std::unique_ptr<ConnectionHandler> create_native_handler(Connection& connection) {
  return create_carrier_handler(connection, std::make_unique<TcpCarrier>(connection));
}

std::unique_ptr<ConnectionHandler> create_carrier_handler(Connection& connection,
                                                          std::unique_ptr<NativeCarrier> carrier) {
  return std::make_unique<NativeHandler>(connection, std::move(carrier));
}

}  // namespace zephyr
