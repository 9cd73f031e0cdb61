#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "forwarding/backbone_config.h"
#include "forwarding/path_code_model.h"
#include "forwarding/route_view.h"

namespace zephyr {

/// Decides from the link state where a route is coded, and on which paths. Each thread has one.
class PathCodePlanner {
 public:
  /// The paths follow the measurements, and the encoder the load, at this interval.
  static constexpr Duration update_interval = 200ms;

  /// The references must outlive the planner.
  PathCodePlanner(const BackboneConfig& config, const RouteView& routes)
      : config_(config), routes_(routes) {}

  /// Returns the first segment of `subtree` that this node should code. `subtree` is rooted at a
  /// linked site, and the packet came from `previous_site`. Constant time while no link of the
  /// network has long bursts.
  std::optional<CodedSegment> find_segment(RouteSpan subtree, SiteId previous_site,
                                           Duration time_left, TimePoint now) {
    if (graph_version_ != routes_->get_graph().get_version()) {
      review_links();
    }
    return has_bursty_link_ ? search_route(subtree, previous_site, time_left, now) : std::nullopt;
  }

  /// The paths to `decoder` that need the least parity for packets that must be there within
  /// `time_left`: two or more, fastest first, or none. Valid until the next call on the planner.
  std::span<const CodePath> find_paths(SiteId decoder, Duration time_left, TimePoint now);

 private:
  void review_links();
  std::optional<CodedSegment> search_route(RouteSpan subtree, SiteId previous_site,
                                           Duration time_left, TimePoint now);
  /// `link` leads to the entry `link_end` of `subtree`.
  std::optional<CodedSegment> plan_segment(RouteSpan subtree, SiteId previous_site,
                                           DirectedLink link, size_t link_end, Duration time_left,
                                           TimePoint now);
  /// Cheapest first.
  [[nodiscard]] PerPath<CodePath> compute_disjoint_paths(SiteId decoder) const;
  [[nodiscard]] Duration get_burst_duration(const GraphEdge& edge) const;
  [[nodiscard]] Duration compute_retransmission_delay(const GraphEdge& edge) const;

  const BackboneConfig& config_;
  const RouteView& routes_;
  uint64_t graph_version_ = 0;
  bool has_bursty_link_ = false;

  /// The caches last until `cache_expiry_time_` or a structural change of the routes.
  TimePoint cache_expiry_time_ = TimePoint::min();
  uint64_t cached_routes_version_ = 0;
  absl::flat_hash_map<SiteId, PerPath<CodePath>> disjoint_paths_;
  /// By decoder and time step.
  absl::flat_hash_map<std::pair<SiteId, int64_t>, PerPath<CodePath>> selected_paths_;
};

}  // namespace zephyr
