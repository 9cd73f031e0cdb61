#include "routing/router_network.h"

#include <fmt/core.h>

#include "routing/tree_builder.h"

namespace zephyr {
namespace {

constexpr Duration tick = 10ms;
constexpr int ticks_per_frame = 10;
constexpr Duration failure_detection_delay = 200ms;

}  // namespace

class RouterNetwork::Node final : public MessageSender {
 public:
  struct Message {
    NodeId source;
    Service service{};
    Bytes payload;
  };

  Node(RouterNetwork& network, NodeId node_id) : id(node_id), network_(network) {}

  void send_message(NodeId destination, Service service, Bytes payload,
                    const SendOptions& /*options*/, TimePoint time) override {
    if (network_.drops_messages || !network_.is_connected(id, destination)) {
      return;
    }
    if (destination.site != id.site) {
      network_.inter_site_message_bytes += payload.size();
      time += network_.directions_.at({id.site, destination.site}).delay;
    }
    network_.nodes_.at(destination)->inbox.emplace(time, Message{id, service, std::move(payload)});
  }

  NodeId id;
  std::unique_ptr<Router> router;
  std::multimap<TimePoint, Message> inbox;
  std::map<NodeId, TimePoint> last_contact;
  TimePoint resume_time;

 private:
  RouterNetwork& network_;
};

RouterNetwork::RouterNetwork(const std::vector<int>& node_counts,
                             const std::vector<TestLink>& links, const RouterConfig& config)
    : config_(config) {
  for (size_t site = 0; site < node_counts.size(); ++site) {
    topology.sites.push_back({.id = to_site(site),
                              .name = fmt::format("site{}", site),
                              .nodes = std::vector<NodeSpec>(node_counts[site])});
    for (int index = 0; index < node_counts[site]; ++index) {
      nodes_[to_node(site, index)] = std::make_unique<Node>(*this, to_node(site, index));
    }
  }
  for (const TestLink& link : links) {
    const SiteId first = to_site(link.first);
    const SiteId second = to_site(link.second);
    topology.links.push_back({first, second, link.capacity_mbps});
    directions_[{first, second}] = {.delay = link.delay, .capacity_bps = link.capacity_mbps * 1e6};
    directions_[{second, first}] = directions_[{first, second}];
  }
  for (const auto& [id, node] : nodes_) {
    start_node(id);
  }
  run_for(2s);
}

RouterNetwork::~RouterNetwork() = default;

void RouterNetwork::run_for(Duration duration) {
  for (const TimePoint end = now + duration; now < end; now += tick, ++tick_count_) {
    place_frames();
    for (const auto& [id, node] : nodes_) {
      if (!node->router || now < node->resume_time) {
        continue;
      }
      report_channels(*node);
      while (!node->inbox.empty() && node->inbox.begin()->first <= now) {
        const Node::Message message = std::move(node->inbox.extract(node->inbox.begin()).mapped());
        node->router->handle_message(message.source, message.service, message.payload, now);
      }
      if (node->router->get_next_wakeup() <= now) {
        node->router->advance_time(now);
      }
    }
  }
}

void RouterNetwork::add_streams(int count, NodeId ingest, const SiteSet& destinations,
                                double rate_bps, uint32_t audience) {
  for (int index = 0; index < count; ++index) {
    streams.push_back(
        {ingest, {StreamId{mix_bits(streams.size() + 1)}, destinations, audience}, rate_bps});
  }
}

void RouterNetwork::set_link_failed(int first, int second, bool is_failed) {
  get_direction(first, second).is_failed = is_failed;
  get_direction(second, first).is_failed = is_failed;
}

void RouterNetwork::kill_node(NodeId node) {
  nodes_.at(node)->router.reset();
}

void RouterNetwork::start_node(NodeId id) {
  Node& node = *nodes_.at(id);
  node.inbox.clear();
  node.last_contact.clear();
  const uint64_t seed = mix_bits(++boot_count_);
  node.router = std::make_unique<Router>(config_, topology, id, BootId{seed}, seed, node, now);
}

void RouterNetwork::pause_node(NodeId node, Duration duration) {
  nodes_.at(node)->resume_time = now + duration;
}

Router& RouterNetwork::get_router(NodeId node) {
  return *nodes_.at(node)->router;
}

RouterNetwork::Direction& RouterNetwork::get_direction(int from, int to) {
  return directions_.at({to_site(from), to_site(to)});
}

double RouterNetwork::get_utilization(int from, int to) {
  return get_direction(from, to).load_bps / get_direction(from, to).capacity_bps;
}

double RouterNetwork::get_mean_path_changes() const {
  double total = 0;
  for (const Stream& stream : streams) {
    total += stream.placement.state.path_change_count;
  }
  return total / streams.size();
}

double RouterNetwork::take_peak_utilization() {
  double peak = 0;
  for (auto& [sites, direction] : directions_) {
    peak = std::max(peak, std::exchange(direction.peak_load_bps, 0) / direction.capacity_bps);
  }
  return peak;
}

void RouterNetwork::place_frames() {
  const auto add_load = [&](RouteSpan tree, double load_bps) {
    visit_tree_edges(tree, [&](SiteId parent, size_t index) {
      directions_.at({parent, tree[index].site}).load_bps += load_bps;
      return true;
    });
  };
  for (size_t index = tick_count_ % ticks_per_frame; index < streams.size();
       index += ticks_per_frame) {
    Stream& stream = streams[index];
    const RouteTree previous_tree = stream.placement.tree;
    const auto frame_bytes =
        static_cast<size_t>(stream.rate_bps / 8 * to_seconds(ticks_per_frame * tick));
    if (get_router(stream.ingest).place_frame(stream.placement, stream.demand, frame_bytes, now)) {
      add_load(previous_tree, -stream.rate_bps);
      add_load(stream.placement.tree, stream.rate_bps);
    }
  }
  for (auto& [sites, direction] : directions_) {
    direction.peak_load_bps = std::max(direction.peak_load_bps, direction.load_bps);
  }
}

void RouterNetwork::report_channels(Node& node) {
  const std::span<const NodeId> peers = node.router->get_routes().get_monitored_peers();
  for (const NodeId peer : peers) {
    if (is_connected(node.id, peer) && is_connected(peer, node.id) &&
        now >= nodes_.at(peer)->resume_time) {
      node.last_contact[peer] = now;
    }
    ChannelReport report{.is_up = now - node.last_contact[peer] < failure_detection_delay};
    if (peer.site != node.id.site) {
      Direction& direction = directions_.at({node.id.site, peer.site});
      const double channel_count = std::ranges::count(peers, peer.site, &NodeId::site) *
                                   topology.find_site(node.id.site)->nodes.size();
      report.delay = direction.delay;
      report.min_round_trip = 2 * direction.delay;
      report.loss_ratio = direction.loss_ratio;
      report.load_bps = std::max(direction.load_bps, 0.0) / channel_count;
      constexpr Duration measurement_delay = 50ms;
      direction.pacing_bps[now + 2 * direction.delay + measurement_delay] =
          node.router->find_degraded_capacity_bps(peer.site).value_or(HUGE_VAL);
      direction.pacing_bps.erase(direction.pacing_bps.begin(),
                                 std::prev(direction.pacing_bps.upper_bound(now)));
      const double pacing_bps = direction.pacing_bps.begin()->second;
      const double bottleneck_bps = direction.bottleneck_bps.value_or(HUGE_VAL) / channel_count;
      report.sent_bps = std::min(report.load_bps, pacing_bps / channel_count);
      report.delivered_bps = std::min(report.sent_bps, bottleneck_bps) * (1 - direction.loss_ratio);
      report.is_queued = report.sent_bps > bottleneck_bps;
    }
    modify_channel_report(node.id, peer, report);
    node.router->handle_channel_report(peer, report, now);
  }
}

bool RouterNetwork::is_connected(NodeId from, NodeId to) {
  return nodes_.at(from)->router && nodes_.at(to)->router &&
         (from.site == to.site || !directions_.at({from.site, to.site}).is_failed);
}

std::string format_tree(RouteSpan tree) {
  if (tree.empty()) {
    return "";
  }
  std::string children;
  visit_children(tree, [&](RouteSpan subtree) {
    children += (children.empty() ? "" : " ") + format_tree(subtree);
  });
  return fmt::format("{}{}{}", std::to_underlying(tree[0].site), tree[0].is_destination ? "*" : "",
                     children.empty() ? "" : "(" + children + ")");
}

}  // namespace zephyr
