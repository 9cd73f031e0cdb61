#include "protocols/hls/mp4_download.h"

#include "media/audio_record.h"
#include "media/metadata_units.h"
#include "protocols/hls/hls_mp4.h"
#include "protocols/hls/hls_playlist.h"
#include "wire/segment_format.h"
#include "wire/segment_timeline.h"

namespace zephyr {
namespace {

/// The segments of a part are fetched in parallel, and are in memory together.
constexpr size_t max_part_entry_count = 16;
constexpr size_t max_part_bytes = size_t{8} << 20;

/// For each track. A format that first differs in a further segment fails its own part.
constexpr size_t max_probed_segment_count = 6;

Error describe_format_change(std::string_view subject, Duration offset) {
  return {
      fmt::format("the {} changes at {:.3f} s, which one MP4 file cannot carry; select a part with "
                  "generation=, start= and end=",
                  subject, to_seconds(std::chrono::floor<std::chrono::milliseconds>(offset)))};
}

/// Selects the first segment of each configuration that the file's header does not have.
class ProbeSelector {
 public:
  explicit ProbeSelector(const TrackMap<std::optional<TrackSource>>& file_sources) {
    for (const Track track : all_tracks) {
      if (const auto& source = file_sources[track]) {
        checksums_[track].push_back(source->record_checksum);
      }
    }
  }

  bool try_add_segment(const MediaInfo& info) {
    bool is_selected = false;
    for (const Track track : all_tracks) {
      std::vector<uint16_t>& checksums = checksums_[track];
      if (is_track_source(track, info) && checksums.size() <= max_probed_segment_count &&
          (std::ranges::count(checksums, info[track].record_checksum) == 0 ||
           (track == Track::audio && has_mixed_audio(info)))) {
        checksums.push_back(info[track].record_checksum);
        is_selected = true;
      }
    }
    return is_selected;
  }

 private:
  TrackMap<std::vector<uint16_t>> checksums_;
};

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
      if (file_sources[track].value_or(*source).codec != source->codec) {
        error = describe_format_change(fmt::format("{} format", get_track_name(track)),
                                       entry.start_offset);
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
  download.clip_ = recording.clip;
  ProbeSelector probes(file_sources);
  for (auto& [entry, segments] : entries) {
    // An earlier source can be lost, or have another format.
    for (const Track track : all_tracks) {
      if (auto& source = entry.sources[track];
          source && (source->id < entry.first_id ||
                     (track == Track::audio &&
                      !source->has_same_configuration(file_sources.audio.value())))) {
        source.reset();
      }
    }
    Entry& planned = download.entries_.emplace_back(
        Entry{create_segment_plan(entry, recording.generations, options),
              entry.start_offset + entry.segment_start_times.front() -
                  std::min(entry.start_times.video, entry.start_times.audio)});
    for (size_t index = 0; index < segments.size(); ++index) {
      if (const SegmentInfo& info = segments[index].info;
          probes.try_add_segment(info.media_info.value())) {
        download.probed_segments_.push_back(planned.get_segment(index));
      }
    }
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
  if (first_index == 0) {
    std::ranges::transform(probed_segments_, std::back_inserter(part.segment_ids),
                           &TimedSegment::id);
  }
  std::ranges::sort(part.segment_ids);
  part.segment_ids.erase(std::ranges::unique(part.segment_ids).begin(), part.segment_ids.end());
  return part;
}

bool Mp4Download::accepts_incomplete(const Part& part, const SegmentId& id) const {
  return std::ranges::all_of(get_entries(part),
                             [&](const Entry& entry) { return entry.plan.accepts_incomplete(id); });
}

Result<void> Mp4Download::check_format(const TimedSegment& segment,
                                       const StoredFrames& frames) const {
  const std::vector<MediaFrame>& segment_frames = frames.at(segment.id);
  Duration start_time = Duration::max();
  for (const MediaFrame& frame : segment_frames) {
    start_time = std::min(start_time, frame.decode_time);
  }
  // Consecutive frames share their configuration, so each record is compared once.
  const CodecConfiguration* compared = nullptr;
  for (const MediaFrame& frame : segment_frames) {
    const Duration offset = segment.start_offset + frame.decode_time - start_time;
    const CodecConfiguration* configuration = frame.configuration.get();
    if (configuration == nullptr || offset >= clip_.end) {
      continue;
    }
    if (frame.track == Track::video) {
      if (frame.is_keyframe && read_display_orientation(frame) != orientation_) {
        return std::unexpected(describe_format_change("rotation of the video", offset));
      }
      if (frame.is_keyframe &&
          find_color_info_line(*configuration, frame.payload.get_span()) != color_info_line_) {
        return std::unexpected(describe_format_change("color description of the video", offset));
      }
    } else if (offset >= clip_.start && std::exchange(compared, configuration) != configuration &&
               audio_configuration_ && is_hls_codec(Track::audio, configuration->audio_codec) &&
               !has_same_audio_format(*configuration, *audio_configuration_)) {
      return std::unexpected(describe_format_change("audio format", offset));
    }
  }
  return {};
}

Result<Bytes> Mp4Download::mux_part(const Part& part, const StoredSegments& segments) {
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
    for (const MediaFrame& source : *sources) {
      if (source.track == Track::video) {
        orientation_ = read_display_orientation(source);
        color_info_line_ = find_color_info_line(*source.configuration, source.payload.get_span());
      } else {
        audio_configuration_ = source.configuration;
      }
    }
  }
  std::vector<TimedSegment> checked_segments;
  for (const Entry& entry : get_entries(part)) {
    for (size_t index = 0; index < entry.plan.start_times.size(); ++index) {
      checked_segments.push_back(entry.get_segment(index));
    }
  }
  if (part.first_index == 0) {
    std::ranges::copy(probed_segments_, std::back_inserter(checked_segments));
  }
  for (const TimedSegment& segment : checked_segments) {
    if (const Result<void> result = check_format(segment, *frames); !result) {
      return std::unexpected(result.error());
    }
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
