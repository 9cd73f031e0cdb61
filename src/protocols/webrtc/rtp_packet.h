#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <optional>

#include "base/frame.h"
#include "protocols/webrtc/playout_delay.h"

/// RTP data packets (RFC 3550).
namespace zephyr {

inline constexpr size_t rtp_header_size = 12;

constexpr int64_t get_rtp_clock_rate(Track track) {
  return track == Track::video ? 90'000 : 48'000;
}

/// Rounds down, modulo 2^32.
uint32_t to_rtp_timestamp(Track track, Duration time);

/// Tells RTCP from RTP on a shared port (RFC 5761, section 4).
inline bool is_rtcp_packet(ByteSpan packet) {
  return packet.size() >= 2 && packet[1] >= 192 && packet[1] <= 223;
}

/// Of an RTP or RTCP packet; 0 if it is truncated.
inline uint32_t read_packet_ssrc(ByteSpan packet) {
  const size_t offset = is_rtcp_packet(packet) ? 4 : 8;
  return packet.size() >= offset + 4 ? boost::endian::load_big_u32(&packet[offset]) : 0;
}

/// With the contributing sources and the extension. It exceeds the size of a truncated `packet`,
/// which must not be empty.
size_t get_rtp_header_size(ByteSpan packet);

/// The rotation bits of the video orientation extension.
struct VideoRotation {
  uint8_t extension_id = 0;
  /// The receiver rotates the picture clockwise.
  uint8_t quarter_turns = 0;
};

struct RtpHeader {
  bool has_marker = false;
  uint8_t payload_type = 0;
  uint16_t sequence = 0;
  uint32_t timestamp = 0;
  uint32_t ssrc = 0;
  /// Each of these three is written unless its extension id is 0; `parse_rtp_packet` sets none.
  PlayoutDelay playout_delay;
  VideoRotation rotation;
  uint8_t transport_sequence_id = 0;
  uint16_t transport_sequence = 0;
  /// Of a received packet with `abs-send-time`: on the sender's clock, modulo 64 s. Never written.
  std::optional<Duration> send_time;

  /// Each element is padded to one word, so that it has a fixed offset.
  [[nodiscard]] size_t get_extension_word_count() const {
    return (playout_delay.extension_id != 0 ? 1 : 0) + (rotation.extension_id != 0 ? 1 : 0) +
           (transport_sequence_id != 0 ? 1 : 0);
  }
  [[nodiscard]] size_t get_size() const {
    const size_t word_count = get_extension_word_count();
    return rtp_header_size + (word_count > 0 ? 4 + 4 * word_count : 0);
  }
};

/// Refers to the bytes that it was parsed from.
struct RtpPacket {
  RtpHeader header;
  /// The elements of a header extension in the one-byte form (RFC 8285).
  ByteSpan extensions;
  /// Without padding.
  ByteSpan payload;

  /// Returns an empty range if the element is absent.
  [[nodiscard]] ByteSpan find_extension(uint8_t id) const;
  /// The result's `extension_id` is 0 if the element is absent.
  [[nodiscard]] VideoRotation find_rotation(uint8_t id) const {
    const ByteSpan value = find_extension(id);
    return value.empty() ? VideoRotation{} : VideoRotation{id, static_cast<uint8_t>(value[0] & 3)};
  }
};

std::optional<RtpPacket> parse_rtp_packet(ByteSpan bytes);

/// An outgoing payload: a short prefix, a range of a frame, and padding.
struct RtpPayload {
  ByteSpan body;
  std::array<uint8_t, 4> prefix{};
  uint8_t prefix_size = 0;
  uint8_t padding_size = 0;

  [[nodiscard]] size_t get_size() const { return prefix_size + body.size() + padding_size; }
};

/// `output` has room for the header and the payload.
void write_rtp_packet(const RtpHeader& header, const RtpPayload& payload, MutableByteSpan output);

}  // namespace zephyr
