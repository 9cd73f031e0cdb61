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

}  // namespace

ThreadCountController::ThreadCountController(size_t shard_count)
    : shard_count_(shard_count), merge_timer_(merge_delay) {}

void ThreadCountController::record_utilizations(std::span<const double> utilizations,
                                                TimePoint now) {
  const std::span shard_threads = thread_count_ == 0 ? utilizations : utilizations.subspan(1);
  const size_t merged_count = thread_count_ > 2 ? std::bit_floor(thread_count_ - 1) : 0;
  std::vector<double> merged(std::max(merged_count, 1UZ), merged_count == 0 ? utilizations[0] : 0);
  for (size_t index = 0; index < thread_count_; ++index) {
    merged[index % merged.size()] += shard_threads[index];
  }
  if (merge_timer_.record_sample(std::ranges::max(merged) <= max_utilization, now)) {
    thread_count_ = merged_count;
  } else if (std::ranges::max(shard_threads) > max_utilization && shard_count_ > 1) {
    thread_count_ = std::clamp(2 * thread_count_, 2UZ, shard_count_);
  }
}

}  // namespace zephyr
