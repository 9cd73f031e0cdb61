#pragma once

#include "base/bytes.h"
#include "base/error.h"

namespace zephyr {

/// The server's side of the plain RTMP handshake. Sans-I/O.
class RtmpHandshake {
 public:
  /// Consumes the handshake's part of `input`, and returns the bytes to send, if any.
  Result<Bytes> read_input(ByteSpan& input);

  [[nodiscard]] bool is_complete() const { return state_ == State::complete; }

 private:
  enum class State : uint8_t { awaiting_c0, awaiting_c1, awaiting_c2, complete };

  State state_ = State::awaiting_c0;
  Bytes buffer_;
};

}  // namespace zephyr
