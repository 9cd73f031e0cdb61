#pragma once

#include "base/token_bucket.h"
#include "routing/advertisement.h"
#include "routing/router_config.h"

namespace zephyr {

/// Limits the rate at which a site floods its advertisement, by the kind of change. Every node
/// keeps the budgets, so that a change of the advertiser renews none.
class OriginationSchedule {
 public:
  /// Bounds the rate of urgent advertisements, also when two nodes both claim to advertise the
  /// site.
  static constexpr Duration min_urgent_interval = 10ms;

  /// `config` must outlive the schedule.
  explicit OriginationSchedule(const RouterConfig& config) : config_(config) {}

  void set_site_count(size_t site_count) { site_count_ = static_cast<int>(site_count); }
  /// See `NodeHealth::shortage`. The shortage itself then changes the delays and edge
  /// loads that the site measures, so those are advertised less often.
  void set_shortage(double shortage) { shortage_ = shortage; }

  /// When `next` may replace the site's advertisement `previous`, which is null before the first.
  [[nodiscard]] TimePoint get_origination_time(const Advertisement* previous,
                                               const Advertisement& next) const;
  void record_origination(TimePoint now) { last_origination_ = now; }
  /// `flooded` is the site's newest advertisement, by any node. A repeated one has no effect.
  void record_advertisement(const Advertisement& flooded, TimePoint now);
  /// `total_count` advertisements of all sites have been stored so far.
  void record_network_count(uint64_t total_count, TimePoint now);

 private:
  [[nodiscard]] Duration get_load_interval() const {
    return site_count_ * config_.load_interval_per_site;
  }
  [[nodiscard]] Duration get_cost_interval() const {
    return site_count_ * config_.cost_interval_per_site;
  }
  [[nodiscard]] Duration get_liveness_interval() const {
    return site_count_ * config_.liveness_interval_per_site;
  }

  const RouterConfig& config_;
  int site_count_ = 1;
  double shortage_ = 0;
  /// By this node.
  TimePoint last_origination_ = TimePoint::min();
  std::optional<Advertisement> last_advertisement_;
  uint64_t network_count_ = 0;
  /// Its debt grows while the whole network floods too fast, and raises the cost in `load_budget_`.
  TokenBucket network_budget_;
  TokenBucket load_budget_;
  /// For the costs and states of links. Queues change those, and flooding them adds to the queues.
  TokenBucket cost_budget_;
  /// For the status of live nodes, which overload changes repeatedly.
  TokenBucket status_budget_;
  /// For the live nodes and the advertiser, which change while a site's own network is saturated.
  TokenBucket liveness_budget_;
};

}  // namespace zephyr
