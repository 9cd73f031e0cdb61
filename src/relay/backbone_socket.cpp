#include "relay/backbone_socket.h"

#include "base/address_scope.h"

namespace zephyr {
namespace {

/// An older backlog follows a pause. It is read first, because the timeouts of leases and of the
/// directory make no allowance for unread messages.
constexpr Duration max_backlog_age = 350ms;
/// A thread that runs but cannot keep up discards older datagrams undecrypted. Its iterations then
/// stay short, so it stays live until shedding has lowered its load.
constexpr Duration max_overload_backlog_age = 250ms;

}  // namespace

BackboneSocket::BackboneSocket(FileDescriptor descriptor) : socket_(std::move(descriptor)) {
  socket_.disable_fragmentation();
  lane_socket_.disable_fragmentation();
  // The kernel raises this to its minimum.
  const int buffer_bytes = 0;
  setsockopt(lane_socket_.get_descriptor(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof(int));
}

void BackboneSocket::set_peer_addresses(const PeerAddresses& peers) {
  absl::erase_if(peers_, [&](const auto& entry) {
    const auto peer = peers.find(entry.first);
    return peer == peers.end() || peer->second != entry.second.address;
  });
  for (const auto& [node, address] : peers) {
    peers_[node].address = address;
  }
}

// The header is not authenticated. A forged one can only select another address of this host,
// until the peer's next datagram.
void BackboneSocket::record_local_address(const DatagramTrain& train) {
  const std::optional<DatagramHeader> header = parse_datagram_header(train.bytes);
  const auto peer = header ? peers_.find(header->sender) : peers_.end();
  if (peer == peers_.end() || peer->second.local_address == train.local_address) {
    return;
  }
  const auto classify_address = [](const SocketAddress& address) {
    return std::pair(get_unmapped_host_bytes(address).size(),
                     get_address_scope(address) == AddressScope::loopback);
  };
  if (classify_address(train.local_address) == classify_address(peer->second.address)) {
    peer->second.local_address = train.local_address;
  }
}

BackboneSocket::ReceiveResult BackboneSocket::receive_datagrams(DatagramHandler handle_datagram,
                                                                Duration max_duration,
                                                                const Clock& clock) {
  const TimePoint start_time = clock.get_time();
  TimePoint now = start_time;
  TimePoint arrival_time = TimePoint::min();
  const bool is_overloaded = backlog_start_time_ <= start_time - max_overload_backlog_age &&
                             last_call_time_ > start_time - max_overload_backlog_age;
  last_call_time_ = start_time;
  const auto handle_train = [&](const DatagramTrain& train) {
    arrival_time = clock.convert_kernel_timestamp(train.kernel_timestamp);
    now = std::max(now, arrival_time);
    if (is_overloaded && now - arrival_time > max_overload_backlog_age) {
      train.for_each_datagram([&](ByteSpan /*datagram*/) { ++overload_drop_count_; });
      return;
    }
    if (train.local_address.size() > 0) {
      record_local_address(train);
    }
    train.for_each_datagram(
        [&](ByteSpan datagram) { handle_datagram(datagram, arrival_time, now); });
  };
  while (socket_.receive_trains(handle_train) > 0 && arrival_time < start_time) {
    if (now - arrival_time <= (is_overloaded ? max_overload_backlog_age : max_backlog_age) &&
        clock.get_time() - start_time >= max_duration) {
      backlog_start_time_ = std::min(backlog_start_time_, start_time);
      return {now, now - arrival_time};
    }
  }
  backlog_start_time_ = never;
  return {now};
}

void BackboneSocket::flush_datagrams() {
  socket_.flush_datagrams();
  lane_socket_.flush_datagrams();
}

MutableByteSpan BackboneSocket::allocate_on(UdpSocket& socket, NodeId destination, size_t size) {
  if (const auto peer = peers_.find(destination); peer != peers_.end()) {
    return socket.allocate_datagram(peer->second.address, size, peer->second.local_address);
  }
  discard_buffer_.resize(size);
  return discard_buffer_;
}

void BackboneSocket::collect_metrics(MetricsSink& sink) const {
  const UdpSocketCounters& counters = socket_.get_counters();
  sink.add_counter("udp_sent_datagrams_total", "Datagrams sent.",
                   counters.sent_datagrams + lane_socket_.get_counters().sent_datagrams);
  sink.add_counter("udp_unsent_datagrams_total", "Datagrams that the kernel refused.",
                   counters.unsent_datagrams + lane_socket_.get_counters().unsent_datagrams);
  sink.add_counter("udp_overload_drops_total", "Datagrams discarded by an overloaded thread.",
                   overload_drop_count_);
  sink.add_counter("udp_receive_buffer_drops_total", "Drops at the full receive buffer.",
                   counters.receive_buffer_drops);
}

}  // namespace zephyr
