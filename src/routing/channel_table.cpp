#include "routing/channel_table.h"

#include <algorithm>

#include "base/overload_thresholds.h"
#include "base/site_set.h"

namespace zephyr {
namespace {

/// With a one-way queue, one direction takes over this multiple of the other.
constexpr int one_way_delay_factor = 3;
/// A link's advertised base delay absorbs a queue after 5 s, and not that of all links at once.
constexpr Duration max_comparable_queue_age = 3s;
/// Repair cannot deliver frames in time over a link that loses more.
constexpr float max_repairable_loss_ratio = 0.6F;

/// Both directions of a link of `site` are up, take at most `max_delay` and have a repairable loss.
bool has_timely_link(const AdvertisementMap& advertisements, SiteId site, Duration max_delay) {
  const auto is_timely = [&](SiteId from, SiteId to) {
    const AdvertisedLink* link = find_advertised_link(advertisements, from, to);
    return link != nullptr && link->delay <= max_delay &&
           link->loss_ratio <= max_repairable_loss_ratio;
  };
  return advertisements.get_sites().contains(site) &&
         std::ranges::any_of(advertisements.find_advertisement(site)->links, [&](const auto& link) {
           return is_timely(site, link.first) && is_timely(link.first, site);
         });
}

/// The queue of `channel` is not that of every link: it is in one direction only, or the neighbor
/// measures it toward `site` and at the same time not toward another site.
bool is_local_queue(const ChannelReport& channel, Duration age, const Advertisement& neighbor,
                    SiteId site) {
  const Duration reverse_delay = channel.round_trip - channel.delay;
  if (const auto [shorter, longer] = std::minmax(channel.delay, reverse_delay);
      longer > one_way_delay_factor * shorter) {
    return true;
  }
  const auto get_queue = [](const AdvertisedLink& link) { return link.delay - link.base_delay; };
  const auto reverse = neighbor.links.find(site);
  return age < max_comparable_queue_age && reverse != neighbor.links.end() &&
         get_queue(reverse->second) > max_responsive_queue_delay &&
         std::ranges::any_of(neighbor.links | std::views::values, [&](const AdvertisedLink& link) {
           return link.is_up && get_queue(link) <= overload::lag_delay;
         });
}

LinkSample to_sample(const ChannelReport& report, double capacity_bps) {
  return {.is_up = report.is_up,
          .delay = std::max(report.delay, Duration{}),
          .min_round_trip = std::max(report.min_round_trip, Duration{}),
          .jitter = report.jitter,
          .loss_ratio = report.loss_ratio,
          .burst_duration = report.burst_duration,
          .burst_loss_ratio = report.burst_loss_ratio,
          .load_bps = report.load_bps,
          .sent_bps = report.sent_bps,
          .delivered_bps = report.delivered_bps,
          .demand_ratio = report.demand_bps / capacity_bps,
          .is_queued = report.is_queued,
          .queue_delay = report.send_queue_delay};
}

}  // namespace

bool ChannelTable::store_report(NodeId peer, const ChannelReport& report, TimePoint now) {
  const ChannelReport previous = std::exchange(channels_[peer], report);
  report_time_ = now;
  if (report.queue_delay > max_responsive_queue_delay) {
    queue_start_times_.try_emplace(peer, now);
  } else if (previous.queue_delay > max_responsive_queue_delay) {
    queue_start_times_.erase(peer);
  }
  if (previous.is_up != report.is_up && previous.is_suspect && peer.site != local_site_) {
    link_failure_time_ = now;
  }
  if (const Advertisement* advertisement = database_.find_advertisement(peer.site);
      report.session_boot_id != previous.session_boot_id && report.session_boot_id &&
      advertisement != nullptr && advertisement->nodes.contains(peer.index) &&
      !is_session_of_boot(*report.session_boot_id, advertisement->nodes.at(peer.index).boot_id)) {
    outdated_stamps_[peer] = advertisement->stamp;
  }
  return previous.is_up != report.is_up;
}

LinkSample ChannelTable::sample_link(SiteId neighbor, double configured_capacity_bps) const {
  std::vector<LinkSample> samples;
  for (const auto& [peer, channel] : list_channels(neighbor)) {
    samples.emplace_back(to_sample(channel, configured_capacity_bps)).is_up &= is_live(peer);
  }
  return combine_samples(samples);
}

bool ChannelTable::has_failed_channel(SiteId neighbor) const {
  return std::ranges::any_of(list_channels(neighbor), [&](const auto& entry) {
    return !entry.second.is_up && is_live(entry.first);
  });
}

bool ChannelTable::has_unsuspected_channel(SiteId neighbor) const {
  return std::ranges::any_of(list_channels(neighbor), [](const auto& entry) {
    return entry.second.is_up && !entry.second.is_suspect;
  });
}

bool ChannelTable::has_failing_link(TimePoint now) const {
  return now < link_failure_time_ + link_failure_margin ||
         std::ranges::any_of(
             channels_,
             [&](const auto& entry) {
               return entry.first.site != local_site_ && entry.second.is_suspect;
             });
}

LinkObservations ChannelTable::observe_links(Duration max_path_delay) const {
  LinkObservations links;
  bool are_all_channels_queued = true;
  for (const auto& [peer, channel] : channels_) {
    if (peer.site == local_site_ || !channel.is_up) {
      continue;
    }
    links.has_unsuspected_channel |= !channel.is_suspect;
    if (!channel.is_suspect &&
        channel.delay < channel.min_round_trip / 2 + max_responsive_queue_delay) {
      links.responsive_round_trip =
          std::min(links.responsive_round_trip.value_or(Duration::max()), channel.min_round_trip);
    }
    are_all_channels_queued &= channel.queue_delay > max_gateway_excess_delay;
  }
  if (!has_timely_link(database_.get_advertisements(), local_site_, max_path_delay)) {
    links.fault = find_link_fault(max_path_delay);
  } else if (are_all_channels_queued && is_only_node()) {
    // Each frame passes the host's queue twice, and no other node of the site shows whose it is.
    links.fault = find_link_fault(max_path_delay);
    if (links.fault) {
      links.fault->is_distinct = links.fault->is_local;
    }
  }
  return links;
}

std::optional<LinkFault> ChannelTable::find_link_fault(Duration max_path_delay) const {
  const AdvertisementMap& advertisements = database_.get_advertisements();
  std::optional<LinkFault> fault;
  SiteSet local_fault_sites;
  for (const auto& [peer, channel] : channels_) {
    if (peer.site == local_site_ || !channel.is_up ||
        !has_timely_link(advertisements, peer.site, max_path_delay)) {
      continue;
    }
    const AdvertisedLink* const incoming =
        find_advertised_link(advertisements, peer.site, local_site_);
    const auto [min_loss_ratio, max_loss_ratio] =
        std::minmax<double>({channel.loss_ratio, incoming != nullptr ? incoming->loss_ratio : 0});
    bool is_local = false;
    if (max_loss_ratio > max_repairable_loss_ratio) {
      fault = {.cause = NodeFault::link_loss, .is_distinct = true};
      // In a larger site the advertised loss may be that of another node.
      is_local = is_only_node() && has_excess_loss(max_loss_ratio, min_loss_ratio);
    } else if (channel.queue_delay > max_responsive_queue_delay) {
      fault = {.cause = NodeFault::link_queue, .is_distinct = true};
      is_local = is_local_queue(channel, report_time_ - queue_start_times_.at(peer),
                                *advertisements.find_advertisement(peer.site), local_site_);
    } else if (!fault) {
      // A queue becomes part of a channel's base delay after some minutes.
      fault = {.cause = NodeFault::link_queue};
    }
    if (is_local) {
      local_fault_sites.insert(peer.site);
    }
  }
  // The fault of a single link may be the neighbor's.
  if (local_fault_sites.size() > 1) {
    fault->is_local = true;
  }
  return fault;
}

bool ChannelTable::is_only_node() const {
  const Advertisement* const advertisement = database_.find_advertisement(local_site_);
  return advertisement != nullptr && advertisement->nodes.size() == 1;
}

InSitePath ChannelTable::observe_site_path(NodeIndex node) const {
  const auto entry = channels_.find({local_site_, node});
  if (entry == channels_.end()) {
    return {};
  }
  const ChannelReport& channel = entry->second;
  const double loss_ratio =
      channel.loss_ratio > in_site_lossy_ratio ? std::min(channel.loss_ratio, 1.0) : 0;
  return {.loss_percent = static_cast<uint8_t>(100 * loss_ratio),
          .queue_delay = channel.queue_delay,
          .round_trip = channel.round_trip};
}

bool ChannelTable::is_live(NodeId peer) const {
  // While the link is down, an advertisement from before the peer's restart does not count.
  const auto stamp = outdated_stamps_.find(peer);
  return database_.is_listed(peer) &&
         (stamp == outdated_stamps_.end() ||
          database_.find_advertisement(peer.site)->stamp != stamp->second ||
          find_advertised_link(database_.get_advertisements(), local_site_, peer.site) != nullptr);
}

}  // namespace zephyr
