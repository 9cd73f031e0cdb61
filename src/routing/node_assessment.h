#pragma once

#include <array>
#include <optional>
#include <string_view>
#include <utility>

#include "base/time.h"
#include "site/node_health.h"

namespace zephyr {

/// Why a node lacks a capability. docs/internals/sites.md describes each.
enum class NodeFault : uint8_t {
  omitted,
  cut_off,
  unconfirmed_minority,
  unconfirmed_departure,
  stalled_host,
  link_queue,
  link_loss,
  link_capacity,
  failed_links,
};

/// By `NodeFault`.
inline constexpr std::array<std::string_view, 9> node_fault_names{
    "omitted",    "cut_off",   "unconfirmed_minority", "unconfirmed_departure", "stalled_host",
    "link_queue", "link_loss", "link_capacity",        "failed_links"};

struct LinkFault {
  NodeFault cause{};
  /// The measurements rule out that all links of the network have it.
  bool is_local = false;
};

/// What the local node's channels to other sites show. Only channels that are up count.
struct LinkObservations {
  bool has_unsuspected_channel = false;
  /// The shortest round trip of a channel that is neither suspect nor queued.
  std::optional<Duration> responsive_round_trip;
};

/// All that a node knows of its own health.
struct NodeObservations {
  NodeHealth health;
  /// As advertised; see `SlowNodeSelector`.
  bool is_slow = false;
  /// See `AdvertiserElection::is_omitted`.
  bool is_omitted = false;
  Duration advertiser_round_trip{};

  /// The node reaches over half of its site's configured nodes, itself included.
  bool reaches_site_majority = true;
  /// The time since `SiteMembership::find_majority_loss_time`.
  std::optional<Duration> majority_loss_age;
  /// The time since another node left while a channel to another site was failing.
  std::optional<Duration> ambiguous_departure_age;
  /// Another node with a working link is reachable, directly or through the advertiser.
  bool can_reach_gateway = false;

  bool has_configured_link = false;
  /// A channel to a live node of a linked site is down, and none is up.
  bool have_all_links_failed = false;
  LinkObservations links;
  /// See `PathAssessor`.
  std::optional<LinkFault> link_fault;
};

enum class NodeCapability : uint8_t {
  /// Without it, `/v1/edges` omits the node.
  accept_clients,
  /// Without it, the node tells its clients to move; see `NetworkView::is_delayed`.
  keep_clients,
  /// Without it, the node takes itself for dead; see `NetworkView::is_excluded`.
  belong_to_site,
  /// Without it, an advertisement of this node applies only to its own view.
  flood_advertisement,
};
inline constexpr size_t node_capability_count = 4;

struct Restriction {
  NodeFault fault{};
  /// The capability is lost once it has been restricted for this long.
  Duration confirmation_period{};

  bool operator==(const Restriction&) const = default;
};

/// For each `NodeCapability`, the restriction that takes effect first, if any.
using NodeAssessment = std::array<std::optional<Restriction>, node_capability_count>;

[[nodiscard]] NodeAssessment assess_node(const NodeObservations& observations);

/// Within this time a failure of the local host's network makes a channel to another site suspect,
/// not counting the link's round trip.
inline constexpr Duration link_failure_margin = 200ms;

/// The hysteresis of `assess_node`: a capability is lost after its restriction's confirmation
/// period, and returns as soon as the restriction ends.
class NodeCapabilities {
 public:
  void apply_assessment(const NodeAssessment& assessment, TimePoint now);

  /// Why the node lacks `capability`, as of the last assessment.
  [[nodiscard]] std::optional<NodeFault> find_fault(NodeCapability capability) const;
  [[nodiscard]] bool has_capability(NodeCapability capability) const {
    return !find_fault(capability);
  }
  /// `fault` is the reason for a lost capability.
  [[nodiscard]] bool has_fault(NodeFault fault) const;
  /// When the next confirmation period ends.
  [[nodiscard]] TimePoint get_next_wakeup() const;

 private:
  struct Loss {
    NodeFault fault{};
    /// Since then, the capability has been restricted.
    TimePoint start_time = never;
    TimePoint time = never;
  };

  std::array<Loss, node_capability_count> losses_;
  TimePoint assessment_time_ = TimePoint::min();
};

}  // namespace zephyr
