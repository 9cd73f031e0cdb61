#include "fuzz_input.h"
#include "protocols/flv/amf0.h"
#include "protocols/rtmp/rtmp_chunk.h"

namespace zephyr {

/// The chunk stream, and AMF0 in each message.
void run_fuzz_input(ByteSpan input) {
  const auto parse_command = [](const RtmpMessage& message) {
    if (const auto values = parse_amf_values(message.body.get_span())) {
      for (const AmfValue& value : *values) {
        get_amf_string(get_amf_property(value, "app"));
      }
    }
    return Result<void>();
  };
  std::ignore = parse_command({.body = SharedBytes(to_bytes(input))});
  RtmpChunkReader reader(64 << 10);
  for (const Bytes& chunk : split_into_chunks(input)) {
    if (!reader.read_messages(chunk, parse_command)) {
      return;
    }
    reader.take_acknowledgement();
  }
}

}  // namespace zephyr
