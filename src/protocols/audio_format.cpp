#include "protocols/audio_format.h"

#include <array>

#include "protocols/bit_reader.h"
#include "protocols/opus_format.h"

namespace zephyr {
namespace {

/// Reads an AudioSpecificConfig (ISO/IEC 14496-3, 1.6.2.1). Bits past its end are 0.
class AacRecordReader : public BitReader {
 public:
  using BitReader::BitReader;

  /// Returns 0 for a reserved index.
  uint32_t read_sample_rate() {
    static constexpr std::array<uint32_t, 15> rates = {
        96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350};
    const uint32_t index = read_bits(4);
    return index < rates.size() ? rates[index] : read_bits(24);
  }
};

/// Returns a raw data block (ISO/IEC 14496-3, 4.4.2.1) whose channels have no scale factor band.
/// `elements` has a letter for each single channel, channel pair and low-frequency element.
Bytes create_silent_aac_frame(std::string_view elements) {
  // Gain (8 bits), window (4), band count (6) and the four flags of the optional tools.
  constexpr int channel_bit_count = 22;
  constexpr uint32_t end_element = 7;
  Bytes frame;
  size_t position = 0;
  const auto write_bits = [&](int count, size_t value) {
    for (; count > 0; ++position) {
      frame.resize(position / 8 + 1);
      frame.back() |= (value >> --count & 1) << (7 - position % 8);
    }
  };
  for (size_t index = 0; index < elements.size(); ++index) {
    const char element = elements[index];
    write_bits(3, std::string_view("SP L").find(element));
    write_bits(4, std::ranges::count(elements.substr(0, index), element));
    // A pair has a flag for a common window, and two channels.
    write_bits(element == 'P' ? 1 + 2 * channel_bit_count : channel_bit_count, 0);
  }
  write_bits(3, end_element);
  return frame;
}

AudioFormat parse_aac_format(ByteSpan record) {
  constexpr uint32_t low_complexity = 2;
  constexpr uint32_t high_efficiency = 5;
  constexpr uint32_t high_efficiency_v2 = 29;
  static constexpr std::array<std::string_view, 8> layouts = {"",    "S",   "P",    "SP",
                                                              "SPS", "SPP", "SPPL", "SPPPL"};
  AacRecordReader reader(record);
  uint32_t object_type = reader.read_bits(5);
  const uint32_t sample_rate = reader.read_sample_rate();
  const uint32_t layout_index = reader.read_bits(4);
  if (object_type == high_efficiency || object_type == high_efficiency_v2) {
    reader.read_sample_rate();
    object_type = reader.read_bits(5);
  }
  if (object_type != low_complexity || sample_rate < 7350 || sample_rate > 96000 ||
      layout_index == 0 || layout_index >= layouts.size()) {
    return {};
  }
  const std::string_view layout = layouts[layout_index];
  return {.sample_rate = sample_rate,
          .channel_count = static_cast<uint8_t>(layout.size() + std::ranges::count(layout, 'P')),
          .silent_frame = create_silent_aac_frame(layout),
          .frame_sample_count = reader.read_bits(1) == 1 ? 960U : 1024U};
}

/// A Layer III frame whose side information is zero is silent (ISO/IEC 11172-3, 2.4.1).
AudioFormat parse_mp3_format(ByteSpan frame) {
  static constexpr std::array<uint32_t, 4> rates = {44100, 48000, 32000, 0};
  if (frame.size() < 4 || frame[0] != 0xff || (frame[1] & 0xe6) != 0xe2 ||
      rates[frame[2] >> 2 & 3] == 0) {
    return {};
  }
  const int version = frame[1] >> 3 & 3;
  const bool is_mpeg1 = version == 3;
  AudioFormat format{.sample_rate = rates[frame[2] >> 2 & 3] >> std::min(3 - version, 2),
                     .channel_count = static_cast<uint8_t>(frame[3] >> 6 == 3 ? 1 : 2),
                     .frame_sample_count = is_mpeg1 ? 1152U : 576U};
  // Bit rate index 1, without a checksum or padding.
  format.silent_frame = {0xff, static_cast<uint8_t>(frame[1] | 1),
                         static_cast<uint8_t>(0x10 | (frame[2] & 0x0c)), frame[3]};
  const uint32_t bytes_per_second = is_mpeg1 ? 4000 : 1000;
  format.silent_frame.resize(format.frame_sample_count * bytes_per_second / format.sample_rate);
  return format;
}

/// A 20 ms CELT frame with the silence flag for each stream (RFC 6716, 4.3 and appendix B).
AudioFormat parse_opus_format(ByteSpan record) {
  constexpr size_t stream_count_offset = 19;
  AudioFormat format{.channel_count = get_opus_channel_count(record), .frame_sample_count = 960};
  const bool has_mapping =
      record.size() > stream_count_offset && record[stream_count_offset - 1] != 0;
  for (int count = has_mapping ? record[stream_count_offset] : 1; count > 1; --count) {
    format.silent_frame.insert(format.silent_frame.end(), {0xf8, 2, 0xff, 0xfe});
  }
  format.silent_frame.insert(format.silent_frame.end(), {0xf8, 0xff, 0xfe});
  return format;
}

}  // namespace

AudioFormat parse_audio_format(const MediaFrame& frame) {
  const CodecConfiguration& configuration = *frame.configuration;
  switch (configuration.audio_codec) {
    case Codec::aac:
      return parse_aac_format(configuration.audio_record);
    case Codec::mp3:
      return parse_mp3_format(frame.payload.get_span());
    default:
      return parse_opus_format(configuration.audio_record);
  }
}

}  // namespace zephyr
