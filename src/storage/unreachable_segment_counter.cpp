#include "storage/unreachable_segment_counter.h"

namespace zephyr::storage {
namespace {

/// After a batch that the disk has failed to read.
constexpr Duration scan_retry_delay = 1s;
constexpr size_t max_check_count = 64;
/// While an extent is counted.
constexpr Duration check_interval = 10s;
/// Missing segments stay until they are trimmed, and the return of a holder starts a check.
constexpr Duration missing_check_interval = 5min;
constexpr Duration recovery_poll_interval = 250ms;

}  // namespace

UnreachableSegmentCounter::UnreachableSegmentCounter(StorageContext& context,
                                                     CatalogReplica& replica, TimePoint now)
    : context_(context),
      replica_(replica),
      scheduler_(context.timers, max_check_count,
                 std::bind_front(&UnreachableSegmentCounter::start_check, this)) {
  handle_network_change(now);
}

void UnreachableSegmentCounter::await_recovery(TimePoint now) {
  is_awaiting_recovery_ = !replica_.is_recovered();
  if (is_awaiting_recovery_) {
    context_.timers.schedule_timer(
        now + recovery_poll_interval,
        std::bind_front(&UnreachableSegmentCounter::await_recovery, this));
  } else {
    needs_full_scan_ = true;
    std::erase_if(boot_ids_, [](const auto& node) { return !node.second; });
    handle_network_change(now);
  }
}

void UnreachableSegmentCounter::handle_network_change(TimePoint now) {
  if (!is_awaiting_recovery_ && !replica_.is_recovered()) {
    await_recovery(now);
  }
  // A running scan is followed by another.
  if (!changed_nodes_.empty()) {
    return;
  }
  std::vector<NodeId> nodes = context_.view.get_topology().list_nodes();
  std::ranges::sort(nodes);
  HolderSet unwritable_nodes;
  bool has_absent_node = false;
  auto entry = boot_ids_.begin();
  const auto erase_removed_node = [&] {
    changed_nodes_.insert(entry->first);
    entry = boot_ids_.erase(entry);
  };
  for (const NodeId node : nodes) {
    while (entry != boot_ids_.end() && entry->first < node) {
      erase_removed_node();
    }
    const auto status = context_.view.find_node_status(node);
    const std::optional<BootId> boot_id = status ? std::optional(status->boot_id) : std::nullopt;
    has_absent_node |= !status;
    if (status && !status->is_store_writable) {
      unwritable_nodes.insert(node);
    }
    const bool is_known = entry != boot_ids_.end() && entry->first == node;
    if (is_known ? entry->second != boot_id : !boot_id) {
      changed_nodes_.insert(node);
    }
    entry = std::next(boot_ids_.insert_or_assign(entry, node, boot_id));
  }
  while (entry != boot_ids_.end()) {
    erase_removed_node();
  }
  for (const NodeId node : unwritable_nodes) {
    if (has_absent_node && !unwritable_nodes_.contains(node)) {
      changed_nodes_.insert(node);
    }
  }
  unwritable_nodes_ = std::move(unwritable_nodes);
  selects_unknown_holders_ = !is_awaiting_recovery_ && std::exchange(needs_full_scan_, false);
  if (selects_unknown_holders_) {
    changed_nodes_.insert(context_.view.get_local_node());
  }
  if (!changed_nodes_.empty()) {
    scan_batch({}, now);
  }
}

void UnreachableSegmentCounter::handle_recount(const Caller& caller,
                                               const pb::GetInventory& request, TimePoint now) {
  const auto name = StreamName::parse(request.stream_name());
  const ExtentId id = get_extent_id(from_proto(request.extent()));
  const bool is_valid = name && name->get_id() == id.first_segment.stream;
  // An extent with a count is checked regularly.
  if (is_valid && extents_.try_emplace(id, Extent{*name}).first->second.count == 0) {
    scheduler_.schedule_task(id, now);
  }
  context_.rpc.send_status(caller, is_valid ? pb::STATUS_OK : pb::STATUS_INVALID, now);
}

void UnreachableSegmentCounter::scan_batch(const ScanCursor& first, TimePoint now) {
  HolderSet unchanged_nodes;
  for (const auto& [node, boot_id] : boot_ids_) {
    if (!changed_nodes_.contains(node)) {
      unchanged_nodes.insert(node);
    }
  }
  const auto read_batch = [first, changed_nodes = changed_nodes_,
                           unchanged_nodes = std::move(unchanged_nodes),
                           selects_unknown_holders = selects_unknown_holders_](
                              RecordStore& records, const ShardFilter& filter) {
    // Only the entries name the holders that were removed before this boot.
    const auto is_selected = [&](NodeId holder) {
      return selects_unknown_holders ? !unchanged_nodes.contains(holder)
                                     : changed_nodes.contains(holder);
    };
    return scan_held_extents(records, filter, is_selected, first);
  };
  const auto handle_batch = [this, first](const std::optional<ExtentBatch>& batch, bool,
                                          TimePoint time) {
    if (!batch) {
      context_.timers.schedule_timer(
          time + scan_retry_delay,
          std::bind_front(&UnreachableSegmentCounter::scan_batch, this, first));
      return;
    }
    for (const ScannedExtent& extent : batch->extents) {
      count_extent(extent, time);
    }
    if (batch->next) {
      scan_batch(*batch->next, time);
    } else {
      changed_nodes_ = {};
      handle_network_change(time);
    }
  };
  replica_.start_scan(read_batch, handle_batch, now);
}

void UnreachableSegmentCounter::count_extent(const ScannedExtent& scanned, TimePoint now) {
  const Candidates candidates = find_candidates(scanned.record, scanned.id);
  const SegmentSet segments = candidates.unreachable_segments | candidates.unconfirmed_segments;
  if (segments.any() || candidates.doubtful_segments.any() || extents_.contains(scanned.id)) {
    Extent& extent = extents_.try_emplace(scanned.id, Extent{scanned.name}).first->second;
    // The previous count stands for the unconfirmed segments until the check.
    set_count(extent,
              std::clamp(extent.count, candidates.unreachable_segments.count(), segments.count()));
    if (extent.count < segments.count()) {
      unchecked_ids_.insert(scanned.id);
    }
    scheduler_.schedule_task(scanned.id, now);
  }
}

UnreachableSegmentCounter::Candidates UnreachableSegmentCounter::find_candidates(
    const CatalogRecord& record, const ExtentId& id) const {
  Candidates candidates;
  for (auto entry = record.entries.lower_bound(id.first_segment);
       entry != record.entries.end() && get_extent_id(entry->first) == id; ++entry) {
    HolderSet reachable_holders;
    bool has_absent_holder = false;
    bool has_continuous_holder = false;
    for (const NodeId holder : entry->second.holders) {
      if (!context_.find_region(holder)) {
        continue;
      }
      if (holder == context_.view.get_local_node() || context_.view.find_node_status(holder)) {
        reachable_holders.insert(holder);
        has_continuous_holder |= holder != context_.view.get_local_node() &&
                                 context_.peers.get_restart_time(holder) == TimePoint::min();
      } else {
        has_absent_holder = true;
      }
    }
    if (record.is_trimmed(entry->first)) {
      continue;
    }
    const uint32_t offset = get_segment_offset(entry->first.index);
    if (!has_absent_holder) {
      // A holder that has kept running refills the others, which may have lost their disks.
      if (entry->second.is_durable && (!has_continuous_holder || reachable_holders.size() < 2)) {
        candidates.doubtful_segments.set(offset);
        candidates.reachable_holders.insert_all(reachable_holders);
      }
    } else if (reachable_holders.empty()) {
      candidates.unreachable_segments.set(offset);
    } else if (entry->second.is_durable) {
      candidates.unconfirmed_segments.set(offset);
      candidates.reachable_holders.insert_all(reachable_holders);
    }
  }
  return candidates;
}

void UnreachableSegmentCounter::start_check(const ExtentId& id, TimePoint now) {
  context_.catalog.read_range(extents_.at(id).name, get_extent_range(id),
                              std::bind_front(&UnreachableSegmentCounter::query_holders, this, id),
                              now);
}

void UnreachableSegmentCounter::query_holders(const ExtentId& id, const CatalogRead& read,
                                              TimePoint now) {
  const auto check = std::make_shared<Check>(id, find_candidates(read.record, id));
  check->is_complete = read.has_quorum;
  check->pending_count = check->candidates.reachable_holders.size();
  const auto handle_reply = [this, check](const Reply& reply, TimePoint time) {
    for (const uint32_t index : reply.response.segment_indexes()) {
      if (!reply.response.is_disk_hung()) {
        check->candidates.unconfirmed_segments.reset(get_segment_offset(index));
      }
      check->candidates.doubtful_segments.reset(get_segment_offset(index));
    }
    check->is_complete &= reply.is_ok() || reply.response.status() == pb::STATUS_EXPIRED;
    if (--check->pending_count == 0) {
      finish_check(*check, time);
    }
  };
  pb::Request request;
  to_proto(id.first_segment, request.mutable_list_copies()->mutable_extent());
  for (const NodeId holder : check->candidates.reachable_holders) {
    context_.rpc.start_call(holder, request, {}, {}, handle_reply, now);
  }
  if (check->pending_count == 0) {
    finish_check(*check, now);
  }
}

void UnreachableSegmentCounter::finish_check(const Check& check, TimePoint now) {
  scheduler_.finish_task(check.id);
  // A holder has changed during the check, so its result is outdated.
  if (scheduler_.is_scheduled(check.id)) {
    return;
  }
  unchecked_ids_.erase(check.id);
  const size_t count =
      (check.candidates.unreachable_segments | check.candidates.unconfirmed_segments).count();
  Extent& extent = extents_.at(check.id);
  set_count(extent, count);
  const size_t doubtful_count = check.candidates.doubtful_segments.count();
  const size_t missing_count =
      check.is_complete ? doubtful_count : std::min(doubtful_count, extent.missing_count);
  missing_count_ += missing_count;
  missing_count_ -= std::exchange(extent.missing_count, missing_count);
  if (count == 0 && doubtful_count == 0) {
    extents_.erase(check.id);
  } else {
    scheduler_.schedule_task(
        check.id,
        now + (count == 0 && check.is_complete ? missing_check_interval : check_interval));
  }
}

void UnreachableSegmentCounter::set_count(Extent& extent, size_t count) {
  total_count_ += count;
  total_count_ -= std::exchange(extent.count, count);
}

}  // namespace zephyr::storage
