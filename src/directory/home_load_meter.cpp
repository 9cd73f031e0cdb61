#include "directory/home_load_meter.h"

#include <algorithm>

namespace zephyr {

void HomeLoadMeter::record_entry(StreamId stream, TimePoint now) {
  if (logged_arrivals_.size() == max_logged_count) {
    logs_arrivals_ = false;
    logged_arrivals_ = std::vector<Arrival>();
  }
  if (logs_arrivals_) {
    logged_arrivals_.emplace_back(now, stream);
  }
  for (; !window_arrivals_.empty() && window_arrivals_.front().first <= now - home_load_window;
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

}  // namespace zephyr
