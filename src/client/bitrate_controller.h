#pragma once

#include <optional>

#include "base/ewma.h"
#include "base/path_estimate.h"

namespace zephyr {

/// Compares a publisher's source with its uplink: whether it fits, which bitrate would, and when to
/// probe for a higher rate.
class BitrateController {
 public:
  /// The rest of the uplink's rate drains the queue after a keyframe, and carries backfill.
  static constexpr double target_utilization = 0.75;

  /// `max_bitrate_bps` is 0 for an encoder that takes no target.
  explicit BitrateController(uint64_t max_bitrate_bps)
      : max_bitrate_bps_(max_bitrate_bps), target_bitrate_bps_(max_bitrate_bps) {}

  void record_frame(size_t size_bytes, TimePoint now);

  /// Returns the target if the encoder should change to it.
  std::optional<uint64_t> update_target(const PathEstimate& path, TimePoint now);

  /// Returns the rate of a probe if one is due. An uplink that is not kept busy cannot show that it
  /// has become faster.
  std::optional<double> schedule_probe(const PathEstimate& path, bool is_video_suspended,
                                       TimePoint now);

  /// True if the source exceeds the uplink's rate, and no target is about to change that.
  [[nodiscard]] bool is_overloaded(const PathEstimate& path) const;
  /// True if the source needs more of the uplink than a target would.
  [[nodiscard]] bool lacks_headroom(const PathEstimate& path) const;
  [[nodiscard]] double get_source_bitrate_bps() const;

 private:
  uint64_t max_bitrate_bps_;
  uint64_t target_bitrate_bps_;
  TimePoint next_increase_time_ = TimePoint::min();
  TimePoint last_probe_time_ = TimePoint::min();

  /// Exponentially decaying sums.
  double source_bits_ = 0;
  double source_seconds_ = 0;
  std::optional<TimePoint> last_frame_time_;
};

}  // namespace zephyr
