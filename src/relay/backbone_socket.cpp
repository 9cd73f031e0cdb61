#include "relay/backbone_socket.h"

#include "base/overload_thresholds.h"
#include "net/address_scope.h"

namespace zephyr {
namespace {

/// Without a standing queue, an older backlog follows a pause. It is read first, because the
/// timeouts of leases and of the directory make no allowance for unread messages.
constexpr Duration max_backlog_age = 350ms;
/// An overloaded thread keeps smaller datagrams. They cost little, and hold the reports and lease
/// heartbeats without which its neighbors would take it for failed.
constexpr size_t max_undiscarded_bytes = 600;

}  // namespace

BackboneSocket::BackboneSocket(FileDescriptor descriptor) : socket_(std::move(descriptor)) {
  send_socket_.disable_fragmentation();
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
                                                                LoopMonitor& monitor,
                                                                const Clock& clock) {
  const TimePoint start_time = clock.get_time();
  TimePoint now = start_time;
  TimePoint arrival_time = TimePoint::min();
  // Discarding postpones it, or the thread would do nothing else.
  TimePoint end_time = start_time + max_duration;
  const bool is_overloaded = monitor.has_standing_queue();
  const uint64_t previous_drop_count = socket_.get_counters().receive_buffer_drops;
  const auto handle_train = [&](const DatagramTrain& train) {
    arrival_time = clock.convert_kernel_timestamp(train.kernel_timestamp);
    now = std::max(now, arrival_time);
    if (train.local_address.size() > 0) {
      record_local_address(train);
    }
    const bool is_too_old = is_overloaded && now - arrival_time > overload::discard_delay;
    if (is_too_old) {
      monitor.record_drops(1);
      end_time = clock.get_time() + max_duration;
    } else {
      monitor.record_input(arrival_time, now);
    }
    train.for_each_datagram([&](ByteSpan datagram) {
      if (is_too_old && datagram.size() > max_undiscarded_bytes) {
        ++overload_drop_count_;
      } else {
        handle_datagram(datagram, arrival_time, now);
      }
    });
  };
  Duration backlog_age{};
  while (socket_.receive_trains(handle_train) == UdpSocket::receive_batch_trains &&
         arrival_time < start_time) {
    if (now - arrival_time <= (is_overloaded ? overload::discard_delay : max_backlog_age) &&
        clock.get_time() >= end_time) {
      backlog_age = now - arrival_time;
      break;
    }
  }
  // The kernel's counter has 32 bits.
  monitor.record_drops(
      static_cast<uint32_t>(socket_.get_counters().receive_buffer_drops - previous_drop_count));
  return {now, backlog_age};
}

void BackboneSocket::flush_datagrams() {
  send_socket_.flush_datagrams();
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
  const UdpSocketCounters& counters = send_socket_.get_counters();
  sink.add_counter("udp_sent_datagrams_total", "Datagrams sent.",
                   counters.sent_datagrams + lane_socket_.get_counters().sent_datagrams);
  sink.add_counter("udp_unsent_datagrams_total", "Datagrams that the kernel refused.",
                   counters.unsent_datagrams + lane_socket_.get_counters().unsent_datagrams);
  sink.add_counter("udp_overload_drops_total", "Datagrams discarded by an overloaded thread.",
                   overload_drop_count_);
  sink.add_counter("udp_receive_buffer_drops_total", "Drops at the full receive buffer.",
                   socket_.get_counters().receive_buffer_drops);
}

}  // namespace zephyr
