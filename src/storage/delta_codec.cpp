#include "storage/delta_codec.h"

#include <utility>

namespace zephyr::storage {
namespace {

/// The start time and the duration of the video, and of the audio.
using TimeFields = std::array<uint64_t, 4>;

/// One byte has a code for each field: a position in `coded_differences`, or `explicit_time_code`.
/// Timestamps in whole milliseconds, as those of RTMP, make a regular time differ by 1 ms.
constexpr std::array<uint64_t, 3> coded_differences{0, 1000, -uint64_t{1000}};
constexpr uint64_t explicit_time_code = coded_differences.size();
constexpr size_t time_code_bits = 2;

TimeFields list_times(const MediaInfo& info) {
  return {static_cast<uint64_t>(info.video.start_time.count()), info.video.duration_us,
          static_cast<uint64_t>(info.audio.start_time.count()), info.audio.duration_us};
}

TimeFields predict_times(const MediaInfo& previous) {
  const TimeFields times = list_times(previous);
  return {times[0] + times[1], times[1], times[2] + times[3], times[3]};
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
  const TimeFields times = list_times(info);
  const TimeFields predictions = predict_times(previous);
  uint64_t codes = 0;
  TimeFields differences{};
  for (size_t field = 0; field < times.size(); ++field) {
    differences[field] = times[field] - predictions[field];
    const auto code =
        std::ranges::find(coded_differences, differences[field]) - coded_differences.begin();
    codes |= static_cast<uint64_t>(code) << (field * time_code_bits);
  }
  writer.write_uint<1>(codes);
  for (const uint64_t difference : differences) {
    if ((codes & explicit_time_code) == explicit_time_code) {
      write_difference(writer, difference, 0);
    }
    codes >>= time_code_bits;
  }
  if (has_new_formats(info, previous)) {
    writer.write_uint<4>(pack_format(info.video));
    writer.write_uint<4>(pack_format(info.audio));
  }
}

void read_media_difference(ByteReader& reader, bool has_formats, MediaInfo& info) {
  TimeFields times = predict_times(info);
  uint64_t codes = reader.read_uint<1>();
  for (uint64_t& time : times) {
    const uint64_t code = codes & explicit_time_code;
    time =
        code == explicit_time_code ? read_difference(reader, time) : time + coded_differences[code];
    codes >>= time_code_bits;
  }
  info.video.start_time = Duration(times[0]);
  info.video.duration_us = times[1];
  info.audio.start_time = Duration(times[2]);
  info.audio.duration_us = times[3];
  if (has_formats) {
    unpack_format(reader.read_uint<4>(), info.video);
    unpack_format(reader.read_uint<4>(), info.audio);
  }
}

}  // namespace zephyr::storage
