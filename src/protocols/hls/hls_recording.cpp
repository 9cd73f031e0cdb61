#include "protocols/hls/hls_recording.h"

#include <ranges>

namespace zephyr {
namespace {

/// A clip skips this much of its start rather than begin one entry earlier.
constexpr Duration clip_start_tolerance = 100ms;

bool is_in_clip(const ClipRange& clip, Duration start_offset, Duration end_offset) {
  return start_offset < clip.end && (start_offset >= clip.start || end_offset >= clip.end ||
                                     end_offset > clip.start + clip_start_tolerance);
}

/// The last one of `id`, which replaces a gap or a truncated version.
auto find_entry(std::span<const TimelineEntry> timeline, const SegmentId& id) {
  const auto entry = std::ranges::find(timeline.rbegin(), timeline.rend(), id,
                                       [](const TimelineEntry& other) { return other.info.id; });
  return entry == timeline.rend() ? timeline.end() : std::prev(entry.base());
}

std::optional<SegmentId> find_nearest_source(const HlsRecording& recording, Track track,
                                             Codec excluded_codec, const SegmentId& id) {
  std::optional<SegmentId> nearest_id;
  for (const TimelineEntry& entry : recording.timeline) {
    const SegmentInfo& info = entry.info;
    if (has_media(entry) && recording.generations.contains(info.id.generation) && info.media_info &&
        is_track_source(track, *info.media_info) &&
        (*info.media_info)[track].codec != excluded_codec) {
      nearest_id = info.id;
      // An initialization segment names the first source with its configuration.
      if (info.id >= id) {
        break;
      }
    }
  }
  return nearest_id;
}

}  // namespace

bool has_media(const TimelineEntry& entry) {
  return entry.state == SegmentState::complete || entry.state == SegmentState::truncated;
}

ReloadedEntries select_reloaded_entries(std::span<const TimelineEntry> timeline,
                                        const GenerationRange& generations,
                                        const std::optional<AwaitedResumption>& resumption) {
  ReloadedEntries selection{.awaits_resumption = resumption.has_value()};
  bool is_after_end = false;
  SegmentId highest_id;
  for (size_t index = 0; index < timeline.size(); ++index) {
    const TimelineEntry& entry = timeline[index];
    const SegmentId& id = entry.info.id;
    const bool follows_opening = resumption && entry.position >= resumption->position;
    if (follows_opening && entry.sealed_resumption > resumption->sealed_resumption) {
      selection.awaits_resumption = false;
    }
    if (selection.awaits_resumption && follows_opening) {
      // Entries that fill gaps precede the one that reopens the broadcast.
      selection.awaits_resumption = entry.is_late && id <= highest_id;
    } else if (entry.is_late ||
               (index > 0 && id.generation != timeline[index - 1].info.id.generation)) {
      is_after_end = entry.is_late;
    }
    highest_id = std::max(highest_id, id);
    if (!is_after_end && generations.contains(id.generation)) {
      selection.count = index + 1;
    }
  }
  return selection;
}

void visit_hls_entries(const HlsRecording& recording, AudioSelection selection,
                       const HlsEntryVisitor& visit, PartSpacing spacing) {
  TimelineState state = recording.trimmed_state;
  const uint64_t trimmed_count = state.segment_count;
  // The previous entry as it was visited, and as the timeline has ended it.
  std::optional<std::pair<JoinedEntry, JoinedEntry>> unspaced_entry;
  bool was_selected = !state.open_segments.empty() &&
                      recording.generations.contains(state.open_segments.back().id.generation);
  Duration next_offset =
      was_selected && recording.counts_trimmed_entries ? state.broadcast_duration : 0s;
  bool is_at_front = true;
  const auto visit_if_selected = [&](JoinedEntry joined_entry) {
    HlsEntry entry{std::move(joined_entry)};
    if (const auto previous = std::exchange(unspaced_entry, std::nullopt);
        previous && !entry.segment_start_times.empty()) {
      entry.start_times.audio = std::min(entry.start_times.audio, previous->first.end_times.audio);
      entry.duration += std::max(previous->second.duration - previous->first.duration, Duration());
    }
    if (!recording.generations.contains(entry.first_id.generation)) {
      return;
    }
    const auto get_segments = [&] {
      return recording.timeline.subspan(entry.first_position - trimmed_count,
                                        std::max<size_t>(entry.segment_start_times.size(), 1));
    };
    // A listing can learn of a trim before the catalog's order that removes its positions.
    is_at_front = is_at_front && (entry.first_position < trimmed_count ||
                                  get_segments().front().state == SegmentState::deleted);
    if (is_at_front) {
      next_offset += recording.counts_trimmed_entries ? entry.duration : 0s;
      return;
    }
    entry.start_offset = std::exchange(next_offset, next_offset + entry.duration);
    if (is_in_clip(recording.clip, entry.start_offset, next_offset)) {
      if (next_offset >= recording.clip.end) {
        entry.ends_clip = true;
        // A shorter part could lack one of the tracks.
        entry.duration = std::min(
            entry.duration, std::max(recording.clip.end - entry.start_offset, max_track_skew));
        entry.numbered_duration = entry.duration;
      }
      visit(entry, get_segments());
    }
  };
  for (const TimelineEntry& segment : recording.timeline) {
    const bool is_selected = recording.generations.contains(segment.info.id.generation);
    const bool omits_spacing = spacing == PartSpacing::leading ||
                               (spacing == PartSpacing::between_broadcasts && segment.is_late);
    std::optional<JoinedEntry> final_entry;
    if (std::exchange(was_selected, is_selected) &&
        (!is_selected || (omits_spacing && starts_next_part(state, segment)))) {
      final_entry = finish_timeline(state, selection);
      final_entry->is_open = false;
    }
    if (const auto entry = append_to_timeline(state, segment, selection)) {
      visit_if_selected(final_entry.value_or(*entry));
      if (final_entry && is_selected && spacing == PartSpacing::leading) {
        unspaced_entry = {*final_entry, *entry};
      }
    }
  }
  if (was_selected && spacing == PartSpacing::trailing &&
      recording.generations.last == GenerationRange().last) {
    JoinedEntry entry = close_part(state, selection);
    entry.is_open = true;
    visit_if_selected(std::move(entry));
  } else if (was_selected) {
    visit_if_selected(finish_timeline(std::move(state), selection));
  }
}

bool has_clip_ended(const HlsRecording& recording) {
  bool has_ended = false;
  if (recording.clip.end != ClipRange().end) {
    visit_hls_entries(recording, AudioSelection::all,
                      [&](const HlsEntry& entry, auto /*segments*/) {
                        has_ended |= entry.ends_clip && !entry.is_open;
                      });
  }
  return has_ended;
}

bool needs_late_references(const HlsSegmentPlan& plan, const TimelineEntry& first_segment) {
  const std::optional<MediaInfo>& media = first_segment.info.media_info;
  return first_segment.is_late && plan.has_aligned_start && !plan.start_times.empty() && media &&
         media->video.has_frames() && media->video.keyframe_position != KeyframePosition::first;
}

std::vector<ReferenceSegment> find_late_references(const HlsSegmentPlan& plan,
                                                   std::span<const TimelineEntry> timeline) {
  const auto first = find_entry(timeline, plan.first_id);
  if (first == timeline.end() || !needs_late_references(plan, *first)) {
    return {};
  }
  std::vector<ReferenceSegment> references;
  size_t size_bytes = 0;
  SegmentId id = plan.first_id;
  while (id.index > 0 && references.size() < max_joined_segment_count) {
    --id.index;
    const auto entry = find_entry(timeline, id);
    if (entry == timeline.end() || !has_media(*entry) || !entry->info.media_info) {
      break;
    }
    const MediaInfo& media = *entry->info.media_info;
    const Duration lead = first->info.media_info->get_start_time() - media.get_start_time();
    size_bytes += entry->info.size_bytes;
    if (lead < 0s || lead > plan.start_times.front() || size_bytes > max_reference_bytes) {
      break;
    }
    references.insert(references.begin(), {id, plan.start_times.front() - lead});
    if (media.video.keyframe_position != KeyframePosition::none) {
      return references;
    }
  }
  return {};
}

void replace_absent_segments(const HlsRecording& recording, Codec excluded_codec,
                             HlsSegmentPlan& plan) {
  const auto is_absent = [&](const SegmentId& id) {
    const auto entry = find_entry(recording.timeline, id);
    return entry == recording.timeline.end() || !has_media(*entry);
  };
  if (std::ranges::any_of(plan.references, is_absent, &ReferenceSegment::id)) {
    plan.references.clear();
  }
  for (const Track track : all_tracks) {
    if (auto& track_plan = plan.tracks[track]; track_plan && is_absent(track_plan->source)) {
      if (const auto id =
              find_nearest_source(recording, track, excluded_codec, track_plan->source)) {
        track_plan->source = *id;
      } else {
        track_plan.reset();
      }
    }
  }
}

}  // namespace zephyr
