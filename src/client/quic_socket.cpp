#include "client/quic_socket.h"

#include <linux/errqueue.h>
#include <poll.h>

#include "last_mile/packet_format.h"
#include "last_mile/quic_connection.h"
#include "last_mile/resumed_connection.h"

namespace zephyr {
namespace {

/// Enough for the input that accumulates while the process is descheduled.
constexpr int max_batches_per_read = 128;

UdpSocket open_socket(const SocketAddress& edge) {
  const bool is_ipv6 = edge.get_family() == AF_INET6;
  UdpSocket socket(get_value_or_throw(SocketAddress::resolve(is_ipv6 ? "[::]:0" : "0.0.0.0:0")));
  // Without this option, only a connected socket learns of ICMP errors.
  const int enabled = 1;
  setsockopt(socket.get_descriptor(), is_ipv6 ? IPPROTO_IPV6 : IPPROTO_IP,
             is_ipv6 ? IPV6_RECVERR : IP_RECVERR, &enabled, sizeof(enabled));
  return socket;
}

}  // namespace

QuicSocket::QuicSocket(boost::asio::io_context& context, const Clock& clock,
                       const SocketAddress& edge, const ConnectionFactory& create_connection,
                       DatagramHandler handle_datagram)
    : clock_(clock),
      handle_datagram_(std::move(handle_datagram)),
      socket_(open_socket(edge)),
      waiter_(context, socket_.get_descriptor()),
      path_{socket_.get_local_address(), edge},
      connection_(create_connection(*this, path_)) {}

void QuicSocket::read_datagrams() {
  const auto handle_train = [this](const DatagramTrain& train) {
    arrival_time_ = clock_.convert_kernel_timestamp(train.kernel_timestamp);
    train.for_each_datagram([&](ByteSpan bytes) { receive_datagram(bytes); });
  };
  int count = 0;
  while (count < max_batches_per_read && socket_.receive_trains(handle_train) > 0) {
    ++count;
  }
  if (count == 0) {
    read_errors();
  }
}

void QuicSocket::receive_datagram(ByteSpan bytes) {
  if (direct_ && direct_->is_addressed(bytes)) {
    std::array<uint8_t, last_mile::max_packet_bytes> buffer;
    if (const std::optional<ByteSpan> packet = direct_->open_packet(bytes, buffer)) {
      handshake_.reset();
      handle_datagram(*packet);
    }
    return;
  }
  connection_->receive_udp_datagram(path_, bytes, arrival_time_);
  if (handshake_) {
    handshake_->receive_udp_datagram(path_, bytes, arrival_time_);
  }
  if (!direct_ && connection_->is_established()) {
    if (const auto* quic = dynamic_cast<const last_mile::QuicConnection*>(connection_.get())) {
      certificate_hash_ = quic->get_peer_certificate_hash();
    }
    handshake_ = last_mile::try_detach_connection(connection_, *this, /*is_server=*/false);
    // The last handshake packet precedes the first packet of the session.
    flush_output(arrival_time_);
    direct_.emplace(connection_->export_secret(), connection_->get_first_server_id(),
                    /*is_server=*/false);
  }
}

void QuicSocket::send_packet(ByteSpan packet) {
  has_queued_output_ = true;
  direct_->seal_packet(
      packet, socket_.allocate_datagram(path_.remote,
                                        packet.size() + last_mile::DirectChannel::overhead_bytes));
}

void QuicSocket::read_errors() {
  for (;;) {
    // The kernel first writes the options that the socket has enabled.
    alignas(cmsghdr) std::array<char, 512> control;
    msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
    if (recvmsg(socket_.get_descriptor(), &message, MSG_ERRQUEUE | MSG_DONTWAIT) < 0) {
      return;
    }
    for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr;
         header = CMSG_NXTHDR(&message, header)) {
      if ((header->cmsg_level == IPPROTO_IP && header->cmsg_type == IP_RECVERR) ||
          (header->cmsg_level == IPPROTO_IPV6 && header->cmsg_type == IPV6_RECVERR)) {
        sock_extended_err error;
        std::memcpy(&error, CMSG_DATA(header), sizeof(error));
        is_refused_ = is_refused_ || error.ee_errno == ECONNREFUSED;
      }
    }
  }
}

bool QuicSocket::has_pending_input() const {
  pollfd descriptor{socket_.get_descriptor(), POLLIN, 0};
  return poll(&descriptor, 1, 0) > 0;
}

TimePoint QuicSocket::flush_output(TimePoint now) {
  const TimePoint wakeup_time =
      std::min(handshake_ ? handshake_->advance_time(now) : never, connection_->advance_time(now));
  if (std::exchange(has_queued_output_, false)) {
    socket_.flush_datagrams();
  }
  return wakeup_time;
}

void QuicSocket::send_udp_datagram(const last_mile::QuicPath& /*path*/, ByteSpan bytes) {
  has_queued_output_ = true;
  socket_.queue_datagram(path_.remote, bytes);
}

}  // namespace zephyr
