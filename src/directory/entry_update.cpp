#include "directory/directory.h"
#include "directory/watch_timing.h"
#include "wire/common_codec.h"

// Derives a directory entry's parent and the media plane's state; entry_report.cpp reports to it.
namespace zephyr {
namespace {

Interest compute_interest(const WatchEntry& entry, SiteId local_site, TimePoint now) {
  Interest interest{.audience = entry.viewer_count};
  if (entry.level == WatchLevel::node && (entry.viewer_count > 0 || now < entry.linger_end)) {
    interest.sites.insert(local_site);
    interest.needs_location = true;
  }
  for (const Watcher& watcher : entry.watchers) {
    constexpr uint32_t max_audience = 1'000'000'000;
    interest.sites |= watcher.interest.sites;
    interest.audience =
        std::min<uint64_t>(uint64_t{interest.audience} + watcher.interest.audience, max_audience);
    interest.needs_location |= watcher.interest.needs_location;
  }
  interest.needs_location &= !entry.has_location && entry.level < WatchLevel::root;
  return interest;
}

template <typename Range>
TimePoint find_earliest_expiry(const Range& items) {
  TimePoint earliest = never;
  for (const auto& item : items) {
    earliest = std::min(earliest, item.expiry);
  }
  return earliest;
}

void sort_unique_nodes(decltype(WatchEntry::receivers)& nodes) {
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
}

}  // namespace

void Directory::update_entry(WatchEntry& entry, TimePoint now) {
  const EntryKey key = get_key(entry);
  const auto expired = std::ranges::remove_if(
      entry.watchers, [now](const Watcher& watcher) { return watcher.expiry <= now; });
  entry.watchers.erase(expired.begin(), expired.end());
  const SiteId local_site = view_.get_local_node().site;
  Interest interest = compute_interest(entry, local_site, now);
  if (entry.level == WatchLevel::node) {
    entry.unwatched_sites.insert(local_site);
  }
  entry.unwatched_sites -= interest.sites;

  TimePoint wakeup = find_earliest_expiry(entry.watchers);
  if (entry.level == WatchLevel::node && entry.viewer_count == 0) {
    wakeup = entry.linger_end;
  } else if (entry.level == WatchLevel::site) {
    wakeup = std::min(wakeup, update_site_media(entry, interest, now));
    if (!entry.grafts.empty() && entry.reported.sites.contains(local_site)) {
      interest.sites.insert(local_site);
    }
  } else if (entry.level == WatchLevel::root) {
    if (entry.lost_session_end <= now) {
      entry.lost_session_end = never;
      if (entry.lost_epoch > entry.record.epoch) {
        merge_record(entry, {entry.lost_epoch, StreamState::ended}, false, now);
      }
    }
    wakeup = std::min(wakeup, entry.lost_session_end);
    update_parent(entry, now);
    if (!entry.parent) {
      entry.reference_requesters.clear();
    }
  } else if (entry.level == WatchLevel::ingest) {
    wakeup = std::min(wakeup, update_ingest(entry, interest, now));
  }
  schedule_.cancel_timer(entry.wakeup, key);

  if (interest.sites.empty() && entry.departed_sites.empty()) {
    if (entry.parent) {
      add_watch(entry.name, entry.level, *entry.parent, next_generation_++, now)
          .set_unwatched_sites(encode_sites(entry.unwatched_sites));
    } else if (entry.former_parent) {
      schedule_unwatch(entry, *entry.former_parent, now);
    }
    if (entry.level == WatchLevel::node) {
      host_.set_receiving(entry.name, false, now);
    }
    entries_.at(std::to_underlying(entry.level)).erase_value(entry.name);
    return;
  }
  entry.wakeup = entry.parent ? std::min(wakeup, report_interest(entry, interest, now)) : wakeup;
  schedule_.add_timer(entry.wakeup, key);
}

TimePoint Directory::update_site_media(WatchEntry& entry, const Interest& interest, TimePoint now) {
  decltype(entry.receivers) receivers;
  for (const Watcher& watcher : entry.watchers) {
    if (watcher.address.level == WatchLevel::node) {
      receivers.push_back(watcher.address.node.index);
    }
  }
  sort_unique_nodes(receivers);
  if (receivers != entry.receivers) {
    entry.receivers = std::exchange(receivers, {});
    for (const WatchEntry* other : list_entries_with_id_of(entry)) {
      std::ranges::copy(other->receivers, std::back_inserter(receivers));
    }
    sort_unique_nodes(receivers);
    host_.set_site_receivers(entry.name.get_id(), receivers);
  }
  if (entry.receivers.empty()) {
    entry.has_location = false;
    entry.record.ingest_node = {};
  }
  std::erase_if(entry.grafts, [&](const SiteExpiry& graft) {
    const bool is_over = graft.expiry <= now || !interest.sites.contains(graft.site);
    if (is_over) {
      host_.remove_graft(entry.name.get_id(), graft.site);
    }
    return is_over;
  });
  return find_earliest_expiry(entry.grafts);
}

TimePoint Directory::update_ingest(WatchEntry& entry, const Interest& interest, TimePoint now) {
  SiteSet fetching_sites;
  for (const NodeId requester : std::exchange(entry.reference_requesters, {})) {
    if (host_.try_send_reference_frames(entry.name.get_id(), requester, now)) {
      fetching_sites.insert(requester.site);
    }
  }
  SiteSet newly_departed =
      entry.reported.sites - interest.sites - std::exchange(entry.unwatched_sites, {});
  for (const SiteExpiry& departed : entry.departed_sites) {
    newly_departed.erase(departed.site);
  }
  for (const SiteId site : newly_departed) {
    entry.departed_sites.push_back({site, now + destination_linger});
  }
  std::erase_if(entry.departed_sites, [&](const SiteExpiry& departed) {
    return departed.expiry <= now || interest.sites.contains(departed.site);
  });
  SiteSet destinations = interest.sites;
  for (const SiteExpiry& departed : entry.departed_sites) {
    destinations.insert(departed.site);
  }
  if (destinations != entry.reported.sites || interest.audience != entry.reported.audience) {
    entry.reported = {destinations, interest.audience};
    // The watch of this id's previous name may still linger.
    uint32_t audience = 0;
    for (const WatchEntry* other : list_entries_with_id_of(entry)) {
      destinations |= other->reported.sites;
      audience = std::max(audience, other->reported.audience);
    }
    host_.set_destinations(entry.name.get_id(), destinations, audience, fetching_sites, now);
  }

  if (entry.needs_keyframe && entry.report_budget.get_debt(now) == 0us) {
    entry.needs_keyframe = !host_.try_request_publisher_keyframe(entry.name.get_id(), now);
    entry.report_budget.consume_tokens(
        entry.needs_keyframe ? keyframe_admission_interval : publisher_keyframe_interval, now);
  }
  return std::min(find_earliest_expiry(entry.departed_sites),
                  entry.needs_keyframe ? entry.report_budget.get_ready_time(0us) : never);
}

void Directory::hand_over_interest(const WatchEntry& standby, NodeId ingest_node,
                                   bool needs_keyframe, TimePoint now) {
  send_temporary_watch(standby, compute_interest(standby, view_.get_local_node().site, now),
                       {ingest_node, WatchLevel::ingest}, now)
      .set_needs_keyframe(needs_keyframe);
}

void Directory::send_expedited_watch(WatchEntry& site_entry, TimePoint now) {
  if (now < site_entry.expedite_end) {
    return;
  }
  site_entry.expedite_end = now + expedite_window;
  // Viewers of a popular stream resume at all of its sites, so their requests must be merged.
  if (site_entry.has_location) {
    site_entry.needs_keyframe = site_entry.is_keyframe_urgent = true;
    return;
  }
  for (const NodeId registrar : parent_selector_.select_two_registrars(site_entry.name)) {
    send_temporary_watch(site_entry, {.sites = {view_.get_local_node().site}, .audience = 1},
                         {registrar, WatchLevel::standby}, now);
  }
}

proto::directory::Watch& Directory::send_temporary_watch(const WatchEntry& entry,
                                                         const Interest& interest,
                                                         const EntryAddress& destination,
                                                         TimePoint now) {
  proto::directory::Watch& watch = copy_interest(entry, interest, destination, now);
  outbox_.expedite_batch(destination.node);
  schedule_unwatch(entry, destination, now);
  return watch;
}

void Directory::schedule_unwatch(const WatchEntry& entry, const EntryAddress& parent,
                                 TimePoint now) {
  delayed_unwatches_.push_back({now + parent_linger, entry.name, entry.level, parent,
                                next_generation_++, now + watch_lifetime});
}

proto::directory::Watch& Directory::copy_interest(const WatchEntry& entry, const Interest& interest,
                                                  const EntryAddress& destination, TimePoint now) {
  proto::directory::Watch& watch =
      add_watch(entry.name, entry.level, destination, next_generation_++, now);
  watch.set_sites(encode_sites(interest.sites));
  watch.set_audience(interest.audience);
  return watch;
}

void Directory::update_parent(WatchEntry& entry, TimePoint now) {
  if (entry.level == WatchLevel::node &&
      entry.has_home_quorum != parent_selector_.has_home_quorum(entry.name)) {
    entry.has_home_quorum = !entry.has_home_quorum;
    host_.handle_home_quorum_change(entry.name, entry.has_home_quorum);
  }
  const std::optional<ParentChoice> choice = parent_selector_.select_parent(entry);
  const auto parent = choice.transform([](const ParentChoice& value) { return value.address; });
  if (choice) {
    entry.report_interval = choice->report_interval;
    entry.reports_to_root_site = choice->is_root_site;
  }
  if (parent == entry.parent) {
    return;
  }
  // Without a new parent the old one may be only suspected, so it keeps the watch meanwhile.
  const bool has_ended =
      entry.level == WatchLevel::root && entry.record.state == StreamState::ended;
  entry.former_parent = entry.parent ? entry.parent : entry.former_parent;
  if (parent || has_ended) {
    if (entry.former_parent && entry.former_parent != parent) {
      schedule_unwatch(entry, *entry.former_parent, now);
    }
    entry.former_parent.reset();
  }
  entry.parent = parent;
  entry.may_parent_lack_record = entry.level < WatchLevel::root;
  entry.may_report_to_ingest_site =
      !parent || !entry.has_location || parent->node.site == entry.record.ingest_node.site;
  entry.is_root_site = parent && parent->level == WatchLevel::root;
  // The stream's tree already serves the sites whose joins are complete. A graft at the new parent
  // would double their traffic, on links that placement has not chosen.
  if (entry.level == WatchLevel::site && !entry.reported.needs_location) {
    entry.unreported_grafts |= entry.reported.sites;
  }
  entry.reported = {};
  entry.needs_keyframe |= now < entry.keyframe_retry_end;
  entry.report_budget = {};
  schedule_entry(entry, now);
}

proto::directory::Watch& Directory::add_watch(const StreamName& name, WatchLevel level,
                                              const EntryAddress& parent, uint64_t generation,
                                              TimePoint now) {
  proto::directory::Watch& watch = outbox_.add_watch(parent.node, now);
  watch.set_name(name.get_text());
  watch.set_level(std::to_underlying(parent.level));
  watch.set_sender_level(std::to_underlying(level));
  watch.set_generation(generation);
  return watch;
}

}  // namespace zephyr
