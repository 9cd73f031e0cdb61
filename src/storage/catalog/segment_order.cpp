#include "storage/catalog/segment_order.h"

#include "wire/replay_cursor.h"
#include "wire/segment_format.h"
#include "wire/segment_timeline.h"

namespace zephyr::storage {
namespace {

using Run = SegmentOrder::Run;

/// A longer hole gets one gap, so that no publisher fills the catalog by skipping indexes.
constexpr uint32_t max_gaps_per_hole = 64;

/// Finds the ids that have positions. An id can have one as a gap and a later one with its bytes.
class PositionIndex {
 public:
  explicit PositionIndex(const SegmentOrder& order) {
    for (const Run& run : order.runs) {
      counts_[{run.gap_duration.has_value(), run.first}] = run.count;
    }
  }

  [[nodiscard]] bool contains(const SegmentId& id, bool is_gap) const {
    const auto next = counts_.upper_bound({is_gap, id});
    if (next == counts_.begin()) {
      return false;
    }
    const auto& [key, count] = *std::prev(next);
    return key.first == is_gap && has_same_start(key.second, id) &&
           id.index - key.second.index < count;
  }

  static bool has_same_start(const SegmentId& first, const SegmentId& second) {
    return first.generation == second.generation && first.start_nonce == second.start_nonce;
  }

 private:
  absl::btree_map<std::pair<bool, SegmentId>, uint32_t> counts_;
};

/// Maps complete ids to the stored ids of the versions that need a position.
absl::btree_map<SegmentId, SegmentId> list_unpositioned_ids(const CatalogRecord& record,
                                                            const SegmentOrder& order) {
  const PositionIndex positions(order);
  absl::btree_map<SegmentId, SegmentId> ids;
  for (const auto* version : list_current_versions(record)) {
    const auto& [stored_id, entry] = *version;
    const SegmentId id = get_complete_id(stored_id);
    // The order can be newer than the entry, whose gap has been filled since.
    if (id >= record.order.trim_point && !positions.contains(stored_id, /*is_gap=*/false) &&
        (entry.has_bytes() || !positions.contains(stored_id, /*is_gap=*/true))) {
      ids.emplace_hint(ids.end(), id, stored_id);
    }
  }
  return ids;
}

/// Removes the positions up to the last one whose entry compaction has erased. Only an order that
/// one of two members has accepted alone can have such positions.
SegmentOrder remove_compacted_positions(const CatalogRecord& record) {
  SegmentOrder order = record.order;
  const SegmentId& point = record.compaction_point;
  const auto last = std::find_if(order.runs.rbegin(), order.runs.rend(), [&](const Run& run) {
    return get_complete_id(run.first) < point;
  });
  auto end = last.base();
  if (last != order.runs.rend() && PositionIndex::has_same_start(last->first, point) &&
      point.index - get_complete_id(last->first).index < last->count) {
    const uint32_t count = point.index - get_complete_id(last->first).index;
    order.first_position += count;
    last->first.index += count;
    last->count -= count;
    --end;
  }
  for (auto run = order.runs.begin(); run != end; ++run) {
    order.first_position += run->count;
  }
  order.runs.erase(order.runs.begin(), end);
  return order;
}

void append_entry(OrderExtension& extension, const SegmentId& id, const CatalogEntry& entry,
                  bool is_late) {
  extension.added_ids.push_back(id);
  const Run run{.first = id,
                .gap_duration = entry.has_bytes() ? std::nullopt : std::optional(entry.duration),
                .is_late = is_late};
  std::vector<Run>& runs = extension.order.runs;
  if (!runs.empty() && runs.back().get_id(runs.back().count) == id &&
      runs.back().gap_duration == run.gap_duration && runs.back().is_late == is_late) {
    ++runs.back().count;
  } else {
    runs.push_back(run);
  }
}

/// Whether a segment of a running broadcast may still be committed before `id`. `is_after_hole`
/// includes the case that `entry` is a gap or a truncated version, whose upload is missing.
bool is_predecessor_awaited(const CatalogRecord& record, const OrderHints& hints,
                            const SegmentId& id, const CatalogEntry& entry, bool is_after_hole) {
  for (auto pending = hints.pending_ids.lower_bound(record.order.next_id);
       pending != hints.pending_ids.end() && *pending <= id; ++pending) {
    if (pending->generation == id.generation && !record.has_bytes(*pending)) {
      return true;
    }
  }
  if (!is_after_hole) {
    return false;
  }
  if (const auto& unstored = hints.first_unstored_id;
      unstored && PositionIndex::has_same_start(*unstored, id)) {
    return *unstored < id || (*unstored == id && !record.has_bytes(id));
  }
  return entry.age < hints.hole_timeout;
}

/// Adds gaps for the indexes that are skipped between `extension.order.next_id` and `id`.
void add_missing_gaps(OrderExtension& extension, const SegmentId& id, Duration age) {
  const SegmentOrder& order = extension.order;
  SegmentId gap_id = id;
  gap_id.index -= id.index % indexes_per_attempt;
  gap_id = std::max(gap_id, order.next_id);
  uint32_t count = id.index - gap_id.index;
  if (count > max_gaps_per_hole) {
    const bool follows_gap = gap_id == order.next_id && !order.runs.empty() &&
                             order.runs.back().gap_duration &&
                             order.runs.back().get_id(order.runs.back().count) == gap_id;
    count = follows_gap ? 0 : 1;
  }
  for (; count > 0; --count, ++gap_id.index) {
    extension.missing_gaps[gap_id].age = age;
  }
}

}  // namespace

std::vector<const CatalogEntries::value_type*> list_current_versions(const CatalogRecord& record) {
  std::vector<const CatalogEntries::value_type*> versions;
  versions.reserve(record.entries.size());
  bool has_incomplete_version = false;
  for (const auto& version : record.entries) {
    const auto& [id, entry] = version;
    const bool is_incomplete = is_incomplete_id(id);
    if (!record.is_trimmed(id) &&
        (!is_incomplete || (entry.has_bytes() && !record.has_bytes(get_complete_id(id))))) {
      versions.push_back(&version);
      has_incomplete_version |= is_incomplete;
    }
  }
  if (has_incomplete_version) {
    // An incomplete version replaces the gap under its complete id.
    const auto get_id = [](const auto* version) { return get_complete_id(version->first); };
    std::ranges::sort(versions, {}, [&](const auto* version) {
      return std::pair(get_id(version), !is_incomplete_id(version->first));
    });
    versions.erase(std::ranges::unique(versions, {}, get_id).begin(), versions.end());
  }
  return versions;
}

OrderExtension extend_order(StreamId stream, const CatalogRecord& record, const OrderHints& hints) {
  OrderExtension extension{remove_compacted_positions(record)};
  SegmentId& next_id = extension.order.next_id;
  const auto ids = list_unpositioned_ids(record, extension.order);
  const auto late_end = ids.lower_bound(next_id);
  auto late = ids.begin();
  const auto append_late_entries = [&] {
    for (; late != late_end && next_id == get_first_id(stream, next_id.generation); ++late) {
      append_entry(extension, late->second, record.entries.at(late->second), /*is_late=*/true);
    }
  };
  append_late_entries();
  auto next = late_end;
  for (auto broadcast = record.broadcasts.lower_bound(next_id.generation);
       broadcast != record.broadcasts.end(); ++broadcast) {
    const uint64_t generation = broadcast->first;
    const bool has_ended = hints.ended_generations.contains(generation);
    for (; next != ids.end() && next->first.generation == generation; ++next) {
      const auto& [id, stored_id] = *next;
      const CatalogEntry& entry = record.entries.at(stored_id);
      const bool is_after_hole = id != stored_id || !entry.has_bytes() ||
                                 (id != next_id && id.index % indexes_per_attempt != 0);
      if (!has_ended && is_predecessor_awaited(record, hints, id, entry, is_after_hole)) {
        return extension;
      }
      if (is_after_hole) {
        extension.first_excluded_id = extension.first_excluded_id.value_or(next_id);
      }
      // An imported broadcast has no nodes, and its holes may be an older release's deletions.
      if (is_after_hole && !broadcast->second.nodes.empty()) {
        add_missing_gaps(extension, id, entry.age);
      }
      append_entry(extension, stored_id, entry, /*is_late=*/false);
      next_id = {stream, generation, id.start_nonce, id.index + 1};
    }
    if (!has_ended) {
      break;
    }
    extension.first_excluded_id = extension.first_excluded_id.value_or(next_id);
    next_id = get_first_id(stream, generation + 1);
    append_late_entries();
  }
  return extension;
}

std::optional<SegmentOrder> continue_order(const CatalogRecord& record) {
  OrderExtension extension{record.order};
  SegmentId& next_id = extension.order.next_id;
  for (; next_id.index != 0 && record.has_bytes(next_id); ++next_id.index) {
    append_entry(extension, next_id, record.entries.at(next_id), /*is_late=*/false);
  }
  const bool has_unapplied_seal =
      std::any_of(record.broadcasts.lower_bound(next_id.generation), record.broadcasts.end(),
                  [](const auto& broadcast) { return broadcast.second.is_sealed; });
  return has_unapplied_seal || !list_unpositioned_ids(record, extension.order).empty()
             ? std::nullopt
             : std::optional(std::move(extension.order));
}

SegmentOrder trim_order(const CatalogRecord& record, const SegmentId& trim_point) {
  SegmentOrder order = record.order;
  order.next_id = std::max(order.next_id, trim_point);
  order.trim_point = std::max(order.trim_point, trim_point);
  auto run = order.runs.begin();
  for (const TimelineEntry& entry : build_timeline(record)) {
    if (entry.info.id >= trim_point) {
      break;
    }
    advance_replay_cursor(order.trim_cursor, entry);
    ++order.first_position;
    ++run->first.index;
    run += --run->count == 0 ? 1 : 0;
  }
  order.runs.erase(order.runs.begin(), run);
  return order;
}

SegmentId get_compaction_point(const SegmentOrder& order, const SegmentId& trim_point) {
  SegmentId point = trim_point;
  for (const Run& run : order.runs) {
    point = std::min(point, get_complete_id(run.first));
  }
  return point;
}

std::vector<TimelineEntry> build_timeline(const CatalogRecord& record) {
  std::vector<TimelineEntry> timeline;
  timeline.reserve(record.entries.size());
  visit_positions(record, [&](const Run& run, const SegmentId& id, const CatalogEntry* entry) {
    if (entry == nullptr) {
      return false;
    }
    TimelineEntry& position = timeline.emplace_back(
        TimelineEntry{.position = record.order.first_position + timeline.size(),
                      .is_late = run.is_late,
                      .info = run.gap_duration ? SegmentInfo{id, *run.gap_duration}
                                               : describe_entry(id, *entry)});
    if (record.is_trimmed(id)) {
      position.state = SegmentState::deleted;
    } else if (run.gap_duration || !entry->has_bytes()) {
      position.state = SegmentState::lost;
    } else if (is_incomplete_id(id)) {
      position.state = SegmentState::truncated;
    }
    return true;
  });
  return timeline;
}

SegmentInfo describe_entry(const SegmentId& id, const CatalogEntry& entry) {
  return {.id = get_complete_id(id),
          .duration = entry.media_info ? correct_segment_duration(entry.duration, *entry.media_info)
                                       : entry.duration,
          .size_bytes = entry.size_bytes,
          .is_durable = entry.is_durable && !is_incomplete_id(id),
          .media_info = entry.media_info,
          .is_incomplete = is_incomplete_id(id)};
}

}  // namespace zephyr::storage
