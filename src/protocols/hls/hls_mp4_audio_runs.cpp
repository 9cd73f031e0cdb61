#include "base/byte_codec.h"
#include "media/audio_format.h"
#include "media/audio_record.h"
#include "protocols/hls/hls_mp4.h"

namespace zephyr {
namespace {

/// Each run costs an initialization segment, and so a pass of the video parser.
constexpr size_t max_audio_run_count = 16;

/// Splits `track` at each change of its format.
std::vector<HlsTrack> split_audio_runs(HlsTrack track) {
  std::vector<HlsTrack> runs;
  const CodecConfiguration* previous = nullptr;
  for (MediaFrame& frame : track.frames) {
    const CodecConfiguration* current = frame.configuration.get();
    if (previous == nullptr ||
        (current != previous && !has_same_audio_format(*current, *previous))) {
      if (!runs.empty()) {
        runs.back().end_time = frame.decode_time;
      }
      runs.push_back({.end_time = track.end_time});
    }
    previous = current;
    runs.back().frames.push_back(std::move(frame));
  }
  return runs;
}

Bytes mux_chromium_initialization(std::vector<MediaFrame> source_frames) {
  declare_aac_layouts_in_band(source_frames, /*is_transport_stream=*/false, /*is_chromium=*/true);
  return mux_mp4_initialization(source_frames, /*is_chromium=*/true);
}

}  // namespace

Result<Bytes> mux_mp4_audio_runs(TrackMap<HlsTrack> tracks, std::vector<MediaFrame> source_frames) {
  std::vector<HlsTrack> runs = split_audio_runs(std::exchange(tracks.audio, {}));
  if (runs.size() > max_audio_run_count) {
    return make_error("the audio of the segment changes its format over {} times",
                      max_audio_run_count);
  }
  std::vector<MediaFrame> run_sources = source_frames;
  const auto is_configured_for = [&](const MediaFrame& frame) {
    return has_same_audio_format(*frame.configuration, *run_sources.back().configuration);
  };
  Bytes output;
  ByteWriter writer(output);
  const auto write_fragments = [&]() -> Result<void> {
    declare_aac_layouts_in_band(tracks.audio.frames, /*is_transport_stream=*/false,
                                /*is_chromium=*/true);
    const Result<Bytes> fragments = mux_mp4_fragments(std::exchange(tracks, {}));
    if (!fragments) {
      return std::unexpected(fragments.error());
    }
    writer.write_bytes(*fragments);
    return {};
  };
  for (HlsTrack& run : runs) {
    if (!is_configured_for(run.frames.front())) {
      if (const Result<void> result = write_fragments(); !result) {
        return std::unexpected(result.error());
      }
      run_sources.back() = run.frames.front();
      writer.write_bytes(mux_chromium_initialization(run_sources));
    }
    tracks.audio = std::move(run);
  }
  if (const Result<void> result = write_fragments(); !result) {
    return std::unexpected(result.error());
  }
  if (!runs.empty() && !is_configured_for(source_frames.back())) {
    writer.write_bytes(mux_chromium_initialization(std::move(source_frames)));
  }
  return output;
}

}  // namespace zephyr
