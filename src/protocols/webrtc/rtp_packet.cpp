#include "protocols/webrtc/rtp_packet.h"

#include "base/byte_codec.h"

namespace zephyr {
namespace {

constexpr uint8_t rtp_version = 2;
constexpr uint16_t one_byte_extension_profile = 0xbede;
constexpr uint8_t terminating_extension_id = 15;
constexpr uint8_t padding_flag = 0x20;
constexpr uint8_t extension_flag = 0x10;
/// The profile and the number of 32-bit words.
constexpr size_t extension_header_size = 4;

size_t get_extension_offset(uint8_t flags) {
  const size_t contributing_source_count = flags & 0xf;
  return rtp_header_size + 4 * contributing_source_count;
}

}  // namespace

uint32_t to_rtp_timestamp(Track track, Duration time) {
  const int64_t rate = get_rtp_clock_rate(track);
  return static_cast<uint32_t>(time / 1s * rate + time % 1s * rate / 1s);
}

size_t get_rtp_header_size(ByteSpan packet) {
  const size_t size = get_extension_offset(packet[0]);
  if ((packet[0] & extension_flag) == 0) {
    return size;
  }
  const size_t end = size + extension_header_size;
  return end > packet.size() ? end : end + 4 * boost::endian::load_big_u16(&packet[end - 2]);
}

ByteSpan RtpPacket::find_extension(uint8_t id) const {
  for (ByteReader reader(extensions); !reader.get_remaining().empty();) {
    const uint64_t element_header = reader.read_uint<1>();
    const uint64_t element_id = element_header >> 4;
    if (element_id == terminating_extension_id) {
      break;
    }
    if (element_id != 0) {
      const ByteSpan value = reader.read_bytes((element_header & 0xf) + 1);
      if (element_id == id) {
        return value;
      }
    }
  }
  return {};
}

std::optional<RtpPacket> parse_rtp_packet(ByteSpan bytes) {
  ByteReader reader(bytes);
  const uint64_t flags = reader.read_uint<1>();
  const uint64_t marker_and_type = reader.read_uint<1>();
  RtpPacket packet{.header = {.has_marker = (marker_and_type & 0x80) != 0,
                              .payload_type = static_cast<uint8_t>(marker_and_type & 0x7f),
                              .sequence = static_cast<uint16_t>(reader.read_uint<2>()),
                              .timestamp = static_cast<uint32_t>(reader.read_uint<4>()),
                              .ssrc = static_cast<uint32_t>(reader.read_uint<4>())}};
  reader.read_bytes(get_extension_offset(flags) - rtp_header_size);
  if ((flags & extension_flag) != 0) {
    const uint64_t profile = reader.read_uint<2>();
    const ByteSpan extensions = reader.read_bytes(4 * reader.read_uint<2>());
    packet.extensions = profile == one_byte_extension_profile ? extensions : ByteSpan();
  }
  const ByteSpan payload = reader.get_remaining();
  const size_t padding_size = (flags & padding_flag) != 0 && !payload.empty() ? payload.back() : 0;
  if (!reader.is_valid() || flags >> 6 != rtp_version || padding_size > payload.size()) {
    return std::nullopt;
  }
  packet.payload = payload.first(payload.size() - padding_size);
  return packet;
}

void write_rtp_packet(const RtpHeader& header, const RtpPayload& payload, MutableByteSpan output) {
  output[0] = rtp_version << 6;
  output[1] = (header.has_marker ? 0x80 : 0) | header.payload_type;
  boost::endian::store_big_u16(&output[2], header.sequence);
  boost::endian::store_big_u32(&output[4], header.timestamp);
  boost::endian::store_big_u32(&output[8], header.ssrc);
  if (const size_t word_count = header.get_extension_word_count(); word_count > 0) {
    output[0] |= extension_flag;
    boost::endian::store_big_u32(&output[12], one_byte_extension_profile << 16 | word_count);
  }
  size_t offset = rtp_header_size + extension_header_size;
  // An element starts with its id and its size minus one.
  const auto write_element = [&](uint32_t id, uint32_t size, uint32_t value) {
    if (id != 0) {
      boost::endian::store_big_u32(&output[offset],
                                   id << 28 | (size - 1) << 24 | value << 8 * (3 - size));
      offset += 4;
    }
  };
  // Two 12-bit delays in units of 10 ms.
  const PlayoutDelay& delay = header.playout_delay;
  write_element(delay.extension_id, 3, delay.min_delay / 10ms << 12 | delay.max_delay / 10ms);
  write_element(header.rotation.extension_id, 1, header.rotation.quarter_turns);
  write_element(header.transport_sequence_id, 2, header.transport_sequence);
  uint8_t* const body =
      std::copy_n(payload.prefix.begin(), payload.prefix_size, output.data() + header.get_size());
  uint8_t* const padding = std::copy(payload.body.begin(), payload.body.end(), body);
  if (payload.padding_size > 0) {
    output[0] |= padding_flag;
    std::fill_n(padding, payload.padding_size, payload.padding_size);
  }
}

}  // namespace zephyr
