#include "media/sei_messages.h"

#include "media/nal_units.h"

namespace zephyr {
namespace {

std::optional<Bytes> find_message_in_unit(ByteSpan unit_body, uint64_t message_type) {
  const Bytes messages = remove_emulation_prevention(unit_body);
  for (ByteReader reader(messages); !reader.get_remaining().empty();) {
    const uint64_t type = read_sei_number(reader);
    const ByteSpan content = reader.read_bytes(read_sei_number(reader));
    if (type == message_type && reader.is_valid()) {
      return to_bytes(content);
    }
  }
  return std::nullopt;
}

}  // namespace

Bytes remove_emulation_prevention(ByteSpan bytes) {
  Bytes output;
  output.reserve(bytes.size());
  size_t zero_count = 0;
  for (const uint8_t byte : bytes) {
    if (zero_count < 2 || byte != 3) {
      output.push_back(byte);
    }
    zero_count = byte == 0 ? zero_count + 1 : 0;
  }
  return output;
}

uint64_t read_sei_number(ByteReader& reader) {
  uint64_t sum = 0;
  for (uint64_t part = 0xff; part == 0xff; sum += part) {
    part = reader.read_uint<1>();
  }
  return sum;
}

std::optional<Bytes> find_sei_message(Codec codec, ByteSpan record, ByteSpan payload,
                                      uint64_t message_type, SeiPosition position) {
  if (codec != Codec::h264 && codec != Codec::hevc) {
    return std::nullopt;
  }
  const bool is_hevc = codec == Codec::hevc;
  const size_t length_size = read_length_size(codec, record);
  const size_t header_size = is_hevc ? 2 : 1;
  for (ByteReader reader(payload); !reader.get_remaining().empty();) {
    const ByteSpan unit = read_length_prefixed_unit(reader, length_size);
    if (unit.size() < header_size) {
      continue;
    }
    const uint8_t type = get_nal_unit_type(codec, unit[0]);
    if (position == SeiPosition::before_slices &&
        type <= (is_hevc ? hevc_last_slice_type : h264_last_slice_type)) {
      break;
    }
    if (type == (is_hevc ? hevc_prefix_sei_unit_type : h264_sei_unit_type)) {
      if (auto content = find_message_in_unit(unit.subspan(header_size), message_type)) {
        return content;
      }
    }
  }
  return std::nullopt;
}

}  // namespace zephyr
