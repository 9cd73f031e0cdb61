#include "testbed/checker/home_load.h"

#include <algorithm>
#include <map>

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
        compute_window_peak(site.arrival_times, home_load_window + site.time_error);
    max_count = std::max(max_count, std::min(site.peak_sum, timed_peak + site.untimed_peak_sum));
  }
  return max_count;
}

}  // namespace zephyr
