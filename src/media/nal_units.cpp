#include "media/nal_units.h"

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

/// True for parameter sets, SEI messages, delimiters, end markers and filler data.
bool is_non_picture_type(Codec codec, uint8_t type) {
  return codec == Codec::hevc ? type >= 32 && type <= 40 : type >= 6 && type <= 12;
}

/// True for parameter sets and the SEI messages that describe the next picture.
bool is_picture_prefix_type(Codec codec, uint8_t type) {
  return codec == Codec::hevc ? (type >= 32 && type <= 34) || type == 39 : type >= 6 && type <= 8;
}

/// True if `payload` is well-formed and has only units of non-picture types.
bool lacks_picture(Codec codec, size_t length_size, ByteSpan payload) {
  for (ByteReader reader(payload); !reader.get_remaining().empty();) {
    const ByteSpan unit = read_length_prefixed_unit(reader, length_size);
    if (unit.empty() || !is_non_picture_type(codec, get_nal_unit_type(codec, unit[0]))) {
      return false;
    }
  }
  return !payload.empty();
}

}  // namespace

uint8_t get_nal_unit_type(Codec codec, uint8_t first_byte) {
  return codec == Codec::hevc ? first_byte >> 1 & 0x3f : first_byte & 0x1f;
}

size_t read_length_size(Codec codec, ByteSpan record) {
  const size_t offset = codec == Codec::hevc ? hevc_length_size_offset : avc_length_size_offset;
  return record.size() > offset ? (record[offset] & 3) + 1 : 4;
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

bool NalUnitCarrier::complete_picture(Codec codec, size_t length_size, SharedBytes& payload) {
  if (codec != Codec::h264 && codec != Codec::hevc) {
    return true;
  }
  const ByteSpan bytes = payload.get_span();
  if (lacks_picture(codec, length_size, bytes)) {
    for (const ByteSpan unit : split_length_prefixed_units(bytes, length_size)) {
      if (is_picture_prefix_type(codec, get_nal_unit_type(codec, unit[0])) &&
          units_.size() + length_size + unit.size() <= max_carried_bytes) {
        units_.insert(units_.end(), unit.data() - length_size, unit.data() + unit.size());
      }
    }
    return false;
  }
  if (Bytes units = std::exchange(units_, {});
      !units.empty() && units.size() + bytes.size() <= max_frame_payload_bytes) {
    ByteReader reader(bytes);
    const ByteSpan first_unit = read_length_prefixed_unit(reader, length_size);
    const bool has_delimiter =
        !first_unit.empty() && get_nal_unit_type(codec, first_unit[0]) ==
                                   (codec == Codec::hevc ? hevc_delimiter : h264_delimiter);
    const ByteSpan delimiter = bytes.first(has_delimiter ? length_size + first_unit.size() : 0);
    units.insert(units.begin(), delimiter.begin(), delimiter.end());
    ByteWriter(units).write_bytes(bytes.subspan(delimiter.size()));
    payload = SharedBytes(std::move(units));
  }
  return true;
}

}  // namespace zephyr
