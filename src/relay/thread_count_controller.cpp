#include "relay/thread_count_controller.h"

#include <algorithm>
#include <bit>
#include <vector>

namespace zephyr {
namespace {

/// The count doubles when a thread exceeds this, and is halved when no merged thread would have for
/// `merge_delay`. The same work takes less time on fewer threads, which provides the hysteresis.
constexpr double max_utilization = 0.75;
constexpr Duration merge_delay = 2s;
/// Only running shard threads can show that they find no free core, so they try at this interval.
constexpr Duration shard_contention_lifetime = 10s;

/// The thread runs for under two thirds of the time in which it has work.
bool lacks_core(const LoopLoad& load) {
  return 3 * load.running_ratio < 2 * load.utilization;
}

}  // namespace

ThreadCountController::ThreadCountController(size_t shard_count)
    : shard_count_(shard_count), merge_timer_(merge_delay) {}

void ThreadCountController::record_utilizations(std::span<const double> utilizations, TimePoint now,
                                                const LoopLoad& control_load,
                                                const LoopLoad& shard_load) {
  const std::span shard_threads = thread_count_ == 0 ? utilizations : utilizations.subspan(1);
  const size_t merged_count = thread_count_ > 2 ? std::bit_floor(thread_count_ - 1) : 0;
  std::vector<double> merged(std::max(merged_count, 1UZ), merged_count == 0 ? utilizations[0] : 0);
  for (size_t index = 0; index < thread_count_; ++index) {
    merged[index % merged.size()] += shard_threads[index];
  }
  if (thread_count_ > 0 && lacks_core(shard_load) && shard_load.is_saturated) {
    contention_end_ = now + shard_contention_lifetime;
  }
  // Without a free core, more threads would only add to the waits.
  const bool avoids_control_core =
      lacks_core(control_load) && now >= contention_end_ && merged_count == 0 &&
      (thread_count_ == 0 ? control_load.is_saturated : !lacks_core(shard_load));
  if (merge_timer_.record_sample(
          std::ranges::max(merged) <= max_utilization && !avoids_control_core, now)) {
    thread_count_ = merged_count;
  } else if ((std::ranges::max(shard_threads) > max_utilization ||
              (avoids_control_core && thread_count_ == 0)) &&
             shard_count_ > 1) {
    thread_count_ = std::clamp(2 * thread_count_, 2UZ, shard_count_);
  }
}

}  // namespace zephyr
