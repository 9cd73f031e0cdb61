#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/clock.h"
#include "base/loop_monitor.h"
#include "base/metrics.h"
#include "net/udp_socket.h"
#include "topology/topology.h"
#include "wire/datagram.h"

namespace zephyr {

using PeerAddresses = absl::flat_hash_map<NodeId, SocketAddress>;

/// The UDP socket between relays.
class BackboneSocket final : public DatagramSink {
 public:
  using DatagramHandler =
      absl::FunctionRef<void(ByteSpan datagram, TimePoint arrival_time, TimePoint now)>;

  struct ReceiveResult {
    /// The latest time that was passed to the handler, or the start of the call.
    TimePoint now;
    /// Every datagram that arrived this long before `now` has been read.
    Duration backlog_age{};
  };

  /// `descriptor` is one of the sockets of `bind_shard_sockets`.
  explicit BackboneSocket(FileDescriptor descriptor);

  void set_peer_addresses(const PeerAddresses& peers);

  /// Passes on the datagrams that arrived before this call. Leaves a short backlog unread if that
  /// takes longer than `max_duration`, so that the caller can transmit in between. `monitor` is the
  /// calling thread's.
  ReceiveResult receive_datagrams(DatagramHandler handle_datagram, Duration max_duration,
                                  LoopMonitor& monitor, const Clock& clock);
  MutableByteSpan allocate_datagram(NodeId destination, size_t size) override {
    return allocate_on(send_socket_, destination, size);
  }
  /// Further lanes leave from another port, by which the network and the neighbor's kernel tell
  /// them from a neighbor's other lanes.
  DatagramSink& get_lane_sink() { return lane_sink_; }
  void flush_datagrams();

  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Peer {
    SocketAddress address;
    /// Where the peer's datagrams arrive. A firewall or NAT passes replies only from that address.
    SocketAddress local_address;
  };

  void record_local_address(const DatagramTrain& train);

  struct LaneSink final : DatagramSink {
    explicit LaneSink(BackboneSocket& backbone_socket) : owner(backbone_socket) {}

    MutableByteSpan allocate_datagram(NodeId destination, size_t size) override {
      return owner.allocate_on(owner.lane_socket_, destination, size);
    }

    BackboneSocket& owner;
  };

  MutableByteSpan allocate_on(UdpSocket& socket, NodeId destination, size_t size);

  /// Only receives. For each datagram that a socket in an epoll set has sent, the kernel locks its
  /// wait queue and calls epoll; see journal/sharding.md.
  UdpSocket socket_;
  /// Has the same address, but the filter steers no datagram to it.
  UdpSocket send_socket_{bind_udp_socket(socket_.get_local_address(), PortBinding::shared)};
  /// Only sends. Until then it takes no port, which a process that starts later may need.
  UdpSocket lane_socket_{
      bind_udp_socket(socket_.get_local_address().with_port(0), PortBinding::deferred)};
  LaneSink lane_sink_{*this};
  absl::flat_hash_map<NodeId, Peer> peers_;
  /// Takes the datagrams for a node without an address.
  Bytes discard_buffer_;
  uint64_t overload_drop_count_ = 0;
};

}  // namespace zephyr
