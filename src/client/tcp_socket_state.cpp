#include "client/tcp_socket_state.h"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "net/congestion_control.h"

namespace zephyr {
namespace {

/// Returns zeros after a failure.
template <typename Value>
Value read_socket_option(int descriptor, int level, int name) {
  Value value{};
  socklen_t size = sizeof value;
  getsockopt(descriptor, level, name, &value, &size);
  return value;
}

uint64_t read_byte_count(int descriptor, unsigned long request) {
  int byte_count = 0;
  ioctl(descriptor, request, &byte_count);
  return byte_count;
}

}  // namespace

uint64_t count_undelivered_bytes(int descriptor) {
  const uint64_t queued_bytes = read_byte_count(descriptor, SIOCOUTQ);
  if (queued_bytes == 0) {
    return 0;
  }
  const auto info = read_socket_option<tcp_info>(descriptor, IPPROTO_TCP, TCP_INFO);
  if (info.tcpi_sacked == 0 || info.tcpi_unacked == 0) {
    return queued_bytes;
  }
  // The kernel counts selective acknowledgements in segments, and audio makes small ones.
  const uint64_t sent_bytes =
      queued_bytes - std::min(queued_bytes, read_byte_count(descriptor, SIOCOUTQNSD));
  return queued_bytes - sent_bytes * info.tcpi_sacked / info.tcpi_unacked;
}

bool is_tcp_repairing_loss(int descriptor, Duration max_silence) {
  const auto info = read_socket_option<tcp_info>(descriptor, IPPROTO_TCP, TCP_INFO);
  const auto memory =
      read_socket_option<std::array<uint32_t, SK_MEMINFO_VARS>>(descriptor, SOL_SOCKET, SO_MEMINFO);
  // Received bytes that cannot be read are behind a lost segment.
  return (info.tcpi_sacked > 0 || memory[SK_MEMINFO_RMEM_ALLOC] > 0) &&
         std::chrono::milliseconds(info.tcpi_last_ack_recv) < max_silence;
}

void restart_tcp_congestion_control(int descriptor) {
  // The kernel initializes only an algorithm that differs from the current one. It always has Reno.
  constexpr std::string_view other_name = "reno";
  if (select_media_congestion_control(descriptor)) {
    setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, other_name.data(), other_name.size());
    std::ignore = select_media_congestion_control(descriptor);
  }
}

}  // namespace zephyr
