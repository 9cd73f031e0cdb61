#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/websocket.hpp>

#include "base/clock.h"
#include "viewer_group.h"
#include "wire/native_codec.h"

namespace zephyr {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

/// As the browser client, while frames arrive.
constexpr Duration ping_interval = 1s;

class WebSocketViewer : public std::enable_shared_from_this<WebSocketViewer> {
 public:
  WebSocketViewer(boost::asio::io_context& io_context, FrameChecker& checker)
      : socket_(io_context), checker_(checker) {}

  void start_playing(const SocketAddress& server, const std::string& stream) {
    socket_.next_layer().connect(server.to_endpoint<tcp::endpoint>());
    socket_.handshake(server.to_string(), "/v1/native");
    socket_.binary(true);
    Bytes request;
    proto::native::ClientMessage message;
    message.mutable_hello()->set_version(native_protocol_version);
    append_control_message(request, connection_channel, message);
    message.mutable_subscribe()->set_stream(stream);
    append_control_message(request, ChannelId{1}, message);
    socket_.write(boost::asio::buffer(request));
    message.mutable_ping();
    append_control_message(ping_, connection_channel, message);
    read_message();
  }

  void close_socket() { socket_.next_layer().close(); }

 private:
  void read_message() {
    socket_.async_read(buffer_, [self = shared_from_this()](error_code error, size_t /*size*/) {
      if (!error) {
        self->handle_message();
        self->read_message();
      } else if (self->socket_.next_layer().is_open()) {
        throw_error("a WebSocket viewer failed: {}", error.message());
      }
    });
  }

  void handle_message() {
    const ByteSpan message(static_cast<const uint8_t*>(buffer_.data().data()), buffer_.size());
    if (static_cast<NativeMessageType>(message.front()) == NativeMessageType::frame) {
      const SharedBytes body(nullptr, message.subspan(sizeof(NativeHeader)));
      check_native_frame(checker_, position_, get_value_or_throw(parse_delivered_frame(body)));
    }
    buffer_.clear();
    if (const TimePoint now = clock_.get_time(); now >= next_ping_time_) {
      next_ping_time_ = now + ping_interval;
      socket_.async_write(boost::asio::buffer(ping_),
                          [self = shared_from_this()](error_code, size_t) {});
    }
  }

  boost::beast::websocket::stream<tcp::socket, false> socket_;
  boost::beast::flat_buffer buffer_;
  FrameChecker& checker_;
  FrameChecker::Position position_{};
  Clock clock_;
  Bytes ping_;
  TimePoint next_ping_time_;
};

class WebSocketViewerGroup final : public ViewerGroup {
 public:
  WebSocketViewerGroup(const SocketAddress& server, FrameChecker& checker)
      : server_(server), checker_(checker) {}

  /// A refusal shows as missing frames.
  bool add_viewer(const std::string& stream) override {
    viewers_.push_back(std::make_shared<WebSocketViewer>(io_context_, checker_));
    viewers_.back()->start_playing(server_, stream);
    return true;
  }

  void remove_newest_viewer() override {
    viewers_.back()->close_socket();
    viewers_.pop_back();
  }

  void poll_viewers() override {
    io_context_.restart();
    io_context_.poll();
  }

 private:
  SocketAddress server_;
  FrameChecker& checker_;
  boost::asio::io_context io_context_{1};
  std::vector<std::shared_ptr<WebSocketViewer>> viewers_;
};

}  // namespace

std::unique_ptr<ViewerGroup> create_websocket_viewers(const SocketAddress& server,
                                                      FrameChecker& checker) {
  return std::make_unique<WebSocketViewerGroup>(server, checker);
}

}  // namespace zephyr
