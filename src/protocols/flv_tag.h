#pragma once

#include <optional>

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
};

struct FlvMediaPacket {
  FlvMediaHeader header;
  ByteSpan payload;
};

/// Returns the packet of track 0. Returns nothing for other tracks, for unsupported codecs and for
/// packet types other than frames and configuration records.
Result<std::optional<FlvMediaPacket>> parse_flv_media(Track track, ByteSpan body);

[[nodiscard]] bool is_flv_codec(Track track, Codec codec);

/// Uses the legacy form for H.264, AAC and MP3, and the enhanced form for the other codecs.
void write_flv_media_header(ByteWriter& writer, const FlvMediaHeader& header);

/// The value of `videocodecid` or `audiocodecid` in `onMetaData`.
uint32_t get_flv_codec_id(Codec codec);

void write_flv_file_header(ByteWriter& writer, bool has_video, bool has_audio);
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
