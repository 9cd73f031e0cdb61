#include "site/site_membership.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "site/node_impairment.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

constexpr uint32_t protocol_version = 1;
/// An unchanged report is repeated to every node, at a rate that does not grow with the site.
constexpr Duration min_broadcast_interval = 3s;
constexpr Duration broadcast_interval_per_node = 400ms;
/// Longer than most stalls of a host's network.
constexpr Duration peak_node_count_lifetime = 2s;
/// Channels return one by one, and that of the advertiser may be the last.
constexpr Duration majority_confirmation_delay = 200ms;

bool has_structural_difference(const NodeReport& first, const NodeReport& second) {
  return has_structural_difference(first.status, second.status) ||
         is_lagging(first.health) != is_lagging(second.health) ||
         first.is_omitted != second.is_omitted || first.has_gateway != second.has_gateway ||
         !std::ranges::equal(first.links, second.links, [](const auto& left, const auto& right) {
           return left.first == right.first && left.second.is_up == right.second.is_up;
         });
}

/// The tolerances keep an idle node quiet.
bool is_similar_sample(const LinkSample& first, const LinkSample& second) {
  constexpr double load_tolerance_bps = 200e3;
  constexpr double loss_tolerance = 0.01;
  constexpr Duration delay_tolerance = 2ms;
  return !first.is_queued && !second.is_queued &&
         std::abs(first.load_bps - second.load_bps) <= load_tolerance_bps &&
         std::abs(first.delivered_bps - second.delivered_bps) <= load_tolerance_bps &&
         std::abs(first.loss_ratio - second.loss_ratio) <= loss_tolerance &&
         std::chrono::abs(first.delay - second.delay) <= delay_tolerance;
}

bool is_similar_report(const NodeReport& first, const NodeReport& second) {
  return first.status == second.status && first.priority_histogram == second.priority_histogram &&
         first.link_histograms == second.link_histograms &&
         first.health.lag_percent == second.health.lag_percent &&
         first.advertiser_loss_percent == second.advertiser_loss_percent &&
         std::ranges::equal(first.links | std::views::values, second.links | std::views::values,
                            is_similar_sample);
}

/// Every node divides a link's capacity by the nodes' demands, so all must hear of a change that
/// is large in relation to an equal share.
bool has_similar_demands(const NodeReport& first, const NodeReport& second, size_t node_count) {
  constexpr double tolerance_ratio = 0.15;
  return std::ranges::equal(
      first.links | std::views::values, second.links | std::views::values,
      [&](const LinkSample& left, const LinkSample& right) {
        return std::abs(left.demand_ratio - right.demand_ratio) * node_count <= tolerance_ratio;
      });
}

/// Every node selects the gateways by their delays.
bool has_similar_delays(const NodeReport& first, const NodeReport& second) {
  return std::ranges::equal(first.links | std::views::values, second.links | std::views::values,
                            [](const LinkSample& left, const LinkSample& right) {
                              return std::chrono::abs(left.delay - right.delay) <=
                                     max_gateway_excess_delay / 2;
                            });
}

/// The same for their losses.
bool has_similar_losses(const NodeReport& first, const NodeReport& second) {
  return std::ranges::equal(first.links | std::views::values, second.links | std::views::values,
                            [](const LinkSample& left, const LinkSample& right) {
                              return std::abs(left.loss_ratio - right.loss_ratio) <=
                                     max_tolerated_loss_ratio / 2;
                            });
}

/// Returns true if the report is new or differs structurally from the stored one.
bool store_report(std::map<NodeIndex, NodeReport>& reports, NodeIndex node, NodeReport report) {
  const auto [entry, is_new] = reports.try_emplace(node);
  const bool is_changed = is_new || has_structural_difference(entry->second, report);
  entry->second = std::move(report);
  return is_changed;
}

}  // namespace

SiteMembership::SiteMembership(NodeId local_node, MessageSender& sender)
    : local_node_(local_node), sender_(sender) {}

void SiteMembership::publish_report(NodeReport report, NodeIndex advertiser, TimePoint now) {
  const bool is_changed = store_report(reports_, local_node_.index, std::move(report));
  update_majority(now);
  const NodeReport& local_report = reports_.at(local_node_.index);
  const bool is_broadcast = is_changed || now >= next_broadcast_ ||
                            !has_similar_delays(broadcast_report_, local_report) ||
                            !has_similar_losses(broadcast_report_, local_report) ||
                            !has_similar_demands(broadcast_report_, local_report, reports_.size());
  if (is_broadcast) {
    next_broadcast_ =
        now + std::max(min_broadcast_interval, std::ssize(peers_) * broadcast_interval_per_node);
    broadcast_report_ = local_report;
  }
  const bool has_new_advertiser = std::exchange(advertiser_, advertiser) != advertiser;
  if (!is_broadcast && !has_new_advertiser && is_similar_report(published_report_, local_report)) {
    return;
  }
  published_report_ = local_report;
  const auto successor =
      std::ranges::find_if(reports_, [&](const auto& entry) { return entry.first != advertiser; });
  for (const auto& [node, peer] : peers_) {
    const bool is_successor = successor != reports_.end() && successor->first == node;
    if (peer.is_channel_up && (is_broadcast || node == advertiser || is_successor)) {
      send_report(node, now);
    }
  }
}

void SiteMembership::withdraw_report() {
  reports_.erase(local_node_.index);
}

bool SiteMembership::handle_channel_state(NodeIndex node, bool is_up, TimePoint now) {
  Peer& peer = peers_[node];
  if (std::exchange(peer.is_channel_up, is_up) == is_up) {
    return false;
  }
  if (!is_up) {
    return reports_.erase(node) > 0;
  }
  std::optional<NodeReport> report = std::exchange(peer.early_report, std::nullopt);
  const bool is_changed = report && store_report(reports_, node, std::move(*report));
  send_report(node, now);
  return is_changed;
}

bool SiteMembership::handle_message(NodeIndex source, ByteSpan payload, TimePoint now) {
  const auto message = parse_message<proto::site::NodeReport>(payload);
  std::optional<NodeReport> report =
      message && message->version() == protocol_version ? from_proto(*message) : std::nullopt;
  if (!report || source == local_node_.index) {
    ++invalid_message_count_;
    return false;
  }
  Peer& peer = peers_[source];
  if (peer.boot_id == report->status.boot_id && message->sequence() <= peer.sequence) {
    return false;
  }
  peer.boot_id = report->status.boot_id;
  peer.sequence = message->sequence();
  if (!peer.is_channel_up) {
    peer.early_report = std::move(report);
    return false;
  }
  const bool is_changed = store_report(reports_, source, std::move(*report));
  if (message->requests_reply()) {
    send_report(source, now);
  }
  return is_changed;
}

std::optional<NodeIndex> SiteMembership::select_advertiser(std::optional<BootId> incumbent,
                                                           const NodeSet& bypassed_nodes) const {
  for (const auto& [node, report] : reports_) {
    if (report.status.boot_id == incumbent &&
        (!bypassed_nodes[node] || node == local_node_.index)) {
      return node;
    }
  }
  const auto best = std::ranges::min_element(reports_, {}, [&](const auto& entry) {
    return std::pair(entry.second.is_omitted, bypassed_nodes[entry.first]);
  });
  return best == reports_.end() ? std::nullopt : std::optional(best->first);
}

GatewayMap SiteMembership::collect_gateways() const {
  std::map<SiteId, Duration> min_delays;
  for (const auto& [node, report] : reports_) {
    for (const auto& [neighbor, sample] : report.links) {
      if (sample.is_up) {
        Duration& min_delay = min_delays.try_emplace(neighbor, sample.delay).first->second;
        min_delay = std::min(min_delay, sample.delay);
      }
    }
  }
  GatewayMap gateways;
  std::map<SiteId, double> min_loss_ratios;
  for (const auto& [node, report] : reports_) {
    for (const auto& [neighbor, sample] : report.links) {
      gateways[neighbor][node] =
          sample.is_up && sample.delay <= min_delays.at(neighbor) + max_gateway_excess_delay;
      if (gateways[neighbor][node]) {
        double& min_loss_ratio =
            min_loss_ratios.try_emplace(neighbor, sample.loss_ratio).first->second;
        min_loss_ratio = std::min(min_loss_ratio, sample.loss_ratio);
      }
    }
  }
  for (const auto& [node, report] : reports_) {
    for (const auto& [neighbor, sample] : report.links) {
      if (gateways[neighbor][node] &&
          has_excess_loss(sample.loss_ratio, min_loss_ratios.at(neighbor))) {
        gateways[neighbor].reset(node);
      }
    }
  }
  return gateways;
}

size_t SiteMembership::count_responsive_nodes() const {
  return std::ranges::count_if(reports_ | std::views::keys,
                               [&](NodeIndex node) { return !suspect_nodes_[node]; });
}

void SiteMembership::update_majority(TimePoint now) {
  if (reports_.size() >= peak_node_count_ || now >= peak_expiry_time_) {
    peak_node_count_ = reports_.size();
    peak_expiry_time_ = now + peak_node_count_lifetime;
    return;
  }
  if (2 * count_responsive_nodes() < peak_node_count_) {
    minority_start_time_ = find_majority_loss_time(now).value_or(now);
    minority_end_time_ = now + majority_confirmation_delay;
  }
}

void SiteMembership::send_report(NodeIndex destination, TimePoint now) {
  const auto local_report = reports_.find(local_node_.index);
  if (local_report == reports_.end()) {
    return;
  }
  proto::site::NodeReport message;
  to_proto(local_report->second, &message);
  message.set_version(protocol_version);
  message.set_sequence(++sequence_);
  message.set_requests_reply(!reports_.contains(destination));
  sender_.send_message({local_node_.site, destination}, Service::site, serialize_message(message),
                       {}, now);
}

}  // namespace zephyr
