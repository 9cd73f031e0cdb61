#include "protocols/hls/hls_playlist.h"

#include <absl/strings/str_cat.h>

#include <ranges>

#include "protocols/http/url_query.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

/// Follows a last entry that is a gap.
constexpr Duration final_filler_duration = 1s;

using TrackSources = TrackMap<std::optional<TrackSource>>;

TrackSources select_sources(const JoinedEntry& entry, const GenerationRange& generations,
                            const HlsPlaylistOptions& options) {
  TrackSources sources = options.format.first_sources;
  for (const Track track : all_tracks) {
    const std::optional<TrackSource>& source = entry.sources[track];
    if (sources[track] && source && generations.contains(source->id.generation)) {
      sources[track] = source;
    }
  }
  return sources;
}

bool has_same_configurations(const TrackSources& first, const TrackSources& second) {
  return std::ranges::all_of(all_tracks, [&](Track track) {
    return !first[track] || !second[track] || first[track]->has_same_configuration(*second[track]);
  });
}

/// Returns a keyframe and silence to follow `entry`.
HlsSegmentPlan plan_filler(const JoinedEntry& entry, const TrackSources& sources) {
  HlsSegmentPlan plan{.first_id = entry.first_id, .is_filler = true};
  const Duration start_time = std::max(entry.end_times.video, entry.end_times.audio);
  for (const Track track : all_tracks) {
    if (const auto& source = sources[track]) {
      plan.tracks[track] = {start_time, start_time + final_filler_duration, source->id};
    }
  }
  return plan;
}

PartSpacing select_part_spacing(const HlsRecording& recording, const HlsPlaylistOptions& options) {
  if (options.is_reloaded) {
    return PartSpacing::trailing;
  }
  if (options.has_older_pin) {
    return PartSpacing::between_broadcasts;
  }
  // A copy of a finished recording gains no silence at its end.
  if (!options.player.needs_aligned_tracks) {
    return PartSpacing::leading;
  }
  return recording.generations.last == GenerationRange().last ? PartSpacing::trailing
                                                              : PartSpacing::between_broadcasts;
}

/// Three days make 130,000 entries, so this appends to one buffer.
class PlaylistWriter {
 public:
  PlaylistWriter(const HlsRecording& recording, const HlsPlaylistOptions& options)
      : recording_(recording),
        options_(options),
        query_(options.format_query()),
        target_(target_durations[options.format.target_index]) {
    constexpr size_t typical_entry_bytes = 160;
    text_.reserve(recording.timeline.size() * (typical_entry_bytes + query_.size()));
  }

  void append_entry(const HlsEntry& entry, std::span<const TimelineEntry> segments) {
    if (entry.is_open && recording_.is_running && !recording_.is_last_part_closed) {
      return;
    }
    const TrackSources sources = select_sources(entry, recording_.generations, options_);
    const bool is_first = text_.empty();
    if (is_first) {
      clip_start_offset_ = recording_.clip.start - entry.start_offset;
      first_sequence_number_ = entry.sequence_numbers[options_.format.target_index];
      first_discontinuity_number_ = entry.discontinuity_number;
    } else if (entry.discontinuity_number != discontinuity_number_) {
      text_ += "#EXT-X-DISCONTINUITY\n";
    }
    if (!options_.format.is_transport_stream &&
        (is_first || !has_same_configurations(sources, sources_))) {
      append_map_tag(sources);
    }
    discontinuity_number_ = entry.discontinuity_number;
    sources_ = sources;
    HlsSegmentPlan plan = create_segment_plan(entry, recording_.generations, options_);
    plan.has_late_references = needs_late_references(plan, segments.front());
    for (const TimelineEntry& segment : segments) {
      omits_audio_codec_ |=
          segment.info.media_info && is_omitted(segment.info.media_info->audio.codec);
      if (segment.state == SegmentState::truncated || segment.info.is_incomplete) {
        plan.incomplete_ids.push_back(segment.info.id);
      }
    }
    const bool is_gap = !std::ranges::all_of(segments, has_media);
    // Without `MediaInfo`, a segment has no place in the timeline of an initialization segment.
    plan.is_gap = plan.start_times.empty() && (is_gap || !options_.format.is_transport_stream);
    append_slices(plan, entry, is_gap || plan.is_gap);
    has_media_ |= !is_gap && !plan.is_gap;
    leading_gap_duration_ += has_media_ ? 0s : entry.duration;
    final_filler_.reset();
    if ((is_gap || plan.is_gap) && (sources.video || sources.audio)) {
      final_filler_ = plan_filler(entry, sources);
    }
  }

  std::string take_playlist() {
    if (text_.empty()) {
      return "";
    }
    if (final_filler_ && !recording_.is_running && !options_.player.ends_in_gap) {
      append_segment(*final_filler_, final_filler_duration);
    }
    const bool is_reloaded = options_.is_reloaded || recording_.is_running;
    const auto max_seconds = std::chrono::floor<std::chrono::seconds>(max_duration_ + 500ms);
    std::string header = fmt::format(
        "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:{}\n",
        (is_reloaded ? target_ : std::max(max_seconds, 1s)).count(), first_sequence_number_);
    if (is_reloaded || first_discontinuity_number_ > 0) {
      header += fmt::format("#EXT-X-DISCONTINUITY-SEQUENCE:{}\n", first_discontinuity_number_);
    }
    // A running playlist has no type, because the type EVENT forbids the removal of entries.
    header += is_reloaded ? "" : "#EXT-X-PLAYLIST-TYPE:VOD\n";
    // hls.js loads nothing if it is to start in a gap.
    header += fmt::format("#EXT-X-START:TIME-OFFSET={}{}\n",
                          to_seconds(std::max(leading_gap_duration_, clip_start_offset_)),
                          clip_start_offset_ > leading_gap_duration_ ? ",PRECISE=YES" : "");
    text_.insert(0, header);
    if (omits_audio_codec_ && !recording_.is_running) {
      text_ += options_.format.is_transport_stream
                   ? "# Silence replaces the audio after its change of codec. Open the URL without "
                     "format_pin=.\n"
                   : "# The MP3 audio is omitted: the other codecs need MP4, and browsers play no "
                     "MP3 from it. Select one broadcast with generation=, or use ffmpeg.\n";
    }
    text_ += recording_.is_running ? "" : "#EXT-X-ENDLIST\n";
    return std::move(text_);
  }

 private:
  /// False also for the codecs that the playlist omits because their track appeared late.
  [[nodiscard]] bool is_omitted(Codec codec) const {
    if (options_.format.is_transport_stream) {
      return options_.format.first_sources.audio && is_hls_codec(Track::audio, codec) &&
             !is_selected_codec(options_.format.select_audio(options_.player), codec);
    }
    return codec == Codec::mp3 && !options_.player.plays_mp3_from_mp4;
  }

  void append_slices(HlsSegmentPlan& plan, const HlsEntry& entry, bool is_gap) {
    const int64_t slice_count = count_slices(entry.numbered_duration, target_);
    Duration start_offset{};
    for (int64_t remaining_count = slice_count; remaining_count-- > 0;) {
      const Duration end_offset = entry.duration - remaining_count * target_;
      if (slice_count > 1 || entry.ends_clip) {
        plan.slice = {start_offset, remaining_count > 0 || entry.ends_clip
                                        ? std::optional(end_offset)
                                        : std::nullopt};
      }
      text_ += is_gap ? "#EXT-X-GAP\n" : "";
      append_segment(plan, end_offset - std::exchange(start_offset, end_offset));
    }
  }

  void append_segment(const HlsSegmentPlan& plan, Duration duration) {
    max_duration_ = std::max(max_duration_, duration);
    absl::StrAppend(&text_, "#EXTINF:", duration / 1s, ".",
                    absl::Dec(duration % 1s / 1ms, absl::kZeroPad3), ",\n",
                    format_segment_id(plan.first_id),
                    options_.format.is_transport_stream ? ".ts" : ".m4s");
    const size_t query_offset = text_.size();
    append_plan_query(plan, text_);
    append_parameters(query_offset, query_);
    text_ += '\n';
  }

  void append_map_tag(const TrackSources& sources) {
    text_ += "#EXT-X-MAP:URI=\"init.mp4";
    const size_t query_offset = text_.size();
    for (const Track track : all_tracks) {
      if (const auto& source = sources[track]) {
        append_parameters(query_offset, fmt::format("{}={}", get_track_name(track),
                                                    format_segment_id(source->id)));
      }
    }
    append_parameters(query_offset, query_);
    text_ += "\"\n";
  }

  void append_parameters(size_t query_offset, std::string_view parameters) {
    if (!parameters.empty()) {
      text_.append(text_.size() > query_offset ? "&" : "?").append(parameters);
    }
  }

  const HlsRecording& recording_;
  const HlsPlaylistOptions& options_;
  std::string query_;
  std::chrono::seconds target_;
  /// The entries.
  std::string text_;
  uint64_t first_sequence_number_ = 0;
  uint64_t first_discontinuity_number_ = 0;
  Duration max_duration_{};
  bool has_media_ = false;
  Duration leading_gap_duration_{};
  /// In the first entry.
  Duration clip_start_offset_{};
  bool omits_audio_codec_ = false;
  /// Of the last entry.
  uint64_t discontinuity_number_ = 0;
  TrackSources sources_;
  /// Set if that entry is a gap.
  std::optional<HlsSegmentPlan> final_filler_;
};

}  // namespace

std::string HlsPlaylistOptions::format_query() const {
  std::string query = allows_partial ? "partial=1" : "";
  if (!grant.empty()) {
    absl::StrAppend(&query, query.empty() ? "" : "&", "token=", encode_url_component(grant));
  }
  return query;
}

HlsSegmentPlan create_segment_plan(const JoinedEntry& entry, const GenerationRange& generations,
                                   const HlsPlaylistOptions& options) {
  if (entry.segment_start_times.empty()) {
    return {.first_id = entry.first_id};
  }
  HlsSegmentPlan plan{.first_id = entry.first_id,
                      .start_times = entry.segment_start_times,
                      .continues_video = entry.continues_video,
                      .references = entry.references,
                      .has_aligned_start = entry.follows_interruption,
                      .has_aligned_end = entry.precedes_interruption,
                      .is_final = entry.is_final};
  const TrackSources sources = select_sources(entry, generations, options);
  for (const Track track : all_tracks) {
    if (const auto& source = sources[track]) {
      plan.tracks[track] = {entry.start_times[track], entry.end_times[track], source->id};
    }
  }
  return plan;
}

std::string format_hls_playlist(HlsRecording recording, const HlsPlaylistOptions& options) {
  if (options.is_reloaded) {
    recording.timeline =
        recording.timeline.first(select_reloaded_entries(recording.timeline, recording.generations,
                                                         options.format.resumption)
                                     .count);
  }
  PlaylistWriter writer(recording, options);
  visit_hls_entries(recording, options.format.select_audio(options.player),
                    std::bind_front(&PlaylistWriter::append_entry, &writer),
                    select_part_spacing(recording, options));
  return writer.take_playlist();
}

}  // namespace zephyr
