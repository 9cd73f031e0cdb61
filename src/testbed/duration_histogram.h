#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace zephyr {

/// Durations in buckets of equal width, with an exact maximum.
class DurationHistogram {
 public:
  DurationHistogram() = default;
  explicit DurationHistogram(Duration bucket_width) : bucket_width_(bucket_width) {}

  /// Adds `value` `count` times. A negative value counts as 0.
  void add_sample(Duration value, uint64_t count = 1);
  /// `other` must have the same bucket width.
  void merge_histogram(const DurationHistogram& other);

  [[nodiscard]] uint64_t get_count() const { return count_; }
  /// The nearest-rank quantile, rounded up to its bucket's end; 0 without samples.
  [[nodiscard]] Duration get_quantile(double quantile) const;
  [[nodiscard]] Duration get_maximum() const { return maximum_; }

 private:
  /// The last bucket also holds every larger value.
  static constexpr size_t max_bucket_count = 1'000'000;

  Duration bucket_width_ = 100us;
  std::vector<uint64_t> buckets_;
  uint64_t count_ = 0;
  Duration maximum_{};
};

}  // namespace zephyr
