#include "media/audio_format.h"

#include <array>
#include <ranges>

#include "base/byte_codec.h"
#include "media/aac_program_config.h"
#include "media/opus_format.h"

namespace zephyr {
namespace {

constexpr std::array<uint32_t, 13> aac_sample_rates = {
    96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350};

/// The core codec of an AudioSpecificConfig (ISO/IEC 14496-3, 1.6.2.1).
struct AacConfiguration {
  uint32_t object_type = 0;
  uint32_t sample_rate_index = 0;
  uint32_t sample_rate = 0;
  uint32_t layout_index = 0;
  bool has_short_frames = false;
  /// `dependsOnCoreCoder` or `extensionFlag`.
  bool has_extension = false;
  /// That of `layout_index`, or of the program config element that follows if it is 0.
  AacProgram program;
};

/// Empty for a reserved layout, and for one with height channels.
AacProgram create_standard_program(uint32_t layout_index) {
  // A letter for each single channel, channel pair and low-frequency element. A comma ends the
  // front, the side and the back elements.
  static constexpr std::array<std::string_view, 16> layouts = {
      "",         "S", "P", "SP", "SP,,S",    "SP,,P",   "SP,,P,L",
      "SP,P,P,L", "",  "",  "",   "SP,P,S,L", "SP,P,P,L"};
  AacProgram program;
  size_t group_index = 0;
  for (const char letter : layouts.at(layout_index)) {
    if (letter == ',') {
      ++group_index;
      continue;
    }
    const auto type = static_cast<AacElementType>(std::string_view("SP L").find(letter));
    program.elements.push_back({type, static_cast<uint8_t>(std::ranges::count(
                                          program.elements, type, &AacElement::type))});
    if (type != AacElementType::low_frequency) {
      ++program.front_side_back_counts.at(group_index);
    }
  }
  return program;
}

/// Reads the explicit rate that follows the escape value of `index`. A reserved index gives 0.
uint32_t read_aac_sample_rate(BitReader& reader, uint32_t index) {
  constexpr uint32_t escape_index = 15;
  if (index == escape_index) {
    return reader.read_bits(24);
  }
  return index < aac_sample_rates.size() ? aac_sample_rates[index] : 0;
}

/// Bits past the end of `record` are 0.
AacConfiguration parse_aac_configuration(ByteSpan record) {
  constexpr uint32_t high_efficiency = 5;
  constexpr uint32_t high_efficiency_v2 = 29;
  BitReader reader(record);
  AacConfiguration configuration{.object_type = reader.read_bits(5),
                                 .sample_rate_index = reader.read_bits(4)};
  configuration.sample_rate = read_aac_sample_rate(reader, configuration.sample_rate_index);
  configuration.layout_index = reader.read_bits(4);
  if (configuration.object_type == high_efficiency ||
      configuration.object_type == high_efficiency_v2) {
    read_aac_sample_rate(reader, reader.read_bits(4));
    configuration.object_type = reader.read_bits(5);
  }
  configuration.has_short_frames = reader.read_bits(1) == 1;
  configuration.has_extension = reader.read_bits(2) != 0;
  configuration.program = configuration.layout_index == 0 && !configuration.has_extension
                              ? read_aac_program_config(reader)
                              : create_standard_program(configuration.layout_index);
  return configuration;
}

/// An ADTS header has 2 bits for the object type and 3 for the layout, and no further options.
bool has_adts_header(const AacConfiguration& configuration) {
  return configuration.object_type >= 1 && configuration.object_type <= 4 &&
         configuration.sample_rate_index < aac_sample_rates.size() &&
         configuration.layout_index < 8 && !configuration.has_short_frames &&
         !configuration.has_extension;
}

/// libavformat reads only the channel count from MPEG-TS, and assumes libopus's mapping for it.
bool has_default_opus_mapping(ByteSpan record) {
  constexpr size_t family_offset = 18;
  // By channel count: the family, the stream count, the coupled count and each channel's index.
  static const std::array<Bytes, 8> mappings = {{{1, 1, 0, 0},
                                                 {1, 1, 1, 0, 1},
                                                 {1, 2, 1, 0, 2, 1},
                                                 {1, 2, 2, 0, 1, 2, 3},
                                                 {1, 3, 2, 0, 4, 1, 2, 3},
                                                 {1, 4, 2, 0, 4, 1, 2, 3, 5},
                                                 {1, 4, 3, 0, 4, 1, 2, 3, 5, 6},
                                                 {1, 5, 3, 0, 6, 1, 2, 3, 4, 5, 7}}};
  const size_t channel_count = get_opus_channel_count(record);
  if (record.size() <= family_offset || record[family_offset] == 0) {
    return channel_count <= 2;
  }
  return channel_count >= 1 && channel_count <= mappings.size() &&
         std::ranges::equal(record.subspan(family_offset), mappings[channel_count - 1]);
}

/// A standard channel configuration, and the start of each frame that overrides its layout.
struct InBandLayout {
  std::shared_ptr<const CodecConfiguration> configuration;
  Bytes prefix;
};

std::optional<InBandLayout> create_in_band_layout(AacConfiguration aac) {
  constexpr size_t max_adts_layout_index = 7;
  aac.layout_index = std::min(aac.program.count_channels(), max_adts_layout_index);
  if (aac.layout_index == 0 || !has_adts_header(aac)) {
    return std::nullopt;
  }
  auto configuration = std::make_shared<CodecConfiguration>(Codec::none, Bytes(), Codec::aac);
  ByteWriter(configuration->audio_record)
      .write_uint<2>(aac.object_type << 11 | aac.sample_rate_index << 7 | aac.layout_index << 3);
  return InBandLayout{
      std::move(configuration),
      encode_aac_program_config(aac.program, aac.object_type, aac.sample_rate_index)};
}

AudioFormat parse_aac_format(ByteSpan record) {
  constexpr uint32_t low_complexity = 2;
  const AacConfiguration configuration = parse_aac_configuration(record);
  const std::vector<AacElement>& elements = configuration.program.elements;
  if (configuration.object_type != low_complexity || configuration.sample_rate < 7350 ||
      configuration.sample_rate > 96000 || elements.empty()) {
    return {};
  }
  return {.sample_rate = configuration.sample_rate,
          .channel_count = static_cast<uint8_t>(configuration.program.count_channels()),
          .silent_frame = create_silent_aac_frame(elements),
          .frame_sample_count = configuration.has_short_frames ? 960U : 1024U};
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

bool has_multichannel_aac(std::span<const MediaFrame> frames) {
  const CodecConfiguration* parsed = nullptr;
  return std::ranges::any_of(frames, [&](const MediaFrame& frame) {
    if (!frame.configuration || frame.configuration->audio_codec != Codec::aac ||
        std::exchange(parsed, frame.configuration.get()) == frame.configuration.get()) {
      return false;
    }
    const uint32_t index = parse_aac_configuration(parsed->audio_record).layout_index;
    return index != 1 && index != 2;
  });
}

void declare_aac_layouts_in_band(std::span<MediaFrame> frames, bool is_transport_stream,
                                 bool is_chromium) {
  const auto is_aac = [](const MediaFrame& frame) {
    return frame.track == Track::audio && frame.configuration->audio_codec == Codec::aac;
  };
  // Consecutive frames share their configuration, so each record is parsed once per pass.
  std::shared_ptr<const CodecConfiguration> parsed;
  const auto needs_declaration = [&](const MediaFrame& frame) {
    if (!is_aac(frame) || std::exchange(parsed, frame.configuration) == frame.configuration) {
      return false;
    }
    const uint32_t index = parse_aac_configuration(parsed->audio_record).layout_index;
    // hls.js reads the layout only from the first ADTS header after a discontinuity.
    return (index > 7 && (is_transport_stream || is_chromium)) ||
           (is_chromium && (index == 0 || (is_transport_stream && index > 2)));
  };
  if (std::ranges::none_of(frames, needs_declaration)) {
    return;
  }
  parsed.reset();
  std::optional<InBandLayout> layout;
  for (MediaFrame& frame : frames | std::views::filter(is_aac)) {
    if (std::exchange(parsed, frame.configuration) != frame.configuration) {
      layout = create_in_band_layout(parse_aac_configuration(parsed->audio_record));
    }
    // No frame of one byte has samples, and MPEG-TS omits it.
    if (layout && frame.payload.size() > 1) {
      Bytes payload = layout->prefix;
      ByteWriter(payload).write_bytes(frame.payload.get_span());
      frame.payload = SharedBytes(std::move(payload));
    }
    if (layout) {
      frame.configuration = layout->configuration;
    }
  }
}

bool can_transport_stream_carry_audio(const CodecConfiguration& configuration) {
  switch (configuration.audio_codec) {
    case Codec::aac:
      return has_adts_header(parse_aac_configuration(configuration.audio_record));
    case Codec::opus:
      return has_default_opus_mapping(configuration.audio_record);
    default:
      return true;
  }
}

}  // namespace zephyr
