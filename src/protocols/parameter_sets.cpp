#include "protocols/parameter_sets.h"

#include <algorithm>
#include <map>
#include <vector>

#include "base/byte_codec.h"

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

ParameterSets find_parameter_sets(bool is_hevc, size_t length_size, ByteSpan keyframe) {
  ParameterSets sets;
  ByteReader reader(keyframe);
  while (!reader.get_remaining().empty()) {
    size_t size = 0;
    for (const uint8_t byte : reader.read_bytes(length_size)) {
      size = size << 8 | byte;
    }
    const ByteSpan unit = reader.read_bytes(size);
    if (unit.empty() || unit.size() > UINT16_MAX) {
      continue;
    }
    const uint8_t type = is_hevc ? unit[0] >> 1 & 0x3f : unit[0] & 0x1f;
    const bool is_parameter_set =
        is_hevc ? type >= hevc_vps && type <= hevc_pps : type == h264_sps || type == h264_pps;
    if (is_parameter_set && sets[type].size() < max_unit_count) {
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

std::optional<Bytes> update_decoder_record(Codec codec, ByteSpan record, ByteSpan keyframe) {
  if (codec != Codec::h264 && codec != Codec::hevc) {
    return std::nullopt;
  }
  const bool is_hevc = codec == Codec::hevc;
  static constexpr uint8_t empty_avc_record[] = {1, 0, 0, 0, 0xff, 0xe0, 0};
  ByteReader reader(record.empty() && !is_hevc ? ByteSpan(empty_avc_record) : record);
  Bytes output = to_bytes(reader.read_bytes(is_hevc ? hevc_header_size : avc_header_size));
  ParameterSets sets;
  if (is_hevc) {
    for (uint64_t count = reader.read_uint<1>(); count > 0; --count) {
      const auto type = static_cast<uint8_t>(reader.read_uint<1>() & 0x3f);
      read_units(reader, reader.read_uint<2>(), sets[type]);
    }
  } else {
    read_units(reader, reader.read_uint<1>() & 0x1f, sets[h264_sps]);
    read_units(reader, reader.read_uint<1>(), sets[h264_pps]);
  }
  if (!reader.is_valid()) {
    return std::nullopt;
  }

  ParameterSets in_band_sets = find_parameter_sets(is_hevc, (output.back() & 3) + 1, keyframe);
  // A lone picture parameter set may add to the known ones, so it must not replace them.
  if (!in_band_sets.contains(is_hevc ? hevc_sps : h264_sps)) {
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
