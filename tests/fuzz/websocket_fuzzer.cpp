#include "fuzz_input.h"
#include "protocols/http/websocket_codec.h"

namespace zephyr {

void run_fuzz_input(ByteSpan input) {
  WebSocketReader reader;
  size_t payload_size = 0;
  for (const Bytes& chunk : split_into_chunks(input)) {
    for (ByteSpan remaining = chunk; !remaining.empty();) {
      const auto result = reader.read_chunk(remaining);
      if (!result) {
        return;
      }
      payload_size += *result ? (*result)->payload.size() : 0;
      require_property(payload_size <= input.size(), "payloads come from the input");
    }
  }
}

}  // namespace zephyr
