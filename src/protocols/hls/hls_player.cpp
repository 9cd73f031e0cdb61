#include "protocols/hls/hls_player.h"

#include "protocols/http/user_agent.h"

namespace zephyr {

HlsPlayer parse_hls_player(std::string_view user_agent) {
  // That of ffmpeg 8. Earlier MP4 demuxers keep their file offsets when the HLS demuxer seeks.
  constexpr int first_seeking_version = 62;
  const auto version = parse_user_agent_version(user_agent, "Lavf/");
  if (!version) {
    return {.needs_aligned_tracks = is_browser_user_agent(user_agent)};
  }
  return {.seeks_in_mp4 = version->first >= first_seeking_version,
          .plays_mp3_from_mp4 = true,
          .ends_in_gap = true,
          .ignores_gaps = true};
}

}  // namespace zephyr
