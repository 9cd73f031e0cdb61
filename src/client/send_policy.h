#pragma once

#include "base/frame.h"
#include "client/bitrate_controller.h"
#include "client/keyframe_schedule.h"
#include "last_mile/outgoing_message.h"

namespace zephyr {

/// The fields are those of `PublisherConfig`.
struct SendPolicyConfig {
  uint64_t max_bitrate_bps = 0;
  Duration uplink_allowance{};
  Duration max_send_backlog{};
};

MessageKind get_message_kind(const MediaFrame& frame);

/// Decides from a publisher's frames and its uplink's estimate how long each frame may wait, and
/// when the uplink can afford backfill, a probe or an extra keyframe.
class SendPolicy {
 public:
  explicit SendPolicy(const SendPolicyConfig& config)
      : config_(config), bitrate_(config.max_bitrate_bps) {}

  /// Call it once for each frame, before `create_traits`.
  void record_frame(const MediaFrame& frame, TimePoint now);

  /// The result has no channel and no tag.
  [[nodiscard]] MessageTraits create_traits(MessageKind kind, const PathEstimate& path,
                                            TimePoint now) const;

  [[nodiscard]] Duration get_keyframe_interval() const {
    return keyframe_schedule_.get_last_interval();
  }
  [[nodiscard]] bool has_no_video() const {
    return !keyframe_schedule_.has_keyframe_since(TimePoint::min());
  }
  [[nodiscard]] bool is_backfill_paused(TimePoint now) const;
  /// True if a keyframe like the last one would arrive in time.
  [[nodiscard]] bool has_room_for_keyframe(const PathEstimate& path) const;
  [[nodiscard]] bool permits_keyframe_request(const PathEstimate& path, TimePoint now) const;

  /// See `BitrateController` for these three.
  std::optional<double> schedule_probe(const PathEstimate& path, bool is_video_suspended,
                                       TimePoint now);
  std::optional<uint64_t> update_target(const PathEstimate& path, TimePoint now) {
    return bitrate_.update_target(path, now);
  }
  [[nodiscard]] double get_source_bitrate_bps() const { return bitrate_.get_source_bitrate_bps(); }

 private:
  SendPolicyConfig config_;
  BitrateController bitrate_;
  KeyframeSchedule keyframe_schedule_;
  size_t keyframe_bytes_ = 0;
};

}  // namespace zephyr
