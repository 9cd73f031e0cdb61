#pragma once

#include <algorithm>
#include <optional>

#include "base/frame.h"

namespace zephyr {

/// Estimates the spacing of a session's missing frames, which bounds the wait for them.
class FrameIntervalEstimator {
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

  /// A low estimate for the frames between the newest sample and `later`: a pause of the publisher
  /// does not raise it, and a higher frame rate lowers it.
  [[nodiscard]] Duration estimate_interval_before(const Sample& later) const {
    return newest_ ? std::min(compute_interval(window_start_, *newest_),
                              compute_interval(*newest_, later))
                   : Duration{};
  }

 private:
  /// The mean covers one to two windows.
  static constexpr uint64_t window_frame_count = 128;

  static Duration compute_interval(const Sample& first, const Sample& last) {
    const auto frame_count =
        std::max<int64_t>(static_cast<int64_t>(last.sequence - first.sequence), 1);
    return std::max(Duration{}, (last.ingest_time - first.ingest_time) / frame_count);
  }

  Sample window_start_;
  Sample next_window_start_;
  std::optional<Sample> newest_;
};

}  // namespace zephyr
