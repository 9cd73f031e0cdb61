#include "protocols/hls/mp4_download.h"

#include "protocols/hls/hls_mp4.h"
#include "protocols/hls/hls_playlist.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

/// The segments of a part are fetched in parallel, and are in memory together.
constexpr size_t max_part_entry_count = 16;
constexpr size_t max_part_bytes = size_t{8} << 20;

/// Keyframes carry their video parameters, but the file declares its audio format only once.
bool can_share_file(Track track, const TrackSource& first, const TrackSource& second) {
  return track == Track::video ? first.codec == second.codec : first.has_same_configuration(second);
}

}  // namespace

Result<Mp4Download> Mp4Download::plan_download(const HlsRecording& recording) {
  HlsPlaylistOptions options;
  auto& file_sources = options.format.first_sources;
  std::vector<std::pair<HlsEntry, std::span<const TimelineEntry>>> entries;
  Mp4Download download;
  std::optional<Error> error;
  visit_hls_entries(recording, AudioSelection::all, [&](const HlsEntry& entry, auto segments) {
    const bool is_lost =
        entry.segment_start_times.empty() || !std::ranges::all_of(segments, has_media);
    download.lost_entry_count_ += is_lost ? 1 : 0;
    if (error || (is_lost && entries.empty())) {
      return;
    }
    for (const Track track : all_tracks) {
      const std::optional<TrackSource>& source = entry.sources[track];
      if (is_lost || !source || source->id < entry.first_id) {
        continue;
      }
      if (!can_share_file(track, file_sources[track].value_or(*source), *source)) {
        error = Error{fmt::format(
            "the {} format changes at {:.3f} s, which one MP4 file cannot carry; select a part "
            "with generation=, start= and end=",
            get_track_name(track), to_seconds(entry.start_offset))};
      }
      file_sources[track] = file_sources[track].value_or(*source);
    }
    download.duration_ += entry.duration;
    if (download.duration_ > max_duration || entries.size() == max_entry_count) {
      error =
          Error{fmt::format("a download is limited to {} h and {} segments; select a part with "
                            "generation=, start= and end=",
                            max_duration / 1h, max_entry_count)};
    }
    if (!is_lost) {
      entries.emplace_back(entry, segments);
    }
  });
  if (error) {
    return std::unexpected(*error);
  }
  if (entries.empty()) {
    return download;
  }
  if (!file_sources.video && !file_sources.audio) {
    return make_error("the recording has no track that MP4 can carry; use `zephyr replay`");
  }
  const TrackMap<Duration>& start_times = entries.front().first.start_times;
  download.start_time_ = std::min(start_times.video, start_times.audio);
  for (auto& [entry, segments] : entries) {
    // An earlier source can be lost, or have another format.
    for (const Track track : all_tracks) {
      if (auto& source = entry.sources[track]; source && source->id < entry.first_id) {
        source.reset();
      }
    }
    Entry& planned = download.entries_.emplace_back(
        Entry{create_segment_plan(entry, recording.generations, options)});
    if (entry.ends_clip) {
      planned.plan.slice = {0s, entry.duration};
    }
    for (const TimelineEntry& segment : segments) {
      planned.size_bytes += segment.info.size_bytes;
      if (segment.info.is_incomplete) {
        planned.plan.incomplete_ids.push_back(segment.info.id);
      }
    }
    if (needs_late_references(planned.plan, segments.front())) {
      planned.plan.references = find_late_references(planned.plan, recording.timeline);
    }
    if (!planned.plan.references.empty()) {
      replace_absent_segments(recording, Codec::none, planned.plan);
    }
  }
  return download;
}

Mp4Download::Part Mp4Download::select_part(size_t first_index) const {
  Part part{first_index, first_index};
  size_t size_bytes = 0;
  do {
    const Entry& entry = entries_[part.end_index++];
    size_bytes += entry.size_bytes;
    std::ranges::copy(entry.plan.list_segment_ids(), std::back_inserter(part.segment_ids));
  } while (!is_last_part(part) && part.end_index - first_index < max_part_entry_count &&
           size_bytes + entries_[part.end_index].size_bytes <= max_part_bytes);
  std::ranges::sort(part.segment_ids);
  part.segment_ids.erase(std::ranges::unique(part.segment_ids).begin(), part.segment_ids.end());
  return part;
}

bool Mp4Download::accepts_incomplete(const Part& part, const SegmentId& id) const {
  return std::ranges::all_of(get_entries(part),
                             [&](const Entry& entry) { return entry.plan.accepts_incomplete(id); });
}

Result<Bytes> Mp4Download::mux_part(const Part& part, const StoredSegments& segments) const {
  const Result<StoredFrames> frames = parse_stored_segments(segments);
  if (!frames) {
    return std::unexpected(frames.error());
  }
  Bytes output;
  if (part.first_index == 0) {
    const auto sources = find_source_frames(entries_.front().plan, *frames);
    if (!sources) {
      return std::unexpected(sources.error());
    }
    output = mux_mp4_initialization(*sources, /*is_chromium=*/false, duration_);
  }
  for (const Entry& entry : get_entries(part)) {
    auto tracks = build_hls_tracks(entry.plan, *frames, /*has_fixed_audio_configuration=*/true);
    if (!tracks) {
      return std::unexpected(tracks.error());
    }
    for (const Track track : all_tracks) {
      (*tracks)[track].end_time -= start_time_;
      for (MediaFrame& frame : (*tracks)[track].frames) {
        frame.decode_time -= start_time_;
      }
    }
    const Result<Bytes> fragments = mux_mp4_fragments(*tracks);
    if (!fragments) {
      return fragments;
    }
    ByteWriter(output).write_bytes(*fragments);
    if (output.size() > max_hls_segment_bytes) {
      return make_error("the segments from {} exceed {} bytes as MP4; use `zephyr replay`",
                        format_segment_id(part.segment_ids.front()), max_hls_segment_bytes);
    }
  }
  return output;
}

}  // namespace zephyr
