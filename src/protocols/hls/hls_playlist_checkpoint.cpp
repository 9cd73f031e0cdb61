#include "protocols/hls/hls_playlist_checkpoint.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "protocols/hls/hls_playlist.h"
#include "protocols/hls/hls_playlist_gaps.h"
#include "protocols/http/url_query.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

/// At most 24 kB of a `PlaylistState`.
constexpr size_t max_checkpoint_gap_count = 256;

void erase_segments_after(const SegmentId& id, std::vector<SegmentInfo>& segments) {
  segments.erase(std::ranges::upper_bound(segments, id, {}, &SegmentInfo::id), segments.end());
}

/// After the loss of the last served entry, the playlist starts at the next one.
bool try_replace_lost_anchor(HlsPlaylistCheckpoint& checkpoint,
                             std::span<const SegmentInfo> segments) {
  HlsPlaylistPin& pin = checkpoint.pin;
  const auto next = std::ranges::lower_bound(segments, checkpoint.end_id, {}, &SegmentInfo::id);
  // Later entries may have been served after a redirect, or after a restored checkpoint that is
  // older than the retention.
  if (next == segments.end() || pin.anchor_id == checkpoint.end_id ||
      (checkpoint.is_restored && segments.front().id > pin.anchor_id)) {
    return false;
  }
  pin.first_id = pin.anchor_id = checkpoint.end_id = next->id;
  pin.anchor_time = checkpoint.end_time;
  ++pin.media_sequence;
  ++pin.discontinuity_sequence;
  ++checkpoint.gap_count;
  return true;
}

/// Adds a gap before `first_id`, so that removed entries do not return with their store. Returns
/// false if `pin` already starts there or has `max_checkpoint_gap_count` later gaps.
bool try_add_leading_gap(const SegmentId& first_id, HlsPlaylistPin& pin) {
  const HlsPlaylistGap leading_gap{{.stream = first_id.stream}, first_id};
  if (first_id <= pin.first_id || std::ranges::count(pin.gaps, leading_gap) > 0) {
    return false;
  }
  std::erase_if(pin.gaps, [&](const HlsPlaylistGap& gap) { return gap.next_id <= first_id; });
  if (pin.gaps.size() >= max_checkpoint_gap_count) {
    return false;
  }
  pin.gaps.push_back(leading_gap);
  return true;
}

void update_gap_digests(std::vector<SegmentInfo> segments, HlsPlaylistPin& pin) {
  erase_segments_after(pin.anchor_id, segments);
  pin.gap_digests = format_gap_digests(segments);
}

}  // namespace

bool contains_anchor(std::span<const SegmentInfo> segments, const HlsPlaylistPin& pin) {
  return std::ranges::binary_search(segments, pin.anchor_id, {}, &SegmentInfo::id);
}

PlaylistState encode_playlist_checkpoint(const HlsPlaylistCheckpoint& checkpoint,
                                         uint64_t version) {
  const HlsPlaylistPin& pin = checkpoint.pin;
  return {version, checkpoint.gap_count,
          fmt::format("?pin={}&gaps={}&digests={}&end={}&end_us={}", format_playlist_pin(pin),
                      format_playlist_gaps(pin.gaps), pin.gap_digests.value_or(""),
                      format_segment_id(checkpoint.end_id), checkpoint.end_time.count())};
}

HlsPlaylistCheckpoint decode_playlist_checkpoint(const HlsPlaylistPin& url_pin,
                                                 const PlaylistState& state) {
  const auto get_field = [&](std::string_view name) {
    return find_query_parameter(state.value, name).value_or("");
  };
  const StreamId stream = url_pin.anchor_id.stream;
  std::optional<HlsPlaylistPin> pin = parse_playlist_pin(stream, get_field("pin"));
  auto gaps = parse_playlist_gaps(stream, get_field("gaps"), max_checkpoint_gap_count);
  const Result<SegmentId> end_id = parse_segment_id(stream, get_field("end"));
  int64_t end_us = 0;
  if (!pin || !gaps || !end_id || !absl::SimpleAtoi(get_field("end_us"), &end_us)) {
    return {url_pin, url_pin.anchor_id, url_pin.anchor_time};
  }
  pin->gaps = std::move(*gaps);
  pin->gap_digests = get_field("digests");
  return {std::move(*pin), *end_id, Duration(end_us), state.gap_count, state.is_restored};
}

std::optional<HlsPlaylistCheckpoint> advance_playlist_checkpoint(HlsPlaylistCheckpoint checkpoint,
                                                                 std::vector<SegmentInfo> segments,
                                                                 const HlsPlayer& player) {
  const bool has_anchor = contains_anchor(segments, checkpoint.pin);
  if (!has_anchor && !try_replace_lost_anchor(checkpoint, segments)) {
    return std::nullopt;
  }
  const HlsPlaylistPin& pin = checkpoint.pin;
  remove_late_segments(pin, segments);
  std::optional<HlsPlaylistCheckpoint> next = locate_playlist_end(segments, pin, player);
  const SegmentId first_id = segments.front().id;
  if (!next || next->end_id <= checkpoint.end_id) {
    if (!has_anchor || !try_add_leading_gap(first_id, checkpoint.pin)) {
      return std::nullopt;
    }
    update_gap_digests(std::move(segments), checkpoint.pin);
    return checkpoint;
  }
  std::vector<HlsPlaylistGap>& gaps = next->pin.gaps;
  gaps = list_pinned_gaps(
      {std::ranges::lower_bound(segments, pin.anchor_id, {}, &SegmentInfo::id), segments.end()},
      max_checkpoint_gap_count);
  next->gap_count = checkpoint.gap_count + std::ranges::count_if(gaps, [&](const auto& gap) {
                      return gap.next_id > checkpoint.end_id;
                    });
  try_add_leading_gap(first_id, next->pin);
  for (const HlsPlaylistGap& gap : pin.gaps) {
    if (gap.next_id > first_id && gap.next_id <= pin.anchor_id &&
        gaps.size() < max_checkpoint_gap_count) {
      gaps.push_back(gap);
    }
  }
  update_gap_digests(std::move(segments), next->pin);
  return next;
}

std::optional<HlsPlaylistPin> apply_playlist_checkpoint(const HlsPlaylistPin& url_pin,
                                                        const HlsPlaylistCheckpoint& checkpoint,
                                                        bool is_running,
                                                        std::vector<SegmentInfo>& segments) {
  HlsPlaylistPin pin = checkpoint.pin;
  if (contains_anchor(segments, pin)) {
    // Later segments stay, because one of them may be the source of a track.
    pin.end_id = checkpoint.end_id;
    if (is_running &&
        !std::ranges::binary_search(segments, checkpoint.end_id, {}, &SegmentInfo::id)) {
      erase_segments_after(checkpoint.end_id, segments);
    }
  } else if (contains_anchor(segments, url_pin)) {
    // The last served entries are unreachable, and no later ones exist yet.
    erase_segments_after(std::max(pin.anchor_id, url_pin.anchor_id), segments);
    pin = url_pin;
    pin.gaps = checkpoint.pin.gaps;
  } else {
    return std::nullopt;
  }
  remove_late_segments(pin, segments);
  return pin;
}

}  // namespace zephyr
