#pragma once

#include <cmath>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "routing/router.h"

namespace zephyr {

struct TestLink {
  int first = 0;
  int second = 0;
  Duration delay = 10ms;
  double capacity_mbps = 1000;
};

constexpr SiteId to_site(int site) {
  return static_cast<SiteId>(site);
}

constexpr NodeId to_node(int site, int index = 0) {
  return {to_site(site), static_cast<NodeIndex>(index)};
}

/// Routers on a fluid model of the network, in virtual time. Messages take the link's delay,
/// channels notice a failure after 200 ms, and a link's load is the sum of the streams on it.
class RouterNetwork {
 public:
  struct Direction {
    Duration delay{};
    double capacity_bps = 0;
    bool is_failed = false;
    double loss_ratio = 0;
    std::optional<double> bottleneck_bps;
    /// The site's limit of the rate, by the time from which the reports show its effect.
    std::map<TimePoint, double> pacing_bps{{TimePoint::min(), HUGE_VAL}};
    double load_bps = 0;
    double peak_load_bps = 0;
  };

  struct Stream {
    NodeId ingest;
    StreamDemand demand;
    double rate_bps = 0;
    Placement placement;
  };

  /// Site `n` has `node_counts[n]` nodes. Runs until the routers have converged.
  RouterNetwork(const std::vector<int>& node_counts, const std::vector<TestLink>& links,
                const RouterConfig& config = {});
  ~RouterNetwork();

  void run_for(Duration duration);

  /// Adds streams that send 10 frames per second.
  void add_streams(int count, NodeId ingest, const SiteSet& destinations, double rate_bps,
                   uint32_t audience = 1);
  void set_link_failed(int first, int second, bool is_failed);
  void kill_node(NodeId node);
  void start_node(NodeId node);
  void pause_node(NodeId node, Duration duration);

  [[nodiscard]] Router& get_router(NodeId node);
  [[nodiscard]] Direction& get_direction(int from, int to);
  [[nodiscard]] double get_utilization(int from, int to);
  [[nodiscard]] double get_mean_path_changes() const;
  /// The highest utilization of any link since the previous call.
  double take_peak_utilization();

  Topology topology;
  std::vector<Stream> streams;
  TimePoint now{1h};
  /// Payload bytes of the messages between sites.
  uint64_t inter_site_message_bytes = 0;
  bool drops_messages = false;
  /// Changes a node's report of its channel to a peer before its router gets it.
  std::function<void(NodeId node, NodeId peer, ChannelReport& report)> modify_channel_report =
      [](NodeId, NodeId, ChannelReport&) {};

 private:
  class Node;

  void place_frames();
  void report_channels(Node& node);
  [[nodiscard]] bool is_connected(NodeId from, NodeId to);

  RouterConfig config_;
  std::map<NodeId, std::unique_ptr<Node>> nodes_;
  std::map<std::pair<SiteId, SiteId>, Direction> directions_;
  uint64_t boot_count_ = 0;
  uint64_t tick_count_ = 0;
};

/// Returns a tree such as `0(1*(2*) 3*)`, where `*` marks a destination.
std::string format_tree(RouteSpan tree);

}  // namespace zephyr
