#include "storage/listing_check.h"

#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

SegmentSet get_unlisted_segments(const StoreAnswers& answers, const ExtentId& id) {
  const auto listed = answers.listed_segments.find(id);
  return listed == answers.listed_segments.end() ? ~SegmentSet() : ~listed->second;
}

/// Repair may have copied the segments that `store` has named to other stores than `empty_store`.
bool are_dependent_segments_listed(const StoreAnswers& answers, NodeId empty_store, NodeId store) {
  const auto entry = answers.dependent_segments.find({empty_store, store});
  return entry != answers.dependent_segments.end() &&
         std::ranges::all_of(entry->second, [&](const auto& extent) {
           return (extent.second & get_unlisted_segments(answers, extent.first)).none();
         });
}

void add_missing_segments(const StorageContext& context, const ExtentId& id,
                          const SegmentSet& missing_segments, const HolderSet& silent_holders,
                          TimePoint now, ListingCheck& check) {
  // Repair marks an incomplete segment once a region is added, but it is never acknowledged.
  if (missing_segments.none() || is_incomplete_id(id.first_segment)) {
    return;
  }
  for (uint32_t offset = 0; offset < segments_per_extent; ++offset) {
    if (missing_segments.test(offset)) {
      check.missing_segments.push_back(id.get_segment_id(id.first_segment.index + offset));
    }
  }
  for (const NodeId holder : silent_holders) {
    if (context.peers.find_absence(holder, now) < context.config.replacement_delay) {
      check.awaited_stores.insert(holder);
    }
  }
}

bool may_be_former_node_id(const StorageContext& context, const StoreAnswers& answers,
                           NodeId holder) {
  return !context.find_region(holder) &&
         std::ranges::any_of(answers.renumbered_stores,
                             [&](const auto& store) { return !store.second.contains(holder); });
}

/// With one region, a silent holder may have failed before its mark, or run an older release. It
/// has the gaps in the listed segments of its extent, or else at least their successor. A holder
/// that has left the topology may have listed them itself, under its new node id.
SegmentSet estimate_sole_copies(const StorageContext& context, const StoreAnswers& answers,
                                const HolderSet& silent_holders, const HolderSet& added_holders,
                                const SegmentSet& unlisted_segments) {
  size_t listed_end = segments_per_extent;
  while (listed_end > 0 && unlisted_segments.test(listed_end - 1)) {
    --listed_end;
  }
  const SegmentSet gaps = unlisted_segments & ~(~SegmentSet() << listed_end);
  const bool may_be_renumbered = listed_end > 0 && added_holders.empty() &&
                                 std::ranges::all_of(silent_holders, [&](NodeId holder) {
                                   return may_be_former_node_id(context, answers, holder);
                                 });
  return gaps.any() || may_be_renumbered ? gaps : SegmentSet(1) << listed_end;
}

/// True if retention has deleted the extent, although `record` does not say so. A record from a
/// backup can be older than any tombstone, and release 0.2.0 writes none.
bool is_extent_deleted(const ExtentId& id, const ExtentRecord& record,
                       const StoreAnswers& answers) {
  const auto uptime = answers.total_uptimes.find(record.marking_node);
  return answers.deleted_extents.contains(id) ||
         (!answers.listed_segments.contains(id) && record.marking_uptime > 0s &&
          uptime != answers.total_uptimes.end() &&
          uptime->second - record.marking_uptime >= record.retention_age);
}

/// Adds to `check` what the stores' answers lack of one extent.
void check_extent(const StorageContext& context, const ExtentId& id, const ExtentLookup& lookup,
                  const StoreAnswers& answers, TimePoint now, ListingCheck& check) {
  const ExtentRecord& record = lookup.value.at(id);
  HolderSet silent_holders;
  // Those that a reload has added, which this node has missed.
  HolderSet added_holders;
  for (const NodeId holder : record.holders) {
    if (answers.silent_stores.contains(holder)) {
      silent_holders.insert(holder);
      if (!context.find_region(holder) && lookup.reachable_holders.contains(holder)) {
        added_holders.insert(holder);
      }
    }
  }
  const SegmentSet unlisted_segments = get_unlisted_segments(answers, id);
  const bool has_silent_sole_copy = !context.has_two_regions() && !silent_holders.empty() &&
                                    record.get_expected_segments().none();
  SegmentSet missing_segments =
      has_silent_sole_copy
          ? estimate_sole_copies(context, answers, silent_holders, added_holders, unlisted_segments)
          : record.get_expected_segments() & unlisted_segments;
  if (!context.has_two_regions()) {
    missing_segments |= record.filter_retained_segments(record.stored_segments) & unlisted_segments;
  }
  if (!record.is_retained() || (silent_holders.empty() && is_extent_deleted(id, record, answers))) {
    return;
  }
  check.is_partial |= !silent_holders.empty() && silent_holders == record.holders;
  check.is_partial |= !lookup.has_quorum && has_silent_sole_copy;
  // Not even a segment with one copy may be reported as "no recording".
  if (answers.listed_segments.empty() &&
      (missing_segments.any() || silent_holders == record.holders)) {
    check.hiding_stores = silent_holders;
  }
  if (check.hiding_stores.empty() && (missing_segments.any() || !record.durable_segments)) {
    check.hiding_stores =
        find_store_pair(context, silent_holders, [](NodeId, NodeId) { return true; });
  }
  if (missing_segments.any()) {
    check.awaited_stores.insert_all(added_holders);
  }
  add_missing_segments(context, id, missing_segments, silent_holders, now, check);
}

/// Adds the segments of which `store` has a suspect copy, and a silent store may have the other.
void check_suspects(const StorageContext& context, NodeId store, const StoreAnswers& answers,
                    TimePoint now, ListingCheck& check) {
  HolderSet silent_stores;
  for (const NodeId other : answers.silent_stores) {
    if (context.are_in_different_regions(store, other)) {
      silent_stores.insert(other);
    }
  }
  if (silent_stores.empty()) {
    return;
  }
  if (answers.listed_segments.empty()) {
    check.hiding_stores = silent_stores;
  }
  for (const auto& [id, segments] : answers.suspect_segments.at(store)) {
    add_missing_segments(context, id, segments & get_unlisted_segments(answers, id), silent_stores,
                         now, check);
  }
}

}  // namespace

ListingCheck check_listing(const StorageContext& context, const RepairReports& reports,
                           const ExtentLookup& lookup, const StoreAnswers& answers, TimePoint now) {
  ListingCheck check;
  if (!lookup.has_quorum) {
    // Reports describe the past: the silent stores may have returned beyond a partition since.
    check.is_partial = std::ranges::any_of(answers.silent_stores, [&](NodeId store) {
      return context.find_region(store).has_value();
    });
    // Any two stores may share an extent that `lookup` lacks. One that no node remembers has never
    // run, or was lost under a release without reports.
    const auto has_run = [&](NodeId node) {
      return answers.departed_nodes.contains(node) || context.peers.has_seen_node(node);
    };
    const auto may_have_run = [&](NodeId node) {
      return answers.listed_segments.empty() || has_run(node) ||
             context.peers.find_absence(node, now) < context.config.replacement_delay;
    };
    const auto is_repaired = [&](NodeId first, NodeId second) {
      return reports.is_pair_repaired(first, second, answers.stream, answers.listed_segments);
    };
    check.hiding_stores =
        find_store_pair(context, answers.silent_stores, [&](NodeId first, NodeId second) {
          return may_have_run(first) && may_have_run(second) && !is_repaired(first, second);
        });
    // A single store has all of a recording from before this node's region was added.
    if (answers.listed_segments.empty() && check.hiding_stores.empty()) {
      check.hiding_stores = find_stores_of_unseen_regions(context, answers.silent_stores, has_run);
      for (const NodeId store : answers.silent_stores) {
        if (answers.single_region_stores.contains(store) ||
            (has_run(store) && !reports.has_seen_node(store) &&
             context.are_in_different_regions(context.view.get_local_node(), store))) {
          check.hiding_stores.insert(store);
        }
      }
    }
    for (const auto& [empty_store, stores] : answers.unconfirmed_stores) {
      for (const NodeId store : stores) {
        if (answers.silent_stores.contains(store) && has_run(store) &&
            context.are_in_different_regions(empty_store, store) &&
            !is_repaired(empty_store, store) &&
            !are_dependent_segments_listed(answers, empty_store, store)) {
          check.hiding_stores.insert(store);
        }
      }
    }
  }
  for (const auto& [id, record] : lookup.value) {
    if (check.hiding_stores.empty()) {
      check_extent(context, id, lookup, answers, now, check);
    }
  }
  for (const auto& [store, segments] : answers.suspect_segments) {
    check_suspects(context, store, answers, now, check);
  }
  std::vector<SegmentId>& ids = check.missing_segments;
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return check;
}

}  // namespace zephyr::storage
