#pragma once

#include <span>
#include <vector>

#include "base/edge_messages.h"

/// A recording is its segments in id order. Its positions say only in which order playlists that
/// were already open have got them. A playlist therefore sorts the positions that exist when it is
/// opened, which are those below its `sorted_end`, and appends the later ones.
namespace zephyr {

/// Sorts the entries of `timeline` whose positions are below `sorted_end` by id, and clears their
/// `is_late`. Of those with one id it keeps the last, and of those below `trim_point` none.
void sort_timeline(std::vector<TimelineEntry>& timeline, uint64_t sorted_end,
                   const SegmentId& trim_point);

/// The lowest `sorted_end` that sorts all of `timeline`.
uint64_t find_sorted_end(std::span<const TimelineEntry> timeline);

/// Turns `listing.timeline` into the recording, which includes `listing.waiting_entries`.
void sort_recording(SegmentsListed& listing);

}  // namespace zephyr
