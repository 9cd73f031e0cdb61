#pragma once

#include <atomic>
#include <utility>

#include "base/time.h"

namespace zephyr {

/// The memory that the replay responses of one edge use. Its workers share it.
class ReplayMemory {
 public:
  /// Grants at most half of the free memory, so that large requests cannot block small ones.
  bool try_reserve(size_t size_bytes, size_t limit_bytes, TimePoint now) {
    size_t used_bytes = used_bytes_;
    while (used_bytes == 0 || used_bytes + 2 * size_bytes <= limit_bytes) {
      if (used_bytes_.compare_exchange_weak(used_bytes, used_bytes + size_bytes)) {
        return true;
      }
    }
    last_shortage_time_ = now;
    return false;
  }

  /// Sets `share_bytes`, a part of the used memory, to `size_bytes`, even above the limit.
  void resize_share(size_t& share_bytes, size_t size_bytes) {
    if (size_bytes != share_bytes) {
      used_bytes_ += size_bytes - std::exchange(share_bytes, size_bytes);
    }
  }

  /// When `try_reserve` last failed.
  [[nodiscard]] TimePoint get_last_shortage_time() const { return last_shortage_time_; }

 private:
  std::atomic<size_t> used_bytes_ = 0;
  std::atomic<TimePoint> last_shortage_time_ = TimePoint::min();
};

}  // namespace zephyr
