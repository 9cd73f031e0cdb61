#pragma once

#include <optional>
#include <string>

#include "base/byte_codec.h"
#include "base/error.h"
#include "base/frame.h"

/// FLV tags, whose bodies are also RTMP's media messages, with the Enhanced RTMP extensions.
namespace zephyr {

enum class FlvTagType : uint8_t { audio = 8, video = 9, script = 18 };

/// Includes the size field that precedes the first tag.
inline constexpr size_t flv_file_header_size = 13;
inline constexpr size_t flv_tag_header_size = 11;

/// What precedes the payload in the body of an audio or video tag.
struct FlvMediaHeader {
  Codec codec = Codec::none;
  /// The payload is a decoder configuration record.
  bool is_configuration = false;
  bool is_keyframe = false;
  Duration composition_offset{};
  /// When parsed: the legacy codec id or the FourCC. Empty if the tag has no packet of track 0.
  std::optional<uint32_t> codec_id;
  /// The payload is the AMF of an enhanced video metadata packet.
  bool is_metadata = false;
};

struct FlvMediaPacket {
  FlvMediaHeader header;
  ByteSpan payload;
};

/// Returns the packet of track 0; its codec is `none` if unsupported. Returns nothing for a
/// truncated header, other tracks, and packet types other than frames, records and video metadata.
std::optional<FlvMediaPacket> parse_flv_media(Track track, ByteSpan body);

/// `codec_id` is a legacy id or a FourCC. Returns `none` for an unsupported codec.
Codec find_flv_codec(Track track, uint32_t codec_id);
/// Names an unsupported codec for messages.
std::string describe_flv_codec(Track track, uint32_t codec_id);

constexpr uint32_t make_fourcc(std::string_view text) {
  uint32_t value = 0;
  for (const char character : text) {
    value = value << 8 | static_cast<uint8_t>(character);
  }
  return value;
}

[[nodiscard]] bool is_flv_codec(Track track, Codec codec);

/// Uses the legacy form for H.264, AAC and MP3, and the enhanced form for the other codecs.
void write_flv_media_header(ByteWriter& writer, const FlvMediaHeader& header);

/// Returns the body of a video tag with the metadata `packet`. Returns no bytes for a codec that is
/// written in the legacy form, whose players may not know the enhanced one.
Bytes serialize_flv_video_metadata(Codec codec, ByteSpan packet);

/// The value of `videocodecid` or `audiocodecid` in `onMetaData`.
uint32_t get_flv_codec_id(Codec codec);

struct FlvTracks {
  bool has_video = false;
  bool has_audio = false;

  bool operator==(const FlvTracks&) const = default;
  FlvTracks operator|(FlvTracks other) const {
    return {has_video || other.has_video, has_audio || other.has_audio};
  }
};

Bytes serialize_flv_file_header(FlvTracks tracks);
void write_flv_tag_header(ByteWriter& writer, FlvTagType type, uint32_t timestamp_ms,
                          size_t body_size);

struct FlvTag {
  FlvTagType type{};
  uint32_t timestamp_ms = 0;
  ByteSpan body;
};

/// Reads a tag and the size field after it. Invalidates `reader` if they are incomplete.
FlvTag read_flv_tag(ByteReader& reader);

constexpr FlvTagType to_flv_tag_type(Track track) {
  return track == Track::video ? FlvTagType::video : FlvTagType::audio;
}

}  // namespace zephyr
