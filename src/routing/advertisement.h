#pragma once

#include <boost/container/flat_map.hpp>
#include <functional>
#include <map>

#include "base/site_set.h"
#include "site/priority_histogram.h"
#include "site/site_membership.h"
#include "topology/network_view.h"
#include "wire/link_state.pb.h"

namespace zephyr {

/// The outgoing direction of a link, as its sending site describes it.
struct AdvertisedLink {
  bool is_up = false;
  bool is_withheld = false;
  bool is_lossy = false;
  Duration delay{};
  /// Half the minimum round-trip time.
  Duration base_delay{};
  Duration jitter{};
  float loss_ratio = 0;
  /// The mean duration of long loss bursts, or 0 if there are none.
  Duration burst_duration{};
  /// The share of the time in such bursts, including those that are outages to `loss_ratio`.
  float burst_loss_ratio = 0;
  float load_bps = 0;
  float capacity_bps = 0;
  /// Streams of lower `compute_shed_priority` may not use the link.
  float shed_level = 0;
  /// Storage packets, which `load_bps` omits, have recently filled the spare capacity.
  bool has_storage_backlog = false;

  bool operator==(const AdvertisedLink&) const = default;
};

/// Ranks a stamp below every other one of the same sequence.
inline constexpr BootId provisional_boot_id{};

/// Orders the advertisements of one site. The boot id is the advertising node's.
struct AdvertisementStamp {
  uint64_t sequence = 0;
  BootId boot_id{};

  auto operator<=>(const AdvertisementStamp&) const = default;
};

using AdvertisedNodes = boost::container::flat_map<NodeIndex, NodeStatus>;
using AdvertisedLinks = boost::container::flat_map<SiteId, AdvertisedLink>;

struct Advertisement {
  SiteId site{};
  AdvertisementStamp stamp;
  /// The live nodes.
  AdvertisedNodes nodes;
  AdvertisedLinks links;
  /// Advertised so that all nodes agree on stream owners while their topologies differ.
  uint32_t configured_node_count = 0;
  /// Of the streams that the site ingests.
  PriorityHistogram priority_histogram;
};

/// One advertisement per site, with constant-time lookup. Insertions keep references valid.
class AdvertisementMap {
 public:
  [[nodiscard]] const SiteSet& get_sites() const { return sites_; }
  [[nodiscard]] const Advertisement* find_advertisement(SiteId site) const {
    return advertisements_[std::to_underlying(site)].get();
  }
  /// Inserts an empty advertisement if `site` has none.
  Advertisement& get_or_insert(SiteId site);

 private:
  SiteSet sites_;
  std::array<std::unique_ptr<Advertisement>, max_site_count + 1> advertisements_;
};

/// What one update of a `LinkStateView` has changed.
struct ViewChange {
  /// The sites with another advertisement.
  SiteSet sites;
  /// `NetworkView::get_version` must rise.
  bool is_structural = false;
  /// With `is_structural`: the sites with a `has_membership_difference` since the last such update.
  SiteSet membership_sites;
};

/// The live nodes of `advertisement`, which may be null, whose status satisfies `is_member`.
template <typename Predicate>
NodeSet collect_nodes(const Advertisement* advertisement, Predicate is_member) {
  NodeSet nodes;
  if (advertisement != nullptr) {
    for (const auto& [index, status] : advertisement->nodes) {
      nodes[index] = std::invoke(is_member, status);
    }
  }
  return nodes;
}

/// Every possible site id.
const SiteSet& get_all_sites();

/// At least one link is advertised as up.
bool has_working_link(const Advertisement& advertisement);

/// Null unless `from` advertises its link to `to` as up.
const AdvertisedLink* find_advertised_link(const AdvertisementMap& advertisements, SiteId from,
                                           SiteId to);

/// The links that both ends advertise as up, each once.
std::vector<WorkingLink> collect_working_links(const AdvertisementMap& advertisements);

/// True if the site's size or the boots of its live nodes differ.
bool has_liveness_difference(const Advertisement& first, const Advertisement& second);
/// True if those or the status of a node differ structurally.
bool has_membership_difference(const Advertisement& first, const Advertisement& second);

/// True if the difference changes what a `NetworkView` reports under one version.
bool has_structural_difference(const Advertisement& first, const Advertisement& second);

/// True if the live nodes or a link's up/down state differ.
bool has_reachability_difference(const Advertisement& first, const Advertisement& second);
/// True if a link's up/down or lossy state differs.
bool has_link_state_difference(const Advertisement& first, const Advertisement& second);

/// True if the only such difference is that of one link which stays down, lossy or withheld, while
/// the site's other links are in service.
bool is_single_link_flap(const Advertisement& previous, const Advertisement& next);

/// True if `next` must be flooded without delay: it changes the membership or a link's state.
bool is_urgent_change(const Advertisement& previous, const Advertisement& next);

/// True if the difference is likely to change a placement or the choice of an edge; smaller ones
/// are measurement noise or slow drift. The cost covers delays, loss and the withheld state; the
/// load includes capacities, shed levels and storage backlogs. An edge load is significant if the
/// spare capacity of a node has halved or doubled.
bool is_significant_cost_change(const Advertisement& previous, const Advertisement& next);
bool is_significant_load_change(const Advertisement& previous, const Advertisement& next);
bool is_significant_edge_load_change(const Advertisement& previous, const Advertisement& next);

void to_proto(SiteId site, const AdvertisementStamp& stamp, proto::link_state::Stamp* output);
AdvertisementStamp from_proto(const proto::link_state::Stamp& stamp);

void to_proto(const Advertisement& advertisement, proto::link_state::Advertisement* output);
/// Empty if a field is out of range.
std::optional<Advertisement> from_proto(const proto::link_state::Advertisement& advertisement);

}  // namespace zephyr
