#pragma once

#include <map>
#include <optional>
#include <span>

#include "site/node_health.h"
#include "site/priority_histogram.h"
#include "topology/network_view.h"
#include "wire/site.pb.h"

namespace zephyr {

/// The measurements of one or more outgoing channels to one linked site.
struct LinkSample {
  bool is_up = false;
  Duration delay{};
  Duration min_round_trip{};
  Duration jitter{};
  double loss_ratio = 0;
  /// See `AdvertisedLink::burst_duration`.
  Duration burst_duration{};
  double burst_loss_ratio = 0;
  double load_bps = 0;
  /// Of the newest acknowledged datagrams.
  double sent_bps = 0;
  double delivered_bps = 0;
  /// The pacing rate that the channels need, as a share of the link's configured capacity.
  double demand_ratio = 0;
  /// The channels of most of the load meet a queue on the link.
  bool is_queued = false;
  /// How long the newest acknowledged datagrams waited in that queue.
  Duration queue_delay{};
};

/// Sums the rates of the samples that are up and averages their delay and loss, weighted by load.
LinkSample combine_samples(std::span<const LinkSample> samples);

/// What a node tells the other nodes of its site.
struct NodeReport {
  NodeStatus status;
  std::map<SiteId, LinkSample> links;
  NodeHealth health;
  /// Of the streams that the node ingests.
  PriorityHistogram priority_histogram;
  /// Of the streams that it sends on each link that may have to shed.
  std::map<SiteId, PriorityHistogram> link_histograms;
  /// See `AdvertiserElection::is_omitted`.
  bool is_omitted = false;
  /// The node has no working link, but has a channel to a node of its site that has one.
  bool has_gateway = false;
  /// The loss of the node's channel to the advertiser, if it is high.
  uint8_t advertiser_loss_percent = 0;
};

/// The node has a channel to a live node of at least one linked site.
bool has_working_link(const NodeReport& report);

void to_proto(const NodeStatus& status, proto::site::NodeStatus* output);
NodeStatus from_proto(const proto::site::NodeStatus& status);

void to_proto(const NodeReport& report, proto::site::NodeReport* output);
/// Empty if a field is out of range.
std::optional<NodeReport> from_proto(const proto::site::NodeReport& report);

/// True if the statuses differ in more than the edge load and the shed level.
bool has_structural_difference(NodeStatus first, NodeStatus second);

/// True for a finite, non-negative number; checks measurements from the wire.
bool is_valid_measurement(double value);

}  // namespace zephyr
