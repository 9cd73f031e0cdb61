#pragma once

#include <algorithm>
#include <optional>

#include "base/frame.h"

namespace zephyr {

/// Estimates the times and the number of a session's missing frames from its recent frame rate.
class FrameRateEstimator {
 public:
  struct Sample {
    FrameSequence sequence;
    TimePoint ingest_time;
  };

  /// `sample.sequence` must rise.
  void add_sample(const Sample& sample) {
    if (!newest_) {
      window_start_ = next_window_start_ = sample;
    } else if (sample.sequence - next_window_start_.sequence >= window_frame_count) {
      window_start_ = std::exchange(next_window_start_, sample);
    }
    newest_ = sample;
  }

  [[nodiscard]] const std::optional<Sample>& get_newest_sample() const { return newest_; }

  /// `min_interval` with fewer than two samples.
  [[nodiscard]] Duration estimate_interval() const {
    return newest_ ? compute_interval(window_start_, *newest_) : min_interval;
  }

  /// A low estimate for the frames between the newest sample and `later`: a pause of the publisher
  /// does not raise it, and a higher frame rate lowers it.
  [[nodiscard]] Duration estimate_interval_before(const Sample& later) const {
    return newest_ ? std::min(estimate_interval(), compute_interval(*newest_, later))
                   : min_interval;
  }

 private:
  static constexpr Duration min_interval = 1ms;
  /// The mean covers one to two windows.
  static constexpr uint64_t window_frame_count = 128;

  static Duration compute_interval(const Sample& first, const Sample& last) {
    const auto frame_count =
        std::max<int64_t>(static_cast<int64_t>(last.sequence - first.sequence), 1);
    return std::max(min_interval, (last.ingest_time - first.ingest_time) / frame_count);
  }

  Sample window_start_;
  Sample next_window_start_;
  std::optional<Sample> newest_;
};

}  // namespace zephyr
