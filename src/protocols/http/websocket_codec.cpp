#include "protocols/http/websocket_codec.h"

#include <absl/strings/escaping.h>
#include <openssl/sha.h>

#include <utility>

#include "base/byte_codec.h"

namespace zephyr {
namespace {

constexpr uint8_t final_flag = 0x80;
constexpr uint8_t reserved_flags = 0x70;
constexpr uint8_t opcode_bits = 0x0f;
constexpr uint8_t mask_flag = 0x80;
constexpr uint8_t size_bits = 0x7f;

/// The values of the 7-bit size field. A control frame's size must fit it.
constexpr uint8_t max_short_size = 125;
constexpr uint8_t size_16_marker = 126;
constexpr uint8_t size_64_marker = 127;

bool is_control_opcode(WebSocketOpcode opcode) {
  return opcode >= WebSocketOpcode::close && opcode <= WebSocketOpcode::pong;
}

}  // namespace

WebSocketHeader encode_websocket_header(WebSocketOpcode opcode, size_t payload_size) {
  WebSocketHeader header{static_cast<uint8_t>(final_flag | std::to_underlying(opcode))};
  size_t size_byte_count = 1;
  if (payload_size > UINT16_MAX) {
    header.push_back(size_64_marker);
    size_byte_count = 8;
  } else if (payload_size > max_short_size) {
    header.push_back(size_16_marker);
    size_byte_count = 2;
  }
  for (size_t index = size_byte_count; index-- > 0;) {
    header.push_back(static_cast<uint8_t>(payload_size >> (8 * index)));
  }
  return header;
}

std::string compute_websocket_accept(std::string_view key) {
  const std::string input = std::string(key) + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
  std::array<uint8_t, SHA_DIGEST_LENGTH> digest{};
  SHA1(to_byte_span(input).data(), input.size(), digest.data());
  return absl::Base64Escape(std::string(to_string_view(digest)));
}

Result<std::optional<WebSocketChunk>> WebSocketReader::read_chunk(ByteSpan& input) {
  for (; !frame_ && !input.empty(); input = input.subspan(1)) {
    header_.push_back(input.front());
    if (const Result<void> result = parse_header(); !result) {
      return std::unexpected(result.error());
    }
  }
  if (!frame_) {
    return std::nullopt;
  }
  const size_t count = std::min(input.size(), frame_->payload_size - frame_->received_size);
  const size_t start = payload_.size();
  payload_.resize(start + count);
  for (size_t index = 0; index < count; ++index) {
    payload_[start + index] =
        input[index] ^ frame_->mask[(frame_->received_size + index) % frame_->mask.size()];
  }
  input = input.subspan(count);
  frame_->received_size += count;

  const WebSocketOpcode opcode = frame_->opcode;
  if (frame_->received_size == frame_->payload_size) {
    frame_.reset();
  } else if (is_control_opcode(opcode)) {
    return std::nullopt;
  }
  return WebSocketChunk{opcode, std::exchange(payload_, {})};
}

Result<void> WebSocketReader::parse_header() {
  ByteReader reader(header_);
  const uint64_t flags = reader.read_uint<1>();
  const uint64_t size_field = reader.read_uint<1>();
  if (reader.is_valid() && (size_field & mask_flag) == 0) {
    return make_error("a client's WebSocket frame must be masked");
  }
  FrameState frame{static_cast<WebSocketOpcode>(flags & opcode_bits), size_field & size_bits};
  if (frame.payload_size == size_16_marker) {
    frame.payload_size = reader.read_uint<2>();
  } else if (frame.payload_size == size_64_marker) {
    frame.payload_size = reader.read_uint<8>();
  }
  std::ranges::copy(reader.read_bytes(frame.mask.size()), frame.mask.begin());
  if (!reader.is_valid()) {
    return {};
  }
  if (frame.opcode == WebSocketOpcode::continuation) {
    frame.opcode = WebSocketOpcode::binary;
  }
  const bool is_control = is_control_opcode(frame.opcode);
  if ((flags & reserved_flags) != 0 || (!is_control && frame.opcode != WebSocketOpcode::binary)) {
    return make_error("WebSocket frame starts with {:#04x}; expected a binary or control frame",
                      flags);
  }
  if (is_control && ((flags & final_flag) == 0 || frame.payload_size > max_short_size)) {
    return make_error("WebSocket control frame of {} bytes is fragmented or exceeds {} bytes",
                      frame.payload_size, max_short_size);
  }
  frame_ = frame;
  header_.clear();
  return {};
}

}  // namespace zephyr
