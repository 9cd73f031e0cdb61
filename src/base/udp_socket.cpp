#include "base/udp_socket.h"

#include <netinet/udp.h>

#include <array>
#include <cassert>
#include <cerrno>
#include <cstring>

#include "base/error.h"

namespace zephyr {
namespace {

/// The kernel limits a train to 64 segments (UDP_MAX_SEGMENTS) and to one IP packet.
constexpr size_t max_train_segments = 64;
constexpr size_t max_train_bytes = 65'000;
constexpr size_t max_queued_trains = 64;
/// With these two sizes, one system call moves about one full train. Larger batches leave the L2
/// cache before they are read; see journal/transit-cost.md.
constexpr size_t send_queue_bytes = size_t{112} << 10;
constexpr size_t target_read_bytes = 100'000;
constexpr size_t receive_batch_trains = 8;
constexpr size_t receive_slot_bytes = size_t{64} << 10;
/// Without CAP_NET_ADMIN the kernel reduces this to net.core.rmem_max and net.core.wmem_max.
constexpr int kernel_buffer_bytes = 64 << 20;

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(sizeof(timespec)) + 2 * CMSG_SPACE(sizeof(int))> bytes;
};

void set_option(int descriptor, int level, int option, int value) {
  if (setsockopt(descriptor, level, option, &value, sizeof(value)) != 0) {
    throw_error("cannot set UDP socket option {} at level {}: {}", option, level,
                std::strerror(errno));
  }
}

template <typename T>
T read_control_value(const cmsghdr* control) {
  T value;
  std::memcpy(&value, CMSG_DATA(control), sizeof(value));
  return value;
}

}  // namespace

FileDescriptor bind_udp_socket(const SocketAddress& address) {
  FileDescriptor descriptor(socket(address.get_family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open() || bind(descriptor.get_value(), address.data(), address.size()) != 0) {
    const int error = errno;
    throw_error("cannot bind UDP address {}: {}", address.to_string(), std::strerror(error));
  }
  return descriptor;
}

UdpSocket::UdpSocket(const SocketAddress& address) : UdpSocket(bind_udp_socket(address)) {}

UdpSocket::UdpSocket(FileDescriptor descriptor)
    : descriptor_(std::move(descriptor)),
      send_buffer_(std::make_unique_for_overwrite<uint8_t[]>(send_queue_bytes)) {
  set_option(get_descriptor(), SOL_SOCKET, SO_RCVBUF, kernel_buffer_bytes);
  // Fails harmlessly in an unprivileged process.
  setsockopt(get_descriptor(), SOL_SOCKET, SO_RCVBUFFORCE, &kernel_buffer_bytes, sizeof(int));
  set_option(get_descriptor(), SOL_SOCKET, SO_SNDBUF, kernel_buffer_bytes);
  set_option(get_descriptor(), SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(get_descriptor(), SOL_SOCKET, SO_RXQ_OVFL, 1);
  set_option(get_descriptor(), SOL_UDP, UDP_GRO, 1);
}

SocketAddress UdpSocket::get_local_address() const {
  return SocketAddress::from_socket(get_descriptor());
}

size_t UdpSocket::receive_trains(absl::FunctionRef<void(const DatagramTrain&)> handle_train) {
  size_t train_count = 0;
  while (train_count < receive_batch_trains) {
    const size_t max_count = std::clamp<size_t>(target_read_bytes / mean_train_bytes_, 1,
                                                receive_batch_trains - train_count);
    const size_t count = read_trains(max_count, handle_train);
    train_count += count;
    if (count < max_count) {
      break;
    }
  }
  return train_count;
}

size_t UdpSocket::read_trains(size_t max_count,
                              absl::FunctionRef<void(const DatagramTrain&)> handle_train) {
  // The sockets of a thread share one buffer, which therefore stays in the cache.
  thread_local Bytes buffer(receive_batch_trains * receive_slot_bytes);
  std::array<mmsghdr, receive_batch_trains> messages;
  std::array<iovec, receive_batch_trains> vectors;
  std::array<sockaddr_in6, receive_batch_trains> sources;
  std::array<ControlBuffer, receive_batch_trains> controls;
  for (size_t index = 0; index < max_count; ++index) {
    vectors[index] = {&buffer[index * receive_slot_bytes], receive_slot_bytes};
    messages[index].msg_hdr = {.msg_name = &sources[index],
                               .msg_namelen = sizeof(sockaddr_in6),
                               .msg_iov = &vectors[index],
                               .msg_iovlen = 1,
                               .msg_control = &controls[index],
                               .msg_controllen = sizeof(ControlBuffer)};
  }
  const int count = recvmmsg(get_descriptor(), messages.data(), max_count, MSG_DONTWAIT, nullptr);
  for (int index = 0; index < count; ++index) {
    msghdr& message = messages[index].msg_hdr;
    DatagramTrain train{
        .source = {static_cast<const sockaddr*>(message.msg_name), message.msg_namelen},
        .bytes = {&buffer[index * receive_slot_bytes], messages[index].msg_len},
        .segment_size = messages[index].msg_len};
    for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
         control = CMSG_NXTHDR(&message, control)) {
      if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
        train.segment_size = read_control_value<int>(control);
      } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
        train.kernel_timestamp = read_control_value<timespec>(control);
      } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SO_RXQ_OVFL) {
        counters_.receive_buffer_drops = read_control_value<uint32_t>(control);
      }
    }
    mean_train_bytes_ = (3 * mean_train_bytes_ + train.bytes.size()) / 4 + 1;
    handle_train(train);
  }
  return std::max(count, 0);
}

bool UdpSocket::QueuedTrain::can_append(const SocketAddress& address, size_t datagram_size) const {
  return datagram_size <= segment_size && size == segment_size * segment_count &&
         segment_count < max_train_segments && size + datagram_size <= max_train_bytes &&
         address.size() == destination.size() &&
         std::memcmp(address.data(), destination.data(), address.size()) == 0;
}

MutableByteSpan UdpSocket::allocate_datagram(const SocketAddress& destination, size_t size) {
  assert(size > 0 && size <= max_train_bytes);
  if (trains_.empty() || !trains_.back().can_append(destination, size)) {
    if (trains_.size() == max_queued_trains || queued_bytes_ + max_train_bytes > send_queue_bytes) {
      flush_datagrams();
    }
    trains_.push_back({.destination = destination, .offset = queued_bytes_, .segment_size = size});
  }
  trains_.back().size += size;
  ++trains_.back().segment_count;
  queued_bytes_ += size;
  return {&send_buffer_[queued_bytes_ - size], size};
}

void UdpSocket::queue_datagram(const SocketAddress& destination, ByteSpan datagram) {
  std::copy_n(datagram.data(), datagram.size(),
              allocate_datagram(destination, datagram.size()).data());
}

void UdpSocket::flush_datagrams() {
  std::array<mmsghdr, max_queued_trains> messages;
  std::array<iovec, max_queued_trains> vectors;
  std::array<ControlBuffer, max_queued_trains> controls;
  for (size_t index = 0; index < trains_.size(); ++index) {
    const QueuedTrain& train = trains_[index];
    vectors[index] = {&send_buffer_[train.offset], train.size};
    msghdr& message = messages[index].msg_hdr;
    message = {.msg_name = const_cast<sockaddr*>(train.destination.data()),
               .msg_namelen = train.destination.size(),
               .msg_iov = &vectors[index],
               .msg_iovlen = 1};
    if (train.segment_count > 1) {
      const auto segment_size = static_cast<uint16_t>(train.segment_size);
      controls[index] = {};
      message.msg_control = &controls[index];
      message.msg_controllen = CMSG_SPACE(sizeof(segment_size));
      cmsghdr* control = CMSG_FIRSTHDR(&message);
      control->cmsg_level = SOL_UDP;
      control->cmsg_type = UDP_SEGMENT;
      control->cmsg_len = CMSG_LEN(sizeof(segment_size));
      std::memcpy(CMSG_DATA(control), &segment_size, sizeof(segment_size));
    }
  }
  for (size_t index = 0; index < trains_.size();) {
    int count = sendmmsg(get_descriptor(), &messages[index], trains_.size() - index, MSG_DONTWAIT);
    if (count <= 0) {
      counters_.unsent_datagrams += trains_[index++].segment_count;
    }
    for (; count > 0; --count) {
      counters_.sent_datagrams += trains_[index++].segment_count;
    }
  }
  trains_.clear();
  queued_bytes_ = 0;
}

}  // namespace zephyr
