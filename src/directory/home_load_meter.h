#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <vector>

#include "base/home_load_window.h"
#include "base/ids.h"

namespace zephyr {

/// Finds the most entries that arrived for one stream in any `home_load_window`.
class HomeLoadMeter {
 public:
  static constexpr size_t max_peak_count = 64;
  static constexpr size_t max_logged_count = 16384;

  explicit HomeLoadMeter(bool logs_arrivals) : logs_arrivals_(logs_arrivals) {}

  void record_entry(StreamId stream, TimePoint now);

  using Peaks = std::map<StreamId, uint32_t>;

  /// The `max_peak_count` streams with the highest peaks since start-up.
  [[nodiscard]] const Peaks& get_peaks() const { return peaks_; }

  /// The age of every entry for `stream` since start-up. Empty without `logs_arrivals`, and once
  /// all streams together have had more than `max_logged_count` entries.
  [[nodiscard]] std::vector<Duration> list_entry_ages(StreamId stream, TimePoint now) const;

 private:
  using Arrival = std::pair<TimePoint, StreamId>;

  bool logs_arrivals_;
  std::vector<Arrival> logged_arrivals_;
  std::deque<Arrival> window_arrivals_;
  absl::flat_hash_map<StreamId, uint32_t> counts_;
  Peaks peaks_;
  uint32_t lowest_peak_ = 0;
};

}  // namespace zephyr
