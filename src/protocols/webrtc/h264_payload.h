#pragma once

#include <optional>
#include <vector>

#include "base/error.h"
#include "media/nal_units.h"
#include "protocols/webrtc/rtp_packet.h"

/// The RTP payload format of H.264 in non-interleaved mode (RFC 6184).
namespace zephyr {

/// With all headers and the SRTP tag, a parity datagram has 1,232 bytes: an IPv6 packet of 1,280.
inline constexpr size_t max_h264_payload_size = 1156;

/// The payloads refer to `units`' bytes. A few bytes of padding give all fragments of a unit one
/// size, so that they and a smaller packet after them leave in one segmentation offload.
std::vector<RtpPayload> packetize_h264_units(const std::vector<ByteSpan>& units);

/// Joins the payloads of one access unit, given in order and without loss.
class H264Depacketizer {
 public:
  /// Fails if the access unit exceeds the frame size limit.
  Result<void> append_payload(ByteSpan payload);

  /// Returns nothing if the access unit is empty or malformed. Starts the next one.
  std::optional<MediaFrame> take_frame();

 private:
  void append_fragment(ByteSpan payload);

  AccessUnitBuilder builder_{Codec::h264};
  Bytes fragmented_unit_;
  bool is_malformed_ = false;
};

/// True if a depacketized frame's `payload` starts with a sequence parameter set, after any SEI
/// messages. Such a frame has lost no slice before its first packet.
bool starts_with_parameter_sets(ByteSpan payload);

}  // namespace zephyr
