#include "protocols/webrtc/webrtc_service.h"

#include <boost/asio/post.hpp>

#include "protocols/webrtc/stun.h"
#include "protocols/webrtc/webrtc_routes.h"

namespace zephyr {
namespace {

/// No WebRTC peer sends more than fits an Ethernet packet.
constexpr size_t max_datagram_size = 1500;
constexpr int max_receive_batches_per_wakeup = 16;

struct MetricDescription {
  Statistic WebrtcStatistics::* member;
  std::string_view name;
  std::string_view help;
};

constexpr MetricDescription counter_descriptions[] = {
    {&WebrtcStatistics::refused_offers, "webrtc_refused_offers_total",
     "WHIP and WHEP offers that got no answer."},
    {&WebrtcStatistics::retransmitted_packets, "webrtc_retransmitted_packets_total",
     "Packets sent again for a WHEP viewer's NACK or loss report."},
    {&WebrtcStatistics::unrepaired_packets, "webrtc_unrepaired_packets_total",
     "Packets in NACKs that were past their deadline or the viewer's retransmission budget."},
    {&WebrtcStatistics::parity_packets, "webrtc_parity_packets_total",
     "FlexFEC packets sent to WHEP viewers."},
    {&WebrtcStatistics::invalid_datagrams, "webrtc_invalid_datagrams_total",
     "Datagrams from an unknown address, or that failed authentication."},
    {&WebrtcStatistics::unsent_datagrams, "webrtc_unsent_datagrams_total",
     "Datagrams that the kernel refused, usually because the send buffer was full."},
};

UdpSocket bind_socket(const std::string& address) try {
  return UdpSocket(get_value_or_throw(SocketAddress::resolve(address)));
} catch (const std::runtime_error& error) {
  throw_error("{}; set webrtc.listen to another address", error.what());
}

/// All sessions share one UDP port. The last worker reads it, since the first one accepts the TCP
/// connections, and passes each datagram to its session's worker.
class WebrtcService final : public EdgeService {
 public:
  WebrtcService(EdgeServer& server, const WebrtcConfig& config)
      : worker_(server.get_worker(server.get_worker_count() - 1)),
        socket_(bind_socket(config.address)),
        waiter_(worker_.get_io_context(), socket_.get_descriptor()),
        context_{.candidates = {socket_.get_local_address(), config.public_addresses}},
        batches_(server.get_worker_count()) {
    for (size_t index = 0; index < server.get_worker_count(); ++index) {
      endpoints_.push_back(
          std::make_unique<WebrtcEndpoint>(server.get_worker(index), context_, socket_));
    }
    wait_for_datagrams();
  }

  ~WebrtcService() override { waiter_.release(); }

  [[nodiscard]] uint16_t get_port() const { return socket_.get_local_address().get_port(); }
  [[nodiscard]] WebrtcEndpoints get_endpoints() const { return endpoints_; }

  /// See `DatagramBarrier`.
  void run_after_datagrams(std::function<void()> task) {
    boost::asio::post(worker_.get_io_context(),
                      [this, time = worker_.get_time(), task = std::move(task)] {
                        while (receive_datagrams() < time) {
                        }
                        task();
                      });
  }

  void collect_metrics(MetricsSink& sink) const override {
    const auto sum_statistic = [&](Statistic WebrtcStatistics::* member) {
      int64_t sum = 0;
      for (const auto& endpoint : endpoints_) {
        sum += (endpoint->get_statistics().*member).get();
      }
      return static_cast<double>(sum);
    };
    sink.add_gauge("webrtc_sessions", "WHIP and WHEP sessions in any state.",
                   sum_statistic(&WebrtcStatistics::sessions));
    for (const MetricDescription& description : counter_descriptions) {
      sink.add_counter(description.name, description.help, sum_statistic(description.member));
    }
    sink.add_counter("webrtc_dropped_datagrams_total",
                     "Datagrams dropped because the socket's or a worker's queue was full.",
                     static_cast<double>(dropped_datagrams_.get()));
  }

 private:
  void wait_for_datagrams() {
    waiter_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                       [this](boost::system::error_code error) {
                         if (!error) {
                           receive_datagrams();
                           wait_for_datagrams();
                         }
                       });
  }

  /// Returns the arrival time of the last datagram, or `never` if there was none.
  TimePoint receive_datagrams() {
    TimePoint time = never;
    const auto route_train = [&](const DatagramTrain& train) {
      time = worker_.get_clock().convert_kernel_timestamp(train.kernel_timestamp);
      train.for_each_datagram([&](ByteSpan bytes) { route_datagram(train, time, bytes); });
    };
    for (int count = 0;
         count < max_receive_batches_per_wakeup && socket_.receive_trains(route_train) > 0;
         ++count) {
    }
    for (size_t index = 0; index < batches_.size(); ++index) {
      if (!batches_[index].empty()) {
        queue_drop_count_ += endpoints_[index]->post_datagrams(batches_[index]);
      }
    }
    dropped_datagrams_.set(
        static_cast<int64_t>(queue_drop_count_ + socket_.get_counters().receive_buffer_drops));
    return time;
  }

  void route_datagram(const DatagramTrain& train, TimePoint arrival_time, ByteSpan bytes) {
    const std::optional<BindingRequest> request = parse_binding_request(bytes);
    const std::optional<WebrtcSessionId> id = request
                                                  ? parse_session_id(request->local_username)
                                                  : context_.addresses.find_session(train.source);
    const auto queue_datagram = [&](WebrtcSessionId session, bool is_speculative) {
      batches_[get_worker_index(session)].push_back({session,
                                                     {train.source, train.local_address},
                                                     arrival_time,
                                                     to_bytes(bytes),
                                                     is_speculative});
    };
    const bool has_valid_size = !bytes.empty() && bytes.size() <= max_datagram_size;
    if (has_valid_size && id && get_worker_index(*id) < batches_.size()) {
      queue_datagram(*id, /*is_speculative=*/false);
      return;
    }
    endpoints_.back()->get_statistics().invalid_datagrams.add();
    // A peer does not notice that a NAT has changed its port, and its next check is seconds away.
    if (has_valid_size && classify_datagram(bytes) == DatagramKind::srtp) {
      for (const WebrtcSessionId session :
           context_.addresses.select_rebinding_candidates(train.source)) {
        queue_datagram(session, /*is_speculative=*/true);
      }
    }
  }

  Worker& worker_;
  UdpSocket socket_;
  /// Does not own the socket's descriptor.
  boost::asio::posix::stream_descriptor waiter_;
  WebrtcContext context_;
  std::vector<std::unique_ptr<WebrtcEndpoint>> endpoints_;
  /// By worker index.
  std::vector<std::vector<ReceivedDatagram>> batches_;
  uint64_t queue_drop_count_ = 0;
  Statistic dropped_datagrams_;
};

}  // namespace

uint16_t add_webrtc_service(EdgeServer& server, const WebrtcConfig& config, HttpRouter& router) {
  auto service = std::make_unique<WebrtcService>(server, config);
  const uint16_t port = service->get_port();
  add_webrtc_routes(router, service->get_endpoints(),
                    std::bind_front(&WebrtcService::run_after_datagrams, service.get()));
  server.add_service(std::move(service));
  return port;
}

}  // namespace zephyr
