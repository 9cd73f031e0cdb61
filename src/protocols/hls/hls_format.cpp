#include "protocols/hls/hls_format.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "wire/segment_format.h"
#include "wire/segment_timeline.h"

namespace zephyr {
namespace {

/// What the format depends on.
struct RecordingSummary {
  void add_entry(const JoinedEntry& entry, const GenerationRange& generations) {
    ++entry_count;
    for (size_t index = 0; index < target_durations.size(); ++index) {
      uncut_counts[index] += count_slices(entry.duration, target_durations[index]) == 1 ? 1 : 0;
    }
    for (const Track track : all_tracks) {
      const std::optional<TrackSource>& source = entry.sources[track];
      // A source before the entry is either in `sources` already, trimmed or not selected.
      if (!source || source->id < entry.first_id || !generations.contains(source->id.generation)) {
        continue;
      }
      if (!has_codec(track, source->codec)) {
        sources[track].push_back(*source);
      }
    }
  }

  /// Follows `add_entry`, whose source is only the first of the entry's stored segments.
  void add_segment(const MediaInfo& info) {
    has_audio_change |=
        !sources.audio.empty() && is_track_source(Track::audio, info) &&
        (has_mixed_audio(info) || !sources.audio.front().has_same_configuration(
                                      {{}, info.audio.codec, info.audio.record_checksum}));
  }

  [[nodiscard]] bool has_codec(Track track, Codec codec) const {
    return std::ranges::count(sources[track], codec, &TrackSource::codec) > 0;
  }

  /// The first source of each codec, in order.
  TrackMap<std::vector<TrackSource>> sources;
  bool has_audio_change = false;
  /// A segment has media, but no `MediaInfo`.
  bool has_undescribed_segment = false;
  size_t entry_count = 0;
  /// The entries that each of `target_durations` does not cut.
  std::array<size_t, target_durations.size()> uncut_counts{};
};

/// hls.js cannot play MP3 from MP4, and ffmpeg reads only the first initialization segment, so it
/// would miss a change of the AAC configuration. MPEG-TS has neither problem, but lacks AV1, and
/// hls.js neither reads Opus from it nor follows a change of its audio codec.
bool needs_transport_stream(const RecordingSummary& summary, const HlsPlayer& player) {
  if (summary.has_codec(Track::video, Codec::av1)) {
    return false;
  }
  if (!player.seeks_in_mp4 || summary.has_undescribed_segment) {
    return true;
  }
  if (summary.has_codec(Track::audio, Codec::opus)) {
    return false;
  }
  if (summary.has_codec(Track::audio, Codec::mp3)) {
    return !summary.has_codec(Track::audio, Codec::aac);
  }
  return summary.has_audio_change && !player.needs_mp4_for_audio_changes;
}

std::optional<TrackSource> parse_source(StreamId stream, Track track, const std::string& text) {
  const std::vector<std::string> fields = absl::StrSplit(text, '.');
  const Result<SegmentId> id = parse_segment_id(stream, fields.front());
  uint32_t codec = 0;
  uint32_t checksum = 0;
  if (fields.size() != 3 || !id || !absl::SimpleAtoi(fields[1], &codec) || codec > UINT8_MAX ||
      !is_hls_codec(track, static_cast<Codec>(codec)) || !absl::SimpleAtoi(fields[2], &checksum) ||
      checksum > UINT16_MAX) {
    return std::nullopt;
  }
  return TrackSource{*id, static_cast<Codec>(codec), static_cast<uint16_t>(checksum)};
}

}  // namespace

AudioSelection HlsFormat::select_audio(const HlsPlayer& player) const {
  if (!first_sources.audio) {
    return AudioSelection::none;
  }
  if (player.plays_mp3_from_mp4) {
    return AudioSelection::all;
  }
  if (!is_transport_stream) {
    return AudioSelection::aac_and_opus;
  }
  const Codec codec = first_sources.audio->codec;
  return codec == Codec::aac   ? AudioSelection::aac
         : codec == Codec::mp3 ? AudioSelection::mp3
                               : AudioSelection::opus;
}

Result<HlsFormat> select_hls_format(const HlsRecording& recording, const HlsPlayer& player) {
  RecordingSummary summary;
  bool has_described_segment = false;
  visit_hls_entries(recording, AudioSelection::all, [&](const JoinedEntry& entry, auto segments) {
    summary.add_entry(entry, recording.generations);
    for (const TimelineEntry& segment : segments) {
      if (segment.info.media_info) {
        summary.add_segment(*segment.info.media_info);
      }
    }
    has_described_segment |= !entry.segment_start_times.empty();
    summary.has_undescribed_segment |=
        entry.segment_start_times.empty() && has_media(segments.front());
  });
  HlsFormat format{.is_transport_stream = needs_transport_stream(summary, player)};
  format.lists_stored_segments = format.is_transport_stream && summary.has_undescribed_segment;
  for (const Track track : all_tracks) {
    for (const TrackSource& source : summary.sources[track]) {
      if (!format.first_sources[track] &&
          (source.codec != Codec::mp3 || format.is_transport_stream || player.plays_mp3_from_mp4)) {
        format.first_sources[track] = source;
      }
    }
  }
  if (has_described_segment && !format.first_sources.video && !format.first_sources.audio) {
    return make_error(
        "the recording has no H.264, HEVC, AV1, AAC, MP3 or Opus track, so HLS cannot carry it; "
        "use `zephyr replay`");
  }
  // Players reload once in a target duration, so it fits the typical entry, not the longest one.
  while (recording.is_running && format.target_index > 0 &&
         2 * summary.uncut_counts[format.target_index - 1] >= summary.entry_count) {
    --format.target_index;
  }
  return format;
}

std::string encode_hls_format(const HlsFormat& format) {
  const std::string_view container = format.is_transport_stream ? "ts" : "mp4";
  std::string text = fmt::format("{},{}", format.lists_stored_segments ? "stored" : container,
                                 target_durations[format.target_index].count());
  for (const Track track : all_tracks) {
    text += ',';
    if (const auto& source = format.first_sources[track]) {
      text += fmt::format("{}.{}.{}", format_segment_id(source->id),
                          std::to_underlying(source->codec), source->record_checksum);
    }
  }
  // Release 0.4.0, which would list another order, refuses these fields.
  if (format.sorted_end != 0 || format.resumption) {
    text += fmt::format(",{}", format.sorted_end);
  }
  if (format.resumption) {
    text +=
        fmt::format(",{},{}", format.resumption->position, format.resumption->sealed_resumption);
  }
  return text;
}

std::optional<HlsFormat> parse_hls_format(StreamId stream, std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), ',');
  int64_t target_s = 0;
  if (fields.size() < 4 || fields.size() == 6 || fields.size() > 7 ||
      (fields[0] != "ts" && fields[0] != "mp4" && fields[0] != "stored") ||
      !absl::SimpleAtoi(fields[1], &target_s)) {
    return std::nullopt;
  }
  const auto* const target = std::ranges::find(target_durations, std::chrono::seconds(target_s));
  HlsFormat format{.is_transport_stream = fields[0] != "mp4",
                   .target_index = static_cast<size_t>(target - target_durations.begin()),
                   .lists_stored_segments = fields[0] == "stored"};
  bool is_valid = target != target_durations.end();
  for (const Track track : all_tracks) {
    const std::string& field = fields[track == Track::video ? 2 : 3];
    format.first_sources[track] = parse_source(stream, track, field);
    is_valid &= field.empty() || format.first_sources[track];
  }
  is_valid &= fields.size() <= 4 || absl::SimpleAtoi(fields[4], &format.sorted_end);
  if (fields.size() == 7) {
    AwaitedResumption& resumption = format.resumption.emplace();
    is_valid &= absl::SimpleAtoi(fields[5], &resumption.position) &&
                absl::SimpleAtoi(fields[6], &resumption.sealed_resumption);
  }
  return is_valid ? std::optional(format) : std::nullopt;
}

}  // namespace zephyr
