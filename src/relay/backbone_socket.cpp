#include "relay/backbone_socket.h"

#include <spdlog/spdlog.h>

namespace zephyr {
namespace {

/// A pacer releases at most 10 ms of a link's capacity at once, so longer iterations of the core
/// thread lower the send rate; see journal/herd-control.md.
constexpr Duration max_receive_time = 3ms;
/// An older backlog follows a pause. It is read first, because the timeouts of leases and of the
/// directory make no allowance for unread messages.
constexpr Duration max_backlog_age = 350ms;
/// A thread that runs but cannot keep up discards older datagrams undecrypted. Its iterations then
/// stay short, so it stays live until shedding has lowered its load.
constexpr Duration max_overload_backlog_age = 250ms;

}  // namespace

PeerAddresses resolve_peer_addresses(const Topology& topology, SiteId local_site) {
  PeerAddresses peers;
  for (const SiteSpec& site : topology.sites) {
    if (site.id != local_site && topology.find_link(local_site, site.id) == nullptr) {
      continue;
    }
    for (const NodeId node : site.list_nodes()) {
      if (const auto address = SocketAddress::resolve(site.nodes[node.index].backbone_address)) {
        peers.emplace(node, *address);
      } else {
        spdlog::error("{} is unreachable until the next reload: {}", topology.format_node(node),
                      address.error().message);
      }
    }
  }
  return peers;
}

BackboneSocket::ReceiveResult BackboneSocket::receive_datagrams(DatagramHandler handle_datagram,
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
    train.for_each_datagram(
        [&](ByteSpan datagram) { handle_datagram(datagram, arrival_time, now); });
  };
  while (socket_.receive_trains(handle_train) > 0 && arrival_time < start_time) {
    if (now - arrival_time <= (is_overloaded ? max_overload_backlog_age : max_backlog_age) &&
        clock.get_time() - start_time >= max_receive_time) {
      backlog_start_time_ = std::min(backlog_start_time_, start_time);
      return {now, now - arrival_time};
    }
  }
  backlog_start_time_ = never;
  return {now};
}

MutableByteSpan BackboneSocket::allocate_datagram(NodeId destination, size_t size) {
  if (const auto peer = peers_.find(destination); peer != peers_.end()) {
    return socket_.allocate_datagram(peer->second, size);
  }
  discard_buffer_.resize(size);
  return discard_buffer_;
}

void BackboneSocket::collect_metrics(MetricsSink& sink) const {
  const UdpSocketCounters& counters = socket_.get_counters();
  sink.add_counter("udp_sent_datagrams_total", "Datagrams sent.", counters.sent_datagrams);
  sink.add_counter("udp_unsent_datagrams_total", "Datagrams that the kernel refused.",
                   counters.unsent_datagrams);
  sink.add_counter("udp_overload_drops_total", "Datagrams discarded by an overloaded core thread.",
                   overload_drop_count_);
  sink.add_counter("udp_receive_buffer_drops_total", "Drops at the full receive buffer.",
                   counters.receive_buffer_drops);
}

}  // namespace zephyr
