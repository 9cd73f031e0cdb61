#include "protocols/rtmp/rtmp_messages.h"

namespace zephyr {

Bytes serialize_rtmp_control(RtmpMessageType type, uint32_t value) {
  Bytes body;
  ByteWriter(body).write_uint<4>(value);
  return serialize_rtmp_message({type}, body);
}

Bytes serialize_rtmp_peer_bandwidth(uint32_t window_bytes) {
  constexpr uint8_t dynamic_limit = 2;
  Bytes body;
  ByteWriter writer(body);
  writer.write_uint<4>(window_bytes);
  writer.write_uint<1>(dynamic_limit);
  return serialize_rtmp_message({RtmpMessageType::peer_bandwidth}, body);
}

Bytes serialize_rtmp_user_event(RtmpUserEvent event, uint32_t value) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_uint<2>(std::to_underlying(event));
  writer.write_uint<4>(value);
  return serialize_rtmp_message({RtmpMessageType::user_control}, body);
}

Bytes serialize_rtmp_command(uint32_t stream_id, const std::vector<AmfValue>& values) {
  return serialize_rtmp_message({RtmpMessageType::amf0_command, stream_id},
                                serialize_amf_values(values));
}

AmfObject make_rtmp_status(std::string level, std::string code, std::string description) {
  return {{"level", std::move(level)},
          {"code", std::move(code)},
          {"description", std::move(description)}};
}

Bytes serialize_rtmp_status(uint32_t stream_id, std::string level, std::string code,
                            std::string description) {
  return serialize_rtmp_command(
      stream_id, {"onStatus", 0.0, std::monostate(),
                  make_rtmp_status(std::move(level), std::move(code), std::move(description))});
}

}  // namespace zephyr
