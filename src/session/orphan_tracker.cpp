#include "session/orphan_tracker.h"

namespace zephyr {
namespace {

/// Together these bound the reports of a registrar that has lost every edge to 4,096 per second.
constexpr Duration scan_interval = 1s;
constexpr size_t max_scan_size = 4096;

}  // namespace

void OrphanTracker::add_orphan(EntryKey key, TimePoint start_time) {
  const TimePoint deadline = start_time + timeout_;
  next_scan_ = orphans_.empty() ? deadline : std::min(next_scan_, deadline);
  orphans_[key] = {.deadline = deadline};
}

void OrphanTracker::restart_timeouts(TimePoint now) {
  earliest_deadline_ = next_scan_ = now + timeout_;
}

void OrphanTracker::mark_reports_lost() {
  for (auto& [key, orphan] : orphans_) {
    orphan.has_lost_report = true;
  }
}

bool OrphanTracker::take_lost_report(EntryKey key) {
  const auto orphan = orphans_.find(key);
  return orphan != orphans_.end() && std::exchange(orphan->second.has_lost_report, false);
}

bool OrphanTracker::has_expired(Orphan& orphan, TimePoint now) const {
  if (orphan.deadline < earliest_deadline_) {
    orphan.deadline = earliest_deadline_;
    orphan.reporters.clear();
  }
  return orphan.deadline <= now;
}

size_t OrphanTracker::record_report(EntryKey key, NodeId reporter, TimePoint now) {
  const auto orphan = orphans_.find(key);
  if (orphan == orphans_.end() || !has_expired(orphan->second, now)) {
    return 0;
  }
  auto& reporters = orphan->second.reporters;
  if (std::ranges::find(reporters, reporter) == reporters.end()) {
    reporters.push_back(reporter);
  }
  return reporters.size();
}

std::vector<EntryKey> OrphanTracker::collect_expired_orphans(TimePoint now) {
  std::vector<EntryKey> keys;
  if (get_next_wakeup() > now) {
    return keys;
  }
  next_scan_ = now + scan_interval;
  auto orphan = orphans_.lower_bound(scan_position_);
  for (size_t count = 0; count < max_scan_size && orphan != orphans_.end(); ++count, ++orphan) {
    if (has_expired(orphan->second, now)) {
      keys.push_back(orphan->first);
    }
  }
  scan_position_ = orphan == orphans_.end() ? EntryKey{} : orphan->first;
  return keys;
}

}  // namespace zephyr
