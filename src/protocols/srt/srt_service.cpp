#include "protocols/srt/srt_service.h"

#include "protocols/srt/srt_endpoint.h"

namespace zephyr {
namespace {

/// libsrt's callers accept no longer one.
constexpr size_t max_passphrase_size = 79;

FileDescriptor bind_first_socket(const std::string& address) try {
  return bind_udp_socket(get_value_or_throw(SocketAddress::resolve(address)));
} catch (const std::runtime_error& error) {
  throw_error("{}; set srt.listen to another address", error.what());
}

class SrtService final : public EdgeService {
 public:
  SrtService(EdgeServer& server, SrtConfig config) : config_(std::move(config)) {
    if (config_.passphrase.size() > max_passphrase_size) {
      throw_error("srt.passphrase_file holds {} characters; the limit is {}",
                  config_.passphrase.size(), max_passphrase_size);
    }
    // The first socket binds exclusively, so that a port in use is an error.
    FileDescriptor first_socket = bind_first_socket(config_.address);
    allow_port_sharing(first_socket.get_value());
    address_ = SocketAddress::from_socket(first_socket.get_value());
    add_endpoint(server, std::move(first_socket));
    while (endpoints_.size() < server.get_worker_count()) {
      add_endpoint(server, bind_udp_socket(address_, PortBinding::shared));
    }
  }

  [[nodiscard]] uint16_t get_port() const { return address_.get_port(); }

  void collect_metrics(MetricsSink& sink) const override {
    sink.add_gauge("srt_connections", "Open SRT connections.",
                   sum_statistic(&SrtStatistics::connections));
    sink.add_counter("srt_refused_handshakes_total",
                     "SRT callers refused because of their stream id, their token or a limit.",
                     sum_statistic(&SrtStatistics::refused_handshakes));
    sink.add_counter("srt_lost_packets_total",
                     "Packets of SRT publishers that were not repaired within the latency.",
                     sum_statistic(&SrtStatistics::lost_packets));
    sink.add_counter("srt_invalid_datagrams_total",
                     "Datagrams at the SRT port that are malformed or belong to no connection.",
                     sum_statistic(&SrtStatistics::invalid_datagrams));
    sink.add_counter("srt_dropped_datagrams_total",
                     "Datagrams dropped because an SRT socket's receive buffer was full.",
                     sum_statistic(&SrtStatistics::dropped_datagrams));
  }

 private:
  void add_endpoint(EdgeServer& server, FileDescriptor socket) {
    endpoints_.push_back(std::make_unique<SrtEndpoint>(server, server.get_worker(endpoints_.size()),
                                                       config_, connection_count_,
                                                       std::move(socket)));
  }

  [[nodiscard]] double sum_statistic(Statistic SrtStatistics::* member) const {
    int64_t sum = 0;
    for (const auto& endpoint : endpoints_) {
      sum += (endpoint->get_statistics().*member).get();
    }
    return static_cast<double>(sum);
  }

  SrtConfig config_;
  SocketAddress address_;
  std::atomic<int64_t> connection_count_ = 0;
  /// By worker index.
  std::vector<std::unique_ptr<SrtEndpoint>> endpoints_;
};

}  // namespace

uint16_t add_srt_service(EdgeServer& server, const SrtConfig& config) {
  auto service = std::make_unique<SrtService>(server, config);
  const uint16_t port = service->get_port();
  server.add_service(std::move(service));
  return port;
}

}  // namespace zephyr
