#include "relay/core/session_state_lookup.h"

#include "directory/watch_timing.h"

namespace zephyr {
namespace {

constexpr Duration poll_interval = 10ms;

void mark_running_generation(std::vector<SegmentInfo>& segments, uint64_t generation) {
  for (SegmentInfo& segment : segments) {
    segment.is_stream_recording |= segment.id.generation <= generation;
    segment.is_generation_finished &= segment.id.generation != generation;
  }
}

}  // namespace

void SessionStateLookup::add_listing(SegmentsListed listing) {
  listings_.push_back({std::move(listing)});
  next_poll_ = TimePoint::min();
}

void SessionStateLookup::start_watch(const StreamName& name, TimePoint now) {
  const WatchEntry* entry = directory_.find_entry(name.get_id(), WatchLevel::node);
  if (entry != nullptr && entry->viewer_count > 0) {
    return;
  }
  // The watch lasts for `viewer_linger` after its last viewer.
  directory_.set_viewer_count(name, 1, now);
  directory_.set_viewer_count(name, 0, now);
  if (directory_.find_entry(name.get_id(), WatchLevel::node) != nullptr) {
    fan_out_.add_stream(name.get_id());
  }
}

std::vector<SegmentsListed> SessionStateLookup::take_finished_listings(TimePoint now) {
  std::vector<SegmentsListed> finished_listings;
  if (next_poll_ > now) {
    return finished_listings;
  }
  for (PendingListing& pending : std::exchange(listings_, {})) {
    const StreamName& name = *pending.listing.stream_without_session_state;
    if (pending.deadline == never) {
      start_watch(name, now);
      pending.deadline = now + viewer_linger;
    }
    const WatchEntry* entry = directory_.find_entry(name.get_id(), WatchLevel::node);
    const StreamRecord record = entry != nullptr ? entry->record : StreamRecord{};
    if (record.state == StreamState::unknown && now < pending.deadline) {
      listings_.push_back(std::move(pending));
      continue;
    }
    if (record.state == StreamState::claimed || record.state == StreamState::live) {
      mark_running_generation(*pending.listing.segments, record.epoch.generation);
    }
    pending.listing.stream_without_session_state.reset();
    finished_listings.push_back(std::move(pending.listing));
  }
  next_poll_ = listings_.empty() ? never : now + poll_interval;
  return finished_listings;
}

}  // namespace zephyr
