#include "routing/saturation_controller.h"

#include <algorithm>
#include <utility>

namespace zephyr {
namespace {

constexpr Duration sample_interval = 250ms;
/// Clients are refused from the first load until it falls below the second.
constexpr int saturated_load_percent = 95;
constexpr int recovered_load_percent = 85;

/// A thread can be fully busy and keep up, because larger batches are cheaper; a paused thread has
/// a backlog without load. Overload is this mean wait together with this load.
constexpr Duration overload_wait = 100ms;
constexpr int min_overload_percent = 50;
/// The demand on an overloaded thread cannot be measured. With this utilization the first step
/// sheds 25% of the streams of the smallest audience.
constexpr double assumed_overload_utilization = 1.3;

/// A step needs this long to reach the ingest nodes and to shorten the wait.
constexpr RouterConfig shed_config{.rebalance_interval = 500ms};
/// Restored streams show in the load, a mean over 1 s, later than that.
constexpr RouterConfig restore_config{.rebalance_interval = 750ms};

}  // namespace

void SaturationController::advance_time(const CoreUsage& usage, TimePoint now) {
  if (now < next_sample_time_) {
    return;
  }
  next_sample_time_ = now + sample_interval;
  const CoreUsage previous = std::exchange(previous_usage_, usage);
  const Duration mean_wait = (usage.total_wait - previous.total_wait) /
                             std::max<int64_t>(usage.datagram_count - previous.datagram_count, 1);
  const bool is_overloaded =
      mean_wait >= overload_wait && usage.load_percent >= min_overload_percent;
  // The load alone starts no shedding and raises no level; it decides when streams are restored.
  const double load = get_shed_level() > 0
                          ? std::min(usage.load_percent / 100.0, shed_config.target_utilization)
                          : 0;
  shed_controller_.record_utilization(is_overloaded ? assumed_overload_utilization : load,
                                      is_overloaded ? shed_config : restore_config, now);
  is_saturated_ =
      get_shed_level() > 0 ||
      usage.load_percent >= (is_saturated_ ? recovered_load_percent : saturated_load_percent);
}

}  // namespace zephyr
