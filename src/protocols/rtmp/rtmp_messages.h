#pragma once

#include "protocols/flv/amf0.h"
#include "protocols/rtmp/rtmp_chunk.h"

/// RTMP's control and command messages, serialized as chunks.
namespace zephyr {

/// The id that `createStream` returns on every connection, so that viewers share chunk headers.
inline constexpr uint32_t rtmp_media_stream_id = 1;

enum class RtmpUserEvent : uint16_t {
  stream_begin = 0,
  stream_end = 1,
  ping_request = 6,
  ping_response = 7
};

/// For the control messages whose body is one 32-bit value.
Bytes serialize_rtmp_control(RtmpMessageType type, uint32_t value);
Bytes serialize_rtmp_peer_bandwidth(uint32_t window_bytes);
Bytes serialize_rtmp_user_event(RtmpUserEvent event, uint32_t value);
Bytes serialize_rtmp_command(uint32_t stream_id, const std::vector<AmfValue>& values);

AmfObject make_rtmp_status(std::string level, std::string code, std::string description);
/// An `onStatus` command. `level` is `status` or `error`.
Bytes serialize_rtmp_status(uint32_t stream_id, std::string level, std::string code,
                            std::string description);

}  // namespace zephyr
