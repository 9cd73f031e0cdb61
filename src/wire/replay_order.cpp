#include "wire/replay_order.h"

#include <algorithm>
#include <functional>

namespace zephyr {

void sort_timeline(std::vector<TimelineEntry>& timeline, uint64_t sorted_end,
                   const SegmentId& trim_point) {
  const auto end = std::ranges::find_if(
      timeline, [&](const TimelineEntry& entry) { return entry.position >= sorted_end; });
  if (std::none_of(timeline.begin(), end, std::mem_fn(&TimelineEntry::is_late))) {
    return;
  }
  std::ranges::stable_sort(timeline.begin(), end, {},
                           [](const TimelineEntry& entry) { return entry.info.id; });
  auto output = timeline.begin();
  for (auto entry = timeline.begin(); entry != end; ++entry) {
    // A later position of an id replaces a gap or a truncated version.
    const bool is_replaced = entry + 1 != end && entry[1].info.id == entry->info.id;
    if (!is_replaced && entry->info.id >= trim_point) {
      entry->is_late = false;
      *output++ = *entry;
    }
  }
  timeline.erase(output, end);
}

uint64_t find_sorted_end(std::span<const TimelineEntry> timeline) {
  const auto last =
      std::ranges::find_if(timeline.rbegin(), timeline.rend(), &TimelineEntry::is_late);
  return last == timeline.rend() ? 0 : last->position + 1;
}

void sort_recording(SegmentsListed& listing) {
  std::ranges::copy(std::exchange(listing.waiting_entries, {}),
                    std::back_inserter(listing.timeline));
  sort_timeline(listing.timeline, UINT64_MAX, listing.trim_point);
}

}  // namespace zephyr
