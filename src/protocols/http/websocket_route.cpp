#include "protocols/http/websocket_route.h"

#include <boost/beast/websocket/rfc6455.hpp>

#include "base/byte_codec.h"
#include "protocols/http/websocket_codec.h"
#include "protocols/native/native_connection.h"
#include "protocols/native/native_session.h"
#include "protocols/quic/quic_service.h"

namespace zephyr {
namespace {

namespace http = boost::beast::http;
namespace websocket = boost::beast::websocket;

constexpr std::string_view websocket_version = "13";

void send_frame(Connection& connection, WebSocketOpcode opcode, ByteSpan payload) {
  Bytes frame = to_bytes(encode_websocket_header(opcode, payload.size()));
  ByteWriter(frame).write_bytes(payload);
  connection.send_bytes(std::move(frame));
}

class WebSocketCarrier final : public NativeCarrier {
 public:
  explicit WebSocketCarrier(Connection& connection) : connection_(connection) {}

  void send_message(Bytes message) override {
    send_frame(connection_, WebSocketOpcode::binary, message);
  }

  void write_envelope(size_t size, OutputBatch& output) override {
    output.append_copy(encode_websocket_header(WebSocketOpcode::binary, size));
  }

 private:
  Connection& connection_;
};

/// Removes the WebSocket framing from the input of a native handler.
class WebSocketHandler final : public ConnectionHandler {
 public:
  WebSocketHandler(Connection& connection, QuicService* quic)
      : connection_(connection),
        native_handler_(create_carrier_handler(
            connection, std::make_unique<WebSocketCarrier>(connection), quic)) {}

  void handle_data(ByteSpan data, TimePoint arrival_time) override {
    while (!data.empty() && connection_.is_open()) {
      const Result<std::optional<WebSocketChunk>> chunk = reader_.read_chunk(data);
      if (!chunk) {
        connection_.get_worker().get_statistics().protocol_errors.add();
        close_connection(websocket::close_code::protocol_error, chunk.error().message);
      } else if (chunk->has_value()) {
        handle_chunk(**chunk, arrival_time);
      }
    }
  }

  void handle_timer(TimePoint now) override { native_handler_->handle_timer(now); }

  void handle_status_change(const EdgeStatus& status) override {
    native_handler_->handle_status_change(status);
  }

 private:
  void handle_chunk(const WebSocketChunk& chunk, TimePoint arrival_time) {
    if (chunk.opcode == WebSocketOpcode::binary) {
      native_handler_->handle_data(chunk.payload, arrival_time);
    } else if (chunk.opcode == WebSocketOpcode::ping) {
      send_frame(connection_, WebSocketOpcode::pong, chunk.payload);
    } else if (chunk.opcode == WebSocketOpcode::close) {
      close_connection(websocket::close_code::normal, "");
    }
  }

  /// `reason` has at most 123 bytes.
  void close_connection(websocket::close_code code, std::string_view reason) {
    Bytes payload;
    ByteWriter writer(payload);
    writer.write_uint<2>(code);
    writer.write_bytes(to_byte_span(reason));
    send_frame(connection_, WebSocketOpcode::close, payload);
    connection_.close_after_sending();
  }

  Connection& connection_;
  WebSocketReader reader_;
  std::unique_ptr<ConnectionHandler> native_handler_;
};

/// Any origin may connect: tokens travel in native messages, so a page has no ambient authority.
void accept_websocket(QuicService* quic, HttpExchange& exchange,
                      const std::vector<std::string>& /*captures*/) {
  const HttpRequest& request = exchange.get_request();
  const std::string_view key = request[http::field::sec_websocket_key];
  if (!websocket::is_upgrade(request) || key.empty() ||
      std::string_view(request[http::field::sec_websocket_version]) != websocket_version) {
    HttpResponse response = make_text_response(
        HttpStatus::upgrade_required,
        fmt::format("expected a WebSocket handshake of version {}\n", websocket_version));
    response.headers = {{"Upgrade", "websocket"},
                        {"Sec-WebSocket-Version", std::string(websocket_version)}};
    exchange.send_response(response);
    return;
  }
  exchange.switch_protocol(
      {{"Upgrade", "websocket"}, {"Sec-WebSocket-Accept", compute_websocket_accept(key)}},
      std::make_unique<WebSocketHandler>(exchange.get_connection(), quic));
}

}  // namespace

void add_websocket_route(HttpRouter& router, QuicService* quic) {
  router.add_route(HttpMethod::get, "/v1/native", std::bind_front(accept_websocket, quic));
  if (quic != nullptr) {
    router.add_route(HttpMethod::post, "/v1/native/close",
                     [quic](HttpExchange& exchange, const auto& /*captures*/) {
                       quic->close_session(exchange.get_request().body());
                       exchange.send_response({.status = HttpStatus::no_content});
                     });
  }
}

}  // namespace zephyr
