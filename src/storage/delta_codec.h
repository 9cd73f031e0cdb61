#pragma once

#include "base/byte_codec.h"
#include "base/media_info.h"

/// Codes the fields of a segment as their differences from what the previous segment predicts.
namespace zephyr::storage {

/// Differences wrap around, so that no input overflows.
inline void write_difference(ByteWriter& writer, uint64_t value, uint64_t prediction) {
  writer.write_signed_varint(static_cast<int64_t>(value - prediction));
}

inline int64_t read_difference(ByteReader& reader, uint64_t prediction) {
  return static_cast<int64_t>(prediction + static_cast<uint64_t>(reader.read_signed_varint()));
}

/// Compares the codec, the record checksum and the keyframe position of each track.
bool has_new_formats(const MediaInfo& info, const MediaInfo& previous);
/// Writes the start time and the duration of each track, and the formats if `has_new_formats`.
void write_media_difference(ByteWriter& writer, const MediaInfo& info, const MediaInfo& previous);
/// Replaces the previous `info` by the next.
void read_media_difference(ByteReader& reader, bool has_formats, MediaInfo& info);

}  // namespace zephyr::storage
