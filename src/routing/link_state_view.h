#pragma once

#include "base/token_bucket.h"
#include "routing/link_state_database.h"

namespace zephyr {

/// The advertisements from which a node has computed its routes. They follow the database at a
/// limited rate, like the SPF back-off of OSPF: each update costs every module time in proportion
/// to the size of the network, and a node that lacks that time causes further advertisements.
class LinkStateView {
 public:
  /// `config` and `database` outlive the view.
  LinkStateView(const RouterConfig& config, LinkStateDatabase& database)
      : config_(config), database_(database) {}

  void set_topology(const Topology& topology);
  void record_change(DatabaseChange change);
  /// See `NodeHealth::shortage`. It spaces the updates that follow the first of a burst.
  void set_shortage(double shortage) { shortage_ = shortage; }

  /// When the budget allows `update_advertisements`; `never` without a recorded change.
  [[nodiscard]] TimePoint get_update_time() const;
  /// Copies the changed advertisements.
  ViewChange update_advertisements(TimePoint now);

  [[nodiscard]] const AdvertisementMap& get_advertisements() const { return advertisements_; }
  [[nodiscard]] const Advertisement* find_advertisement(SiteId site) const {
    return advertisements_.find_advertisement(site);
  }
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Budget {
    TokenBucket bucket;
    Duration interval{};
    /// The shortest interval at the highest shortage.
    Duration shortage_interval{};
    TimePoint update_time = TimePoint::min();
    uint64_t update_count = 0;
  };

  [[nodiscard]] TimePoint get_ready_time(const Budget& budget) const;
  [[nodiscard]] TimePoint get_structural_update_time() const;

  const RouterConfig& config_;
  LinkStateDatabase& database_;
  AdvertisementMap advertisements_;
  double shortage_ = 0;
  /// The largest change since the last update.
  DatabaseChange pending_change_ = DatabaseChange::none;
  SiteSet membership_sites_;
  /// `none`, or the largest change since the last structural update.
  DatabaseChange structural_change_ = DatabaseChange::none;
  /// Separate, so that changing loads and statuses do not delay the reaction to a failure.
  Budget routine_budget_;
  Budget measurement_budget_;
  Budget structure_budget_;
  Budget status_budget_;
};

}  // namespace zephyr
