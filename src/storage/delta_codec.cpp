#include "storage/delta_codec.h"

#include <utility>

namespace zephyr::storage {
namespace {

uint64_t predict_start_time(const TrackInfo& previous) {
  return static_cast<uint64_t>(previous.start_time.count()) + previous.duration_us;
}

uint32_t pack_format(const TrackInfo& track) {
  return uint32_t{track.record_checksum} << 16 | uint32_t{std::to_underlying(track.codec)} << 8 |
         std::to_underlying(track.keyframe_position);
}

void unpack_format(uint64_t format, TrackInfo& track) {
  track.record_checksum = static_cast<uint16_t>(format >> 16);
  track.codec = static_cast<Codec>(static_cast<uint8_t>(format >> 8));
  track.keyframe_position = static_cast<KeyframePosition>(static_cast<uint8_t>(format));
}

}  // namespace

bool has_new_formats(const MediaInfo& info, const MediaInfo& previous) {
  return pack_format(info.video) != pack_format(previous.video) ||
         pack_format(info.audio) != pack_format(previous.audio);
}

void write_media_difference(ByteWriter& writer, const MediaInfo& info, const MediaInfo& previous) {
  const bool has_formats = has_new_formats(info, previous);
  for (const Track track : all_tracks) {
    if (has_formats) {
      writer.write_uint<4>(pack_format(info[track]));
    }
    write_difference(writer, info[track].start_time.count(), predict_start_time(previous[track]));
    write_difference(writer, info[track].duration_us, previous[track].duration_us);
  }
}

void read_media_difference(ByteReader& reader, bool has_formats, MediaInfo& info) {
  for (const Track track : all_tracks) {
    if (has_formats) {
      unpack_format(reader.read_uint<4>(), info[track]);
    }
    info[track].start_time = Duration(read_difference(reader, predict_start_time(info[track])));
    info[track].duration_us = read_difference(reader, info[track].duration_us);
  }
}

}  // namespace zephyr::storage
