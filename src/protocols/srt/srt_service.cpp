#include "protocols/srt/srt_service.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <srt/access_control.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "base/file_descriptor.h"
#include "net/udp_address_acceptor.h"
#include "protocols/srt/srt_publisher.h"
#include "protocols/srt/srt_stream_id.h"

namespace zephyr {
namespace {

/// libsrt runs one thread for each connection.
constexpr size_t max_connection_count = 2000;
constexpr int listen_backlog = 128;
constexpr size_t max_stream_id_bytes = 512;
/// Holds the packets of one latency period. libsrt allocates the packets as they arrive.
constexpr int32_t receive_buffer_packets = 1 << 16;
/// The unit in which libsrt counts `SRTO_RCVBUF`: its default MSS, less the IP and UDP headers.
constexpr int32_t receive_buffer_packet_bytes = 1472;
/// libsrt reports a peer as lost after this much silence.
constexpr Duration peer_idle_timeout = 5s;
constexpr int64_t poll_timeout_ms = 200;
constexpr Duration timeout_check_interval = 1s;
constexpr Duration broken_socket_read_interval = 5ms;

/// Initializes libsrt, which counts its users, and owns the listening sockets and the poller.
class SrtListener {
 public:
  SrtListener() {
    // Its messages about refused handshakes would let any client fill the log.
    srt_setloglevel(LOG_CRIT);
    srt_startup();
    poller = srt_epoll_create();
  }
  SrtListener(const SrtListener&) = delete;
  SrtListener& operator=(const SrtListener&) = delete;

  ~SrtListener() {
    srt_epoll_release(poller);
    std::ranges::for_each(sockets, srt_close);
    for (const int descriptor : descriptors) {
      SrtPacketFilter::get_instance().remove_descriptor(descriptor);
    }
    srt_cleanup();
  }

  /// Accepted sockets inherit the options.
  template <typename Value>
  void set_option(SRT_SOCKOPT option, const Value& value) const {
    srt_setsockflag(sockets.back(), option, &value, sizeof(value));
  }

  /// One for each local address, since libsrt replies from the address that its socket is bound to.
  /// The last one awaits the next address.
  std::vector<SRTSOCKET> sockets;
  /// The UDP sockets of `sockets`, which libsrt closes.
  std::vector<int> descriptors;
  int poller;
};

UdpAddressAcceptor bind_port(const std::string& address) try {
  return UdpAddressAcceptor(get_value_or_throw(SocketAddress::resolve(address)));
} catch (const std::runtime_error& error) {
  throw_error("{}; set srt.listen to another address", error.what());
}

/// libsrt's sockets are not descriptors, so one thread polls them and notifies the workers, which
/// read. A socket's id selects its worker.
class SrtService final : public EdgeService {
 public:
  SrtService(EdgeServer& server, const SrtConfig& config)
      : server_(server),
        config_(config),
        acceptor_(bind_port(config.address)),
        publishers_(server.get_worker_count()) {
    create_listening_socket();
    address_thread_ = std::jthread(std::bind_front(&SrtService::accept_addresses, this));
  }

  [[nodiscard]] uint16_t get_port() const { return acceptor_.get_port(); }

  void collect_metrics(MetricsSink& sink) const override {
    sink.add_gauge("srt_connections", "Open SRT connections.",
                   static_cast<double>(connection_count_));
    sink.add_counter("srt_refused_handshakes_total",
                     "SRT callers refused because of their stream id, their token or a limit.",
                     static_cast<double>(refused_handshake_count_));
  }

 private:
  using PublisherTable = absl::flat_hash_map<SRTSOCKET, std::unique_ptr<SrtPublisher>>;

  /// Runs on a thread of libsrt. The handshake is the only chance to tell a caller a reason.
  bool admit_handshake(SRTSOCKET socket, std::string_view stream_id) {
    const auto refuse = [&](int code, std::string_view reason) {
      spdlog::debug("refusing an SRT caller: {}", reason);
      ++refused_handshake_count_;
      srt_setrejectreason(socket, code);
      return false;
    };
    const Result<StreamAddress> address = parse_srt_stream_id(stream_id);
    if (!address) {
      return refuse(SRT_REJX_BAD_REQUEST, address.error().message);
    }
    const Authorizer& authorize = server_.get_worker(0).get_config().authorize_publisher;
    if (!authorize || !authorize(address->name, address->token)) {
      return refuse(SRT_REJX_UNAUTHORIZED, "the token is missing or invalid");
    }
    const uint64_t fec_packet_count = SrtPacketFilter::get_handshake_fec_matrix().count_packets();
    if (fec_packet_count > max_srt_fec_matrix_packets) {
      return refuse(SRT_REJX_UNACCEPTABLE,
                    fmt::format("its FEC matrix has {} packets; the limit is {}", fec_packet_count,
                                max_srt_fec_matrix_packets));
    }
    if (connection_count_ >= max_connection_count || server_.is_full()) {
      return refuse(SRT_REJX_OVERLOAD, "this edge is full or draining");
    }
    packet_filter_.add_caller(socket);
    return true;
  }

  void create_listening_socket() {
    listener_.sockets.push_back(srt_create_socket());
    listener_.set_option(SRTO_RCVSYN, false);
    listener_.set_option(SRTO_REUSEADDR, false);
    // `SrtTimestampCorrector` follows the caller's clock.
    listener_.set_option(SRTO_DRIFTTRACER, false);
    listener_.set_option(SRTO_FC, receive_buffer_packets);
    listener_.set_option(SRTO_RCVBUF, receive_buffer_packets * receive_buffer_packet_bytes);
    listener_.set_option(SRTO_RCVLATENCY, static_cast<int32_t>(config_.latency / 1ms));
    listener_.set_option(SRTO_PEERIDLETIMEO, static_cast<int32_t>(peer_idle_timeout / 1ms));
    if (srt_setsockflag(listener_.sockets.back(), SRTO_PASSPHRASE, config_.passphrase.data(),
                        static_cast<int>(config_.passphrase.size())) == SRT_ERROR) {
      throw_error("srt.passphrase_file holds {} characters; the limit is 79",
                  config_.passphrase.size());
    }
    srt_listen_callback(
        listener_.sockets.back(),
        [](void* service, SRTSOCKET socket, int, const sockaddr*, const char* stream_id) {
          return static_cast<SrtService*>(service)->admit_handshake(socket, stream_id) ? 0 : -1;
        },
        this);
  }

  /// libsrt polls a bound socket 100 times a second, which would be a third of an idle relay's CPU
  /// time, so it gets a socket only when the first caller of that address arrives.
  void accept_addresses(const std::stop_token& stop) {
    std::jthread poll_thread;
    while (!stop.stop_requested()) {
      for (const FileDescriptor& udp_socket : acceptor_.accept_addresses(poll_timeout_ms * 1ms)) {
        start_listening(listener_.sockets.back(), udp_socket);
        create_listening_socket();
      }
      try {
        if (!poll_thread.joinable() && listener_.sockets.size() > 1) {
          poll_thread = std::jthread([this, stop] { poll_sockets(stop); });
        }
      } catch (const std::system_error& error) {
        spdlog::debug("cannot start the thread that polls SRT sockets: {}", error.what());
      }
    }
  }

  void start_listening(SRTSOCKET socket, const FileDescriptor& udp_socket) {
    const int events = SRT_EPOLL_IN;
    const int descriptor = fcntl(udp_socket.get_value(), F_DUPFD_CLOEXEC, 0);
    listener_.descriptors.push_back(descriptor);
    packet_filter_.add_descriptor(descriptor);
    if (srt_bind_acquire(socket, descriptor) == SRT_ERROR ||
        srt_listen(socket, listen_backlog) == SRT_ERROR ||
        srt_epoll_add_usock(listener_.poller, socket, &events) == SRT_ERROR) {
      spdlog::error("cannot accept SRT callers: {}", srt_getlasterror_str());
    }
  }

  void poll_sockets(const std::stop_token& stop) {
    const Clock& clock = server_.get_worker(0).get_clock();
    TimePoint next_check_time = clock.get_time();
    std::array<SRT_EPOLL_EVENT, 256> events;
    while (!stop.stop_requested()) {
      const int count =
          srt_epoll_uwait(listener_.poller, events.data(), events.size(), poll_timeout_ms);
      for (const auto& event : std::span(events).first(std::clamp<int>(count, 0, events.size()))) {
        if (srt_getsockstate(event.fd) == SRTS_LISTENING) {
          accept_connection(event.fd);
        } else {
          // The worker subscribes again after it has read, so each socket has one pending task.
          srt_epoll_remove_usock(listener_.poller, event.fd);
          post_read(event.fd);
        }
      }
      if (clock.get_time() >= next_check_time) {
        next_check_time = clock.get_time() + timeout_check_interval;
        packet_filter_.remove_unused_callers();
        if (connection_count_ > 0) {
          post_timeout_checks();
        }
      }
    }
  }

  void accept_connection(SRTSOCKET listening_socket) {
    const SRTSOCKET socket = srt_accept(listening_socket, nullptr, nullptr);
    if (socket == SRT_INVALID_SOCK) {
      return;
    }
    std::array<char, max_stream_id_bytes + 1> stream_id{};
    int size = stream_id.size();
    srt_getsockflag(socket, SRTO_STREAMID, stream_id.data(), &size);
    const Result<StreamAddress> address = parse_srt_stream_id(stream_id.data());
    if (!address) {
      srt_close(socket);
      return;
    }
    ++connection_count_;
    const auto caller = packet_filter_.retain_caller(socket);
    post_task(socket, [this, socket, address, caller](Worker& worker, PublisherTable& table) {
      table[socket] = std::make_unique<SrtPublisher>(worker, socket, caller,
                                                     [this, socket] { post_removal(socket); });
      table[socket]->start_publishing(*address);
      post_read(socket);
    });
  }

  void post_read(SRTSOCKET socket) {
    post_task(socket, [this, socket](Worker& worker, PublisherTable& table) {
      const auto iterator = table.find(socket);
      if (iterator == table.end()) {
        return;
      }
      if (iterator->second->read_messages()) {
        post_read(socket);
      } else if (!try_subscribe_socket(socket)) {
        const auto timer = std::make_shared<boost::asio::steady_timer>(worker.get_io_context(),
                                                                       broken_socket_read_interval);
        timer->async_wait([this, socket, timer](const auto& /*error*/) { post_read(socket); });
      }
    });
  }

  /// Fails for a broken socket, which raises no events although its buffer may hold messages.
  [[nodiscard]] bool try_subscribe_socket(SRTSOCKET socket) const {
    const int events = SRT_EPOLL_IN | SRT_EPOLL_ERR;
    return srt_getsockstate(socket) == SRTS_CONNECTED &&
           srt_epoll_add_usock(listener_.poller, socket, &events) == 0 &&
           srt_getsockstate(socket) == SRTS_CONNECTED;
  }

  void post_removal(SRTSOCKET socket) {
    post_task(socket, [this, socket](Worker& /*worker*/, PublisherTable& table) {
      connection_count_ -= table.erase(socket);
    });
  }

  void post_timeout_checks() {
    for (size_t index = 0; index < publishers_.size(); ++index) {
      post_task(index, [](Worker& /*worker*/, PublisherTable& table) {
        for (const auto& [socket, publisher] : table) {
          // After a pause of the relay, the messages that wait show that the publisher is alive.
          publisher->read_messages();
          publisher->check_media_timeout();
        }
      });
    }
  }

  /// Runs `task` on the worker that `key`, a socket or a worker index, selects.
  template <typename Task>
  void post_task(size_t key, Task task) {
    const size_t index = key % publishers_.size();
    Worker& worker = server_.get_worker(index);
    boost::asio::post(worker.get_io_context(), [&worker, &table = publishers_[index],
                                                task = std::move(task)] { task(worker, table); });
  }

  EdgeServer& server_;
  SrtConfig config_;
  SrtPacketFilter& packet_filter_ = SrtPacketFilter::get_instance();
  std::atomic<size_t> connection_count_ = 0;
  std::atomic<uint64_t> refused_handshake_count_ = 0;
  UdpAddressAcceptor acceptor_;
  SrtListener listener_;
  /// By worker index; each table belongs to its worker's thread.
  std::vector<PublisherTable> publishers_;
  std::jthread address_thread_;
};

}  // namespace

uint16_t add_srt_service(EdgeServer& server, const SrtConfig& config) {
  auto service = std::make_unique<SrtService>(server, config);
  const uint16_t port = service->get_port();
  server.add_service(std::move(service));
  return port;
}

}  // namespace zephyr
