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

  /// When the budget allows `update_advertisements`; `never` without a recorded change.
  [[nodiscard]] TimePoint get_update_time() const;
  /// Copies the changed advertisements. Returns `structure` if the view's version must rise, and
  /// otherwise `measurements`.
  DatabaseChange update_advertisements(TimePoint now);

  [[nodiscard]] const AdvertisementMap& get_advertisements() const { return advertisements_; }
  [[nodiscard]] const Advertisement* find_advertisement(SiteId site) const;
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Budget {
    TokenBucket bucket;
    Duration interval{};
    uint64_t update_count = 0;

    [[nodiscard]] TimePoint get_ready_time() const;
  };

  [[nodiscard]] TimePoint get_structural_update_time() const;

  const RouterConfig& config_;
  LinkStateDatabase& database_;
  AdvertisementMap advertisements_;
  bool has_new_measurements_ = false;
  /// `none`, or the largest change since the last structural update.
  DatabaseChange structural_change_ = DatabaseChange::none;
  /// Separate, so that changing loads and statuses do not delay the reaction to a failure.
  Budget measurement_budget_;
  Budget structure_budget_;
  Budget status_budget_;
};

}  // namespace zephyr
