#include "protocols/srt/audio_units.h"

#include <array>

#include "base/byte_codec.h"
#include "media/aac_program_config.h"
#include "media/opus_format.h"
#include "protocols/counter_unwrapping.h"

namespace zephyr {
namespace {

constexpr std::array<int, 13> aac_sample_rates = {96000, 88200, 64000, 48000, 44100, 32000, 24000,
                                                  22050, 16000, 12000, 11025, 8000,  7350};
constexpr int aac_samples_per_unit = 1024;
constexpr size_t adts_header_size = 7;
constexpr size_t adts_checksum_size = 2;

/// Moves a program config element (ISO/IEC 14496-3, section 4.4.1.1) from the start of
/// `unit.payload` to the end of `unit.record`. Returns false if there is no complete one.
bool move_program_config(AudioUnit& unit) {
  constexpr uint32_t element_id = 5;
  constexpr size_t element_id_bit_count = 3;
  BitReader reader(unit.payload);
  if (reader.read_bits(element_id_bit_count) != element_id) {
    return false;
  }
  read_aac_program_config(reader);
  // A comment with a length byte follows at a byte boundary, which differs in the record.
  const size_t end_position = reader.get_position();
  const size_t comment_offset = (end_position + 7) / 8;
  if (comment_offset >= unit.payload.size() ||
      comment_offset + 1 + unit.payload[comment_offset] >= unit.payload.size()) {
    return false;
  }
  BitReader fields(unit.payload);
  fields.read_bits(element_id_bit_count);
  while (fields.get_position() < end_position) {
    const auto width = static_cast<int>(std::min<size_t>(end_position - fields.get_position(), 8));
    unit.record.push_back(static_cast<uint8_t>(fields.read_bits(width) << (8 - width)));
  }
  const ByteSpan comment = unit.payload.subspan(comment_offset, 1 + unit.payload[comment_offset]);
  ByteWriter(unit.record).write_bytes(comment);
  unit.payload = unit.payload.subspan(comment_offset + comment.size());
  return true;
}

/// Appends one unit for each raw data block of an ADTS frame (ISO/IEC 14496-3, section 1.A.2.2).
/// Returns false for an invalid header.
bool read_adts_frame(ByteReader& reader, std::vector<AudioUnit>& units) {
  const uint64_t header = reader.read_uint<adts_header_size>();
  const bool has_checksums = (header >> 40 & 1) == 0;
  const uint64_t object_type = (header >> 38 & 3) + 1;
  const uint64_t rate_index = header >> 34 & 0xf;
  const uint64_t channel_configuration = header >> 30 & 7;
  const size_t size = header >> 13 & 0x1fff;
  const size_t block_count = (header & 3) + 1;
  // The positions of the later blocks precede the header's checksum, and have its size.
  const size_t field_size = has_checksums ? block_count * adts_checksum_size : 0;
  if (header >> 44 != 0xfff || rate_index >= aac_sample_rates.size() ||
      size <= adts_header_size + field_size) {
    return false;
  }
  ByteReader positions(reader.read_bytes(field_size));
  const ByteSpan blocks = reader.read_bytes(size - adts_header_size - field_size);
  size_t start = 0;
  for (size_t index = 0; index < block_count; ++index) {
    AudioUnit& unit = units.emplace_back();
    unit.duration = convert_ticks(aac_samples_per_unit, aac_sample_rates[rate_index]);
    if (block_count == 1) {
      unit.payload = blocks;
    } else if (has_checksums) {
      const size_t end = index + 1 < block_count ? positions.read_uint<2>() : blocks.size();
      if (start + adts_checksum_size < end && end <= blocks.size()) {
        unit.payload = blocks.subspan(start, end - start - adts_checksum_size);
      }
      start = end;
    }
    ByteWriter(unit.record)
        .write_uint<2>(object_type << 11 | rate_index << 7 | channel_configuration << 3);
    if (channel_configuration == 0 && !move_program_config(unit)) {
      unit.record.clear();
    }
  }
  return true;
}

/// A control header with the packet's size precedes each packet.
bool read_opus_packet(ByteReader& reader, std::vector<AudioUnit>& units) {
  const uint64_t header = reader.read_uint<2>();
  if (header >> 5 != 0x3ff) {
    return false;
  }
  size_t size = 0;
  for (uint64_t part = 0xff; part == 0xff; size += part) {
    part = reader.read_uint<1>();
  }
  const size_t trim_field_count = (header >> 4 & 1) + (header >> 3 & 1);
  reader.read_bytes(2 * trim_field_count);
  if (const bool has_extension = (header & 4) != 0; has_extension) {
    reader.read_bytes(reader.read_uint<1>());
  }
  const ByteSpan payload = reader.read_bytes(size);
  if (payload.empty()) {
    return false;
  }
  units.push_back({payload, get_opus_packet_duration(payload)});
  return true;
}

/// True if `bytes`, which may be shorter, could start with a sync word.
bool matches_sync_word(Codec codec, ByteSpan bytes) {
  const bool is_aac = codec == Codec::aac;
  return (bytes.empty() || bytes[0] == (is_aac ? 0xff : 0x7f)) &&
         (bytes.size() < 2 || (is_aac ? (bytes[1] & 0xf6) == 0xf0 : bytes[1] >= 0xe0));
}

}  // namespace

std::vector<AudioUnit> read_audio_units(Codec codec, ByteSpan& stream, size_t packet_offset,
                                        bool& is_synchronized) {
  std::vector<AudioUnit> units;
  const size_t stream_size = stream.size();
  while (!stream.empty()) {
    const size_t offset = stream_size - stream.size();
    ByteReader reader(stream);
    const size_t unit_count = units.size();
    const bool has_header =
        matches_sync_word(codec, stream) &&
        (codec == Codec::aac ? read_adts_frame(reader, units) : read_opus_packet(reader, units));
    const ByteSpan successor = reader.get_remaining();
    const bool needs_confirmation = has_header && !is_synchronized && offset != packet_offset;
    if (!reader.is_valid() || (needs_confirmation && successor.size() == 1)) {
      units.resize(unit_count);
      break;
    }
    is_synchronized = has_header && (!needs_confirmation || matches_sync_word(codec, successor));
    units.resize(is_synchronized ? units.size() : unit_count);
    for (AudioUnit& unit : std::span(units).subspan(unit_count)) {
      unit.offset = offset;
    }
    stream = is_synchronized ? successor : stream.subspan(1);
  }
  return units;
}

}  // namespace zephyr
