#include "relay/thread_count_controller.h"

#include <algorithm>
#include <bit>
#include <vector>

namespace zephyr {
namespace {

/// Above the first utilization of any thread the count doubles. Above the second, the demand is
/// unknown, so every shard gets a thread.
constexpr double high_utilization = 0.6;
constexpr double saturated_utilization = 0.85;
/// The count is halved when no merged thread would have exceeded this for the delay.
constexpr double max_merged_utilization = 0.5;
constexpr Duration merge_delay = 2s;

}  // namespace

void ThreadCountController::record_utilizations(std::span<const double> utilizations,
                                                TimePoint now) {
  const std::span shard_threads = thread_count_ == 0 ? utilizations : utilizations.subspan(1);
  if (const double utilization = std::ranges::max(shard_threads);
      utilization > high_utilization && shard_count_ > 1) {
    thread_count_ = utilization > saturated_utilization
                        ? shard_count_
                        : std::clamp(2 * thread_count_, 2UZ, shard_count_);
    underload_start_ = never;
    return;
  }
  if (thread_count_ == 0) {
    return;
  }
  const size_t merged_count = thread_count_ > 2 ? std::bit_floor(thread_count_ - 1) : 0;
  std::vector<double> merged(std::max(merged_count, 1UZ), merged_count == 0 ? utilizations[0] : 0);
  for (size_t index = 0; index < shard_threads.size(); ++index) {
    merged[index % merged.size()] += shard_threads[index];
  }
  underload_start_ =
      std::ranges::max(merged) < max_merged_utilization ? std::min(underload_start_, now) : never;
  if (underload_start_ <= now - merge_delay) {
    thread_count_ = merged_count;
    underload_start_ = never;
  }
}

}  // namespace zephyr
