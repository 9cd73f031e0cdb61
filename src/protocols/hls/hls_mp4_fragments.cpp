#include "media/parameter_sets.h"
#include "protocols/hls/hls_mp4.h"
#include "protocols/hls/mp4_box_writer.h"

namespace zephyr {
namespace {

/// ffmpeg reads a fragment track by track, so short fragments keep the tracks interleaved.
constexpr Duration fragment_duration = 1s;

constexpr uint32_t offsets_from_fragment_start = 0x02'0000;
/// A data offset, and each sample's duration, size, flags and composition offset.
constexpr uint32_t track_run_fields = 0xf01;
constexpr uint32_t sync_sample_flags = 0x0200'0000;
constexpr uint32_t dependent_sample_flags = 0x0101'0000;
/// An upper bound, which includes the boxes of a fragment with one sample.
constexpr size_t sample_overhead_bytes = 128;

struct Sample {
  const MediaFrame* frame = nullptr;
  Duration end_time{};
  /// Precedes the payload.
  Bytes parameter_sets;
};

int64_t to_ticks(Duration time) {
  using Ticks = std::chrono::duration<int64_t, std::ratio<1, mp4_timescale>>;
  return std::chrono::round<Ticks>(time).count();
}

/// Returns the position of the run's data offset.
size_t write_track_fragment(Mp4BoxWriter& writer, Track track, std::span<const Sample> samples) {
  writer.write_full_box("tfhd", 0, offsets_from_fragment_start,
                        [&] { writer.write_uint<4>(get_mp4_track_id(track)); });
  writer.write_full_box("tfdt", 1, 0, [&] {
    writer.write_uint<8>(std::max<int64_t>(to_ticks(samples.front().frame->decode_time), 0));
  });
  size_t offset_position = 0;
  // In version 1, composition offsets are signed.
  writer.write_full_box("trun", 1, track_run_fields, [&] {
    writer.write_uint<4>(samples.size());
    offset_position = writer.get_size();
    writer.write_zeros(4);
    for (const auto& [frame, end_time, parameter_sets] : samples) {
      const int64_t decode_ticks = to_ticks(frame->decode_time);
      writer.write_uint<4>(to_ticks(end_time) - decode_ticks);
      writer.write_uint<4>(parameter_sets.size() + frame->payload.size());
      writer.write_uint<4>(track == Track::audio || frame->is_keyframe ? sync_sample_flags
                                                                       : dependent_sample_flags);
      writer.write_uint<4>(to_ticks(frame->decode_time + frame->composition_offset) - decode_ticks);
    }
  });
  return offset_position;
}

void write_fragment(Mp4BoxWriter& writer, const TrackMap<std::span<const Sample>>& samples,
                    Duration start_time) {
  const size_t fragment_start = writer.get_size();
  TrackMap<size_t> offset_positions;
  writer.write_box("moof", [&] {
    // The sequence number must rise across segments, so it is derived from the time.
    writer.write_full_box("mfhd", 0, 0, [&] { writer.write_uint<4>(start_time / 1ms + 1); });
    for (const Track track : all_tracks) {
      if (!samples[track].empty()) {
        writer.write_box("traf", [&] {
          offset_positions[track] = write_track_fragment(writer, track, samples[track]);
        });
      }
    }
  });
  writer.write_box("mdat", [&] {
    for (const Track track : all_tracks) {
      if (!samples[track].empty()) {
        writer.overwrite_uint32(offset_positions[track], writer.get_size() - fragment_start);
      }
      for (const Sample& sample : samples[track]) {
        writer.write_bytes(sample.parameter_sets);
        writer.write_bytes(sample.frame->payload.get_span());
      }
    }
  });
}

Duration get_start_time(std::span<const Sample> samples) {
  return samples.empty() ? Duration::max() : samples.front().frame->decode_time;
}

}  // namespace

Result<Bytes> mux_mp4_fragments(const TrackMap<HlsTrack>& tracks) {
  TrackMap<std::vector<Sample>> samples;
  size_t size_bound = 0;
  for (const Track track : all_tracks) {
    const std::vector<MediaFrame>& frames = tracks[track].frames;
    for (size_t index = 0; index < frames.size(); ++index) {
      const MediaFrame& frame = frames[index];
      const Sample& sample = samples[track].emplace_back(
          Sample{&frame,
                 index + 1 < frames.size() ? frames[index + 1].decode_time : tracks[track].end_time,
                 encode_missing_parameter_sets(frame)});
      size_bound += sample_overhead_bytes + sample.parameter_sets.size() + frame.payload.size();
      if (size_bound > max_hls_segment_bytes) {
        return make_error("the segment exceeds {} bytes as MP4; use `zephyr replay`",
                          max_hls_segment_bytes);
      }
    }
  }
  Bytes output;
  output.reserve(size_bound);
  Mp4BoxWriter writer(output);
  TrackMap<std::span<const Sample>> remaining{samples.video, samples.audio};
  while (!remaining.video.empty() || !remaining.audio.empty()) {
    const Duration start_time =
        std::min(get_start_time(remaining.video), get_start_time(remaining.audio));
    TrackMap<std::span<const Sample>> fragment;
    for (const Track track : all_tracks) {
      const auto end = std::ranges::find_if(remaining[track], [&](const Sample& sample) {
        return sample.frame->decode_time >= start_time + fragment_duration;
      });
      fragment[track] = {remaining[track].begin(), end};
      remaining[track] = {end, remaining[track].end()};
    }
    write_fragment(writer, fragment, start_time);
  }
  return output;
}

}  // namespace zephyr
