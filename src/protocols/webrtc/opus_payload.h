#pragma once

#include <vector>

#include "protocols/webrtc/rtp_packet.h"

namespace zephyr {

/// Returns the payloads of consecutive RTP packets of equal duration: the Opus `packet` itself if
/// it fits a datagram, and otherwise one for each of its frames. Empty if those are malformed.
std::vector<RtpPayload> packetize_opus_packet(ByteSpan packet);

}  // namespace zephyr
