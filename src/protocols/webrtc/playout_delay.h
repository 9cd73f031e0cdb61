#pragma once

#include <algorithm>

#include "base/ewma.h"
#include "base/time.h"

namespace zephyr {

/// The value of libwebrtc's playout-delay header extension: the range of the viewer's jitter
/// buffer.
struct PlayoutDelay {
  uint8_t extension_id = 0;
  Duration min_delay{};
  Duration max_delay{};
};

/// Chooses the jitter buffer that presents frames at a steady delay after ingest, which hides the
/// backbone's repairs; see journal/browser-player.md.
class PlayoutDelayEstimator {
 public:
  /// `age` runs from a frame's ingest to its transmission.
  void add_frame_age(Duration age) {
    sample_count_ = std::min(sample_count_ + 1, max_sample_count);
    age_s_.add_sample(to_seconds(age), 1.0 / sample_count_);
  }

  /// `one_way_delay` is that of the last mile.
  [[nodiscard]] PlayoutDelay get_delay(uint8_t extension_id, Duration one_way_delay) const {
    const Duration delay = std::min(presentation_delay, max_presentation_delay - one_way_delay);
    const Duration min_delay = std::max(delay - from_seconds(age_s_.get_mean()), min_buffer_delay);
    return {extension_id, min_delay, min_delay + adaptation_range};
  }

 private:
  /// Without the last mile, and with it.
  static constexpr Duration presentation_delay = 380ms;
  static constexpr Duration max_presentation_delay = 420ms;
  /// What the viewer may add for the jitter of its own network.
  static constexpr Duration adaptation_range = 50ms;
  /// A minimum of zero would turn off libwebrtc's smoothing.
  static constexpr Duration min_buffer_delay = 10ms;
  /// The mean covers about 8 s of video: a receiver's estimate of arrival times is as slow.
  static constexpr int max_sample_count = 256;

  Ewma age_s_;
  int sample_count_ = 0;
};

}  // namespace zephyr
