#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace zephyr {

/// Finds the most entries that arrived for one stream in any window of `window` length.
class HomeLoadMeter {
 public:
  static constexpr Duration window = 2s;
  static constexpr size_t max_peak_count = 64;
  static constexpr size_t max_logged_count = 16384;

  void record_entry(StreamId stream, TimePoint now);

  using Peaks = std::map<StreamId, uint32_t>;

  /// The `max_peak_count` streams with the highest peaks since start-up.
  [[nodiscard]] const Peaks& get_peaks() const { return peaks_; }

  /// The age of every entry for `stream` since start-up. Empty once all streams together have had
  /// more than `max_logged_count` entries.
  [[nodiscard]] std::vector<Duration> list_entry_ages(StreamId stream, TimePoint now) const;

 private:
  using Arrivals = std::deque<std::pair<TimePoint, StreamId>>;

  Arrivals window_arrivals_;
  Arrivals logged_arrivals_;
  uint64_t total_count_ = 0;
  absl::flat_hash_map<StreamId, uint32_t> counts_;
  Peaks peaks_;
  uint32_t lowest_peak_ = 0;
};

/// What the `HomeLoadMeter` of one node of `site` reported for `stream`.
struct NodeHomeLoad {
  SiteId site{};
  StreamId stream{};
  uint64_t peak_count = 0;
  /// On a clock common to all nodes; empty if unknown.
  std::vector<Duration> arrival_times;
  /// Each entry arrived at most this long after its element of `arrival_times`.
  Duration time_error{};
};

/// The most entries for one stream that one site can have received in `HomeLoadMeter::window`.
/// Exact if all arrival times are; a node without them contributes its peak.
uint64_t compute_site_home_load(const std::vector<NodeHomeLoad>& loads);

}  // namespace zephyr
