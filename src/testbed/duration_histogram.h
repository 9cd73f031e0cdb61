#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace zephyr {

/// Durations in buckets of 100 us, with an exact maximum.
class DurationHistogram {
 public:
  /// A negative value counts as 0.
  void add_sample(Duration value);
  void merge_histogram(const DurationHistogram& other);

  [[nodiscard]] uint64_t get_count() const { return count_; }
  /// The nearest-rank quantile, rounded up to its bucket's end; 0 without samples.
  [[nodiscard]] Duration get_quantile(double quantile) const;
  [[nodiscard]] Duration get_maximum() const { return maximum_; }

 private:
  static constexpr Duration bucket_width = 100us;
  /// The last bucket also holds every larger value.
  static constexpr size_t max_bucket_count = 1'000'000;

  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  Duration maximum_{};
};

}  // namespace zephyr
