#include "client/tcp_client.h"

#include <netinet/tcp.h>
#include <poll.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>

#include "client/tcp_connector.h"
#include "client/tcp_socket_state.h"
#include "net/congestion_control.h"

namespace zephyr {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr size_t read_buffer_bytes = size_t{256} << 10;
/// Enough to empty a kernel receive buffer, so that no input waits longer than one loop iteration.
constexpr int max_reads_per_event = 32;
/// Keeps a backlog in user space, where the publisher sees it and can drop frames.
constexpr int max_unsent_kernel_bytes = 128 << 10;

/// The socket state, which pending handlers keep alive after the stream's destruction.
struct TcpSocket : std::enable_shared_from_this<TcpSocket> {
  TcpSocket(asio::io_context& context, const Clock& time_source,
            ByteStreamListener& stream_listener)
      : socket(context), clock(time_source), listener(&stream_listener) {}

  /// Returns a completion handler that does nothing once the stream is closed or has failed.
  auto make_handler(auto callback) {
    return [self = shared_from_this(), callback = std::move(callback)](const error_code& error,
                                                                       auto&&... results) {
      if (self->listener != nullptr && error) {
        self->report_error({error.message()});
      } else if (self->listener != nullptr) {
        callback(results...);
      }
    };
  }

  void post_callback(auto callback) {
    asio::post(socket.get_executor(),
               std::bind_front(make_handler(std::move(callback)), error_code()));
  }

  void report_error(const Error& error) {
    std::exchange(listener, nullptr)->handle_disconnect(error, clock.get_time());
  }

  /// `tls_context` is null for plain TCP.
  void start_connecting(std::string_view host_port, Result<std::vector<SocketAddress>> resolved,
                        const TlsContext& tls_context) {
    if (!resolved) {
      post_callback([this, error = resolved.error()] { report_error(error); });
      return;
    }
    if (tls_context) {
      tls.emplace(tls_context, parse_host_port(host_port)->host);
    }
    connector = std::make_shared<TcpConnector>(socket.get_executor(), std::move(*resolved));
    connector->start_connecting([this](Result<tcp::socket> result) {
      const auto self = shared_from_this();
      if (result) {
        socket = std::move(*result);
        finish_connecting();
      } else {
        report_error(result.error());
      }
    });
  }

  void finish_connecting() {
    socket.non_blocking(true);
    socket.set_option(tcp::no_delay(true));
    setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &max_unsent_kernel_bytes,
               sizeof max_unsent_kernel_bytes);
    // A host without it keeps its default, which only lowers a publisher's rate under loss.
    std::ignore = select_media_congestion_control(socket.native_handle());
    is_connected = true;
    if (tls) {
      listener->handle_tcp_handshake();
      decrypt_input({});
    } else {
      listener->handle_connect(clock.get_time());
    }
    if (listener != nullptr) {
      write_output();
      schedule_read();
    }
  }

  void decrypt_input(ByteSpan input) {
    const bool was_established = tls->is_established();
    plaintext.clear();
    if (const Result<void> result = tls->decrypt_bytes(input, plaintext, tls_output); !result) {
      report_error(result.error());
      return;
    }
    if (!was_established || !tls_output.empty()) {
      schedule_write();
    }
    if (!was_established && tls->is_established()) {
      listener->handle_connect(clock.get_time());
    }
    if (!plaintext.empty() && listener != nullptr) {
      listener->handle_bytes(plaintext, clock.get_time());
    }
  }

  /// Moves the pending bytes, encrypted if necessary, to the empty `writing`.
  Result<void> take_pending_output() {
    std::swap(writing, tls ? tls_output : pending);
    if (!tls || !tls->is_established()) {
      return {};
    }
    Result<void> result = tls->encrypt_bytes(pending, writing);
    pending.clear();
    return result;
  }

  void schedule_read() {
    if (is_connected && !is_reading_paused && !std::exchange(is_read_scheduled, true)) {
      socket.async_wait(tcp::socket::wait_read, make_handler([this] { read_input(); }));
    }
  }

  void read_input() {
    // The streams of a thread share one buffer, which therefore stays in the cache.
    thread_local Bytes read_buffer(read_buffer_bytes);
    is_read_scheduled = false;
    size_t size = read_buffer.size();
    for (int count = 0;
         count < max_reads_per_event && size == read_buffer.size() && !is_reading_paused; ++count) {
      error_code error;
      size = socket.read_some(asio::buffer(read_buffer), error);
      if (error && error != asio::error::would_block) {
        report_error(
            {error == asio::error::eof ? "connection closed by the edge" : error.message()});
      } else if (size > 0 && tls) {
        decrypt_input(ByteSpan(read_buffer).first(size));
      } else if (size > 0) {
        listener->handle_bytes(ByteSpan(read_buffer).first(size), clock.get_time());
      }
      if (listener == nullptr) {
        return;
      }
    }
    schedule_read();
  }

  void schedule_write() {
    if (!std::exchange(is_write_scheduled, true)) {
      post_callback([this] { write_output(); });
    }
  }

  void write_output() {
    is_write_scheduled = true;
    if (write_offset == writing.size()) {
      writing.clear();
      write_offset = 0;
      if (const Result<void> result = take_pending_output(); !result) {
        report_error(result.error());
        return;
      }
    }
    if (writing.empty()) {
      is_write_scheduled = false;
      return;
    }
    socket.async_write_some(asio::buffer(writing) + write_offset, make_handler([this](size_t size) {
                              write_offset += size;
                              written_bytes += size;
                              write_output();
                            }));
  }

  std::shared_ptr<TcpConnector> connector;
  tcp::socket socket;
  const Clock& clock;
  ByteStreamListener* listener;
  /// `writing` is being written from `write_offset`; `pending` collects the bytes that follow it.
  Bytes writing;
  Bytes pending;
  size_t write_offset = 0;
  std::optional<TlsSession> tls;
  /// The session's own records, which precede `pending`.
  Bytes tls_output;
  Bytes plaintext;
  uint64_t written_bytes = 0;
  bool is_connected = false;
  bool is_reading_paused = false;
  bool is_read_scheduled = false;
  /// Initially true: the first write follows the handshake.
  bool is_write_scheduled = true;
};

class TcpStream final : public ByteStream {
 public:
  TcpStream(std::shared_ptr<TcpSocket> state, AddressRanking& ranking,
            HostResolver::Request lookup = nullptr)
      : state_(std::move(state)), ranking_(ranking), lookup_(std::move(lookup)) {}
  TcpStream(const TcpStream&) = delete;
  TcpStream& operator=(const TcpStream&) = delete;
  ~TcpStream() override {
    state_->listener = nullptr;
    if (state_->connector) {
      state_->connector->cancel_attempts();
    }
    const tcp::socket closed_socket = std::move(state_->socket);
  }

  Bytes& prepare_output() override {
    state_->schedule_write();
    return state_->pending;
  }

  [[nodiscard]] uint64_t get_appended_bytes() const override {
    return state_->written_bytes + state_->writing.size() - state_->write_offset +
           state_->pending.size();
  }

  [[nodiscard]] uint64_t get_written_bytes() const override { return state_->written_bytes; }

  [[nodiscard]] uint64_t get_delivered_bytes() override {
    return state_->written_bytes -
           std::min(state_->written_bytes, count_undelivered_bytes(state_->socket.native_handle()));
  }

  void restart_congestion_control() override {
    restart_tcp_congestion_control(state_->socket.native_handle());
  }

  void report_silence() override {
    error_code error;
    if (const tcp::endpoint peer = state_->socket.remote_endpoint(error); !error) {
      ranking_.record_silence({peer.data(), static_cast<socklen_t>(peer.size())});
    }
  }

  [[nodiscard]] bool is_repairing_loss(Duration max_silence) override {
    return is_tcp_repairing_loss(state_->socket.native_handle(), max_silence);
  }

  [[nodiscard]] bool has_pending_input() override {
    if (!state_->is_connected) {
      return state_->connector && state_->connector->has_pending_result();
    }
    pollfd descriptor{state_->socket.native_handle(), POLLIN, 0};
    return poll(&descriptor, 1, 0) > 0;
  }

  void set_reading_paused(bool is_paused) override {
    state_->is_reading_paused = is_paused;
    state_->schedule_read();
  }

  [[nodiscard]] TimePoint refresh_time(TimePoint /*event_time*/) const override {
    return state_->clock.get_time();
  }

 private:
  std::shared_ptr<TcpSocket> state_;
  AddressRanking& ranking_;
  HostResolver::Request lookup_;
};

}  // namespace

TcpTransport::TcpTransport(asio::io_context& context, const Clock& clock, TlsContext tls_context)
    : context_(context),
      clock_(clock),
      tls_context_(std::move(tls_context)),
      resolver_(context, clock) {}

std::unique_ptr<ByteStream> TcpTransport::open_stream(const std::string& address,
                                                      ByteStreamListener& listener) {
  return open_stream(address, listener, [](const std::vector<SocketAddress>& /*peers*/) {});
}

std::unique_ptr<ByteStream> TcpTransport::open_stream(const std::string& address,
                                                      ByteStreamListener& listener,
                                                      PeerHandler handle_peers) {
  auto state = std::make_shared<TcpSocket>(context_, clock_, listener);
  HostResolver::Request lookup = resolve_peers(
      address, [state, host_port = std::string(remove_tls_prefix(address)),
                tls_context = select_tls_context(address),
                handle_peers = std::move(handle_peers)](const HostResolver::Addresses& peers) {
        state->start_connecting(host_port, peers, tls_context);
        if (peers) {
          handle_peers(*peers);
        }
      });
  return std::make_unique<TcpStream>(std::move(state), ranking_, std::move(lookup));
}

HostResolver::Request TcpTransport::resolve_peers(const std::string& address,
                                                  HostResolver::ResultHandler handle_peers) {
  return resolver_.resolve_host(
      std::string(remove_tls_prefix(address)),
      [this, handle_peers = std::move(handle_peers)](HostResolver::Addresses peers) {
        if (peers) {
          ranking_.sort_addresses(*peers);
        }
        handle_peers(peers);
      });
}

std::unique_ptr<ByteStream> TcpTransport::open_stream(const std::string& address,
                                                      ByteStreamListener& listener,
                                                      const SocketAddress& first_peer) {
  auto state = std::make_shared<TcpSocket>(context_, clock_, listener);
  const std::string host_port(remove_tls_prefix(address));
  std::vector<SocketAddress> peers = resolver_.get_last_addresses(host_port);
  ranking_.sort_addresses(peers);
  std::erase(peers, first_peer);
  peers.insert(peers.begin(), first_peer);
  state->start_connecting(host_port, std::move(peers), select_tls_context(address));
  return std::make_unique<TcpStream>(std::move(state), ranking_);
}

TlsContext TcpTransport::select_tls_context(std::string_view address) {
  if (!address.starts_with(tls_address_prefix)) {
    return nullptr;
  }
  if (!tls_context_) {
    tls_context_ = get_value_or_throw(load_tls_client_context({}));
  }
  return tls_context_;
}

TcpClient::TcpClient(asio::io_context& context, ClientConfig config, TlsContext tls_context)
    : tcp_transport_(context, clock_, std::move(tls_context)),
      transport_(context, clock_, tcp_transport_, config.transport),
      client_(transport_, config),
      timer_(context) {
  schedule_tick();
}

void TcpClient::schedule_tick() {
  timer_.expires_after(Client::tick_interval);
  timer_.async_wait([this](const error_code& error) {
    if (!error) {
      client_.advance_time(clock_.get_time());
      schedule_tick();
    }
  });
}

}  // namespace zephyr
