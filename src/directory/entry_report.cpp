#include "directory/directory.h"
#include "directory/watch_timing.h"
#include "wire/common_codec.h"

// Decides when a directory entry reports to its parent, and which sites the report names.
namespace zephyr {
namespace {

/// Audiences rank streams for shedding, so only a change of up to 10% waits for a refresh.
bool is_significant_change(uint32_t old_audience, uint32_t audience) {
  return std::max(old_audience, audience) - std::min(old_audience, audience) > old_audience / 10;
}

Duration get_report_interval(const WatchEntry& entry) {
  return entry.level != WatchLevel::site || entry.reports_to_root_site ||
                 entry.may_report_to_ingest_site
             ? entry.report_interval
             : std::min(entry.report_interval, max_transit_report_interval);
}

TimePoint get_refresh_time(const WatchEntry& entry) {
  const Duration phase(std::to_underlying(entry.name.get_id()) %
                       (watch_refresh_interval / 2).count());
  return get_next_multiple(entry.report_time + watch_refresh_interval - phase,
                           lazy_report_granularity);
}

/// When `interest` is to be reported, regardless of the rate limit.
TimePoint get_due_time(const WatchEntry& entry, const Interest& interest, const TokenBucket& budget,
                       TimePoint now) {
  TimePoint due_time = get_refresh_time(entry);
  if (entry.needs_keyframe || !entry.reference_requesters.empty() ||
      !(interest.sites - entry.reported.sites).empty() ||
      (interest.needs_location && !entry.reported.needs_location)) {
    due_time = now;
  } else if (interest.sites != entry.reported.sites) {
    due_time = get_next_multiple(entry.report_time + lazy_report_delay, lazy_report_granularity);
  } else if (is_significant_change(entry.reported.audience, interest.audience)) {
    // It waits for a full budget, so that a join can follow it at once.
    const TimePoint ready_time =
        std::max(entry.report_time + lazy_report_delay, entry.report_budget.get_ready_time(0us));
    due_time = std::min(due_time, get_next_multiple(ready_time, lazy_report_granularity));
  }
  // A departure leaves the second report of the burst to a join.
  if (!((entry.unwatched_sites - interest.sites) & entry.reported.sites).empty()) {
    due_time = std::min(due_time, budget.get_ready_time(0us));
  }
  return due_time;
}

SiteSet collect_removed_sites(WatchEntry& entry, TimePoint now) {
  std::erase_if(entry.removed_sites, [now](const SiteExpiry& site) { return site.expiry <= now; });
  SiteSet sites;
  for (const SiteExpiry& removed : entry.removed_sites) {
    sites.insert(removed.site);
  }
  return sites - entry.reported.sites;
}

}  // namespace

TimePoint Directory::report_interest(WatchEntry& entry, Interest interest, TimePoint now) {
  const Duration interval = get_report_interval(entry);
  // A burst of two reports passes at once; later ones are `interval` apart, which may have fallen.
  TokenBucket budget = entry.report_budget;
  budget.limit_debt(2 * interval, entry.report_time);

  // A site is removed only while an urgent report can restore it.
  const bool is_return_urgent = interval > max_return_delay;
  TimePoint removal_time = never;
  if (is_return_urgent && now < entry.next_urgent_report_time) {
    interest.sites |= entry.reported.sites;
    removal_time = entry.next_urgent_report_time;
  }
  const SiteSet removed_sites = collect_removed_sites(entry, now);
  TimePoint due_time =
      std::max(get_due_time(entry, interest, budget, now), budget.get_ready_time(interval));
  const bool is_within_budget = due_time <= now;
  if (entry.is_keyframe_urgent || !(interest.sites & removed_sites).empty()) {
    due_time = std::min(due_time, entry.next_urgent_report_time);
  }
  if (due_time > now) {
    return std::min(due_time, removal_time);
  }

  if (is_within_budget) {
    budget.consume_tokens(interval, now);
  } else {
    entry.next_urgent_report_time = now + urgent_report_interval;
    if (is_return_urgent) {
      entry.unwatched_sites |= removed_sites - interest.sites;
      entry.unreported_grafts |= removed_sites - interest.sites;
      interest.sites |= removed_sites | entry.reported.sites;
      removal_time = entry.next_urgent_report_time;
    }
  }
  if (is_return_urgent) {
    for (const SiteId site : (entry.unwatched_sites - interest.sites) & entry.reported.sites) {
      entry.removed_sites.push_back({site, now + return_window});
    }
  }
  entry.report_budget = budget;
  send_report(entry, interest, now);
  return std::min(get_refresh_time(entry), removal_time);
}

void Directory::send_report(WatchEntry& entry, const Interest& interest, TimePoint now) {
  const SiteSet unwatched_sites = entry.unwatched_sites - interest.sites;
  proto::directory::Watch& watch =
      add_watch(entry.name, entry.level, *entry.parent, next_generation_++, now);
  watch.set_sites(encode_sites(interest.sites));
  watch.set_audience(interest.audience);
  watch.set_grafted_sites(encode_sites(std::exchange(entry.unreported_grafts, {})));
  watch.set_unwatched_sites(encode_sites(unwatched_sites));
  entry.unwatched_sites -= unwatched_sites;
  for (const NodeId requester : std::exchange(entry.reference_requesters, {})) {
    watch.add_reference_requesters(pack_node_id(requester));
  }
  if (std::exchange(entry.needs_keyframe, false)) {
    watch.set_needs_keyframe(true);
    entry.keyframe_retry_end = now + keyframe_retry_window;
  }
  watch.set_is_keyframe_urgent(std::exchange(entry.is_keyframe_urgent, false));
  watch.set_is_expedited(entry.level == WatchLevel::node && now < entry.expedite_end);
  watch.set_needs_location(interest.needs_location);
  watch.set_record_digest(compute_record_digest(entry.record));
  if (std::exchange(entry.may_parent_lack_record, false) && is_running(entry.record.state)) {
    to_proto(StreamRecord{entry.record.epoch, entry.record.state}, watch.mutable_known_record());
  }
  if (entry.level == WatchLevel::root) {
    if (const std::optional<NodeId> standby = parent_selector_.select_standby(entry)) {
      copy_interest(entry, interest, {*standby, WatchLevel::standby}, now);
    }
  }
  entry.reported = interest;
  entry.report_time = now;
}

}  // namespace zephyr
