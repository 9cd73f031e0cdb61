#include "testbed/duration_histogram.h"

#include <algorithm>
#include <cmath>

#include "testbed/element_sums.h"

namespace zephyr {

void DurationHistogram::add_sample(Duration value, uint64_t count) {
  const size_t index =
      std::clamp<int64_t>((value + bucket_width_ - 1us) / bucket_width_, 0, max_bucket_count - 1);
  if (index >= buckets_.size()) {
    buckets_.resize(index + 1);
  }
  buckets_[index] += count;
  count_ += count;
  maximum_ = std::max(maximum_, value);
}

void DurationHistogram::merge_histogram(const DurationHistogram& other) {
  add_elements(buckets_, other.buckets_);
  count_ += other.count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

Duration DurationHistogram::get_quantile(double quantile) const {
  const auto rank = static_cast<uint64_t>(std::ceil(quantile * static_cast<double>(count_)));
  uint64_t cumulative_count = 0;
  for (int64_t index = 0; index + 1 < std::ssize(buckets_); ++index) {
    cumulative_count += buckets_[index];
    if (cumulative_count >= rank) {
      return index * bucket_width_;
    }
  }
  return maximum_;
}

}  // namespace zephyr
