#include "protocols/srt/srt_packet_filter.h"

#include <dlfcn.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <boost/endian/conversion.hpp>

namespace zephyr {
namespace {

/// The fields of a header (draft-sharabayko-srt, section 3).
enum HeaderIndex : uint8_t { type_index, message_index, timestamp_index, socket_index };
constexpr uint32_t control_flag = 0x8000;
constexpr uint32_t handshake_type = control_flag;
constexpr uint32_t shutdown_type = control_flag | 5;
constexpr uint32_t message_number_mask = 0x3ffffff;
constexpr size_t flow_window_offset = 16;
/// The first byte of a parity packet is the index of its column, or this value.
constexpr uint8_t row_parity_index = 0xff;
constexpr size_t max_filter_config_bytes = 512;

/// libsrt's default. The window limits only the data that the relay sends, which is none, but
/// libsrt allocates 24 bytes for each of its packets.
constexpr uint32_t max_flow_window_packets = 8192;
constexpr Duration accept_timeout = 10s;

thread_local SrtFecMatrix handshake_fec_matrix;

void limit_flow_window(std::span<uint8_t> handshake) {
  if (handshake.size() >= flow_window_offset + sizeof(uint32_t)) {
    uint8_t* field = &handshake[flow_window_offset];
    boost::endian::store_big_u32(
        field, std::min(boost::endian::load_big_u32(field), max_flow_window_packets));
  }
}

/// How long the packet that was last read from `descriptor` had waited. The first call enables the
/// kernel's timestamps.
std::optional<Duration> read_socket_delay(int descriptor) {
  timeval arrival_time{};
  if (ioctl(descriptor, SIOCGSTAMP, &arrival_time) != 0) {
    return std::nullopt;
  }
  const Duration delay =
      std::chrono::ceil<Duration>(std::chrono::system_clock::now().time_since_epoch()) -
      std::chrono::seconds(arrival_time.tv_sec) - Duration(arrival_time.tv_usec);
  return delay >= 0s ? std::optional(delay) : std::nullopt;
}

void record_packet_time(SrtCaller& caller, int64_t time_us) {
  if (caller.first_data_time_us == 0) {
    caller.first_data_time_us = time_us;
  }
  caller.last_packet_time_us = std::max(caller.last_packet_time_us.load(), time_us);
}

}  // namespace

thread_local SrtPacketFilter::PacketTiming SrtPacketFilter::last_packet;

SrtPacketFilter& SrtPacketFilter::get_instance() {
  // Never destroyed, because libsrt's threads can outlive static objects.
  static auto* const instance = new SrtPacketFilter;
  return *instance;
}

void SrtPacketFilter::add_descriptor(int descriptor) {
  read_socket_delay(descriptor);
  const std::scoped_lock lock(mutex_);
  descriptors_.insert(descriptor);
}

void SrtPacketFilter::remove_descriptor(int descriptor) {
  const std::scoped_lock lock(mutex_);
  descriptors_.erase(descriptor);
}

SrtFecMatrix SrtPacketFilter::get_handshake_fec_matrix() {
  return handshake_fec_matrix;
}

void SrtPacketFilter::add_caller(SRTSOCKET socket) {
  const std::scoped_lock lock(mutex_);
  CallerEntry& entry = callers_[socket] = {
      .handshake = last_packet, .corrector = {last_packet.timestamp_us, last_packet.read_time_us}};
  entry.caller->handshake_time_us = last_packet.read_time_us;
}

std::shared_ptr<const SrtCaller> SrtPacketFilter::retain_caller(SRTSOCKET socket) {
  std::array<char, max_filter_config_bytes + 1> filter_config{};
  int size = filter_config.size();
  srt_getsockflag(socket, SRTO_PACKETFILTER, filter_config.data(), &size);
  int32_t latency_ms = INT32_MAX;
  size = sizeof(latency_ms);
  srt_getsockflag(socket, SRTO_RCVLATENCY, &latency_ms, &size);
  const std::scoped_lock lock(mutex_);
  CallerEntry& entry = callers_[socket];
  entry.corrector.set_filter_config(filter_config.data());
  entry.corrector.set_latency(std::chrono::milliseconds(latency_ms));
  return entry.caller;
}

void SrtPacketFilter::remove_unused_callers() {
  const int64_t now_us = srt_time_now();
  const std::scoped_lock lock(mutex_);
  absl::erase_if(callers_, [now_us](const auto& entry) {
    return entry.second.caller.use_count() == 1 &&
           Duration(now_us - entry.second.handshake.read_time_us) > accept_timeout;
  });
}

bool SrtPacketFilter::filter_packet(int descriptor, const SocketAddress& source, Header& header,
                                    std::span<uint8_t> body) {
  const std::scoped_lock lock(mutex_);
  if (!descriptors_.contains(descriptor)) {
    return true;
  }
  last_packet = {source, ntohl(header[timestamp_index]), srt_time_now()};
  const uint32_t type = ntohl(header[type_index]) >> 16;
  if (type == handshake_type) {
    limit_flow_window(body);
    handshake_fec_matrix = find_srt_fec_matrix(body);
    return true;
  }
  const auto iterator = callers_.find(static_cast<SRTSOCKET>(ntohl(header[socket_index])));
  if (iterator == callers_.end() || iterator->second.handshake.source != source) {
    return true;
  }
  CallerEntry& entry = iterator->second;
  if (type == shutdown_type) {
    entry.caller->has_shut_down = true;
  }
  const bool is_data = (type & control_flag) == 0;
  const uint32_t sequence = ntohl(header[type_index]);
  if (is_data && entry.corrector.expects_parity() &&
      (ntohl(header[message_index]) & message_number_mask) == 0) {
    const std::optional<uint32_t> parity = entry.corrector.compute_parity_timestamp(
        sequence, !body.empty() && body[0] == row_parity_index, last_packet.read_time_us);
    header[timestamp_index] = htonl(parity.value_or(0));
    return parity.has_value();
  }
  const uint32_t timestamp_us =
      is_data ? entry.corrector.correct_data_timestamp(
                    sequence, last_packet.timestamp_us, last_packet.read_time_us,
                    [descriptor] { return read_socket_delay(descriptor); })
              : entry.corrector.correct_control_timestamp(last_packet.timestamp_us);
  // A caller's data can have another clock, whose correction takes a control packet below 0.
  header[timestamp_index] = htonl(
      is_data ? timestamp_us : entry.corrector.get_undelayed_timestamp(last_packet.read_time_us));
  if (is_data || entry.caller->first_data_time_us != 0) {
    const int64_t elapsed_us = static_cast<int32_t>(timestamp_us - entry.handshake.timestamp_us) -
                               (is_data ? entry.corrector.get_postponement().count() : 0);
    record_packet_time(*entry.caller, std::min(entry.handshake.read_time_us + elapsed_us,
                                               last_packet.read_time_us));
  }
  return true;
}

}  // namespace zephyr

/// Replaces the function of the C library, also for the shared libraries of the program.
extern "C" ssize_t recvmsg(int descriptor, msghdr* message, int flags) {
  using zephyr::SrtPacketFilter;
  static const auto receive_message = [] {
    // A sanitizer's own replacement is in the same executable, where `RTLD_NEXT` does not look.
    void* interceptor = dlsym(RTLD_DEFAULT, "__interceptor_recvmsg");
    return reinterpret_cast<decltype(&recvmsg)>(
        interceptor != nullptr ? interceptor : dlsym(RTLD_NEXT, "recvmsg"));
  }();
  const ssize_t size = receive_message(descriptor, message, flags);
  // libsrt reads the header and the body into separate buffers.
  constexpr size_t header_bytes = sizeof(SrtPacketFilter::Header);
  if (std::cmp_less(size, header_bytes) || message->msg_name == nullptr ||
      message->msg_iovlen != 2 || message->msg_iov[0].iov_len != header_bytes ||
      SrtPacketFilter::get_instance().filter_packet(
          descriptor, {static_cast<const sockaddr*>(message->msg_name), message->msg_namelen},
          *static_cast<SrtPacketFilter::Header*>(message->msg_iov[0].iov_base),
          {static_cast<uint8_t*>(message->msg_iov[1].iov_base), size - header_bytes})) {
    return size;
  }
  errno = EAGAIN;
  return -1;
}
