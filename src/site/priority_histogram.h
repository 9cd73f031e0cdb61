#pragma once

#include <google/protobuf/repeated_field.h>

#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace zephyr {

/// The width of the priority interval of one audience size, and of a histogram bucket.
inline constexpr double priority_spread = 0.5;
/// Above the priority of any 32-bit audience.
inline constexpr double max_shed_level = 33;

/// Ranks a stream for shedding: the binary logarithm of its audience, plus a fixed fraction that
/// spreads streams of equal audience over an interval so that some of them can be shed.
double compute_shed_priority(StreamId stream, uint32_t audience);

/// The load of some streams, shed or not, by their `compute_shed_priority`. It converts between a
/// shed level and the share of the load that the level keeps.
class PriorityHistogram {
 public:
  using Encoding = google::protobuf::RepeatedField<uint32_t>;

  /// Ignores buckets beyond `max_shed_level`.
  static PriorityHistogram decode(const Encoding& buckets_kbps);
  void encode(Encoding* buckets_kbps) const;

  void add_load(double priority, double load_bps);
  /// Adds `factor` times the loads of `other`.
  void add_histogram(const PriorityHistogram& other, double factor = 1);
  void scale_loads(double factor);
  /// Replaces the load from `shed_level` up by that of `flowing`, which lacks the shed streams.
  void replace_kept_loads(double shed_level, const PriorityHistogram& flowing);

  [[nodiscard]] double get_total_bps() const;
  /// The total load is below the resolution of the encoding.
  [[nodiscard]] bool is_empty() const;

  /// Falls strictly from 1 at level 0 to 0 at `max_shed_level`, also for an empty histogram.
  [[nodiscard]] double compute_kept_share(double shed_level) const;
  /// The inverse of `compute_kept_share`; 0 for a `kept_share` of 1 or more.
  [[nodiscard]] double find_shed_level(double kept_share) const;

  /// The load that is in different buckets, relative to the larger of the two totals and
  /// 1 Mbit/s.
  [[nodiscard]] double compute_distance(const PriorityHistogram& other) const;

  bool operator==(const PriorityHistogram&) const = default;

 private:
  [[nodiscard]] double get_load_bps(size_t bucket) const {
    return bucket < loads_bps_.size() ? loads_bps_[bucket] : 0;
  }
  /// The share of the load in each bucket; all are positive.
  [[nodiscard]] std::vector<double> compute_shares() const;

  std::vector<double> loads_bps_;
};

}  // namespace zephyr
