#pragma once

#include <bitset>
#include <map>

#include "base/message_sender.h"
#include "site/node_report.h"

namespace zephyr {

/// By node index.
using NodeSet = std::bitset<max_nodes_per_site>;

/// A node whose delay to a linked site exceeds another node's by more than this is no gateway.
inline constexpr Duration max_gateway_excess_delay = 200ms;
/// A path between two sites is used up to this loss, whatever that of the other nodes' paths.
inline constexpr double max_tolerated_loss_ratio = 0.2;

/// True if a path with `loss_ratio` should yield to one between other nodes of the same two sites.
constexpr bool has_excess_loss(double loss_ratio, double alternate_loss_ratio) {
  return loss_ratio > max_tolerated_loss_ratio && loss_ratio > 3 * alternate_loss_ratio;
}

/// For each linked site, the nodes of the local site that have a channel to one of its live nodes,
/// without those whose delay or loss to it is far above another's.
using GatewayMap = std::map<SiteId, NodeSet>;

/// Tracks the live nodes of the local site and exchanges their reports. Another node is live while
/// the channel to it is up and it has sent a report since.
class SiteMembership {
 public:
  SiteMembership(NodeId local_node, MessageSender& sender);

  /// Replaces the local report and sends it where it is due: to every node after a change of
  /// status, link state or demand and periodically, and after a change of the measurements to
  /// `advertiser` and its successor only.
  void publish_report(NodeReport report, NodeIndex advertiser, TimePoint now);

  /// Leaves the live set until the next `publish_report`.
  void withdraw_report();

  /// These return true if the live set, a node's status or a link's up/down state changed.
  bool handle_channel_state(NodeIndex node, bool is_up, TimePoint now);
  bool handle_message(NodeIndex source, ByteSpan payload, TimePoint now);

  /// The reports of the live nodes, the local one included.
  [[nodiscard]] const std::map<NodeIndex, NodeReport>& get_reports() const { return reports_; }

  [[nodiscard]] GatewayMap collect_gateways() const;

  [[nodiscard]] bool is_channel_suspect(NodeIndex node) const { return suspect_nodes_[node]; }
  void set_channel_suspect(NodeIndex node, bool is_suspect) { suspect_nodes_[node] = is_suspect; }
  /// The live nodes whose channels are not suspect, the local one included.
  [[nodiscard]] size_t count_responsive_nodes() const;
  /// Set if, at a recent `publish_report`, a node had left and fewer than half of the nodes of the
  /// last 2 s responded: since when that has been so.
  [[nodiscard]] std::optional<TimePoint> find_majority_loss_time(TimePoint now) const {
    return now < minority_end_time_ ? std::optional(minority_start_time_) : std::nullopt;
  }

  /// Returns the node that advertises the site: the one with boot id `incumbent` while it is live,
  /// so that a restart elsewhere changes nothing, and otherwise the lowest live index. The other
  /// nodes displace an incumbent that is one of `bypassed_nodes`. An omitted node is the last
  /// choice.
  [[nodiscard]] std::optional<NodeIndex> select_advertiser(
      std::optional<BootId> incumbent, const NodeSet& bypassed_nodes = {}) const;

  [[nodiscard]] uint64_t get_invalid_message_count() const { return invalid_message_count_; }

 private:
  struct Peer {
    bool is_channel_up = false;
    BootId boot_id{};
    uint64_t sequence = 0;
    /// Kept for a report that arrives before the local end of the channel is up.
    std::optional<NodeReport> early_report;
  };

  void update_majority(TimePoint now);
  void send_report(NodeIndex destination, TimePoint now);

  NodeId local_node_;
  MessageSender& sender_;
  std::map<NodeIndex, Peer> peers_;
  std::map<NodeIndex, NodeReport> reports_;
  /// The last reports that `publish_report` sent to any node, and to all.
  NodeReport published_report_;
  NodeReport broadcast_report_;
  /// The recipient of `published_report_`.
  NodeIndex advertiser_ = 0;
  NodeSet suspect_nodes_;
  TimePoint minority_start_time_;
  TimePoint minority_end_time_ = TimePoint::min();
  size_t peak_node_count_ = 0;
  TimePoint peak_expiry_time_ = TimePoint::min();
  uint64_t sequence_ = 0;
  TimePoint next_broadcast_ = TimePoint::min();
  uint64_t invalid_message_count_ = 0;
};

}  // namespace zephyr
