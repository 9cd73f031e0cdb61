#include "routing/path_assessment.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace zephyr {
namespace {

/// The longest path after which a frame still reaches a phone within its deadline.
constexpr Duration max_timely_path_delay = 350ms;
/// A delayed node returns this far below that limit.
constexpr Duration return_margin = 25ms;
/// Full links and busy hosts add up to this much to a round trip.
constexpr Duration max_tolerated_impairment = 100ms;
/// No frame passes a link with this impairment in time.
constexpr Duration max_impairment = 1s;

/// Parity repairs a loss up to the first ratio without a round trip, and none from the second. The
/// transition is gradual, so that the noise of an estimate decides nothing.
constexpr double max_parity_loss_ratio = 0.45;
constexpr double unprotected_loss_ratio = 0.6;
/// The estimate of a thin channel's loss varies by more than `return_margin` covers. A delayed node
/// therefore adds the first value to it, and returns the second time after it was last too high.
constexpr double loss_return_margin = 0.08;
constexpr Duration loss_hold_time = 3s;
/// A datagram counts as repaired when all its transmissions are lost with this probability.
constexpr double residual_loss_ratio = 1e-3;
/// Beyond a round trip, until a sender notices a loss.
constexpr Duration loss_detection_time = 10ms;

/// An impairment is distinct from another one that is under its share by this factor.
constexpr int distinct_impairment_factor = 3;
/// A smaller impairment of one link can be measurement noise.
constexpr Duration min_evident_impairment = 30ms;
/// The nearest sites beyond the impairment that are considered as alternatives.
constexpr size_t max_alternative_count = 4;

/// The growth of an impairment is measured over the first time, which is below the confirmation
/// period so that a step is no trend, and extrapolated over the second, which a move takes.
constexpr Duration trend_window = 150ms;
constexpr Duration trend_horizon = 750ms;

/// Once its clients have left, a site returns when its links can carry this share of their load.
constexpr double returning_load_share = 0.5;

/// The time that a fault adds to a frame's path.
struct Impairment {
  Duration time{};
  /// Of the largest part of `time`.
  NodeFault cause = NodeFault::link_queue;
  /// The part of `time` that is in the opposite direction, and so delays no frame.
  Duration reverse_time{};

  [[nodiscard]] Duration get_frame_delay() const { return time - reverse_time; }
  Impairment operator+(const Impairment& other) const {
    return {time + other.time, other.time > time ? other.cause : cause,
            reverse_time + other.reverse_time};
  }
};

/// By `GraphEdge::index`.
using EdgeImpairments = std::vector<Impairment>;

Impairment estimate_repair_time(double loss_ratio, Duration round_trip) {
  if (loss_ratio <= max_parity_loss_ratio) {
    return {};
  }
  const double unprotected_share = std::min(
      (loss_ratio - max_parity_loss_ratio) / (unprotected_loss_ratio - max_parity_loss_ratio), 1.0);
  const double retransmission_count =
      unprotected_share *
      (std::log(residual_loss_ratio) / std::log(std::min(loss_ratio, 0.99)) - 1);
  return {
      std::min(from_seconds(retransmission_count * to_seconds(round_trip + loss_detection_time)),
               max_impairment),
      NodeFault::link_loss};
}

/// A link at its configured capacity is only busy, and shedding handles that.
Impairment estimate_overflow(const GraphEdge& edge, double demand_bps) {
  const bool overflows = edge.has_lost_capacity() &&
                         (demand_bps > edge.state.capacity_bps || edge.state.shed_level > 0);
  return {overflows ? max_impairment : 0us, NodeFault::link_capacity};
}

Impairment estimate_impairment(const GraphEdge& edge) {
  return Impairment{edge.get_queue_delay()} +
         estimate_repair_time(edge.state.loss_ratio, 2 * edge.min_delay) +
         estimate_overflow(edge, edge.state.load_bps);
}

/// The fastest paths between one site and all others. A path has the impairments of both its
/// directions.
class SitePaths {
 public:
  struct Path {
    SiteId site{};
    /// The site before it.
    SiteId parent{};
    Duration base_delay{};
    Impairment impairment;
  };

  SitePaths(const NetworkGraph& graph, const EdgeImpairments& impairments, SiteId source) {
    const auto get_impairment = [&](const GraphEdge& edge) {
      const Impairment& forward = impairments[edge.index];
      const Impairment& backward = impairments[graph.find_edge(edge.to, edge.from)->index];
      Impairment sum = forward + backward;
      sum.reverse_time += std::min(forward.time, backward.time);
      return sum;
    };
    const ShortestPaths search = graph.compute_shortest_paths(
        source, [&](const GraphEdge& edge) { return edge.min_delay + get_impairment(edge).time; });
    for (const SiteId site : search.get_reachable_sites() - SiteSet{source}) {
      Path& path = paths_.emplace_back(site, search.get_vertex(site).parent);
      for (SiteId hop = site; hop != source; hop = search.get_vertex(hop).parent) {
        const GraphEdge& edge = *graph.find_edge(search.get_vertex(hop).parent, hop);
        path.base_delay += edge.min_delay;
        path.impairment = path.impairment + get_impairment(edge);
      }
    }
    std::ranges::sort(paths_, {}, [](const Path& path) { return path.impairment.time; });
  }

  /// What over half of the paths have. A fault elsewhere impairs fewer.
  [[nodiscard]] Impairment get_shared_impairment() const {
    return paths_.empty() ? Impairment{} : paths_[(paths_.size() - 1) / 2].impairment;
  }

  /// Requires a path.
  [[nodiscard]] Duration get_max_base_delay() const {
    return std::ranges::max(paths_, {}, &Path::base_delay).base_delay;
  }

  /// The shortest paths that cross the shared impairment.
  [[nodiscard]] std::vector<Path> list_alternatives() const {
    std::vector<Path> paths;
    std::ranges::copy_if(paths_, std::back_inserter(paths), [&](const Path& path) {
      return 2 * path.impairment.time >= get_shared_impairment().time;
    });
    std::ranges::stable_sort(paths, {}, &Path::base_delay);
    paths.resize(std::min(paths.size(), max_alternative_count));
    return paths;
  }

 private:
  std::vector<Path> paths_;
};

/// Returns the queue of `channel` if it is in one direction only, unlike a queue that all links of
/// the network have got since their last advertisements. While a queue grows, the first samples
/// show only its incoming part, so this takes the smoothed delays.
Duration find_one_way_queue_delay(const ChannelReport& channel, Duration base_round_trip) {
  const auto [shorter, longer] =
      std::minmax({channel.delay - base_round_trip / 2,
                   channel.round_trip - channel.delay - base_round_trip / 2});
  return longer > std::max(distinct_impairment_factor * shorter, max_tolerated_impairment) ? longer
                                                                                           : 0us;
}

/// Divides `queue_delay`, which is of a round trip, as the smoothed delays of `channel` are.
Duration estimate_shorter_queue_delay(const ChannelReport& channel, Duration queue_delay) {
  const double outgoing_share =
      std::clamp(to_seconds(channel.delay - channel.base_round_trip / 2) /
                     to_seconds(std::max(channel.round_trip - channel.base_round_trip, 1us)),
                 0.0, 1.0);
  return from_seconds(std::min(outgoing_share, 1 - outgoing_share) * to_seconds(queue_delay));
}

}  // namespace

std::optional<LinkFault> PathAssessor::assess_paths(const Observations& observations,
                                                    TimePoint now) {
  const std::optional<LinkFault> fault = find_fault(observations, now);
  if (fault && fault->cause == NodeFault::link_loss) {
    loss_hold_end_ = now + loss_hold_time;
  }
  return !fault && observations.is_delayed && now < loss_hold_end_ ? LinkFault{NodeFault::link_loss}
                                                                   : fault;
}

std::optional<LinkFault> PathAssessor::find_fault(const Observations& observations, TimePoint now) {
  const SiteId local_site = graph_.get_local_site();
  if (!observations.is_delayed) {
    peak_loads_bps_ = {};
  }
  const auto is_impaired = [](const LocalLink& link) {
    return link.channel.queue_delay > min_evident_impairment ||
           std::max(link.channel.loss_ratio, link.channel.incoming_loss_ratio) >
               max_parity_loss_ratio;
  };
  if (!observations.is_delayed && !graph_.has_impaired_link() &&
      observations.host_loss_ratio <= max_parity_loss_ratio &&
      std::ranges::none_of(observations.links, is_impaired)) {
    impairment_samples_.assign(1, {now, 0us});
    return std::nullopt;
  }

  EdgeImpairments impairments;
  std::array<double, 2> loads_bps{};
  for (const GraphEdge& edge : graph_.get_edges()) {
    impairments.push_back(estimate_impairment(edge));
    loads_bps[0] += edge.is_usable && edge.from == local_site ? edge.state.load_bps : 0;
    loads_bps[1] += edge.is_usable && edge.to == local_site ? edge.state.load_bps : 0;
  }
  for (size_t direction = 0; direction < loads_bps.size(); ++direction) {
    peak_loads_bps_[direction] = std::max(peak_loads_bps_[direction], loads_bps[direction]);
    loads_bps[direction] =
        std::max(loads_bps[direction], returning_load_share * peak_loads_bps_[direction]);
  }
  // The node's own measurements are newer than the advertisements, which pass the fault too.
  const Impairment host_impairment = estimate_repair_time(observations.host_loss_ratio, 0us);
  // A frame passes a host's queue in both directions: from the backbone, and to its client.
  const bool may_queue_in_host =
      observations.has_host_queue || (observations.is_only_node && observations.links.size() > 1);
  std::map<SiteId, Duration> unshared_impairments;
  for (const auto& [neighbor, channel] : observations.links) {
    const GraphEdge* const outgoing_edge = graph_.find_edge(local_site, neighbor);
    if (outgoing_edge == nullptr) {
      continue;
    }
    const GraphEdge& incoming_edge = *graph_.find_edge(neighbor, local_site);
    // A channel takes a queue for a new route after 5 to 10 minutes, but no route is that long.
    const Duration base_round_trip =
        observations.is_delayed && channel.base_round_trip > 2 * max_timely_path_delay
            ? 0us
            : channel.base_round_trip;
    const Duration queue_delay =
        std::max(channel.queue_delay + channel.base_round_trip - base_round_trip, 0us);
    const double loss_margin = observations.is_delayed ? loss_return_margin : 0;
    const Impairment loss_impairment =
        host_impairment + estimate_repair_time(channel.loss_ratio + loss_margin, base_round_trip) +
        estimate_repair_time(channel.incoming_loss_ratio + loss_margin, base_round_trip) +
        estimate_overflow(*outgoing_edge, loads_bps[0]) +
        estimate_overflow(incoming_edge, loads_bps[1]);
    const Duration reverse_queue_delay =
        may_queue_in_host ? 0us : estimate_shorter_queue_delay(channel, queue_delay);
    impairments[outgoing_edge->index] =
        Impairment{queue_delay, NodeFault::link_queue, reverse_queue_delay} + loss_impairment;
    impairments[incoming_edge.index] = {};
    // A network that all sites share loses datagrams only behind a long queue.
    unshared_impairments[neighbor] =
        std::max(find_one_way_queue_delay(channel, base_round_trip),
                 queue_delay <= max_tolerated_impairment ? loss_impairment.time : 0us);
  }

  const SitePaths paths(graph_, impairments, local_site);
  const Impairment impairment = paths.get_shared_impairment();
  const Duration frame_delay = impairment.get_frame_delay();
  const Duration predicted_delay = frame_delay + predict_growth(frame_delay, now);
  if (impairment.time <= max_tolerated_impairment ||
      paths.get_max_base_delay() + predicted_delay <=
          max_timely_path_delay - (observations.is_delayed ? return_margin : 0us)) {
    return std::nullopt;
  }
  std::optional<LinkFault> fault;
  for (const SitePaths::Path& path : paths.list_alternatives()) {
    const Duration threshold =
        distinct_impairment_factor *
        SitePaths(graph_, impairments, path.site).get_shared_impairment().time;
    if (impairment.time <= threshold) {
      continue;
    }
    // One advertisement of the alternative shows the fault toward this site, and its other links.
    Duration evidence = estimate_impairment(*graph_.find_edge(path.site, path.parent)).time;
    // Nothing else tells the queue of this host from that of a network which all hosts share.
    if (!observations.has_host_queue) {
      fault = {impairment.cause};
      evidence = std::max(evidence, unshared_impairments[path.site]);
    }
    if (evidence > std::max(threshold, min_evident_impairment)) {
      return LinkFault{impairment.cause, /*is_local=*/true};
    }
  }
  return fault;
}

Duration PathAssessor::predict_growth(Duration impairment, TimePoint now) {
  impairment_samples_.emplace_back(now, impairment);
  while (impairment_samples_.size() > 1 && impairment_samples_[1].first <= now - trend_window) {
    impairment_samples_.pop_front();
  }
  const Duration growth = impairment - impairment_samples_.front().second;
  return std::clamp(growth * (trend_horizon / trend_window), 0us, impairment);
}

}  // namespace zephyr
