#pragma once

#include <span>

#include "base/decoder_position.h"
#include "edge/downlink_budget.h"

namespace zephyr {

class LiveStream;
class OutputBatch;
class ViewerEncoder;

/// Sends the part of the current group of pictures that a viewer's decoder lacks, as decode-only
/// frames, until a live picture can follow. That starts a viewer in the middle of a group, and
/// restores its picture after a gap. The frames go at the rate of the downlink with a short queue,
/// so the audio, the connection's other streams and a new keyframe hardly wait.
class CatchUp {
 public:
  enum class Status : uint8_t {
    /// The group is incomplete, superseded or has no recent frame, or the downlink is too slow to
    /// catch up.
    unavailable,
    /// The next call may continue at the stream's next entry.
    waiting,
    /// The downlink's queue is full.
    paced,
    /// The output is full.
    blocked,
    /// The live picture can follow.
    complete,
  };

  /// The destination of one write.
  struct Output {
    ViewerEncoder& encoder;
    OutputBatch& batch;
    size_t max_byte_count;
    DownlinkBudget& budget;
  };

  /// Decode-only frames are written while the downlink's queue is shorter than this. It exceeds the
  /// interval between two frames, at which the writes occur.
  static constexpr Duration max_queue_delay = 80ms;

  /// A paced fast start continues after this time, also if the backbone delays the next frame.
  static constexpr Duration pacing_interval = 20ms;

  /// With `omits_disposable_frames`, a placeholder replaces each picture that nothing references.
  explicit CatchUp(bool omits_disposable_frames)
      : omits_disposable_frames_(omits_disposable_frames) {}

  /// A fast start: writes up to a picture that can arrive in time, and sets `start_index`
  /// to its entry. It is `unavailable` once a keyframe from after `join_time` has arrived. `stream`
  /// may be another rendition than in the last call.
  Status write_fast_start(LiveStream& stream, TimePoint join_time, bool is_prefetch,
                          const Output& output, uint64_t& start_index);

  /// True if the group of `stream` has frames that the decoder lacks, and the downlink has room for
  /// them.
  [[nodiscard]] bool is_possible(const LiveStream& stream, const DownlinkBudget& budget) const;
  /// Writes the frames before `picture`. Requires `is_possible`.
  Status write_frames_before(const LiveStream& stream, const Frame& picture, const Output& output);
  /// Writes the video of `group`, from its keyframe up to its last frame, exclusive, at once.
  Status write_video_chain(std::span<const FramePtr> group, const Output& output);

  DecoderPosition decoder;

 private:
  /// Empty if `group` does not continue the decoder's frames.
  [[nodiscard]] std::optional<std::span<const FramePtr>> find_missing_frames(
      std::span<const FramePtr> group) const;
  Status write_frames(std::span<const FramePtr> frames, Duration queue_limit, const Output& output);
  [[nodiscard]] bool is_omitted(const MediaFrame& frame) const;
  [[nodiscard]] size_t count_payload_bytes(std::span<const FramePtr> frames) const;

  bool omits_disposable_frames_;
};

}  // namespace zephyr
