#pragma once

#include <array>

#include "base/bytes.h"
#include "base/time.h"

namespace zephyr {

/// The channel count's position in an Opus identification header.
inline constexpr size_t opus_channel_count_offset = 9;

/// Returns the identification header (RFC 7845, section 5.1) of mono or stereo at 48 kHz.
constexpr std::array<uint8_t, 19> create_opus_record(uint8_t channel_count) {
  return {'O', 'p', 'u', 's', 'H', 'e', 'a', 'd', 1, channel_count, 0, 0, 0x80, 0xbb};
}

/// Returns 2 if `record` is too short to state the count.
inline uint8_t get_opus_channel_count(ByteSpan record) {
  return record.size() > opus_channel_count_offset ? record[opus_channel_count_offset] : 2;
}

/// Reads the table of contents (RFC 6716, section 3.1) of a packet that is not empty.
inline Duration get_opus_packet_duration(ByteSpan packet) {
  constexpr std::array<Duration, 4> silk_durations = {10ms, 20ms, 40ms, 60ms};
  const int mode = packet[0] >> 3;
  const Duration frame_duration = mode < 12   ? silk_durations[mode % 4]
                                  : mode < 16 ? silk_durations[mode % 2]
                                              : 2500us * (1 << mode % 4);
  const int count_code = packet[0] & 3;
  if (count_code == 3) {
    return frame_duration * (packet.size() > 1 ? packet[1] & 0x3f : 0);
  }
  return frame_duration * (count_code == 0 ? 1 : 2);
}

/// Returns the code 3 equivalent (RFC 6716, section 3.2.5) of a packet that has only its
/// `table_of_contents`, as in discontinuous transmission.
constexpr std::array<uint8_t, 2> encode_opus_frame_count(uint8_t table_of_contents) {
  return {static_cast<uint8_t>(table_of_contents | 3),
          static_cast<uint8_t>((table_of_contents & 3) == 0 ? 1 : 2)};
}

}  // namespace zephyr
