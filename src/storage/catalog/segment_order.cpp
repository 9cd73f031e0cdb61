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

Run create_run(const SegmentId& id, const CatalogEntry& entry, bool is_late) {
  return {.first = id,
          .gap_duration = entry.has_bytes() ? std::nullopt : std::optional(entry.duration),
          .is_late = is_late};
}

void append_entry(OrderExtension& extension, const SegmentId& id, const CatalogEntry& entry,
                  bool is_late) {
  extension.added_ids.push_back(id);
  Run run = create_run(id, entry, is_late);
  run.sealed_resumption = is_late ? extension.order.sealed_resumption : 0;
  std::vector<Run>& runs = extension.order.runs;
  if (!runs.empty() && runs.back().get_id(runs.back().count) == id &&
      runs.back().gap_duration == run.gap_duration && runs.back().is_late == is_late &&
      runs.back().sealed_resumption == run.sealed_resumption) {
    ++runs.back().count;
  } else {
    runs.push_back(run);
  }
}

/// Whether a segment of a running broadcast may still be committed before `id`. `is_after_hole`
/// includes the case that `entry` is a gap or a truncated version, whose upload is missing.
bool is_predecessor_awaited(const CatalogRecord& record, const OrderHints& hints,
                            const SegmentId& next_id, const SegmentId& id,
                            const CatalogEntry& entry, bool is_after_hole) {
  for (auto pending = hints.pending_ids.lower_bound(next_id);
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

/// A session of the closed broadcast of `next_id` may still fill one of its gaps. That position
/// must precede the reopening, or it would wait for the next end.
bool is_fill_awaited(const CatalogRecord& record, const OrderHints& hints,
                     const SegmentId& next_id) {
  SegmentId first_id = std::min(next_id, hints.first_unstored_id.value_or(next_id));
  if (const auto pending =
          hints.pending_ids.lower_bound(get_first_id(next_id.stream, next_id.generation));
      pending != hints.pending_ids.end()) {
    first_id = std::min(first_id, *pending);
  }
  first_id = std::max(first_id, get_first_id(next_id.stream, next_id.generation));
  return std::any_of(record.entries.lower_bound(first_id), record.entries.lower_bound(next_id),
                     [&](const auto& entry) {
                       return !entry.second.has_bytes() && !record.is_trimmed(entry.first);
                     });
}

/// By generation: the id after the highest one with a position.
absl::btree_map<uint64_t, SegmentId> list_next_ids(const SegmentOrder& order) {
  absl::btree_map<uint64_t, SegmentId> next_ids;
  for (const Run& run : order.runs) {
    SegmentId id = get_complete_id(run.get_id(run.count - 1));
    ++id.index;
    next_ids[id.generation] = std::max(next_ids[id.generation], id);
  }
  return next_ids;
}

class OrderExtender {
 public:
  OrderExtender(StreamId stream, const CatalogRecord& record, const OrderHints& hints)
      : stream_(stream),
        record_(record),
        hints_(hints),
        extension_{remove_compacted_positions(record)},
        ids_(list_unpositioned_ids(record, extension_.order)),
        late_(ids_.begin()),
        next_(ids_.lower_bound(extension_.order.next_id)),
        late_end_(next_) {}

  OrderExtension extend_order() && {
    add_ended_gaps();
    apply_resumption_seal();
    if (try_reopen_broadcast()) {
      return std::move(extension_);
    }
    SegmentId& next_id = extension_.order.next_id;
    append_late_entries();
    for (auto broadcast = record_.broadcasts.lower_bound(next_id.generation);
         broadcast != record_.broadcasts.end(); ++broadcast) {
      const uint64_t generation = broadcast->first;
      append_broadcast(generation, next_id, /*is_reopened=*/false);
      if (!hints_.sealed_generations.contains(generation)) {
        break;
      }
      next_id = get_first_id(stream_, generation + 1);
      extension_.order.sealed_resumption = broadcast->second.sealed_resumption;
      append_late_entries();
    }
    return std::move(extension_);
  }

 private:
  using Ids = absl::btree_map<SegmentId, SegmentId>;

  /// The id with which `generation` continues its positions.
  [[nodiscard]] SegmentId find_next_id(uint64_t generation) const {
    const SegmentOrder& order = extension_.order;
    if (generation >= order.next_id.generation) {
      return std::max(order.next_id, get_first_id(stream_, generation));
    }
    return std::max(
        {list_next_ids(order)[generation], get_first_id(stream_, generation), order.trim_point});
  }

  void exclude_ids(const SegmentId& first_id) {
    extension_.first_excluded_id =
        std::min(extension_.first_excluded_id.value_or(first_id), first_id);
  }

  /// Adds gaps for the indexes that are skipped between `next_id` and `id`.
  void add_missing_gaps(const SegmentId& next_id, const SegmentId& id, Duration age) {
    SegmentId gap_id = id;
    gap_id.index -= id.index % indexes_per_attempt;
    gap_id = std::max(gap_id, next_id);
    uint32_t count = id.index - gap_id.index;
    // An imported broadcast has no nodes, and its holes may be an older release's deletions.
    if (count == 0 || record_.broadcasts.at(id.generation).nodes.empty()) {
      return;
    }
    if (count > max_gaps_per_hole) {
      SegmentId previous_id = gap_id;
      --previous_id.index;
      const auto previous = record_.entries.find(previous_id);
      count = previous != record_.entries.end() && !previous->second.has_bytes() ? 0 : 1;
    }
    for (; count > 0; --count, ++gap_id.index) {
      if (!record_.is_trimmed(gap_id)) {
        exclude_ids(gap_id);
        extension_.missing_gaps[gap_id].age = age;
      }
    }
  }

  /// Each hole of an ended broadcast is stated as a gap, whatever positions its entries have.
  void add_ended_gaps() {
    const SegmentOrder& order = extension_.order;
    // By generation: the id from which a hole may lack its gap.
    absl::btree_map<uint64_t, SegmentId> next_ids;
    for (auto generation = hints_.ended_generations.lower_bound(order.next_id.generation);
         generation != hints_.ended_generations.end(); ++generation) {
      next_ids[*generation] = find_next_id(*generation);
      exclude_ids(std::max(next_ids[*generation], record_.broadcasts.at(*generation).last_id));
    }
    const auto add_late_id = [&](const SegmentId& id) {
      if (hints_.ended_generations.contains(id.generation)) {
        next_ids[id.generation] = std::max(get_first_id(stream_, id.generation), order.trim_point);
      }
    };
    for (const Run& run : order.runs) {
      if (run.is_late) {
        add_late_id(run.first);
      }
    }
    for (auto late = late_; late != late_end_; ++late) {
      add_late_id(late->first);
    }
    if (next_ids.empty()) {
      return;
    }
    for (const auto* version : list_current_versions(record_)) {
      const SegmentId id = get_complete_id(version->first);
      if (const auto next = next_ids.find(id.generation);
          next != next_ids.end() && id >= next->second) {
        add_missing_gaps(next->second, id, version->second.age);
        next->second = {stream_, id.generation, id.start_nonce, id.index + 1};
      }
    }
  }

  /// A resumption of the last closed broadcast can be sealed without having reopened it.
  void apply_resumption_seal() {
    SegmentOrder& order = extension_.order;
    const auto closed = record_.broadcasts.find(order.next_id.generation - 1);
    if (closed != record_.broadcasts.end() &&
        order.next_id == get_first_id(stream_, order.next_id.generation)) {
      order.sealed_resumption = std::max(order.sealed_resumption, closed->second.sealed_resumption);
    }
  }

  /// Returns true if the last closed broadcast runs again.
  bool try_reopen_broadcast() {
    const uint64_t generation = hints_.live_generation;
    if (generation == 0 || extension_.order.next_id != get_first_id(stream_, generation + 1)) {
      return false;
    }
    SegmentId next_id = find_next_id(generation);
    next_ = late_end_ = ids_.lower_bound(next_id);
    append_late_entries();
    if (!is_fill_awaited(record_, hints_, next_id)) {
      append_broadcast(generation, next_id, /*is_reopened=*/true);
      if (next_ != late_end_) {
        extension_.order.next_id = next_id;
      }
    }
    return true;
  }

  void append_late_entries() {
    const SegmentId& next_id = extension_.order.next_id;
    for (; late_ != late_end_ && next_id == get_first_id(stream_, next_id.generation); ++late_) {
      append_entry(extension_, late_->second, record_.entries.at(late_->second), /*is_late=*/true);
    }
  }

  /// Appends the entries of `generation` until one must wait, and advances `next_id`.
  void append_broadcast(uint64_t generation, SegmentId& next_id, bool is_reopened) {
    const bool is_sealed = hints_.sealed_generations.contains(generation);
    for (; next_ != ids_.end() && next_->first.generation == generation; ++next_) {
      const auto& [id, stored_id] = *next_;
      const CatalogEntry& entry = record_.entries.at(stored_id);
      const bool is_after_hole = id != stored_id || !entry.has_bytes() ||
                                 (id != next_id && id.index % indexes_per_attempt != 0);
      if (!is_sealed &&
          is_predecessor_awaited(record_, hints_, next_id, id, entry, is_after_hole)) {
        return;
      }
      if (is_after_hole) {
        exclude_ids(next_id);
        add_missing_gaps(next_id, id, entry.age);
      }
      append_entry(extension_, stored_id, entry, /*is_late=*/std::exchange(is_reopened, false));
      next_id = {stream_, generation, id.start_nonce, id.index + 1};
    }
  }

  StreamId stream_;
  const CatalogRecord& record_;
  const OrderHints& hints_;
  OrderExtension extension_;
  /// The result of `list_unpositioned_ids`. Those before `late_end_` are late.
  const Ids ids_;
  /// The next late id, and the next other one, to get a position.
  Ids::const_iterator late_;
  Ids::const_iterator next_;
  Ids::const_iterator late_end_;
};

TimelineEntry describe_position(const CatalogRecord& record, const Run& run, const SegmentId& id,
                                const CatalogEntry& entry, uint64_t position) {
  TimelineEntry described{
      .position = position,
      .is_late = run.is_late,
      .sealed_resumption = run.sealed_resumption,
      .info = run.gap_duration ? SegmentInfo{id, *run.gap_duration} : describe_entry(id, entry)};
  if (record.is_trimmed(id)) {
    described.state = SegmentState::deleted;
  } else if (run.gap_duration || !entry.has_bytes()) {
    described.state = SegmentState::lost;
  } else if (is_incomplete_id(id)) {
    described.state = SegmentState::truncated;
  }
  return described;
}

/// The positions whose ids are below `trim_point`. One entry with that id replaces the others of
/// each run, and so does one from a position whose entry `record` lacks.
std::vector<TimelineEntry> build_trimmed_timeline(const CatalogRecord& record,
                                                  const SegmentId& trim_point) {
  std::vector<TimelineEntry> timeline;
  uint64_t position = record.order.first_position;
  for (const Run& run : record.order.runs) {
    auto entry = record.entries.lower_bound(run.first);
    for (uint32_t offset = 0; offset < run.count; ++offset, ++entry) {
      const SegmentId id = run.get_id(offset);
      if (get_complete_id(id) >= trim_point || entry == record.entries.end() ||
          entry->first != id) {
        timeline.push_back(
            {.position = position + offset, .is_late = run.is_late, .info = {trim_point}});
        break;
      }
      timeline.push_back(describe_position(record, run, id, entry->second, position + offset));
    }
    position += run.count;
  }
  return timeline;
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
  return OrderExtender(stream, record, hints).extend_order();
}

std::optional<SegmentOrder> continue_order(const CatalogRecord& record) {
  OrderExtension extension{record.order};
  SegmentId& next_id = extension.order.next_id;
  for (; next_id.index != 0 && record.has_bytes(next_id); ++next_id.index) {
    append_entry(extension, next_id, record.entries.at(next_id), /*is_late=*/false);
  }
  const bool has_unapplied_seal =
      std::any_of(record.broadcasts.lower_bound(next_id.generation), record.broadcasts.end(),
                  [](const auto& broadcast) { return broadcast.second.has_final_seal(); });
  return has_unapplied_seal || !list_unpositioned_ids(record, extension.order).empty()
             ? std::nullopt
             : std::optional(std::move(extension.order));
}

absl::btree_set<uint64_t> list_unpositioned_generations(const CatalogRecord& record) {
  absl::btree_map<uint64_t, SegmentId> next_ids = list_next_ids(record.order);
  absl::btree_set<uint64_t> generations;
  for (const auto& [generation, broadcast] : record.broadcasts) {
    if (broadcast.last_id.generation == generation && broadcast.last_id >= next_ids[generation] &&
        !record.is_trimmed(broadcast.last_id)) {
      generations.insert(generation);
    }
  }
  return generations;
}

SegmentOrder trim_order(const CatalogRecord& record, const SegmentId& trim_point) {
  SegmentOrder order = record.order;
  std::vector<TimelineEntry> timeline = build_trimmed_timeline(record, trim_point);
  const size_t position_count = timeline.size();
  // The clips of a broadcast count its trimmed entries, also those that nobody has listed.
  const SegmentId first_id =
      std::max(order.next_id, get_first_id(trim_point.stream, trim_point.generation));
  for (const auto* version : first_id < trim_point
                                 ? list_current_versions(record)
                                 : std::vector<const CatalogEntries::value_type*>()) {
    if (const auto& [id, entry] = *version;
        first_id <= get_complete_id(id) && get_complete_id(id) < trim_point) {
      timeline.push_back(describe_position(record, create_run(id, entry, /*is_late=*/false), id,
                                           entry, UINT64_MAX));
    }
  }
  // A position whose entry was missing can have outlasted an earlier trim.
  if (trim_point > order.trim_point ||
      (!timeline.empty() && timeline.front().info.id < trim_point)) {
    advance_replay_cursor(order.trim_cursor, timeline, order.trim_point, trim_point);
  }
  order.next_id = std::max(order.next_id, trim_point);
  order.trim_point = std::max(order.trim_point, trim_point);
  auto run = order.runs.begin();
  for (const TimelineEntry& entry : std::span(timeline).first(position_count)) {
    if (entry.info.id >= trim_point) {
      break;
    }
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
    timeline.push_back(
        describe_position(record, run, id, *entry, record.order.first_position + timeline.size()));
    return true;
  });
  return timeline;
}

std::vector<TimelineEntry> list_waiting_entries(const CatalogRecord& record,
                                                uint64_t finished_generation_end) {
  std::vector<TimelineEntry> entries;
  for (const auto& [id, stored_id] : list_unpositioned_ids(record, record.order)) {
    if (id < record.order.next_id || id.generation < finished_generation_end) {
      const CatalogEntry& entry = record.entries.at(stored_id);
      entries.push_back(describe_position(record, create_run(stored_id, entry, /*is_late=*/true),
                                          stored_id, entry, 0));
    }
  }
  return entries;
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
