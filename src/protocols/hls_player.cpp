#include "protocols/hls_player.h"

#include <charconv>

namespace zephyr {

HlsPlayer parse_hls_player(std::string_view user_agent) {
  constexpr std::string_view prefix = "Lavf/";
  // That of ffmpeg 8. Earlier MP4 demuxers keep their file offsets when the HLS demuxer seeks.
  constexpr int first_seeking_version = 62;
  if (!user_agent.starts_with(prefix)) {
    return {};
  }
  int version = 0;
  std::from_chars(user_agent.data() + prefix.size(), user_agent.data() + user_agent.size(),
                  version);
  return {.seeks_in_mp4 = version >= first_seeking_version, .plays_mp3_from_mp4 = true};
}

}  // namespace zephyr
