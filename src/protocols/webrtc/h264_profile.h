#pragma once

#include <span>

#include "protocols/webrtc/sdp.h"

namespace zephyr {

/// Chooses among a viewer's `formats`, at least one, for the stream whose AVC decoder configuration
/// record is `record`: the stream's profile, else the nearest more capable one, else the most
/// capable one. The result has the stream's level if the format allows level asymmetry. An empty
/// `record` counts as the High profile.
RtpFormat select_h264_format(std::span<const RtpFormat> formats, ByteSpan record);

}  // namespace zephyr
