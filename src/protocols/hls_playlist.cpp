#include "protocols/hls_playlist.h"

#include <absl/strings/str_cat.h>

#include "protocols/hls_timeline.h"
#include "protocols/url_query.h"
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

/// hls.js cannot play MP3 from MP4, and ffmpeg reads only the first initialization segment, so it
/// would miss a change of the AAC configuration. MPEG-TS has neither problem, but lacks AV1, and
/// hls.js does not read Opus from it.
bool needs_transport_stream(std::span<const HlsPlaylistEntry> entries) {
  bool is_needed = false;
  for (const HlsPlaylistEntry& entry : entries) {
    const auto& [video, audio] = entry.source_tracks;
    if (video.codec == Codec::av1 || audio.codec == Codec::opus) {
      return false;
    }
    is_needed |= audio.codec == Codec::mp3 ||
                 !has_same_configuration(audio, entries.front().source_tracks.audio);
  }
  return is_needed;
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

/// Three days make 130,000 entries, and the worker's live viewers wait meanwhile, so this appends
/// to one buffer.
void append_entries(std::span<const HlsPlaylistEntry> entries, bool is_transport_stream,
                    const std::string& encoded_grant, std::string& text) {
  constexpr size_t typical_entry_bytes = 160;
  text.reserve(text.size() + entries.size() * (typical_entry_bytes + encoded_grant.size()));
  const HlsPlaylistEntry* previous = nullptr;
  for (const HlsPlaylistEntry& entry : entries) {
    const bool has_new_configuration =
        previous == nullptr || !std::ranges::all_of(all_tracks, [&](Track track) {
          return has_same_configuration(entry.source_tracks[track], previous->source_tracks[track]);
        });
    if (previous != nullptr && (has_new_configuration || entry.follows_interruption)) {
      text += "#EXT-X-DISCONTINUITY\n";
    }
    if (has_new_configuration && !is_transport_stream) {
      append_map_tag(entry.plan, encoded_grant, text);
    }
    absl::StrAppend(&text, "#EXTINF:", entry.duration / 1s, ".",
                    absl::Dec(entry.duration % 1s / 1ms, absl::kZeroPad3), ",\n",
                    format_segment_id(entry.plan.first_id), is_transport_stream ? ".ts" : ".m4s");
    append_plan_query(entry.plan, text);
    append_grant(!entry.plan.start_times.empty(), encoded_grant, text);
    text += '\n';
    previous = &entry;
  }
}

}  // namespace

Result<std::string> format_hls_playlist(std::span<const SegmentInfo> segments, bool is_running,
                                        std::string_view grant) {
  const bool has_media_info = std::ranges::all_of(
      segments, [](const SegmentInfo& segment) { return segment.media_info.has_value(); });
  std::vector<HlsPlaylistEntry> entries =
      has_media_info ? plan_hls_segments(segments) : list_stored_segments(segments);
  if (entries.empty()) {
    return make_error(
        "the recording has no H.264, HEVC, AV1, AAC, MP3 or Opus track, so HLS cannot carry it; "
        "use `zephyr replay`");
  }
  const bool is_transport_stream = !has_media_info || needs_transport_stream(entries);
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
  std::string text = fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:{}\n#EXT-X-MEDIA-SEQUENCE:{}\n"
      "#EXT-X-PLAYLIST-TYPE:{}\n#EXT-X-START:TIME-OFFSET=0\n",
      target_duration.count(), entries.front().plan.first_id.index, is_running ? "EVENT" : "VOD");
  append_entries(entries, is_transport_stream, encode_url_component(grant), text);
  text += is_running ? "" : "#EXT-X-ENDLIST\n";
  return text;
}

}  // namespace zephyr
