#include "protocols/webrtc/h264_payload.h"

#include <utility>

#include "base/arithmetic.h"
#include "base/byte_codec.h"

namespace zephyr {
namespace {

constexpr uint8_t type_mask = 0x1f;
constexpr uint8_t sei_type = 6;
constexpr uint8_t sequence_parameter_set_type = 7;
constexpr uint8_t aggregation_type = 24;
constexpr uint8_t fragment_type = 28;
constexpr uint8_t first_fragment_flag = 0x80;
constexpr uint8_t last_fragment_flag = 0x40;
constexpr uint8_t fragment_header_size = 2;
constexpr size_t aggregation_length_size = 2;

}  // namespace

std::vector<RtpPayload> packetize_h264_units(const std::vector<ByteSpan>& units) {
  constexpr size_t max_fragment_size = max_h264_payload_size - fragment_header_size;
  size_t max_payload_count = 0;
  for (const ByteSpan unit : units) {
    max_payload_count += unit.size() / max_fragment_size + 1;
  }
  std::vector<RtpPayload> payloads;
  payloads.reserve(max_payload_count);
  for (const ByteSpan unit : units) {
    if (unit.size() <= max_h264_payload_size) {
      payloads.push_back({unit});
      continue;
    }
    const auto indicator = static_cast<uint8_t>((unit[0] & ~type_mask) | fragment_type);
    const size_t fragment_count = divide_rounding_up(unit.size() - 1, max_fragment_size);
    const size_t fragment_size = divide_rounding_up(unit.size() - 1, fragment_count);
    for (size_t offset = 1; offset < unit.size(); offset += fragment_size) {
      const size_t size = std::min(fragment_size, unit.size() - offset);
      const auto header =
          static_cast<uint8_t>((unit[0] & type_mask) | (offset == 1 ? first_fragment_flag : 0) |
                               (offset + size == unit.size() ? last_fragment_flag : 0));
      const size_t missing_size = fragment_size - size;
      payloads.push_back({unit.subspan(offset, size),
                          {indicator, header},
                          fragment_header_size,
                          static_cast<uint8_t>(missing_size <= UINT8_MAX ? missing_size : 0)});
    }
  }
  return payloads;
}

Result<void> H264Depacketizer::append_payload(ByteSpan payload) {
  const uint8_t type = payload.empty() ? 0 : payload[0] & type_mask;
  if (type == fragment_type) {
    append_fragment(payload);
  } else if (type == aggregation_type) {
    for (const ByteSpan unit :
         split_length_prefixed_units(payload.subspan(1), aggregation_length_size)) {
      builder_.append_unit(unit);
    }
  } else if (type < aggregation_type) {
    builder_.append_unit(payload);
  } else {
    is_malformed_ = true;
  }
  if (builder_.get_size() + fragmented_unit_.size() > max_frame_payload_bytes) {
    return make_error("a frame exceeds the limit of {} bytes", max_frame_payload_bytes);
  }
  return {};
}

void H264Depacketizer::append_fragment(ByteSpan payload) {
  const uint8_t header = payload.size() >= fragment_header_size ? payload[1] : 0;
  const bool is_first = (header & first_fragment_flag) != 0;
  if (payload.size() < fragment_header_size || is_first != fragmented_unit_.empty()) {
    is_malformed_ = true;
    return;
  }
  ByteWriter writer(fragmented_unit_);
  if (is_first) {
    writer.write_uint<1>((payload[0] & ~type_mask) | (header & type_mask));
  }
  writer.write_bytes(payload.subspan(fragment_header_size));
  if ((header & last_fragment_flag) != 0) {
    builder_.append_unit(fragmented_unit_);
    fragmented_unit_.clear();
  }
}

std::optional<MediaFrame> H264Depacketizer::take_frame() {
  MediaFrame frame = builder_.take_frame();
  const bool is_valid = !is_malformed_ && fragmented_unit_.empty() && !frame.payload.empty();
  is_malformed_ = false;
  fragmented_unit_.clear();
  return is_valid ? std::optional(std::move(frame)) : std::nullopt;
}

bool starts_with_parameter_sets(ByteSpan payload) {
  constexpr size_t length_size = 4;
  for (const ByteSpan unit : split_length_prefixed_units(payload, length_size)) {
    if (const uint8_t type = unit[0] & type_mask; type != sei_type) {
      return type == sequence_parameter_set_type;
    }
  }
  return false;
}

}  // namespace zephyr
