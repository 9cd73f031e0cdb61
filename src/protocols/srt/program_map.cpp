#include "protocols/srt/program_map.h"

#include <algorithm>

namespace zephyr {
namespace {

constexpr uint8_t private_data_type = 0x06;
constexpr uint8_t registration_tag = 0x05;
constexpr uint8_t ac3_tag = 0x6a;
constexpr uint8_t enhanced_ac3_tag = 0x7a;
constexpr uint8_t dts_tag = 0x7b;
constexpr uint8_t extension_tag = 0x7f;
constexpr uint8_t opus_extension_tag = 0x80;

struct StreamKind {
  uint8_t stream_type;
  Track track;
  /// `none` if unsupported.
  Codec codec;
  std::string_view name;
  uint8_t opus_channel_count = 0;
};

constexpr StreamKind stream_kinds[] = {
    {0x1b, Track::video, Codec::h264, "H.264"},
    {0x24, Track::video, Codec::hevc, "HEVC"},
    {0x0f, Track::audio, Codec::aac, "AAC"},
    {0x01, Track::video, Codec::none, "MPEG-1"},
    {0x02, Track::video, Codec::none, "MPEG-2"},
    {0x10, Track::video, Codec::none, "MPEG-4 Part 2"},
    {0x33, Track::video, Codec::none, "VVC"},
    {0xea, Track::video, Codec::none, "VC-1"},
    {0x03, Track::audio, Codec::none, "MPEG audio (MP2 or MP3)"},
    {0x04, Track::audio, Codec::none, "MPEG audio (MP2 or MP3)"},
    {0x11, Track::audio, Codec::none, "AAC in LATM"},
    {0x81, Track::audio, Codec::none, "AC-3"},
    {0x87, Track::audio, Codec::none, "E-AC-3"},
    {0x1c, Track::audio, Codec::none, "AAC without ADTS"},
    {0x2d, Track::audio, Codec::none, "MPEG-H"},
    {0x82, Track::audio, Codec::none, "DTS"},
    {0x83, Track::audio, Codec::none, "TrueHD"},
    {0x21, Track::video, Codec::none, "JPEG 2000"},
    {0x32, Track::video, Codec::none, "JPEG XS"},
    {0x42, Track::video, Codec::none, "AVS"},
    {0xd1, Track::video, Codec::none, "Dirac"},
    {0xd2, Track::video, Codec::none, "AVS2"},
    {0xd4, Track::video, Codec::none, "AVS3"},
};

/// An unsupported codec in a private stream, by the prefix of its registered format identifier.
struct PrivateFormat {
  std::string_view prefix;
  Track track;
  std::string_view name;
};

constexpr PrivateFormat private_formats[] = {
    {"AV01", Track::video, "AV1"},  {"BSSD", Track::audio, "PCM (SMPTE 302M)"},
    {"DTS", Track::audio, "DTS"},   {"AC-3", Track::audio, "AC-3"},
    {"AC-4", Track::audio, "AC-4"}, {"EAC3", Track::audio, "E-AC-3"},
};

std::optional<StreamKind> identify_private_stream(ByteSpan descriptors) {
  std::string_view format;
  uint8_t channel_count = 0;
  for (ByteReader reader(descriptors); !reader.get_remaining().empty();) {
    const uint64_t tag = reader.read_uint<1>();
    const ByteSpan body = reader.read_bytes(reader.read_uint<1>());
    if (tag == ac3_tag || tag == enhanced_ac3_tag) {
      return StreamKind{private_data_type, Track::audio, Codec::none, "AC-3"};
    }
    if (tag == dts_tag) {
      format = "DTS";
    } else if (tag == registration_tag) {
      format = to_string_view(body).substr(0, 4);
    } else if (tag == extension_tag && body.size() >= 2 && body[0] == opus_extension_tag) {
      channel_count = body[1];
    }
  }
  for (const PrivateFormat& entry : private_formats) {
    if (format.starts_with(entry.prefix)) {
      return StreamKind{private_data_type, entry.track, Codec::none, entry.name};
    }
  }
  if (format != "Opus") {
    return std::nullopt;
  }
  return channel_count == 1 || channel_count == 2
             ? StreamKind{private_data_type, Track::audio, Codec::opus, "Opus", channel_count}
             : StreamKind{private_data_type, Track::audio, Codec::none, "multichannel Opus"};
}

/// Returns nothing for subtitles, metadata and unknown types.
std::optional<StreamKind> identify_stream(uint8_t stream_type, ByteSpan descriptors) {
  if (stream_type == private_data_type) {
    return identify_private_stream(descriptors);
  }
  const auto* kind = std::ranges::find(stream_kinds, stream_type, &StreamKind::stream_type);
  return kind == std::end(stream_kinds) ? std::nullopt : std::optional(*kind);
}

}  // namespace

Result<ProgramTracks> parse_program_map(ByteReader& reader) {
  // The clock reference's PID and the program's descriptors.
  reader.read_bytes(reader.read_uint<4>() & 0xfff);
  ProgramTracks tracks;
  std::array<std::string_view, 2> unsupported_names;
  while (!reader.get_remaining().empty()) {
    const auto stream_type = static_cast<uint8_t>(reader.read_uint<1>());
    const uint16_t pid = reader.read_uint<2>() & 0x1fff;
    const auto kind =
        identify_stream(stream_type, reader.read_bytes(reader.read_uint<2>() & 0xfff));
    if (!reader.is_valid() || !kind) {
      continue;
    }
    const auto index = std::to_underlying(kind->track);
    if (kind->codec == Codec::none) {
      unsupported_names[index] = kind->name;
    } else if (!tracks[index]) {
      tracks[index] = {pid, kind->codec, kind->opus_channel_count};
    }
  }
  std::string problems;
  for (const Track track : {Track::video, Track::audio}) {
    if (const auto index = std::to_underlying(track);
        !tracks[index] && !unsupported_names[index].empty()) {
      problems += fmt::format("the {} codec {} is not supported; ", get_track_name(track),
                              unsupported_names[index]);
    }
  }
  if (!problems.empty()) {
    return make_error("{}encode with H.264 or HEVC, and AAC or Opus (-c:v libx264 -c:a aac)",
                      problems);
  }
  return tracks;
}

}  // namespace zephyr
