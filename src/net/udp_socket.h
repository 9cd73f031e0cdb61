#pragma once

#include <absl/functional/function_ref.h>
#include <sys/socket.h>

#include <ctime>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "net/socket_address.h"

namespace zephyr {

enum class PortBinding : uint8_t {
  exclusive,
  shared,
  /// The port of the address is 0, and the kernel assigns one with the first datagram sent.
  deferred,
};

/// Throws if `address` cannot be bound.
FileDescriptor bind_udp_socket(const SocketAddress& address,
                               PortBinding binding = PortBinding::exclusive);

/// Lets further sockets of this user bind the port of `descriptor` as `PortBinding::shared`.
void allow_port_sharing(int descriptor);

/// Consecutive datagrams from one source that the kernel delivered together (GRO).
struct DatagramTrain {
  SocketAddress source;
  /// The address that `source` sent to, with port 0. Empty unless the socket is bound to a
  /// wildcard.
  SocketAddress local_address;
  /// On `CLOCK_REALTIME`; see `Clock::convert_kernel_timestamp`.
  timespec kernel_timestamp{};
  /// Valid until the callback returns.
  ByteSpan bytes;
  /// The size of every datagram except the last, which may be shorter.
  size_t segment_size = 0;

  template <typename Function>
  void for_each_datagram(Function&& function) const {
    for (size_t offset = 0; offset < bytes.size(); offset += segment_size) {
      function(bytes.subspan(offset, std::min(segment_size, bytes.size() - offset)));
    }
  }
};

struct UdpSocketCounters {
  uint64_t sent_datagrams = 0;
  /// Refused by the kernel: a full send buffer, an unreachable address or too small an MTU.
  uint64_t unsent_datagrams = 0;
  /// Drops at the full receive buffer; a train counts once.
  uint64_t receive_buffer_drops = 0;
};

/// A non-blocking UDP socket that sends and receives in batches, with segmentation offload in both
/// directions. Any event loop can wait on its descriptor. Not thread-safe.
class UdpSocket {
 public:
  /// Throws if `address` cannot be bound. Port 0 selects a free port.
  explicit UdpSocket(const SocketAddress& address);
  /// Takes ownership of a bound UDP socket.
  explicit UdpSocket(FileDescriptor descriptor);

  static constexpr size_t receive_batch_trains = 8;

  /// Reads up to `receive_batch_trains` and returns their number; with fewer, the socket was empty.
  /// `handle_train` may send on any socket, but must not receive.
  size_t receive_trains(absl::FunctionRef<void(const DatagramTrain&)> handle_train);

  /// Queues a datagram of 1 to 65,000 bytes and returns its memory, which the caller fills before
  /// its next call on this socket. Consecutive datagrams of one size and destination form a train,
  /// so callers group them by destination. A full queue is flushed first. A reply passes the
  /// `local_address` of the request, since the kernel would choose the route's primary address.
  MutableByteSpan allocate_datagram(const SocketAddress& destination, size_t size,
                                    const SocketAddress& local_address = {});

  void queue_datagram(const SocketAddress& destination, ByteSpan datagram);

  /// Sends the queued datagrams, one by one where the kernel refuses to segment a train. Datagrams
  /// that it refuses are counted and dropped.
  void flush_datagrams();

  /// For an owner that discovers the path MTU itself: datagrams are never fragmented, and ICMP
  /// messages do not limit their size.
  void disable_fragmentation();

  [[nodiscard]] int get_descriptor() const { return descriptor_.get_value(); }
  [[nodiscard]] SocketAddress get_local_address() const;
  [[nodiscard]] const UdpSocketCounters& get_counters() const { return counters_; }

 private:
  struct QueuedTrain {
    SocketAddress destination;
    SocketAddress local_address;
    size_t offset = 0;
    size_t size = 0;
    size_t segment_size = 0;
    size_t segment_count = 0;

    [[nodiscard]] bool can_append(size_t datagram_size) const;
  };

  /// Reads up to `max_count` trains with one system call.
  size_t read_trains(size_t max_count, absl::FunctionRef<void(const DatagramTrain&)> handle_train);

  void send_separately(const QueuedTrain& train);

  FileDescriptor descriptor_;
  /// Grows on demand, since the socket of a viewer sends only small batches.
  Bytes send_buffer_;
  size_t queued_bytes_ = 0;
  std::vector<QueuedTrain> trains_;
  /// A moving average over the received trains; never 0.
  size_t mean_train_bytes_ = 1;
  UdpSocketCounters counters_;
};

}  // namespace zephyr
