#include "protocols/hls_playlist.h"

#include "protocols/url_query.h"
#include "wire/segment_format.h"

namespace zephyr {

std::string format_hls_playlist(std::span<const SegmentInfo> segments, std::string_view token) {
  const std::string query = token.empty() ? "" : "?token=" + encode_url_component(token);
  std::chrono::seconds target_duration = 1s;
  std::string entries;
  std::optional<SegmentId> expected_id;
  for (const SegmentInfo& segment : segments) {
    target_duration =
        std::max(target_duration, std::chrono::ceil<std::chrono::seconds>(segment.duration));
    if (expected_id.value_or(segment.id) != segment.id) {
      entries += "#EXT-X-DISCONTINUITY\n";
    }
    entries += fmt::format("#EXTINF:{:.3f},\n{}.ts{}\n", to_seconds(segment.duration),
                           format_segment_id(segment.id), query);
    expected_id = segment.id;
    ++expected_id->index;
  }
  return fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{}\n#EXT-X-PLAYLIST-TYPE:VOD\n"
      "{}#EXT-X-ENDLIST\n",
      target_duration.count(), entries);
}

}  // namespace zephyr
