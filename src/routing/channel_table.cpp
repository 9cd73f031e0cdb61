#include "routing/channel_table.h"

#include <algorithm>

#include "base/site_set.h"

namespace zephyr {
namespace {

/// With a one-way queue, one direction takes over this multiple of the other.
constexpr int one_way_delay_factor = 3;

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
  const auto has_timely_link = [&](SiteId site) {
    return has_link_within_delay(database_.get_advertisements(), site, max_path_delay);
  };
  const bool is_site_timely = has_timely_link(local_site_);
  LinkObservations links;
  SiteSet one_way_queue_sites;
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
    const Duration reverse_delay = channel.round_trip - channel.delay;
    if (const auto [shorter, longer] = std::minmax(channel.delay, reverse_delay);
        longer > max_path_delay && longer > one_way_delay_factor * shorter) {
      one_way_queue_sites.insert(peer.site);
    }
    if (!is_site_timely && has_timely_link(peer.site)) {
      links.untimely_queue_delay =
          std::max(links.untimely_queue_delay, std::optional(channel.queue_delay));
    }
  }
  links.one_way_queue_count = one_way_queue_sites.size();
  return links;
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
