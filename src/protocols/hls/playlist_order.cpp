#include "protocols/hls/playlist_order.h"

#include "wire/replay_order.h"

namespace zephyr {
namespace {

bool has_open_end(const GenerationRange& generations) {
  return generations.last == GenerationRange().last;
}

bool has_selected_broadcast(const SegmentsListed& listing, const GenerationRange& generations,
                            const auto& predicate) {
  return std::ranges::any_of(listing.broadcasts, [&](const BroadcastInfo& broadcast) {
    return generations.contains(broadcast.generation) && std::invoke(predicate, broadcast);
  });
}

/// Only a playlist that selects no generations continues with a broadcast that is not listed yet.
bool awaits_unlisted_broadcast(const SegmentsListed& listing, const GenerationRange& generations) {
  return has_open_end(generations) && !listing.is_finished &&
         std::ranges::all_of(listing.broadcasts, &BroadcastInfo::is_finished);
}

/// The registrar's side of a partition can have started a broadcast of which a stale order knows
/// nothing, and continued the playlist with it.
bool can_miss_broadcast(const SegmentsListed& listing, const GenerationRange& generations) {
  return listing.is_order_stale &&
         (listing.broadcasts.empty() || generations.last > listing.broadcasts.back().generation);
}

}  // namespace

PlaylistOrder order_playlist(SegmentsListed& listing, const ReplayCursors& cursors,
                             const GenerationRange& generations,
                             const std::optional<HlsFormat>& pinned_format) {
  PlaylistOrder order;
  if (pinned_format) {
    order.sorted_end = pinned_format->sorted_end;
    order.resumption = pinned_format->resumption;
    const auto is_selected = [&](const TimelineEntry& entry) {
      return generations.contains(entry.info.id.generation);
    };
    order.lacks_positions =
        listing.is_order_stale &&
        (std::ranges::none_of(listing.timeline, is_selected) ||
         std::max(order.sorted_end, order.resumption ? order.resumption->position : 0) >
             listing.timeline.back().position + 1);
  } else if (awaits_unlisted_broadcast(listing, generations) ||
             has_selected_broadcast(listing, generations,
                                    std::not_fn(&BroadcastInfo::is_finished))) {
    order.sorted_end = std::max(find_sorted_end(listing.timeline), cursors.back().first_sorted_end);
    for (const BroadcastInfo& broadcast : listing.broadcasts) {
      if (broadcast.is_resuming && generations.contains(broadcast.generation) &&
          !listing.timeline.empty()) {
        order.resumption = {listing.timeline.back().position + 1, broadcast.sealed_resumption};
      }
    }
  } else {
    sort_recording(listing);
    return order;
  }
  sort_timeline(listing.timeline, order.sorted_end, listing.trim_point);
  const std::span<const TimelineEntry> timeline = listing.timeline;
  const ReloadedEntries entries = select_reloaded_entries(timeline, generations, order.resumption);
  const auto can_add_entries = [&](const BroadcastInfo& broadcast) {
    if (broadcast.is_closed()) {
      // A session that has lapsed can be followed by another, so only a seal ends the wait.
      return entries.awaits_resumption && broadcast.end_time == 0s &&
             broadcast.sealed_resumption <= order.resumption->sealed_resumption &&
             broadcast.generation == listing.broadcasts.back().generation;
    }
    // A broadcast that was reopened after the end of this playlist does not continue it.
    return timeline.size() == entries.count ||
           timeline.back().info.id.generation != broadcast.generation;
  };
  order.is_running = awaits_unlisted_broadcast(listing, generations) ||
                     can_miss_broadcast(listing, generations) ||
                     has_selected_broadcast(listing, generations, can_add_entries);
  if (entries.count != 0 && has_open_end(generations)) {
    const uint64_t generation = timeline[entries.count - 1].info.id.generation;
    const auto broadcast =
        std::ranges::find(listing.broadcasts, generation, &BroadcastInfo::generation);
    // The listing omits a deleted broadcast, which gains no position.
    order.is_last_part_closed =
        broadcast == listing.broadcasts.end() || !can_add_entries(*broadcast);
  }
  return order;
}

}  // namespace zephyr
