#include "media/parameter_sets.h"

#include <algorithm>
#include <map>
#include <vector>

#include "base/byte_codec.h"
#include "media/nal_units.h"

namespace zephyr {
namespace {

/// NAL units by type.
using ParameterSets = std::map<uint8_t, std::vector<ByteSpan>>;

constexpr uint8_t h264_sps = 7;
constexpr uint8_t h264_pps = 8;
constexpr uint8_t hevc_vps = 32;
constexpr uint8_t hevc_sps = 33;
constexpr uint8_t hevc_pps = 34;

/// The bytes before the parameter sets; the last holds the size of a NAL unit's length field.
constexpr size_t avc_header_size = 5;
constexpr size_t hevc_header_size = 22;
/// The limit of avcC's five-bit SPS count, applied to every type.
constexpr size_t max_unit_count = 31;

void read_units(ByteReader& reader, size_t count, std::vector<ByteSpan>& units) {
  for (; count > 0 && reader.is_valid(); --count) {
    units.push_back(reader.read_bytes(reader.read_uint<2>()));
  }
}

void write_units(ByteWriter& writer, const std::vector<ByteSpan>& units) {
  for (const ByteSpan unit : units) {
    writer.write_uint<2>(unit.size());
    writer.write_bytes(unit);
  }
}

/// Parses what follows the fixed header of a record.
ParameterSets read_parameter_sets(Codec codec, ByteReader& reader) {
  ParameterSets sets;
  if (codec == Codec::hevc) {
    for (uint64_t count = reader.read_uint<1>(); count > 0; --count) {
      const auto type = static_cast<uint8_t>(reader.read_uint<1>() & 0x3f);
      read_units(reader, reader.read_uint<2>(), sets[type]);
    }
  } else {
    read_units(reader, reader.read_uint<1>() & 0x1f, sets[h264_sps]);
    read_units(reader, reader.read_uint<1>(), sets[h264_pps]);
  }
  return sets;
}

/// Copies the general profile, tier and level from `sps` into the header of an hvcC.
void copy_hevc_profile(ByteSpan sps, MutableByteSpan header) {
  constexpr size_t sps_profile_offset = 3;
  constexpr size_t profile_size = 12;
  size_t copied_count = 0;
  for (size_t index = sps_profile_offset; index < sps.size() && copied_count < profile_size;
       ++index) {
    const bool is_emulation_prevention =
        sps[index] == 3 && sps[index - 1] == 0 && sps[index - 2] == 0;
    if (!is_emulation_prevention) {
      header[++copied_count] = sps[index];
    }
  }
}

ParameterSets find_parameter_sets(Codec codec, size_t length_size, ByteSpan keyframe) {
  const bool is_hevc = codec == Codec::hevc;
  ParameterSets sets;
  for (const ByteSpan unit : split_length_prefixed_units(keyframe, length_size)) {
    const uint8_t type = get_nal_unit_type(codec, unit[0]);
    const bool is_parameter_set =
        is_hevc ? type >= hevc_vps && type <= hevc_pps : type == h264_sps || type == h264_pps;
    if (is_parameter_set && unit.size() <= UINT16_MAX && sets[type].size() < max_unit_count) {
      sets[type].push_back(unit);
    }
  }
  return sets;
}

bool contains_all(const std::vector<ByteSpan>& known, const std::vector<ByteSpan>& units) {
  return std::ranges::all_of(units, [&](ByteSpan unit) {
    return std::ranges::any_of(known,
                               [&](ByteSpan other) { return std::ranges::equal(unit, other); });
  });
}

}  // namespace

Bytes remove_truncated_hevc_arrays(Codec codec, ByteSpan record) {
  if (codec != Codec::hevc || record.size() <= hevc_header_size) {
    return to_bytes(record);
  }
  ByteReader reader(record.subspan(hevc_header_size));
  read_parameter_sets(codec, reader);
  if (reader.is_valid()) {
    return to_bytes(record);
  }
  Bytes header = to_bytes(record.first(hevc_header_size));
  // The count of arrays.
  header.push_back(0);
  return header;
}

Bytes encode_missing_parameter_sets(const MediaFrame& frame) {
  const Codec codec = frame.configuration ? frame.configuration->video_codec : Codec::none;
  if (frame.track != Track::video || !frame.is_keyframe ||
      (codec != Codec::h264 && codec != Codec::hevc)) {
    return {};
  }
  ByteReader reader(frame.configuration->video_record);
  const ByteSpan header =
      reader.read_bytes(codec == Codec::hevc ? hevc_header_size : avc_header_size);
  const ParameterSets sets = read_parameter_sets(codec, reader);
  if (!reader.is_valid()) {
    return {};
  }
  const size_t length_size = (header.back() & 3) + 1;
  if (find_parameter_sets(codec, length_size, frame.payload.get_span())
          .contains(codec == Codec::hevc ? hevc_sps : h264_sps)) {
    return {};
  }
  Bytes output;
  for (const auto& [type, units] : sets) {
    for (const ByteSpan unit : units) {
      for (size_t index = length_size; index-- > 0;) {
        output.push_back(static_cast<uint8_t>(unit.size() >> (8 * index)));
      }
      ByteWriter(output).write_bytes(unit);
    }
  }
  return output;
}

ByteSpan find_sequence_parameter_set(const MediaFrame& keyframe) {
  const Codec codec = keyframe.configuration->video_codec;
  if (codec != Codec::h264 && codec != Codec::hevc) {
    return {};
  }
  const ByteSpan record = keyframe.configuration->video_record;
  const uint8_t type = codec == Codec::hevc ? hevc_sps : h264_sps;
  std::vector<ByteSpan> units = find_parameter_sets(codec, read_length_size(codec, record),
                                                    keyframe.payload.get_span())[type];
  if (units.empty()) {
    ByteReader reader(record);
    reader.read_bytes(codec == Codec::hevc ? hevc_header_size : avc_header_size);
    units = read_parameter_sets(codec, reader)[type];
  }
  return units.empty() ? ByteSpan() : units.front();
}

std::vector<ByteSpan> list_h264_units(ByteSpan record, const MediaFrame& frame) {
  ByteReader reader(record);
  const ByteSpan header = reader.read_bytes(avc_header_size);
  if (!reader.is_valid()) {
    return {};
  }
  std::vector<ByteSpan> units =
      split_length_prefixed_units(frame.payload.get_span(), (header.back() & 3) + 1);
  const auto is_sps = [](ByteSpan unit) {
    return get_nal_unit_type(Codec::h264, unit[0]) == h264_sps;
  };
  if (frame.is_keyframe && std::ranges::none_of(units, is_sps)) {
    ParameterSets sets = read_parameter_sets(Codec::h264, reader);
    for (const uint8_t type : {h264_pps, h264_sps}) {
      units.insert(units.begin(), sets[type].begin(), sets[type].end());
    }
    std::erase_if(units, [](ByteSpan unit) { return unit.empty(); });
  }
  return units;
}

std::optional<Bytes> update_decoder_record(Codec codec, ByteSpan record, ByteSpan keyframe) {
  if (codec != Codec::h264 && codec != Codec::hevc) {
    return std::nullopt;
  }
  const bool is_hevc = codec == Codec::hevc;
  static constexpr uint8_t empty_avc_record[] = {1, 0, 0, 0, 0xff, 0xe0, 0};
  // 4:2:0 at 8 bits; decoders take the real format from the sequence parameter set.
  static constexpr uint8_t empty_hevc_record[] = {1, 0,    0, 0,    0,    0,    0,    0, 0, 0, 0, 0,
                                                  0, 0xf0, 0, 0xfc, 0xfd, 0xf8, 0xf8, 0, 0, 3, 0};
  if (record.empty()) {
    record = is_hevc ? ByteSpan(empty_hevc_record) : ByteSpan(empty_avc_record);
  }
  ParameterSets in_band_sets =
      find_parameter_sets(codec, read_length_size(codec, record), keyframe);
  // A lone picture parameter set may add to the known ones, so it must not replace them.
  if (!in_band_sets.contains(is_hevc ? hevc_sps : h264_sps)) {
    return std::nullopt;
  }
  ByteReader reader(record);
  Bytes output = to_bytes(reader.read_bytes(is_hevc ? hevc_header_size : avc_header_size));
  ParameterSets sets = read_parameter_sets(codec, reader);
  if (!reader.is_valid()) {
    return std::nullopt;
  }
  bool is_changed = false;
  for (auto& [type, units] : in_band_sets) {
    if (!contains_all(sets[type], units)) {
      sets[type] = std::move(units);
      is_changed = true;
    }
  }
  if (!is_changed) {
    return std::nullopt;
  }

  ByteWriter writer(output);
  if (is_hevc) {
    copy_hevc_profile(sets[hevc_sps].front(), output);
    writer.write_uint<1>(sets.size());
    for (const auto& [type, units] : sets) {
      writer.write_uint<1>(type);
      writer.write_uint<2>(units.size());
      write_units(writer, units);
    }
    return output;
  }
  // The profile, its constraints and the level follow the NAL unit header.
  const ByteSpan profile = sets[h264_sps].front().subspan(1);
  std::copy_n(profile.begin(), std::min<size_t>(profile.size(), 3), output.begin() + 1);
  writer.write_uint<1>(0xe0 | sets[h264_sps].size());
  write_units(writer, sets[h264_sps]);
  writer.write_uint<1>(sets[h264_pps].size());
  write_units(writer, sets[h264_pps]);
  writer.write_bytes(reader.get_remaining());
  return output;
}

}  // namespace zephyr
