#include "net/udp_socket.h"

#include <netinet/udp.h>

#include <array>
#include <cassert>
#include <cerrno>
#include <cstring>

#include "base/error.h"
#include "net/address_scope.h"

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
constexpr size_t receive_slot_bytes = size_t{64} << 10;
/// Without CAP_NET_ADMIN the kernel reduces this to net.core.rmem_max and net.core.wmem_max.
constexpr int kernel_buffer_bytes = 64 << 20;

struct alignas(cmsghdr) ControlBuffer {
  std::array<char, CMSG_SPACE(sizeof(timespec)) + 2 * CMSG_SPACE(sizeof(int)) +
                       CMSG_SPACE(sizeof(in6_pktinfo))>
      bytes;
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

/// `message.msg_control` points to a `ControlBuffer`.
template <typename T>
void append_control_value(msghdr& message, int level, int type, const T& value) {
  char* const output = static_cast<char*>(message.msg_control) + message.msg_controllen;
  const cmsghdr header{.cmsg_len = CMSG_LEN(sizeof(T)), .cmsg_level = level, .cmsg_type = type};
  std::memset(output, 0, CMSG_SPACE(sizeof(T)));
  std::memcpy(output, &header, sizeof(header));
  std::memcpy(output + CMSG_LEN(0), &value, sizeof(T));
  message.msg_controllen += CMSG_SPACE(sizeof(T));
}

/// The caller sets `msg_iov` to one vector.
msghdr create_message(const SocketAddress& destination, const SocketAddress& local_address,
                      ControlBuffer& control) {
  msghdr message{.msg_name = const_cast<sockaddr*>(destination.data()),
                 .msg_namelen = destination.size(),
                 .msg_iovlen = 1,
                 .msg_control = &control};
  if (local_address.get_family() == AF_INET) {
    in_pktinfo info{};
    std::memcpy(&info.ipi_spec_dst, local_address.get_host_bytes().data(), sizeof(in_addr));
    append_control_value(message, IPPROTO_IP, IP_PKTINFO, info);
  } else if (local_address.get_family() == AF_INET6) {
    in6_pktinfo info{};
    std::memcpy(&info.ipi6_addr, local_address.get_host_bytes().data(), sizeof(in6_addr));
    append_control_value(message, IPPROTO_IPV6, IPV6_PKTINFO, info);
  }
  return message;
}

template <typename Address>
SocketAddress to_socket_address(const Address& address) {
  return {reinterpret_cast<const sockaddr*>(&address), sizeof(address)};
}

/// Faster than `operator==`, and false for equal addresses whose padding differs.
bool has_same_bytes(const SocketAddress& first, const SocketAddress& second) {
  return std::memcmp(first.data(), second.data(), sizeof(sockaddr_in6)) == 0;
}

}  // namespace

void allow_port_sharing(int descriptor) {
  set_option(descriptor, SOL_SOCKET, SO_REUSEPORT, 1);
}

FileDescriptor bind_udp_socket(const SocketAddress& address, PortBinding binding) {
  FileDescriptor descriptor(socket(address.get_family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  // An IPv6 wildcard receives IPv4 too, whatever net.ipv6.bindv6only says.
  if (descriptor.is_open() && address.get_family() == AF_INET6) {
    set_option(descriptor.get_value(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  }
  if (descriptor.is_open() && binding == PortBinding::shared) {
    allow_port_sharing(descriptor.get_value());
  }
  if (descriptor.is_open() && binding == PortBinding::deferred) {
    set_option(descriptor.get_value(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  }
  if (!descriptor.is_open() || bind(descriptor.get_value(), address.data(), address.size()) != 0) {
    const int error = errno;
    throw_error("cannot bind UDP address {}: {}", address.to_string(), std::strerror(error));
  }
  return descriptor;
}

UdpSocket::UdpSocket(const SocketAddress& address) : UdpSocket(bind_udp_socket(address)) {}

UdpSocket::UdpSocket(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {
  set_option(get_descriptor(), SOL_SOCKET, SO_RCVBUF, kernel_buffer_bytes);
  // Fails harmlessly in an unprivileged process.
  setsockopt(get_descriptor(), SOL_SOCKET, SO_RCVBUFFORCE, &kernel_buffer_bytes, sizeof(int));
  set_option(get_descriptor(), SOL_SOCKET, SO_SNDBUF, kernel_buffer_bytes);
  // User-mode emulation lacks these three. Without the first, a datagram has the time of its read.
  const int enabled = 1;
  setsockopt(get_descriptor(), SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof(enabled));
  setsockopt(get_descriptor(), SOL_SOCKET, SO_RXQ_OVFL, &enabled, sizeof(enabled));
  // Without GRO, each train has one datagram.
  setsockopt(get_descriptor(), SOL_UDP, UDP_GRO, &enabled, sizeof(enabled));
  const SocketAddress address = get_local_address();
  if (is_wildcard_address(address)) {
    const bool is_ipv6 = address.get_family() == AF_INET6;
    set_option(get_descriptor(), is_ipv6 ? IPPROTO_IPV6 : IPPROTO_IP,
               is_ipv6 ? IPV6_RECVPKTINFO : IP_PKTINFO, 1);
  }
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
      } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_PKTINFO) {
        train.local_address = to_socket_address(
            sockaddr_in{.sin_family = AF_INET,
                        .sin_addr = read_control_value<in_pktinfo>(control).ipi_spec_dst});
      } else if (control->cmsg_level == IPPROTO_IPV6 && control->cmsg_type == IPV6_PKTINFO) {
        train.local_address = to_socket_address(
            sockaddr_in6{.sin6_family = AF_INET6,
                         .sin6_addr = read_control_value<in6_pktinfo>(control).ipi6_addr});
      }
    }
    if (train.kernel_timestamp.tv_sec == 0) {
      clock_gettime(CLOCK_REALTIME, &train.kernel_timestamp);
    }
    mean_train_bytes_ = (3 * mean_train_bytes_ + train.bytes.size()) / 4 + 1;
    handle_train(train);
  }
  return std::max(count, 0);
}

bool UdpSocket::QueuedTrain::can_append(size_t datagram_size) const {
  return datagram_size <= segment_size && size == segment_size * segment_count &&
         segment_count < max_train_segments && size + datagram_size <= max_train_bytes;
}

MutableByteSpan UdpSocket::allocate_datagram(const SocketAddress& destination, size_t size,
                                             const SocketAddress& local_address) {
  assert(size > 0 && size <= max_train_bytes);
  if (trains_.empty() || !trains_.back().can_append(size) ||
      !has_same_bytes(trains_.back().destination, destination) ||
      !has_same_bytes(trains_.back().local_address, local_address)) {
    if (trains_.size() == max_queued_trains || queued_bytes_ + max_train_bytes > send_queue_bytes) {
      flush_datagrams();
    }
    trains_.push_back({.destination = destination,
                       .local_address = local_address,
                       .offset = queued_bytes_,
                       .segment_size = size});
  }
  trains_.back().size += size;
  ++trains_.back().segment_count;
  queued_bytes_ += size;
  if (queued_bytes_ > send_buffer_.size()) {
    send_buffer_.resize(std::min(2 * queued_bytes_, send_queue_bytes));
  }
  return {&send_buffer_[queued_bytes_ - size], size};
}

void UdpSocket::queue_datagram(const SocketAddress& destination, ByteSpan datagram) {
  std::copy_n(datagram.data(), datagram.size(),
              allocate_datagram(destination, datagram.size()).data());
}

void UdpSocket::flush_datagrams() {
  if (trains_.empty()) {
    return;
  }
  std::array<mmsghdr, max_queued_trains> messages;
  std::array<iovec, max_queued_trains> vectors;
  std::array<ControlBuffer, max_queued_trains> controls;
  for (size_t index = 0; index < trains_.size(); ++index) {
    const QueuedTrain& train = trains_[index];
    vectors[index] = {&send_buffer_[train.offset], train.size};
    msghdr& message = messages[index].msg_hdr;
    message = create_message(train.destination, train.local_address, controls[index]);
    message.msg_iov = &vectors[index];
    if (train.segment_count > 1) {
      append_control_value(message, SOL_UDP, UDP_SEGMENT,
                           static_cast<uint16_t>(train.segment_size));
    }
  }
  for (size_t index = 0; index < trains_.size();) {
    int count = sendmmsg(get_descriptor(), &messages[index], trains_.size() - index, MSG_DONTWAIT);
    if (count <= 0 && trains_[index].segment_count > 1 && errno != EAGAIN) {
      // The error depends on the cause (MTU, IPsec, no checksum offload) and the kernel version.
      send_separately(trains_[index++]);
    } else if (count <= 0) {
      counters_.unsent_datagrams += trains_[index++].segment_count;
    }
    for (; count > 0; --count) {
      counters_.sent_datagrams += trains_[index++].segment_count;
    }
  }
  trains_.clear();
  queued_bytes_ = 0;
}

void UdpSocket::send_separately(const QueuedTrain& train) {
  std::array<mmsghdr, max_train_segments> messages;
  std::array<iovec, max_train_segments> vectors;
  ControlBuffer control;
  const msghdr message = create_message(train.destination, train.local_address, control);
  for (size_t index = 0; index < train.segment_count; ++index) {
    const size_t offset = index * train.segment_size;
    vectors[index] = {&send_buffer_[train.offset + offset],
                      std::min(train.segment_size, train.size - offset)};
    messages[index].msg_hdr = message;
    messages[index].msg_hdr.msg_iov = &vectors[index];
  }
  for (size_t index = 0; index < train.segment_count;) {
    const int count =
        sendmmsg(get_descriptor(), &messages[index], train.segment_count - index, MSG_DONTWAIT);
    (count > 0 ? counters_.sent_datagrams : counters_.unsent_datagrams) += std::max(count, 1);
    index += std::max(count, 1);
  }
}

void UdpSocket::disable_fragmentation() {
  // An IPv6 socket applies the first option to IPv4-mapped destinations.
  set_option(get_descriptor(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  if (get_local_address().get_family() == AF_INET6) {
    set_option(get_descriptor(), IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
    set_option(get_descriptor(), IPPROTO_IPV6, IPV6_DONTFRAG, 1);
  }
}

}  // namespace zephyr
