#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/error.h"

/// The server's side of RFC 6455 framing. Beast's implementation owns the socket and its write
/// queue, so it can neither share a frame between viewers nor check a deadline at the write.
namespace zephyr {

enum class WebSocketOpcode : uint8_t {
  continuation = 0,
  binary = 2,
  close = 8,
  ping = 9,
  pong = 10,
};

using WebSocketHeader = absl::InlinedVector<uint8_t, 10>;

/// The header of an unmasked, unfragmented frame.
WebSocketHeader encode_websocket_header(WebSocketOpcode opcode, size_t payload_size);

/// Returns `Sec-WebSocket-Accept` for a request's `Sec-WebSocket-Key`.
std::string compute_websocket_accept(std::string_view key);

/// A whole control frame, or, with the opcode `binary`, the next bytes of any data frame.
struct WebSocketChunk {
  WebSocketOpcode opcode = WebSocketOpcode::binary;
  Bytes payload;
};

/// Unmasks a client's frames as their bytes arrive. It ignores message boundaries, so it holds at
/// most one header and one control frame, whatever size a data frame declares.
class WebSocketReader {
 public:
  /// Consumes `input` up to the end of the next chunk. Returns no chunk if `input` ends first.
  Result<std::optional<WebSocketChunk>> read_chunk(ByteSpan& input);

 private:
  struct FrameState {
    WebSocketOpcode opcode = WebSocketOpcode::binary;
    uint64_t payload_size = 0;
    uint64_t received_size = 0;
    std::array<uint8_t, 4> mask{};
  };

  /// Sets `frame_` if `header_` is complete.
  Result<void> parse_header();

  Bytes header_;
  std::optional<FrameState> frame_;
  Bytes payload_;
};

}  // namespace zephyr
