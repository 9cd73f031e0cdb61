#include "site/priority_histogram.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "base/unit_interval.h"

namespace zephyr {
namespace {

/// The share of the load that is assumed to be missing from a histogram: that of new streams.
/// It halves with each doubling of the audience, as under Zipf's law.
constexpr double unreported_share = 0.02;

size_t get_bucket(double priority) {
  return static_cast<size_t>(std::min(priority, max_shed_level) / priority_spread);
}

/// The part of `bucket` from `shed_level` up.
double get_kept_ratio(size_t bucket, double shed_level) {
  return std::clamp(static_cast<double>(bucket + 1) - shed_level / priority_spread, 0.0, 1.0);
}

double sum_values(const std::vector<double>& values) {
  return std::reduce(values.begin(), values.end());
}

}  // namespace

double compute_shed_priority(StreamId stream, uint32_t audience) {
  return std::log2(std::max(audience, 1U)) +
         priority_spread * to_unit_interval(~std::to_underlying(stream));
}

PriorityHistogram PriorityHistogram::decode(const Encoding& buckets_kbps) {
  PriorityHistogram histogram;
  for (const uint32_t load_kbps : buckets_kbps | std::views::take(get_bucket(max_shed_level))) {
    histogram.loads_bps_.push_back(1e3 * load_kbps);
  }
  return histogram;
}

void PriorityHistogram::encode(Encoding* buckets_kbps) const {
  for (const double load_bps : loads_bps_) {
    buckets_kbps->Add(static_cast<uint32_t>(std::clamp<double>(load_bps / 1e3, 0, UINT32_MAX)));
  }
  while (!buckets_kbps->empty() && *buckets_kbps->rbegin() == 0) {
    buckets_kbps->RemoveLast();
  }
}

void PriorityHistogram::add_load(double priority, double load_bps) {
  const size_t bucket = get_bucket(priority);
  loads_bps_.resize(std::max(loads_bps_.size(), bucket + 1));
  loads_bps_[bucket] += load_bps;
}

void PriorityHistogram::add_histogram(const PriorityHistogram& other, double factor) {
  loads_bps_.resize(std::max(loads_bps_.size(), other.loads_bps_.size()));
  for (size_t bucket = 0; bucket < other.loads_bps_.size(); ++bucket) {
    loads_bps_[bucket] += factor * other.loads_bps_[bucket];
  }
}

void PriorityHistogram::scale_loads(double factor) {
  for (double& load_bps : loads_bps_) {
    load_bps *= factor;
  }
}

void PriorityHistogram::replace_kept_loads(double shed_level, const PriorityHistogram& flowing) {
  loads_bps_.resize(std::max(loads_bps_.size(), flowing.loads_bps_.size()));
  for (size_t bucket = get_bucket(shed_level); bucket < loads_bps_.size(); ++bucket) {
    loads_bps_[bucket] = (1 - get_kept_ratio(bucket, shed_level)) * loads_bps_[bucket] +
                         flowing.get_load_bps(bucket);
  }
}

double PriorityHistogram::get_total_bps() const {
  return sum_values(loads_bps_);
}

bool PriorityHistogram::is_empty() const {
  return get_total_bps() < 1e3;
}

std::vector<double> PriorityHistogram::compute_shares() const {
  const double unreported_bps = std::max(unreported_share * sum_values(loads_bps_), 1.0);
  std::vector<double> shares(get_bucket(max_shed_level));
  for (size_t bucket = 0; bucket < shares.size(); ++bucket) {
    const double priority = priority_spread * static_cast<double>(bucket);
    shares[bucket] =
        std::max(get_load_bps(bucket), 0.0) +
        unreported_bps * (std::exp2(-priority) - std::exp2(-priority - priority_spread));
  }
  const double total_bps = sum_values(shares);
  for (double& share : shares) {
    share /= total_bps;
  }
  return shares;
}

double PriorityHistogram::compute_kept_share(double shed_level) const {
  const std::vector<double> shares = compute_shares();
  double kept_share = 0;
  for (size_t bucket = 0; bucket < shares.size(); ++bucket) {
    kept_share += shares[bucket] * get_kept_ratio(bucket, shed_level);
  }
  return kept_share;
}

double PriorityHistogram::find_shed_level(double kept_share) const {
  if (kept_share >= 1) {
    return 0;
  }
  const std::vector<double> shares = compute_shares();
  for (size_t end = shares.size(); end > 0; --end) {
    if (kept_share < shares[end - 1]) {
      return priority_spread * (static_cast<double>(end) - kept_share / shares[end - 1]);
    }
    kept_share -= shares[end - 1];
  }
  return 0;
}

double PriorityHistogram::compute_distance(const PriorityHistogram& other) const {
  double distance_bps = 0;
  for (size_t bucket = 0; bucket < std::max(loads_bps_.size(), other.loads_bps_.size()); ++bucket) {
    distance_bps += std::abs(get_load_bps(bucket) - other.get_load_bps(bucket));
  }
  return distance_bps / std::max({sum_values(loads_bps_), sum_values(other.loads_bps_), 1e6});
}

}  // namespace zephyr
