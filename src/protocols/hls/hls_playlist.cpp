#include "protocols/hls/hls_playlist.h"

#include <absl/strings/str_cat.h>

#include "protocols/hls/hls_playlist_gaps.h"
#include "protocols/hls/hls_timeline.h"
#include "protocols/http/url_query.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

/// For segments whose stores have not reported their `MediaInfo`: each is served as it is stored.
std::vector<HlsPlaylistEntry> list_stored_segments(std::span<const SegmentInfo> segments) {
  std::vector<HlsPlaylistEntry> entries;
  for (const SegmentInfo& segment : segments) {
    const bool follows_interruption =
        !entries.empty() && !is_consecutive(entries.back().plan.first_id, segment.id);
    entries.push_back({{.first_id = segment.id}, segment.duration, follows_interruption});
  }
  return entries;
}

bool has_same_configuration(const TrackInfo& first, const TrackInfo& second) {
  return first.codec == second.codec && first.record_checksum == second.record_checksum;
}

bool has_same_configurations(const HlsPlaylistEntry& first, const HlsPlaylistEntry& second) {
  return std::ranges::all_of(all_tracks, [&](Track track) {
    return has_same_configuration(first.source_tracks[track], second.source_tracks[track]);
  });
}

bool has_discontinuity(const HlsPlaylistEntry& previous, const HlsPlaylistEntry& entry) {
  return entry.follows_interruption || !has_same_configurations(previous, entry);
}

int64_t count_discontinuities(std::span<const HlsPlaylistEntry> entries) {
  int64_t count = 0;
  for (size_t index = 1; index < entries.size(); ++index) {
    count += has_discontinuity(entries[index - 1], entries[index]) ? 1 : 0;
  }
  return count;
}

/// Returns `pin` with `entries[index]` as its anchor.
HlsPlaylistPin move_anchor(HlsPlaylistPin pin, std::span<const HlsPlaylistEntry> entries,
                           size_t index) {
  const auto end =
      std::ranges::upper_bound(entries, pin.anchor_id, {},
                               [](const HlsPlaylistEntry& entry) { return entry.plan.first_id; });
  const std::span old_prefix(entries.begin(), end);
  const std::span new_prefix = entries.first(index + 1);
  pin.anchor_id = entries[index].plan.first_id;
  pin.anchor_time = entries[index].plan.start_times.front();
  pin.media_sequence =
      std::max<int64_t>(pin.media_sequence + std::ssize(new_prefix) - std::ssize(old_prefix), 0);
  pin.discontinuity_sequence =
      std::max<int64_t>(pin.discontinuity_sequence + count_discontinuities(new_prefix) -
                            count_discontinuities(old_prefix),
                        0);
  return pin;
}

/// For a playlist that starts at the anchor of `pin`.
std::string format_sequence_tags(const HlsPlaylistPin& pin) {
  return fmt::format("#EXT-X-MEDIA-SEQUENCE:{}\n#EXT-X-DISCONTINUITY-SEQUENCE:{}\n",
                     pin.media_sequence, pin.discontinuity_sequence);
}

bool has_codec(std::span<const HlsPlaylistEntry> entries, Track track, Codec codec) {
  return std::ranges::any_of(entries, [&](const HlsPlaylistEntry& entry) {
    return entry.source_tracks[track].codec == codec;
  });
}

/// hls.js cannot play MP3 from MP4, and ffmpeg reads only the first initialization segment, so it
/// would miss a change of the AAC configuration. MPEG-TS has neither problem, but lacks AV1, and
/// hls.js neither reads Opus from it nor follows a change of its audio codec.
bool needs_transport_stream(std::span<const HlsPlaylistEntry> entries, const HlsPlayer& player) {
  if (has_codec(entries, Track::video, Codec::av1)) {
    return false;
  }
  if (!player.seeks_in_mp4) {
    return true;
  }
  if (has_codec(entries, Track::audio, Codec::opus)) {
    return false;
  }
  if (has_codec(entries, Track::audio, Codec::mp3)) {
    return !has_codec(entries, Track::audio, Codec::aac);
  }
  return std::ranges::any_of(entries, [&](const HlsPlaylistEntry& entry) {
    return !has_same_configuration(entry.source_tracks.audio, entries.front().source_tracks.audio);
  });
}

struct PlaylistPlan {
  std::vector<HlsPlaylistEntry> entries;
  bool is_transport_stream = true;
  bool omits_mp3 = false;
  /// A pin has fixed MPEG-TS, in which hls.js follows no change of the audio codec.
  bool omits_later_audio_codecs = false;
};

/// `segments` all have their `media_info`.
PlaylistPlan plan_playlist(std::span<const SegmentInfo> segments,
                           const std::optional<HlsPlaylistPin>& pin, const HlsPlayer& player) {
  PlaylistPlan plan{plan_hls_segments(segments, pin)};
  plan.is_transport_stream =
      pin ? pin->is_transport_stream : needs_transport_stream(plan.entries, player);
  plan.omits_mp3 = !plan.is_transport_stream && !player.plays_mp3_from_mp4 &&
                   has_codec(plan.entries, Track::audio, Codec::mp3);
  if (plan.omits_mp3) {
    plan.entries = plan_hls_segments(segments, pin, std::array{Codec::mp3});
  }
  if (plan.is_transport_stream && !player.plays_mp3_from_mp4 && !plan.entries.empty()) {
    std::vector<Codec> other_codecs{Codec::aac, Codec::mp3, Codec::opus};
    std::erase(other_codecs, plan.entries.front().source_tracks.audio.codec);
    plan.omits_later_audio_codecs = std::ranges::any_of(
        other_codecs, [&](Codec codec) { return has_codec(plan.entries, Track::audio, codec); });
    if (plan.omits_later_audio_codecs) {
      plan.entries = plan_hls_segments(segments, pin, other_codecs);
    }
  }
  return plan;
}

void assign_incomplete_ids(std::span<const SegmentInfo> segments,
                           std::span<HlsPlaylistEntry> entries) {
  if (std::ranges::none_of(segments, &SegmentInfo::is_incomplete)) {
    return;
  }
  for (HlsPlaylistEntry& entry : entries) {
    for (const SegmentId& id : entry.plan.list_segment_ids()) {
      const auto segment = std::ranges::lower_bound(segments, id, {}, &SegmentInfo::id);
      if (segment != segments.end() && segment->id == id && segment->is_incomplete &&
          !segment->follows_awaited_upload) {
        entry.plan.incomplete_ids.push_back(id);
      }
    }
  }
}

void append_grant(bool has_query, const std::string& encoded_grant, std::string& text) {
  if (!encoded_grant.empty()) {
    text.append(has_query ? "&token=" : "?token=").append(encoded_grant);
  }
}

void append_map_tag(const HlsSegmentPlan& plan, const std::string& encoded_grant,
                    std::string& text) {
  text += "#EXT-X-MAP:URI=\"init.mp4";
  char separator = '?';
  for (const Track track : all_tracks) {
    if (const auto& track_plan = plan.tracks[track]) {
      text += fmt::format("{}{}={}", std::exchange(separator, '&'), get_track_name(track),
                          format_segment_id(track_plan->source));
    }
  }
  append_grant(true, encoded_grant, text);
  text += "\"\n";
}

/// Three days make 130,000 entries, so this appends to one buffer.
void append_entries(std::span<const HlsPlaylistEntry> entries, bool is_transport_stream,
                    const std::string& encoded_grant, std::string& text) {
  constexpr size_t typical_entry_bytes = 160;
  text.reserve(text.size() + entries.size() * (typical_entry_bytes + encoded_grant.size()));
  const HlsPlaylistEntry* previous = nullptr;
  for (const HlsPlaylistEntry& entry : entries) {
    const bool has_new_configuration =
        previous == nullptr || !has_same_configurations(*previous, entry);
    if (previous != nullptr && has_discontinuity(*previous, entry)) {
      text += "#EXT-X-DISCONTINUITY\n";
    }
    if (has_new_configuration && !is_transport_stream) {
      append_map_tag(entry.plan, encoded_grant, text);
    }
    absl::StrAppend(&text, "#EXTINF:", entry.duration / 1s, ".",
                    absl::Dec(entry.duration % 1s / 1ms, absl::kZeroPad3), ",\n",
                    format_segment_id(entry.plan.first_id), is_transport_stream ? ".ts" : ".m4s");
    const size_t query_offset = text.size();
    append_plan_query(entry.plan, text);
    append_grant(text.size() > query_offset, encoded_grant, text);
    text += '\n';
    previous = &entry;
  }
}

}  // namespace

bool has_media_info(std::span<const SegmentInfo> segments) {
  return std::ranges::all_of(
      segments, [](const SegmentInfo& segment) { return segment.media_info.has_value(); });
}

Result<std::string> format_hls_playlist(std::span<const SegmentInfo> segments, bool is_running,
                                        std::string_view grant,
                                        const std::optional<HlsPlaylistPin>& pin,
                                        const HlsPlayer& player) {
  const bool is_planned = has_media_info(segments);
  const bool is_pinned = is_planned && pin;
  PlaylistPlan plan = is_planned ? plan_playlist(segments, pin, player)
                                 : PlaylistPlan{list_stored_segments(segments)};
  std::vector<HlsPlaylistEntry>& entries = plan.entries;
  if (entries.empty()) {
    return make_error(
        "the recording has no H.264, HEVC, AV1, AAC, MP3 or Opus track, so HLS cannot carry it; "
        "use `zephyr replay`");
  }
  if (is_running && pin && pin->end_id) {
    entries.erase(
        std::ranges::upper_bound(entries.begin() + 1, entries.end(), *pin->end_id, {},
                                 [](const HlsPlaylistEntry& entry) { return entry.plan.first_id; }),
        entries.end());
  }
  // The first remaining entry may have lost stored segments, and has lost its predecessor.
  const bool omits_first_entry =
      is_pinned && segments.front().id > pin->first_id && entries.size() > (is_running ? 2 : 1);
  const std::string sequence_tags =
      is_pinned ? format_sequence_tags(move_anchor(*pin, entries, omits_first_entry ? 1 : 0))
                : fmt::format("#EXT-X-MEDIA-SEQUENCE:{}\n", entries.front().plan.first_id.index);
  if (omits_first_entry) {
    entries.erase(entries.begin());
  }
  if (is_running) {
    entries.pop_back();
  }
  if (entries.empty()) {
    return "";
  }
  const auto target_duration = std::max<std::chrono::seconds>(
      1s,
      std::chrono::floor<std::chrono::seconds>(
          std::ranges::max_element(entries, {}, &HlsPlaylistEntry::duration)->duration + 500ms));
  // A running playlist has no type, because the type EVENT forbids the removal of entries.
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:{}\n{}{}#EXT-X-START:TIME-OFFSET=0\n",
      target_duration.count(), sequence_tags,
      is_running || pin ? "" : "#EXT-X-PLAYLIST-TYPE:VOD\n");
  assign_incomplete_ids(segments, entries);
  append_entries(entries, plan.is_transport_stream, encode_url_component(grant), text);
  if (plan.omits_mp3 && !is_running) {
    text +=
        "# The MP3 audio is omitted: the other codecs need MP4, and browsers play no MP3 from it. "
        "Select one broadcast with generation=, or use ffmpeg.\n";
  }
  if (plan.omits_later_audio_codecs && !is_running) {
    text += "# Silence replaces the audio after its change of codec. Open the URL without pin=.\n";
  }
  text += is_running ? "" : "#EXT-X-ENDLIST\n";
  return text;
}

std::optional<HlsPlaylistPin> create_playlist_pin(std::span<const SegmentInfo> segments,
                                                  const HlsPlayer& player) {
  if (!has_media_info(segments)) {
    return std::nullopt;
  }
  const PlaylistPlan plan = plan_playlist(segments, std::nullopt, player);
  const std::vector<HlsPlaylistEntry>& entries = plan.entries;
  if (entries.size() < 2) {
    return std::nullopt;
  }
  const HlsSegmentPlan& anchor = entries.back().plan;
  return HlsPlaylistPin{
      .first_id = segments.front().id,
      .anchor_id = anchor.first_id,
      .anchor_time = anchor.start_times.front(),
      .media_sequence = entries.front().plan.first_id.index + std::ssize(entries) - 1,
      .discontinuity_sequence = count_discontinuities(entries),
      .is_transport_stream = plan.is_transport_stream,
      .has_track = {anchor.tracks.video.has_value(), anchor.tracks.audio.has_value()},
      .gaps = list_pinned_gaps(segments),
      .gap_digests = format_gap_digests(segments)};
}

std::optional<HlsPlaylistCheckpoint> locate_playlist_end(std::span<const SegmentInfo> segments,
                                                         HlsPlaylistPin pin,
                                                         const HlsPlayer& player) {
  if (!has_media_info(segments)) {
    return std::nullopt;
  }
  const std::vector<HlsPlaylistEntry> entries = plan_playlist(segments, pin, player).entries;
  if (entries.size() < 2) {
    return std::nullopt;
  }
  const HlsSegmentPlan& last = entries.back().plan;
  return HlsPlaylistCheckpoint{move_anchor(std::move(pin), entries, entries.size() - 2),
                               last.first_id, last.start_times.front()};
}

}  // namespace zephyr
