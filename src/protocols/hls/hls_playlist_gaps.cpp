#include "protocols/hls/hls_playlist_gaps.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "protocols/hls/hls_timeline.h"
#include "wire/crc32c.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

/// At most 2 kB of a URL.
constexpr size_t max_digest_count = 512;
constexpr size_t digest_length = 4;

/// Newest first.
std::vector<HlsPlaylistGap> list_gaps(std::span<const SegmentInfo> segments, size_t max_count) {
  std::vector<HlsPlaylistGap> gaps;
  for (size_t index = segments.size(); index-- > 1 && gaps.size() < max_count;) {
    if (!is_consecutive(segments[index - 1].id, segments[index].id)) {
      gaps.push_back({segments[index - 1].id, segments[index].id});
    }
  }
  return gaps;
}

std::string format_gap_digest(const HlsPlaylistGap& gap) {
  const uint32_t checksum = compute_crc32c(to_byte_span(format_playlist_gaps({&gap, 1})));
  return fmt::format("{:08x}", checksum).substr(0, digest_length);
}

void erase_gap_segments(std::span<const HlsPlaylistGap> gaps, const SegmentId& anchor_id,
                        std::vector<SegmentInfo>& segments) {
  for (const auto& [previous_id, next_id] : gaps) {
    // Only an edited URL has a gap that is reversed or contains the anchor.
    if (previous_id < next_id && (anchor_id <= previous_id || anchor_id >= next_id)) {
      segments.erase(std::ranges::upper_bound(segments, previous_id, {}, &SegmentInfo::id),
                     std::ranges::lower_bound(segments, next_id, {}, &SegmentInfo::id));
    }
  }
}

/// A playlist can lose entries only at its start (RFC 8216, 6.2.2), but each store has its own
/// retention. Erases the segments before the newest gap that `digests` does not have.
void erase_before_new_gap(std::string_view digests, const SegmentId& anchor_id,
                          std::vector<SegmentInfo>& segments) {
  const auto end = std::ranges::upper_bound(segments, anchor_id, {}, &SegmentInfo::id);
  for (const HlsPlaylistGap& gap : list_gaps({segments.begin(), end}, max_digest_count)) {
    if (!digests.starts_with(format_gap_digest(gap))) {
      segments.erase(segments.begin(),
                     std::ranges::lower_bound(segments, gap.next_id, {}, &SegmentInfo::id));
      return;
    }
    digests.remove_prefix(digest_length);
  }
}

}  // namespace

std::string format_gap_digests(std::span<const SegmentInfo> segments) {
  std::string digests;
  for (const HlsPlaylistGap& gap : list_gaps(segments, max_digest_count)) {
    digests += format_gap_digest(gap);
  }
  return digests;
}

std::vector<HlsPlaylistGap> list_pinned_gaps(std::span<const SegmentInfo> segments,
                                             size_t max_count) {
  return list_gaps(segments, max_count);
}

std::string format_playlist_gaps(std::span<const HlsPlaylistGap> gaps) {
  std::string text;
  for (const auto& [previous_id, next_id] : gaps) {
    text += fmt::format("{}{},{}", text.empty() ? "" : ",", format_segment_id(previous_id),
                        format_segment_id(next_id));
  }
  return text;
}

std::optional<std::vector<HlsPlaylistGap>> parse_playlist_gaps(StreamId stream,
                                                               std::string_view text,
                                                               size_t max_count) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), ',', absl::SkipEmpty());
  if (fields.size() % 2 != 0 || fields.size() > 2 * max_count) {
    return std::nullopt;
  }
  std::vector<HlsPlaylistGap> gaps;
  for (size_t index = 0; index < fields.size(); index += 2) {
    const Result<SegmentId> previous_id = parse_segment_id(stream, fields[index]);
    const Result<SegmentId> next_id = parse_segment_id(stream, fields[index + 1]);
    if (!previous_id || !next_id) {
      return std::nullopt;
    }
    gaps.push_back({*previous_id, *next_id});
  }
  return gaps;
}

void remove_late_segments(const HlsPlaylistPin& pin, std::vector<SegmentInfo>& segments) {
  segments.erase(segments.begin(),
                 std::ranges::lower_bound(segments, std::min(pin.first_id, pin.anchor_id), {},
                                          &SegmentInfo::id));
  erase_gap_segments(pin.gaps, pin.anchor_id, segments);
  if (pin.gap_digests) {
    erase_before_new_gap(*pin.gap_digests, pin.anchor_id, segments);
  }
}

}  // namespace zephyr
