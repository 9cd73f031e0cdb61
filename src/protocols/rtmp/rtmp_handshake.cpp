#include "protocols/rtmp/rtmp_handshake.h"

#include "protocols/rtmp/rtmp_chunk.h"

namespace zephyr {

Result<Bytes> RtmpHandshake::read_input(ByteSpan& input) {
  if (state_ == State::awaiting_c0 && !input.empty()) {
    if (const uint8_t version = take_front(input, 1).front(); version != rtmp_version) {
      return make_error("its version byte is {}, expected {}", version, rtmp_version);
    }
    state_ = State::awaiting_c1;
  }
  Bytes reply;
  if (state_ == State::awaiting_c1 && fill_buffer(buffer_, rtmp_handshake_size, input)) {
    // A zero version field in S1 selects the plain handshake, in which S2 repeats C1.
    reply.resize(1 + rtmp_handshake_size);
    reply.front() = rtmp_version;
    ByteWriter(reply).write_bytes(std::exchange(buffer_, {}));
    state_ = State::awaiting_c2;
  }
  if (state_ == State::awaiting_c2 && fill_buffer(buffer_, rtmp_handshake_size, input)) {
    buffer_ = Bytes();
    state_ = State::complete;
  }
  return reply;
}

}  // namespace zephyr
