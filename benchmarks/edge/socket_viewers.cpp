// RTMP and HTTP-FLV viewers.

#include <sys/epoll.h>

#include <boost/asio/write.hpp>
#include <functional>

#include "base/file_descriptor.h"
#include "protocols/rtmp/rtmp_client.h"
#include "viewer_group.h"

namespace zephyr {
namespace {

using boost::asio::ip::tcp;

class SocketViewer {
 public:
  explicit SocketViewer(FrameChecker& checker) : checker_(checker) {}
  virtual ~SocketViewer() = default;

  /// Returns false if the server refuses.
  virtual bool start_playing(const std::string& stream, Bytes& buffer) = 0;
  /// Called when the socket is readable. `buffer` is scratch space.
  virtual void read_frames(Bytes& buffer) = 0;
  virtual tcp::socket& get_socket() = 0;

 protected:
  void check_tag(FlvTagType type, ByteSpan body) {
    if (MediaClip::is_frame(type, body)) {
      checker_.check_frame(position_, type == FlvTagType::video, body);
    }
  }

 private:
  FrameChecker& checker_;
  FrameChecker::Position position_{};
};

class RtmpSocketViewer final : public SocketViewer {
 public:
  RtmpSocketViewer(boost::asio::io_context& io_context, const SocketAddress& server,
                   FrameChecker& checker)
      : SocketViewer(checker), client_(io_context, server, "live") {}

  bool start_playing(const std::string& stream, Bytes& /*buffer*/) override {
    return client_.start_playing(stream).code == "NetStream.Play.Start";
  }

  void read_frames(Bytes& buffer) override {
    client_.poll_messages(buffer, [this](const RtmpMessage& message) -> Result<void> {
      check_tag(static_cast<FlvTagType>(message.header.type), message.body.get_span());
      return {};
    });
  }

  tcp::socket& get_socket() override { return client_.get_socket(); }

 private:
  RtmpClient client_;
};

class FlvSocketViewer final : public SocketViewer {
 public:
  FlvSocketViewer(boost::asio::io_context& io_context, const SocketAddress& server,
                  const TlsContext& tls_context, FrameChecker& checker)
      : SocketViewer(checker), socket_(io_context) {
    socket_.connect(server.to_endpoint<tcp::endpoint>());
    socket_.set_option(tcp::no_delay(true));
    if (tls_context) {
      tls_.emplace(tls_context, server.get_host());
    }
  }

  bool start_playing(const std::string& stream, Bytes& buffer) override {
    const std::string text = fmt::format("GET /live/{}.flv HTTP/1.0\r\n\r\n", stream);
    Bytes request = to_bytes(to_byte_span(text));
    if (tls_) {
      for (append_input({}); !tls_->is_established();) {
        read_socket(buffer);
      }
      request.clear();
      get_value_or_throw(tls_->encrypt_bytes(to_byte_span(text), request));
    }
    boost::asio::write(socket_, boost::asio::buffer(request));
    constexpr std::string_view header_end = "\r\n\r\n";
    while (!to_string_view(input_).contains(header_end)) {
      read_socket(buffer);
    }
    skip_bytes_ =
        to_string_view(input_).find(header_end) + header_end.size() + flv_file_header_size;
    return to_string_view(input_).substr(std::strlen("HTTP/1.0 ")).starts_with("200");
  }

  void read_frames(Bytes& buffer) override {
    read_socket(buffer);
    ByteReader reader(input_);
    reader.read_bytes(skip_bytes_);
    size_t consumed_bytes = 0;
    for (FlvTag tag = read_flv_tag(reader); reader.is_valid(); tag = read_flv_tag(reader)) {
      check_tag(tag.type, tag.body);
      consumed_bytes = input_.size() - reader.get_remaining().size();
      skip_bytes_ = 0;
    }
    input_.erase(input_.begin(), input_.begin() + static_cast<ptrdiff_t>(consumed_bytes));
  }

  tcp::socket& get_socket() override { return socket_; }

 private:
  void read_socket(Bytes& buffer) {
    append_input(ByteSpan(buffer).first(socket_.read_some(boost::asio::buffer(buffer))));
  }

  void append_input(ByteSpan bytes) {
    if (!tls_) {
      ByteWriter(input_).write_bytes(bytes);
      return;
    }
    Bytes reply;
    get_value_or_throw(tls_->decrypt_bytes(bytes, input_, reply));
    boost::asio::write(socket_, boost::asio::buffer(reply));
  }

  tcp::socket socket_;
  std::optional<TlsSession> tls_;
  Bytes input_;
  size_t skip_bytes_ = 0;
};

class SocketViewerGroup final : public ViewerGroup {
 public:
  using Connector = std::function<std::unique_ptr<SocketViewer>(boost::asio::io_context&)>;

  explicit SocketViewerGroup(Connector connect_viewer)
      : connect_viewer_(std::move(connect_viewer)) {}

  bool add_viewer(const std::string& stream) override {
    std::unique_ptr<SocketViewer> viewer = connect_viewer_(io_context_);
    // A reset leaves no TIME_WAIT entry, which would exhaust the ports.
    viewer->get_socket().set_option(tcp::socket::linger(true, 0));
    if (!viewer->start_playing(stream, buffer_)) {
      return false;
    }
    epoll_event event{.events = EPOLLIN, .data = {.ptr = viewer.get()}};
    epoll_ctl(epoll_.get_value(), EPOLL_CTL_ADD, viewer->get_socket().native_handle(), &event);
    viewers_.push_back(std::move(viewer));
    return true;
  }

  void remove_newest_viewer() override { viewers_.pop_back(); }

  void poll_viewers() override {
    std::array<epoll_event, 4096> events;
    const int count = epoll_wait(epoll_.get_value(), events.data(), events.size(), 0);
    for (int index = 0; index < count; ++index) {
      static_cast<SocketViewer*>(events[index].data.ptr)->read_frames(buffer_);
    }
  }

 private:
  Connector connect_viewer_;
  boost::asio::io_context io_context_;
  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  Bytes buffer_ = Bytes(1 << 20);
  std::vector<std::unique_ptr<SocketViewer>> viewers_;
};

}  // namespace

std::unique_ptr<ViewerGroup> create_rtmp_viewers(const SocketAddress& server,
                                                 FrameChecker& checker) {
  return std::make_unique<SocketViewerGroup>([server, &checker](auto& io_context) {
    return std::make_unique<RtmpSocketViewer>(io_context, server, checker);
  });
}

std::unique_ptr<ViewerGroup> create_flv_viewers(const SocketAddress& server,
                                                const TlsContext& tls_context,
                                                FrameChecker& checker) {
  return std::make_unique<SocketViewerGroup>([server, tls_context, &checker](auto& io_context) {
    return std::make_unique<FlvSocketViewer>(io_context, server, tls_context, checker);
  });
}

}  // namespace zephyr
