#include "protocols/nal_units.h"

#include <cstring>
#include <utility>

namespace zephyr {
namespace {

constexpr uint8_t h264_idr_slice = 5;
constexpr uint8_t h264_delimiter = 9;
constexpr uint8_t hevc_first_random_access_type = 16;
constexpr uint8_t hevc_last_random_access_type = 23;
constexpr uint8_t hevc_delimiter = 35;

constexpr uint8_t start_code[] = {0, 0, 1};

/// Returns the size of `stream` if it has no start code.
size_t find_start_code(ByteSpan stream) {
  const void* match = stream.empty()
                          ? nullptr
                          : memmem(stream.data(), stream.size(), start_code, sizeof(start_code));
  return match == nullptr ? stream.size() : static_cast<const uint8_t*>(match) - stream.data();
}

}  // namespace

uint8_t get_nal_unit_type(Codec codec, uint8_t first_byte) {
  return codec == Codec::hevc ? first_byte >> 1 & 0x3f : first_byte & 0x1f;
}

ByteSpan read_length_prefixed_unit(ByteReader& reader, size_t length_size) {
  size_t size = 0;
  for (const uint8_t byte : reader.read_bytes(length_size)) {
    size = size << 8 | byte;
  }
  return reader.read_bytes(size);
}

std::vector<ByteSpan> split_length_prefixed_units(ByteSpan payload, size_t length_size) {
  std::vector<ByteSpan> units;
  ByteReader reader(payload);
  while (!reader.get_remaining().empty()) {
    if (const ByteSpan unit = read_length_prefixed_unit(reader, length_size); !unit.empty()) {
      units.push_back(unit);
    }
  }
  return units;
}

std::vector<ByteSpan> split_annex_b_units(ByteSpan stream) {
  std::vector<ByteSpan> units;
  for (size_t offset = find_start_code(stream); offset < stream.size();) {
    stream = stream.subspan(offset + sizeof(start_code));
    offset = find_start_code(stream);
    // A unit never ends with a zero byte; those pad the stream or lengthen the next start code.
    size_t size = offset;
    while (size > 0 && stream[size - 1] == 0) {
      --size;
    }
    if (size > 0) {
      units.push_back(stream.first(size));
    }
  }
  return units;
}

void AccessUnitBuilder::append_unit(ByteSpan unit) {
  if (unit.empty()) {
    return;
  }
  const bool is_hevc = codec_ == Codec::hevc;
  const uint8_t type = get_nal_unit_type(codec_, unit[0]);
  if (type == (is_hevc ? hevc_delimiter : h264_delimiter)) {
    return;
  }
  is_keyframe_ |=
      is_hevc ? type >= hevc_first_random_access_type && type <= hevc_last_random_access_type
              : type == h264_idr_slice;
  ByteWriter writer(payload_);
  writer.write_uint<4>(unit.size());
  writer.write_bytes(unit);
}

MediaFrame AccessUnitBuilder::take_frame() {
  return {.track = Track::video,
          .is_keyframe = std::exchange(is_keyframe_, false),
          .payload = SharedBytes(std::exchange(payload_, {}))};
}

}  // namespace zephyr
