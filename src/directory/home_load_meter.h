#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "base/ids.h"
#include "base/time.h"

namespace zephyr {

/// Finds the most entries that arrived for one stream in any window of `window` length.
class HomeLoadMeter {
 public:
  static constexpr Duration window = 2s;
  static constexpr size_t max_peak_count = 64;

  void record_entry(StreamId stream, TimePoint now) {
    for (; !arrivals_.empty() && arrivals_.front().first <= now - window; arrivals_.pop_front()) {
      if (const auto count = counts_.find(arrivals_.front().second); --count->second == 0) {
        counts_.erase(count);
      }
    }
    arrivals_.emplace_back(now, stream);
    const uint32_t count = ++counts_[stream];
    if (count <= lowest_peak_) {
      return;
    }
    peaks_[stream] = std::max(peaks_[stream], count);
    if (peaks_.size() > max_peak_count) {
      const auto lowest = std::ranges::min_element(peaks_, {}, &Peaks::value_type::second);
      lowest_peak_ = lowest->second;
      peaks_.erase(lowest);
    }
  }

  using Peaks = std::map<StreamId, uint32_t>;

  /// The `max_peak_count` streams with the highest peaks since start-up.
  [[nodiscard]] const Peaks& get_peaks() const { return peaks_; }

 private:
  std::deque<std::pair<TimePoint, StreamId>> arrivals_;
  absl::flat_hash_map<StreamId, uint32_t> counts_;
  Peaks peaks_;
  uint32_t lowest_peak_ = 0;
};

}  // namespace zephyr
