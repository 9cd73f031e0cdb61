#include "protocols/quic/quic_service.h"

#include <linux/filter.h>

#include <boost/asio/post.hpp>

#include "protocols/quic/quic_endpoint.h"
#include "protocols/quic/quic_session.h"

namespace zephyr {
namespace {

/// A certificate is also replaced if the wall clock has stepped back by `max_clock_step`.
constexpr auto certificate_renewal_age = last_mile::QuicCertificate::validity / 2;
constexpr auto max_clock_step = 1h;

struct QuicCounterDescription {
  Statistic QuicStatistics::* member;
  std::string_view name;
  std::string_view help;
};

constexpr QuicCounterDescription quic_counter_descriptions[] = {
    {&QuicStatistics::sent_packets, "quic_sent_packets_total", "Packets of QUIC sessions."},
    {&QuicStatistics::lost_packets, "quic_lost_packets_total",
     "Packets that QUIC clients reported as missing."},
    {&QuicStatistics::retransmitted_packets, "quic_retransmitted_packets_total",
     "Retransmissions to QUIC clients."},
    {&QuicStatistics::parity_packets, "quic_parity_packets_total", "Parity to QUIC clients."},
    {&QuicStatistics::dropped_frames, "quic_dropped_frames_total",
     "Frames that a QUIC session replaced by a gap."},
    {&QuicStatistics::migrations, "quic_migrations_total", "Address changes of QUIC clients."},
    {&QuicStatistics::tunnels, "quic_tunnels_total", "Moves of a QUIC session to TCP."},
    {&QuicStatistics::retries, "quic_retries_total",
     "Handshakes that had to prove their address first."},
    {&QuicStatistics::declined_handshakes, "quic_declined_handshakes_total",
     "Initial packets that got no answer because of load or limits."},
    {&QuicStatistics::invalid_datagrams, "quic_invalid_datagrams_total",
     "Datagrams of no connection."},
    {&QuicStatistics::discarded_datagrams, "quic_discarded_datagrams_total",
     "Late datagrams of clients without a viewer or a publisher, which a full worker did not "
     "handle."},
    {&QuicStatistics::resumptions, "quic_resumptions_total",
     "Sessions that a ticket opened without a handshake."},
    {&QuicStatistics::rejected_resumptions, "quic_rejected_resumptions_total",
     "Resume requests refused because of an unknown ticket or a limit."},
};

/// The first 2 bytes of the destination connection id, modulo `socket_count`, select the socket.
void attach_steering_filter(int descriptor, uint32_t socket_count) {
  constexpr uint32_t long_header_flag = 0x80;
  constexpr uint32_t long_header_id_offset = 6;
  constexpr uint32_t short_header_id_offset = 1;
  sock_filter instructions[] = {
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, long_header_flag, 0, 2),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, long_header_id_offset),
      BPF_STMT(BPF_JMP | BPF_JA, 1),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, short_header_id_offset),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, socket_count),
      BPF_STMT(BPF_RET | BPF_A, 0),
  };
  const sock_fprog program{std::size(instructions), instructions};
  if (setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof(program)) !=
      0) {
    throw_error("cannot steer QUIC datagrams to workers: {}", std::strerror(errno));
  }
}

}  // namespace

QuicService::QuicService(EdgeServer& server) {
  for (size_t index = 0; index < server.get_worker_count(); ++index) {
    endpoints_.push_back(std::make_unique<QuicEndpoint>(server.get_worker(index), *this));
  }
}

QuicService::~QuicService() = default;

void QuicService::add_listener(const SocketAddress& address, bool is_tls) {
  // The first socket is bound exclusively, so that no other process shares the port.
  std::vector<FileDescriptor> descriptors;
  descriptors.push_back(bind_udp_socket(address));
  if (endpoints_.size() > 1) {
    allow_port_sharing(descriptors.front().get_value());
    while (descriptors.size() < endpoints_.size()) {
      descriptors.push_back(bind_udp_socket(address, PortBinding::shared));
    }
    attach_steering_filter(descriptors.front().get_value(), endpoints_.size());
  }
  for (size_t index = 0; index < endpoints_.size(); ++index) {
    endpoints_[index]->add_socket(std::move(descriptors[index]), is_tls);
  }
  (is_tls ? tls_port_ : plain_port_) = address.get_port();
}

last_mile::QuicCertificate QuicService::get_certificate(WallTime now) {
  const std::lock_guard lock(certificate_mutex_);
  if (!certificate_.credentials || now > certificate_time_ + certificate_renewal_age ||
      now < certificate_time_ - max_clock_step) {
    certificate_ = last_mile::generate_quic_certificate(now);
    certificate_time_ = now;
  }
  return certificate_;
}

std::optional<proto::native::QuicOffer> QuicService::create_offer(bool is_tls, WallTime now) {
  const uint16_t port = (is_tls && tls_port_ != 0) || plain_port_ == 0 ? tls_port_ : plain_port_;
  if (port == 0) {
    return std::nullopt;
  }
  proto::native::QuicOffer offer;
  offer.set_port(port);
  offer.set_certificate_sha256(std::string(to_string_view(get_certificate(now).sha256)));
  return offer;
}

QuicEndpoint* QuicService::find_endpoint(std::string_view session_token) const {
  const size_t index = ByteReader(to_byte_span(session_token)).read_uint<2>();
  return index < endpoints_.size() ? endpoints_[index].get() : nullptr;
}

void QuicService::close_session(std::string session_token) const {
  if (QuicEndpoint* const endpoint = find_endpoint(session_token)) {
    boost::asio::post(endpoint->get_worker().get_io_context(),
                      [endpoint, token = std::move(session_token)] {
                        if (QuicSession* const session = endpoint->find_session(token)) {
                          session->close_target("the client's page has closed");
                        }
                      });
  }
}

void QuicService::collect_metrics(MetricsSink& sink) const {
  const auto sum_statistic = [&](Statistic QuicStatistics::* member) {
    int64_t sum = 0;
    for (const auto& endpoint : endpoints_) {
      sum += (endpoint->get_statistics().*member).get();
    }
    return static_cast<double>(sum);
  };
  sink.add_gauge("quic_sessions", "QUIC connections in any state.",
                 sum_statistic(&QuicStatistics::sessions));
  for (const QuicCounterDescription& description : quic_counter_descriptions) {
    sink.add_counter(description.name, description.help, sum_statistic(description.member));
  }
}

}  // namespace zephyr
