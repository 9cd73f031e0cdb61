#include "forwarding/path_encoder.h"

#include <algorithm>
#include <numeric>

#include "routing/path_split.h"
#include "routing/tree_builder.h"

namespace zephyr {
namespace {

constexpr Duration parity_interval = 4ms;
/// Coding adds load to a link only up to this utilization, which leaves room for keyframes and
/// retransmissions, and keeps placement from moving streams because of it.
constexpr double max_utilization = 0.7;
/// The allocation holds for mean rates. Within one update, a flow may exceed it by this share of a
/// path's capacity.
constexpr double max_excess_utilization = 0.05;
/// The advertised load lags by up to three updates, so each takes this share of the spare capacity.
constexpr double spare_capacity_gain = 1.0 / 3;

bool contains_link(const SitePath& path, DirectedLink link) {
  return !std::ranges::search(path, std::array{link.from, link.to}).empty();
}

/// The route along `path`, without its first site, and then along `tail`, whose root is the last.
/// Empty if that exceeds the limits of a route.
RouteTree join_route(const SitePath& path, RouteSpan tail) {
  RouteTree route;
  for (size_t index = 1; index + 1 < path.size(); ++index) {
    route.push_back({.site = path[index], .depth = static_cast<uint8_t>(index - 1)});
  }
  const size_t root_depth = route.size();
  for (RouteEntry entry : tail) {
    const size_t depth = root_depth + entry.depth - tail.front().depth;
    if (depth > max_route_depth || route.size() == UINT8_MAX) {
      return {};
    }
    entry.depth = static_cast<uint8_t>(depth);
    route.push_back(entry);
  }
  return route;
}

/// The destinations of `request` that are not beyond its decoder.
SiteSet collect_other_destinations(const CodingRequest& request) {
  return collect_destinations(request.subtree) -
         collect_destinations(get_subtree(request.subtree, request.segment.decoder_index));
}

}  // namespace

void PathEncoder::handle_packet(const CodingRequest& request, TimePoint now) {
  const Packet& packet = request.packet;
  Flow& flow = find_or_add_flow(request, now);
  const SiteSet other_destinations = collect_other_destinations(request);
  ++flow.packet_count;
  flow.time_left_sum += packet.deadline - request.segment.lead_time - now;
  flow.offered_bytes += packet.body.size();
  // Coding frees no link that leads to other destinations as well.
  if (other_destinations.empty()) {
    flow.routed_bytes[request.segment.bursty_link] += packet.body.size();
  }
  if (!try_send_source(request, flow, now)) {
    uncoded_bytes_ += packet.body.size();
    forwarder_.forward_subtree(request.subtree, {}, packet, now);
  } else if (!other_destinations.empty()) {
    forwarder_.code_or_forward_subtree(prune_route(request.subtree, other_destinations), packet,
                                       context_.local_node.site, now);
  }
}

PathEncoder::Flow& PathEncoder::find_or_add_flow(const CodingRequest& request, TimePoint now) {
  const auto [entry, is_new] = flows_.try_emplace(request.decoder, mix_bits(seed_), now);
  Flow& flow = entry->second;
  if (is_new) {
    ++seed_;
    next_wakeup_ = std::min(next_wakeup_, now + parity_interval);
    // Until its rate is measured, the flow may be all the load of its bursty link.
    const DirectedLink link = request.segment.bursty_link;
    const GraphEdge* const edge = context_.routes->get_graph().find_edge(link.from, link.to);
    flow.offered_bps = std::max(edge != nullptr ? edge->state.load_bps : 0.0, 1.0);
    flow.time_left = request.packet.deadline - request.segment.lead_time - now;
    update_allocation(request.decoder.site, flow, now);
  }
  return flow;
}

bool PathEncoder::try_send_source(const CodingRequest& request, Flow& flow, TimePoint now) {
  const Packet& packet = request.packet;
  // By stream, so that the same streams stay coded while the capacity lasts.
  if (to_unit_interval(mix_bits(~packet.prefix.flow_id)) >= flow.allocation.coded_share) {
    return false;
  }
  const auto is_own_route = [&](size_t index) {
    return contains_link(flow.paths[index].sites, request.segment.bursty_link);
  };
  for (size_t index = 0; index < flow.paths.size(); ++index) {
    if (flow.available_bytes[index] < 0 && !is_own_route(index)) {
      return false;
    }
  }
  const TimePoint due_time = packet.deadline - request.segment.lead_time;
  const TimePoint end_time = due_time - flow.paths.back().delay;
  if (end_time < now + 2 * parity_interval) {
    return false;
  }
  const RouteSpan tail = get_subtree(request.subtree, request.segment.decoder_index);
  const uint32_t deadline_stamp = to_deadline_stamp(packet.deadline);
  build_source_head(deadline_stamp, tail, head_);
  const InterleavedEncoder::Source source = flow.encoder.add_source(
      head_, packet.body.get_span(), packet.deadline, end_time, flow.allocation, now);
  const RouteTree route = join_route(flow.paths[source.path_index].sites, tail);
  if (route.empty()) {
    return false;
  }
  const CodeTag tag{request.decoder, source.code_id, source.sequence, deadline_stamp};
  source_bytes_ += packet.body.size();
  flow.available_bytes[source.path_index] -= packet.body.size();
  for (size_t index = 0; index < flow.paths.size(); ++index) {
    flow.available_bytes[index] += is_own_route(index) ? packet.body.size() : 0;
  }
  forwarder_.forward_subtree(route, {}, packet, now, &tag);
  return true;
}

void PathEncoder::send_parity(NodeId decoder, const CodePath& path,
                              const InterleavedEncoder::Parity& parity, TimePoint now) {
  const RouteEntry destination{.site = decoder.site, .is_destination = true};
  const RouteTree route = join_route(path.sites, {&destination, 1});
  if (route.empty()) {
    return;
  }
  Packet packet{.deadline = parity.deadline,
                .prefix = {.type = BodyType::parity,
                           .source = context_.local_node,
                           .flow_id = parity.code_id,
                           .destination = decoder}};
  packet.body = build_parity_body(packet.prefix, parity.window, to_deadline_stamp(parity.deadline),
                                  parity.symbol);
  parity_bytes_ += packet.body.size();
  forwarder_.forward_subtree(route, {}, packet, now);
}

void PathEncoder::advance_time(TimePoint now) {
  if (now < next_wakeup_) {
    return;
  }
  for (auto entry = flows_.begin(); entry != flows_.end();) {
    auto& [decoder, flow] = *entry;
    if (const Duration elapsed = now - flow.update_time;
        elapsed >= PathCodePlanner::update_interval) {
      if (flow.packet_count == 0 && flow.encoder.is_empty()) {
        entry = flows_.erase(entry);
        continue;
      }
      if (flow.packet_count > 0) {
        flow.offered_bps = std::midpoint(
            flow.offered_bps, 8 * static_cast<double>(flow.offered_bytes) / to_seconds(elapsed));
        flow.time_left = flow.time_left_sum / flow.packet_count;
      }
      update_allocation(decoder.site, flow, now);
      flow.update_time = now;
      flow.packet_count = flow.offered_bytes = 0;
      flow.time_left_sum = {};
      flow.routed_bytes.clear();
    } else if (flow.routes_version != context_.routes->get_version()) {
      update_allocation(decoder.site, flow, now);
    }
    flow.encoder.emit_parity(flow.allocation, now, [&](const InterleavedEncoder::Parity& parity) {
      flow.available_bytes[parity.path_index] -= parity.symbol.size();
      send_parity(decoder, flow.paths[parity.path_index], parity, now);
    });
    ++entry;
  }
  next_wakeup_ = flows_.empty() ? never : now + parity_interval;
}

void PathEncoder::update_allocation(SiteId decoder, Flow& flow, TimePoint now) {
  const std::span<const CodePath> paths =
      context_.code_planner.find_paths(decoder, flow.time_left, now);
  const PerPath<PathCapacity> capacities = compute_capacities(paths, flow);
  flow.available_bytes.clear();
  for (const PathCapacity& capacity : capacities) {
    flow.available_bytes.push_back(
        (std::max(capacity.max_added_bps, 0.0) + max_excess_utilization * capacity.capacity_bps) /
        8 * to_seconds(PathCodePlanner::update_interval));
  }
  flow.allocation =
      allocate_paths(paths, capacities, flow.offered_bps,
                     {flow.time_left, context_.config.forwarding.path_code_residual_loss});
  flow.paths.assign(paths.begin(), paths.end());
  flow.routes_version = context_.routes->get_version();
}

PerPath<PathCapacity> PathEncoder::compute_capacities(std::span<const CodePath> paths,
                                                      const Flow& flow) const {
  const NetworkGraph& graph = context_.routes->get_graph();
  std::map<const GraphEdge*, int> path_counts;
  for (const CodePath& path : paths) {
    for (size_t index = 1; index < path.sites.size(); ++index) {
      ++path_counts[graph.find_edge(path.sites[index - 1], path.sites[index])];
    }
  }
  // The encoders that use these bursty links divide the spare capacity by their rates.
  double bursty_load_bps = 0;
  for (const auto& [edge, path_count] : path_counts) {
    bursty_load_bps += edge->state.burst_duration > 0ms ? edge->state.load_bps : 0;
  }
  const double own_share = flow.offered_bps / std::max(bursty_load_bps, flow.offered_bps);

  PerPath<PathCapacity> capacities;
  for (const CodePath& path : paths) {
    PathCapacity& capacity = capacities.emplace_back(PathCapacity{.capacity_bps = HUGE_VAL});
    double spare_bps = HUGE_VAL;
    for (const auto& [edge, path_count] : path_counts) {
      if (contains_link(path.sites, {edge->from, edge->to})) {
        capacity.capacity_bps = std::min<double>(capacity.capacity_bps, edge->state.capacity_bps);
        spare_bps = std::min(
            spare_bps,
            (max_utilization * edge->state.capacity_bps - edge->state.load_bps) / path_count);
      }
    }
    const auto previous = std::ranges::find(flow.paths, path.sites, &CodePath::sites);
    const double added_bps =
        previous != flow.paths.end() ? flow.allocation.added_bps[previous - flow.paths.begin()] : 0;
    capacity.max_added_bps = added_bps + spare_capacity_gain * own_share * spare_bps;
    for (const auto& [link, bytes] : flow.routed_bytes) {
      capacity.routed_bps +=
          contains_link(path.sites, link) ? flow.offered_bps * bytes / flow.offered_bytes : 0;
    }
  }
  return capacities;
}

void PathEncoder::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("path_code_source_bytes_total", "Media that this node spread over paths.",
                   source_bytes_);
  sink.add_counter("path_code_parity_bytes_total", "The parity that it added.", parity_bytes_);
  sink.add_counter("path_code_uncoded_bytes_total",
                   "Media that kept its bursty route, for lack of capacity or time.",
                   uncoded_bytes_);
}

}  // namespace zephyr
