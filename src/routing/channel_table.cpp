#include "routing/channel_table.h"

#include <algorithm>

namespace zephyr {
namespace {

/// A link's advertised loss is a mean over its channels. Below this share of one node's loss, it
/// can be that node's alone.
constexpr double min_site_loss_share = 0.65;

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

LinkObservations ChannelTable::observe_links() const {
  LinkObservations links;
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
  }
  return links;
}

PathAssessor::Observations ChannelTable::observe_paths(bool is_slow) const {
  PathAssessor::Observations observations;
  for (const auto& [peer, channel] : channels_) {
    if (peer.site == local_site_ || !channel.is_up) {
      continue;
    }
    if (observations.links.empty() || observations.links.back().neighbor != peer.site) {
      observations.links.push_back({peer.site, channel});
    }
    // Forwarding bypasses a neighbor with a queue, or with several times another one's loss.
    ChannelReport& best = observations.links.back().channel;
    const ChannelReport previous = best;
    best = channel.queue_delay < best.queue_delay ? channel : best;
    best.loss_ratio = std::min(previous.loss_ratio, channel.loss_ratio);
    best.incoming_loss_ratio = std::min(previous.incoming_loss_ratio, channel.incoming_loss_ratio);
  }
  const Advertisement* const advertisement = database_.find_advertisement(local_site_);
  observations.is_only_node = advertisement == nullptr || advertisement->nodes.size() == 1;
  if (observations.is_only_node) {
    return observations;
  }
  // A loss that the site's other nodes lack only matters if it is inside the site too.
  const auto get_site_loss = [&](SiteId from, SiteId to, double loss_ratio) {
    const AdvertisedLink* link = find_advertised_link(database_.get_advertisements(), from, to);
    return link != nullptr && link->loss_ratio >= min_site_loss_share * loss_ratio
               ? std::min<double>(loss_ratio, link->loss_ratio)
               : 0;
  };
  observations.host_loss_ratio = is_slow && !observations.links.empty() ? 1 : 0;
  for (auto& [neighbor, channel] : observations.links) {
    observations.host_loss_ratio = std::min(
        observations.host_loss_ratio, std::max(channel.loss_ratio, channel.incoming_loss_ratio));
    channel.loss_ratio = get_site_loss(local_site_, neighbor, channel.loss_ratio);
    channel.incoming_loss_ratio = get_site_loss(neighbor, local_site_, channel.incoming_loss_ratio);
  }
  return observations;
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
