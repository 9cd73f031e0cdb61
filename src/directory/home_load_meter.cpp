#include "directory/home_load_meter.h"

#include <algorithm>

namespace zephyr {
namespace {

uint64_t compute_window_peak(std::vector<Duration> times, Duration window) {
  std::ranges::sort(times);
  uint64_t peak_count = 0;
  for (auto first = times.begin(); first != times.end(); ++first) {
    const auto end = std::ranges::lower_bound(times, *first + window);
    peak_count = std::max<uint64_t>(peak_count, end - first);
  }
  return peak_count;
}

}  // namespace

void HomeLoadMeter::record_entry(StreamId stream, TimePoint now) {
  if (++total_count_ <= max_logged_count) {
    logged_arrivals_.emplace_back(now, stream);
  } else {
    logged_arrivals_.clear();
  }
  for (; !window_arrivals_.empty() && window_arrivals_.front().first <= now - window;
       window_arrivals_.pop_front()) {
    if (const auto count = counts_.find(window_arrivals_.front().second); --count->second == 0) {
      counts_.erase(count);
    }
  }
  window_arrivals_.emplace_back(now, stream);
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

std::vector<Duration> HomeLoadMeter::list_entry_ages(StreamId stream, TimePoint now) const {
  std::vector<Duration> ages;
  for (const auto& [time, logged_stream] : logged_arrivals_) {
    if (logged_stream == stream) {
      ages.push_back(now - time);
    }
  }
  return ages;
}

uint64_t compute_site_home_load(const std::vector<NodeHomeLoad>& loads) {
  struct SiteLoad {
    uint64_t peak_sum = 0;
    uint64_t untimed_peak_sum = 0;
    std::vector<Duration> arrival_times;
    Duration time_error{};
  };
  std::map<std::pair<SiteId, StreamId>, SiteLoad> site_loads;
  for (const NodeHomeLoad& load : loads) {
    SiteLoad& site = site_loads[{load.site, load.stream}];
    site.peak_sum += load.peak_count;
    site.untimed_peak_sum += load.arrival_times.empty() ? load.peak_count : 0;
    std::ranges::copy(load.arrival_times, std::back_inserter(site.arrival_times));
    site.time_error = std::max(site.time_error, load.time_error);
  }
  uint64_t max_count = 0;
  for (const auto& [key, site] : site_loads) {
    const uint64_t timed_peak =
        compute_window_peak(site.arrival_times, HomeLoadMeter::window + site.time_error);
    max_count = std::max(max_count, std::min(site.peak_sum, timed_peak + site.untimed_peak_sum));
  }
  return max_count;
}

}  // namespace zephyr
