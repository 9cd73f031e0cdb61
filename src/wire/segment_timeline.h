#pragma once

#include <optional>
#include <span>

#include "base/byte_codec.h"
#include "base/media_info.h"

/// The timeline of recorded frames. Stored segments are immutable, so they keep any timestamp jump
/// that was not removed at ingest, as in the segments that a native publisher encodes itself.
namespace zephyr {

/// A longer interval without a frame of any track is removed from a replay.
inline constexpr Duration max_recorded_pause = 60s;
/// A track whose decode time falls by more than this has been reset.
inline constexpr Duration max_decode_time_regression = 500ms;

/// Removes jumps and resets from the frames of one segment, and sets the configuration in
/// effect on each. Frames before the first configuration keep a null one.
std::vector<MediaFrame> normalize_segment_frames(std::vector<MediaFrame> frames);

/// Returns the middle frame of `track` in normalized `frames`, or null. Its configuration stands
/// for the segment, even if the configuration changes near a segment boundary.
const MediaFrame* find_middle_frame(std::span<const MediaFrame> frames, Track track);

/// Requires at least one frame.
MediaInfo compute_media_info(std::vector<MediaFrame> frames);

/// The audio of the segment has more than one format. False for one that release 0.4.0 has
/// recorded.
bool has_mixed_audio(const MediaInfo& info);

/// Returns `header_duration`, which measures only the video, unless a pause of the video or a
/// timestamp jump made it wrong.
Duration correct_segment_duration(Duration header_duration, const MediaInfo& info);

/// Writes 33 bytes, the first of which is a nonzero version.
void write_media_info(ByteWriter& writer, const MediaInfo& info);
/// A track has frames, and the start times are in the range that `compute_media_info` returns.
bool is_valid_media_info(const MediaInfo& info);
/// Returns nothing for no bytes, zero padding, an unknown version or invalid values.
std::optional<MediaInfo> parse_media_info(ByteSpan bytes);

}  // namespace zephyr
