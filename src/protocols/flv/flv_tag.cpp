#include "protocols/flv/flv_tag.h"

#include <algorithm>
#include <array>
#include <cassert>
#include <cctype>

namespace zephyr {
namespace {

struct CodecDescription {
  Codec codec;
  Track track;
  uint32_t fourcc;
  /// 0 if the codec is written in the enhanced form.
  uint8_t legacy_id;
};

constexpr CodecDescription codec_descriptions[] = {
    {Codec::h264, Track::video, make_fourcc("avc1"), 7},
    {Codec::hevc, Track::video, make_fourcc("hvc1"), 0},
    {Codec::av1, Track::video, make_fourcc("av01"), 0},
    {Codec::aac, Track::audio, make_fourcc("mp4a"), 10},
    {Codec::mp3, Track::audio, make_fourcc(".mp3"), 2},
    {Codec::opus, Track::audio, make_fourcc("Opus"), 0},
};

/// Not standard, but encoders older than Enhanced RTMP send it.
constexpr uint8_t legacy_hevc_id = 12;
constexpr uint8_t max_legacy_id = 15;
constexpr uint8_t enhanced_audio_format = 9;
constexpr uint8_t enhanced_video_flag = 0x80;

constexpr uint8_t keyframe_type = 1;
constexpr uint8_t delta_frame_type = 2;
constexpr uint8_t command_frame_type = 5;

constexpr uint8_t sequence_start_packet = 0;
constexpr uint8_t coded_frames_packet = 1;
constexpr uint8_t coded_frames_without_offset_packet = 3;
constexpr uint8_t video_metadata_packet = 4;
constexpr uint8_t audio_multitrack_packet = 5;
constexpr uint8_t video_multitrack_packet = 6;
constexpr uint8_t modifier_packet = 7;

constexpr uint8_t one_track_layout = 0;
constexpr uint8_t many_codecs_layout = 2;

template <typename Predicate>
Codec find_codec(Track track, Predicate matches) {
  for (const CodecDescription& description : codec_descriptions) {
    if (description.track == track && matches(description)) {
      return description.codec;
    }
  }
  return Codec::none;
}

const CodecDescription& get_description(Codec codec) {
  const auto* description = std::ranges::find(codec_descriptions, codec, &CodecDescription::codec);
  assert(description != std::end(codec_descriptions));
  return *description;
}

bool has_composition_offset(Codec codec) {
  return codec == Codec::h264 || codec == Codec::hevc;
}

Duration read_composition_offset(ByteReader& reader) {
  return std::chrono::milliseconds(static_cast<int32_t>(reader.read_uint<3>() << 8) >> 8);
}

/// Each of these fills `header`, leaves `reader` at the payload and returns the packet type.
uint8_t read_legacy_header(Track track, uint8_t first_byte, ByteReader& reader,
                           FlvMediaHeader& header) {
  header.codec_id = track == Track::video ? first_byte & 0xf : first_byte >> 4;
  header.codec = find_flv_codec(track, *header.codec_id);
  if (header.codec == Codec::none || header.codec == Codec::mp3) {
    return coded_frames_packet;
  }
  const auto packet_type = static_cast<uint8_t>(reader.read_uint<1>());
  if (track == Track::video) {
    header.composition_offset = read_composition_offset(reader);
  }
  return packet_type;
}

/// Narrows `reader` to the body of track 0 and returns its FourCC, or 0 if there is no track 0.
uint64_t select_first_track(uint8_t layout, ByteReader& reader) {
  uint64_t fourcc = layout == many_codecs_layout ? 0 : reader.read_uint<4>();
  while (!reader.get_remaining().empty()) {
    if (layout == many_codecs_layout) {
      fourcc = reader.read_uint<4>();
    }
    const uint64_t track_id = reader.read_uint<1>();
    const ByteSpan body = reader.read_bytes(
        layout == one_track_layout ? reader.get_remaining().size() : reader.read_uint<3>());
    if (track_id == 0 && reader.is_valid()) {
      reader = ByteReader(body);
      return fourcc;
    }
  }
  return 0;
}

uint8_t read_enhanced_header(Track track, uint8_t first_byte, ByteReader& reader,
                             FlvMediaHeader& header) {
  uint8_t packet_type = first_byte & 0xf;
  while (packet_type == modifier_packet) {
    const uint64_t size = reader.read_uint<1>() + 1;
    reader.read_bytes(size == 256 ? reader.read_uint<2>() + 1 : size);
    packet_type = reader.read_uint<1>() & 0xf;
  }
  uint64_t fourcc = 0;
  if (packet_type == (track == Track::video ? video_multitrack_packet : audio_multitrack_packet)) {
    const auto layout_and_type = static_cast<uint8_t>(reader.read_uint<1>());
    packet_type = layout_and_type & 0xf;
    fourcc = select_first_track(layout_and_type >> 4, reader);
  } else if (packet_type <= video_metadata_packet) {
    fourcc = reader.read_uint<4>();
  }
  if (fourcc > max_legacy_id) {
    header.codec_id = fourcc;
    header.codec = find_flv_codec(track, fourcc);
  }
  if (packet_type == coded_frames_packet && has_composition_offset(header.codec)) {
    header.composition_offset = read_composition_offset(reader);
  }
  const bool lacks_offset =
      track == Track::video && packet_type == coded_frames_without_offset_packet;
  return lacks_offset ? coded_frames_packet : packet_type;
}

}  // namespace

std::optional<FlvMediaPacket> parse_flv_media(Track track, ByteSpan body) {
  if (body.empty()) {
    return std::nullopt;
  }
  const uint8_t first_byte = body.front();
  const uint8_t frame_type = first_byte >> 4 & 7;
  ByteReader reader(body.subspan(1));
  FlvMediaHeader header{.is_keyframe = track == Track::video && frame_type == keyframe_type};
  const bool is_enhanced = track == Track::video ? (first_byte & enhanced_video_flag) != 0
                                                 : first_byte >> 4 == enhanced_audio_format;
  const uint8_t packet_type = is_enhanced ? read_enhanced_header(track, first_byte, reader, header)
                                          : read_legacy_header(track, first_byte, reader, header);
  // A metadata packet can have any frame type.
  header.is_metadata = track == Track::video && is_enhanced && packet_type == video_metadata_packet;
  const bool is_command = track == Track::video && frame_type == command_frame_type;
  if (!reader.is_valid() || !header.codec_id ||
      (!header.is_metadata && (is_command || packet_type > coded_frames_packet))) {
    return std::nullopt;
  }
  header.is_configuration = packet_type == sequence_start_packet;
  return FlvMediaPacket{header, reader.get_remaining()};
}

Codec find_flv_codec(Track track, uint32_t codec_id) {
  if (track == Track::video && codec_id == legacy_hevc_id) {
    return Codec::hevc;
  }
  return find_codec(track, [codec_id](const CodecDescription& description) {
    return codec_id != 0 && (description.legacy_id == codec_id || description.fourcc == codec_id);
  });
}

std::string describe_flv_codec(Track track, uint32_t codec_id) {
  using Names = std::array<std::string_view, max_legacy_id + 1>;
  static constexpr Names video_names = {
      "", "JPEG",  "H.263 (Sorenson Spark)", "Screen Video", "VP6", "VP6", "Screen Video 2",
      "", "H.263", "MPEG-4 Part 2"};
  static constexpr Names audio_names = {
      "PCM",         "ADPCM",        "", "PCM", "Nellymoser", "Nellymoser", "Nellymoser",
      "G.711 A-law", "G.711 mu-law", "", "",    "Speex",      "",           "",
      "MP3 at 8 kHz"};
  if (codec_id <= max_legacy_id) {
    const std::string_view name = (track == Track::video ? video_names : audio_names)[codec_id];
    return name.empty() ? fmt::format("FLV codec id {}", codec_id) : std::string(name);
  }
  std::string name;
  for (int shift = 24; shift >= 0; shift -= 8) {
    const auto character = static_cast<uint8_t>(codec_id >> shift);
    name += std::isprint(character) != 0 ? static_cast<char>(character) : '?';
  }
  return name;
}

bool is_flv_codec(Track track, Codec codec) {
  return find_codec(track, [codec](const CodecDescription& description) {
           return description.codec == codec;
         }) != Codec::none;
}

void write_flv_media_header(ByteWriter& writer, const FlvMediaHeader& header) {
  const CodecDescription& description = get_description(header.codec);
  const bool is_video = description.track == Track::video;
  const uint8_t packet_type = header.is_configuration ? sequence_start_packet : coded_frames_packet;
  const uint8_t frame_type =
      header.is_keyframe || header.is_configuration ? keyframe_type : delta_frame_type;
  if (description.legacy_id == 0) {
    writer.write_uint<1>(
        (is_video ? enhanced_video_flag | frame_type << 4 : enhanced_audio_format << 4) |
        packet_type);
    writer.write_uint<4>(description.fourcc);
  } else {
    // Audio is always flagged as 44 kHz 16-bit stereo; decoders use the bitstream's values.
    writer.write_uint<1>(is_video ? frame_type << 4 | description.legacy_id
                                  : description.legacy_id << 4 | 0xf);
    if (header.codec != Codec::mp3) {
      writer.write_uint<1>(packet_type);
    }
  }
  if (header.codec == Codec::h264 || (header.codec == Codec::hevc && !header.is_configuration)) {
    writer.write_uint<3>(
        std::chrono::round<std::chrono::milliseconds>(header.composition_offset).count());
  }
}

Bytes serialize_flv_video_metadata(Codec codec, ByteSpan packet) {
  Bytes body;
  if (const CodecDescription& description = get_description(codec); description.legacy_id == 0) {
    ByteWriter writer(body);
    writer.write_uint<1>(enhanced_video_flag | command_frame_type << 4 | video_metadata_packet);
    writer.write_uint<4>(description.fourcc);
    writer.write_bytes(packet);
  }
  return body;
}

uint32_t get_flv_codec_id(Codec codec) {
  const CodecDescription& description = get_description(codec);
  return description.legacy_id != 0 ? description.legacy_id : description.fourcc;
}

Bytes serialize_flv_file_header(FlvTracks tracks) {
  Bytes header;
  header.reserve(flv_file_header_size);
  ByteWriter writer(header);
  writer.write_bytes(to_byte_span("FLV\x01"));
  writer.write_uint<1>((tracks.has_audio ? 4 : 0) | (tracks.has_video ? 1 : 0));
  writer.write_uint<4>(9);  // The size of this header.
  writer.write_uint<4>(0);  // The size of the preceding tag.
  return header;
}

void write_flv_tag_header(ByteWriter& writer, FlvTagType type, uint32_t timestamp_ms,
                          size_t body_size) {
  writer.write_uint<1>(std::to_underlying(type));
  writer.write_uint<3>(body_size);
  writer.write_uint<3>(timestamp_ms);
  writer.write_uint<1>(timestamp_ms >> 24);
  writer.write_uint<3>(0);
}

FlvTag read_flv_tag(ByteReader& reader) {
  FlvTag tag{.type = static_cast<FlvTagType>(reader.read_uint<1>())};
  const uint64_t body_size = reader.read_uint<3>();
  tag.timestamp_ms = reader.read_uint<3>();
  tag.timestamp_ms |= reader.read_uint<1>() << 24;
  reader.read_uint<3>();
  tag.body = reader.read_bytes(body_size);
  reader.read_uint<4>();
  return tag;
}

}  // namespace zephyr
