#include "storage/replicator.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/publisher_log.h"
#include "storage/index_client.h"
#include "storage/newest_generation.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr Duration failure_retry_delay = 100ms;
/// Applies while a store or the index's quorum is missing.
constexpr Duration selection_retry_delay = 500ms;
/// A segment is reported if writable stores have failed to sync any copy for this long.
constexpr Duration first_copy_timeout = 5s;
/// A call's own timeout starts only when the store's window has room for it.
constexpr Duration queue_timeout = 5s;
/// Segments beyond `max_pending_bytes` that wait for the local disk; one group commit.
constexpr uint64_t max_overflow_bytes = uint64_t{64} << 20;
constexpr size_t max_remembered_extents = 4;
/// All sessions share the queues to the stores and the index, so this bounds the delay that one
/// session's burst causes for the others.
constexpr size_t max_active_segments_per_session = 256;
/// The memory of a pending segment's state, which a small segment is charged for.
constexpr uint64_t min_segment_cost_bytes = 1024;

uint64_t get_cost_bytes(const OutgoingSegment& segment) {
  return std::max<uint64_t>(segment.bytes.size(), min_segment_cost_bytes);
}

SessionPlacement::Extent& remember_extent(SessionPlacement& placement, const ExtentId& id,
                                          const ExtentRecord& record) {
  auto& extents = placement.extents;
  if (extents.size() >= max_remembered_extents && !extents.contains(id)) {
    extents.erase(extents.begin());
  }
  SessionPlacement::Extent& extent = extents[id];
  extent.record.merge_record(record);
  return extent;
}

}  // namespace

void Replicator::replicate_segment(OutgoingSegment segment,
                                   std::shared_ptr<SessionPlacement> placement,
                                   OutcomeCallback callback, TimePoint now) {
  if (const auto existing = pending_.find(segment.id); existing != pending_.end()) {
    if (existing->second->segment.bytes == segment.bytes) {
      existing->second->callback = std::move(callback);
    } else {
      report_conflict(segment, callback);
    }
    return;
  }
  if (store_.check_segment(segment.id, segment.bytes.size(),
                           read_segment_checksum(segment.bytes.get_span())) ==
      pb::STATUS_CONFLICT) {
    report_conflict(segment, callback);
    return;
  }
  if (pending_bytes_ + get_cost_bytes(segment) > context_.config.max_pending_bytes) {
    write_overflow_segment(segment, placement, std::move(callback), now);
    return;
  }
  pending_bytes_ += get_cost_bytes(segment);
  const auto pending = std::make_shared<PendingSegment>(
      PendingSegment{std::move(segment), std::move(placement), std::move(callback), now});
  pending_[pending->segment.id] = pending;
  unsent_ids_.insert(pending->segment.id);
  pending->placement->queued_ids.push_back(pending->segment.id);
  start_queued_segments(pending->placement, now);
}

void Replicator::start_queued_segments(const std::shared_ptr<SessionPlacement>& placement,
                                       TimePoint now) {
  while (!placement->queued_ids.empty() &&
         placement->active_segment_count < max_active_segments_per_session) {
    const PendingPtr pending = pending_.at(placement->queued_ids.front());
    placement->queued_ids.pop_front();
    ++placement->active_segment_count;
    pending->is_active = true;
    pending->start_time = now;
    admit_segment(pending, now);
  }
}

void Replicator::deactivate_segment(PendingSegment& pending, TimePoint now) {
  if (!std::exchange(pending.is_active, false)) {
    return;
  }
  --pending.placement->active_segment_count;
  if (!pending.placement->queued_ids.empty()) {
    context_.timers.schedule_timer(
        now, std::bind_front(&Replicator::start_queued_segments, this, pending.placement));
  }
}

void Replicator::admit_segment(const PendingPtr& pending, TimePoint now) {
  const auto handle_result = [this, pending](Conflict conflict, TimePoint time) {
    if (pending->is_finished) {
      return;
    }
    if (conflict == Conflict::none) {
      uint64_t& first_unused_index = pending->placement->first_unused_index;
      first_unused_index = std::max(first_unused_index, uint64_t{pending->segment.id.index} + 1);
      send_first_copies(pending, time);
    } else if (conflict == Conflict::found) {
      report_conflict(pending->segment, pending->callback);
      finish_segment(*pending, time);
    } else {
      set_unstored(*pending, time >= pending->start_time + first_copy_timeout);
      context_.timers.schedule_timer(time + selection_retry_delay,
                                     std::bind_front(&Replicator::admit_segment, this, pending));
    }
  };
  check_conflict(pending->segment, pending->placement, handle_result, now);
}

void Replicator::check_conflict(const OutgoingSegment& segment,
                                const std::shared_ptr<SessionPlacement>& placement,
                                ConflictCallback callback, TimePoint now) {
  const ExtentId id = get_extent_id(segment.id);
  if (segment.id.index >= placement->first_unused_index) {
    callback(Conflict::none, now);
  } else if (const auto extent = placement->extents.find(id); extent != placement->extents.end()) {
    compare_with_durable_copies(segment, extent->second.record, std::move(callback), now);
  } else {
    const auto handle_result = [this, segment, placement, id, callback = std::move(callback)](
                                   const Registration& registration, TimePoint time) {
      if (registration.has_quorum) {
        remember_extent(*placement, id, registration.value);
        compare_with_durable_copies(segment, registration.value, callback, time);
      } else {
        // With one region no segment is durable, so the index knows of no conflict.
        callback(context_.has_two_regions() ? Conflict::unknown : Conflict::none, time);
      }
    };
    register_extent(context_, segment.name, id, {{}, SegmentSet()}, handle_result, now);
  }
}

void Replicator::compare_with_durable_copies(const OutgoingSegment& segment,
                                             const ExtentRecord& record, ConflictCallback callback,
                                             TimePoint now) {
  const SegmentId& id = segment.id;
  if (record.holders.empty() ||
      !record.durable_segments.value_or(SegmentSet()).test(get_segment_offset(id.index))) {
    callback(Conflict::none, now);
    return;
  }
  struct Comparison {
    size_t pending_count = 0;
    size_t equal_count = 0;
    size_t different_count = 0;
    /// A holder that did not answer has not been absent for `replacement_delay`.
    bool has_awaited_holder = false;
  };
  const auto comparison = std::make_shared<Comparison>(record.holders.size());
  const auto handle_reply = [this, segment, comparison, callback = std::move(callback)](
                                NodeId holder, const Reply& reply, TimePoint time) {
    const pb::Response& inventory = reply.response;
    const auto position = std::ranges::find(inventory.segment_indexes(), segment.id.index) -
                          inventory.segment_indexes().begin();
    if (position < std::min(inventory.segment_indexes_size(), inventory.segment_checksums_size())) {
      const bool is_equal = inventory.segment_checksums(static_cast<int>(position)) ==
                            read_segment_checksum(segment.bytes.get_span());
      ++(is_equal ? comparison->equal_count : comparison->different_count);
    }
    comparison->has_awaited_holder |=
        inventory.status() == pb::STATUS_UNAVAILABLE &&
        context_.peers.find_absence(holder, time) < context_.config.replacement_delay;
    if (--comparison->pending_count != 0) {
      return;
    }
    // One holder may have a refused copy that the repairer has not discarded yet.
    if (comparison->equal_count > comparison->different_count) {
      callback(Conflict::none, time);
    } else if (comparison->different_count != 0) {
      callback(Conflict::found, time);
    } else {
      callback(comparison->has_awaited_holder ? Conflict::unknown : Conflict::none, time);
    }
  };
  pb::Request request;
  to_proto(get_extent_id(id).first_segment, request.mutable_get_inventory()->mutable_extent());
  for (const NodeId holder : record.holders) {
    context_.rpc.start_call(holder, request, {}, {}, std::bind_front(handle_reply, holder), now);
  }
}

void Replicator::send_first_copies(const PendingPtr& pending, TimePoint now) {
  unsent_ids_.erase(pending->segment.id);
  advance_segment(pending, now);
}

std::optional<uint64_t> Replicator::find_unsent_generation(StreamId stream) const {
  return find_newest_generation(unsent_ids_, stream);
}

std::optional<SegmentId> Replicator::find_first_pending_id(StreamId stream) const {
  const auto end = pending_.lower_bound({stream, UINT64_MAX});
  if (end == pending_.lower_bound({stream})) {
    return std::nullopt;
  }
  SegmentId start_id = std::prev(end)->first;
  start_id.index = 0;
  const auto& [id, pending] = *pending_.lower_bound(start_id);
  return pending->placement->has_edge_segments ? std::optional(id) : std::nullopt;
}

void Replicator::add_unsynced_segments(StreamId stream, pb::Response& page, TimePoint now) const {
  const std::ranges::subrange entries(pending_.lower_bound({stream}),
                                      pending_.lower_bound({stream, UINT64_MAX}));
  for (const auto& [id, pending] :
       entries | std::views::reverse | std::views::take(max_active_segments_per_session)) {
    if (pending->placement->has_edge_segments &&
        std::ranges::none_of(pending->copies, &Copy::is_synced)) {
      pb::ListedSegment& segment = *page.add_unsynced_segments();
      to_proto(id, segment.mutable_id());
      segment.set_age_us((now - pending->start_time).count());
    }
  }
}

bool Replicator::can_accept_segment() const {
  return overflow_bytes_ < max_overflow_bytes;
}

void Replicator::abandon_pending_segments() {
  is_abandoned_ = true;
  while (!pending_.empty()) {
    const PendingPtr pending = pending_.begin()->second;
    pending->placement->queued_ids.clear();
    finish_segment(*pending, pending->start_time);
    if (std::ranges::none_of(pending->copies, &Copy::is_synced)) {
      pending->callback(pending->segment.id.index, SegmentOutcome::lost);
    }
  }
}

void Replicator::write_overflow_segment(const OutgoingSegment& segment,
                                        const std::shared_ptr<SessionPlacement>& placement,
                                        OutcomeCallback callback, TimePoint now) {
  overflow_bytes_ += get_cost_bytes(segment);
  const auto handle_status = [this, segment, placement, callback = std::move(callback)](
                                 pb::Status status, TimePoint time) {
    if (status == pb::STATUS_UNAVAILABLE && store_.is_writable() && !is_abandoned_) {
      context_.timers.schedule_timer(time + failure_retry_delay, [=, this](TimePoint retry_time) {
        overflow_bytes_ -= get_cost_bytes(segment);
        replicate_segment(segment, placement, callback, retry_time);
      });
      return;
    }
    overflow_bytes_ -= get_cost_bytes(segment);
    if (status == pb::STATUS_OK) {
      defer_second_copy(segment.id, callback, time);
    } else if (status == pb::STATUS_CONFLICT) {
      report_conflict(segment, callback);
    } else {
      callback(segment.id.index, SegmentOutcome::lost);
    }
  };
  const auto handle_conflict = [this, segment, handle_status](Conflict conflict, TimePoint time) {
    if (conflict == Conflict::none) {
      send_segment(context_, context_.view.get_local_node(), segment, TransferPriority::recording,
                   handle_status, time);
    } else {
      // Only a client that keeps its unacknowledged segments repeats an index.
      handle_status(conflict == Conflict::found ? pb::STATUS_CONFLICT : pb::STATUS_INVALID, time);
    }
  };
  check_conflict(segment, placement, handle_conflict, now);
}

void Replicator::advance_segment(const PendingPtr& pending, TimePoint now) {
  if (pending->is_finished) {
    return;
  }
  start_missing_copies(pending, now);
  HolderSet stores;
  for (const Copy& copy : pending->copies) {
    if (copy.store) {
      stores.insert(*copy.store);
    }
  }
  const size_t synced_count = std::ranges::count_if(pending->copies, &Copy::is_synced);
  if (synced_count != 0) {
    set_unstored(*pending, false);
  } else if (stores.empty() || now >= pending->start_time + first_copy_timeout) {
    set_unstored(*pending, true);
  }
  if (stores.empty()) {
    schedule_retry(pending, selection_retry_delay, now);
    return;
  }
  SessionPlacement& placement = *pending->placement;
  const auto extent = placement.extents.find(get_extent_id(pending->segment.id));
  const bool has_both_copies = synced_count == pending->copies.size();
  if (extent == placement.extents.end() || !std::ranges::includes(extent->second.stores, stores) ||
      (has_both_copies && !pending->is_marked)) {
    start_registration(pending, stores, now);
  } else if (has_both_copies) {
    acknowledge_segment(*pending, now);
  } else if (synced_count == stores.size()) {
    finish_single_copy(pending, *stores.begin(), now);
  }
}

void Replicator::start_missing_copies(const PendingPtr& pending, TimePoint now) {
  auto& copies = pending->copies;
  for (Copy& copy : copies) {
    // A store that failed while the segment waited for another step may have lost its copy.
    if (copy.is_synced && find_boot_id(*copy.store) != copy.boot_id) {
      copy = {};
    }
  }
  if (copies[0].store && copies[1].store) {
    // A reload can move one store's site into the region of the other.
    if (!copies[1].is_synced ||
        context_.are_in_different_regions(*copies[0].store, *copies[1].store)) {
      return;
    }
    copies[1] = {};
  }
  std::vector<NodeId>& session_stores = pending->placement->stores;
  std::vector<NodeId> preferred = std::exchange(session_stores, {});
  preferred.push_back(context_.view.get_local_node());
  for (size_t index = 0; index < copies.size(); ++index) {
    if (copies[index].store) {
      continue;
    }
    if (const auto store = selector_.select_store(pending->segment.id.stream,
                                                  copies[1 - index].store, preferred, now)) {
      start_copy(pending, index, *store, now);
    }
  }
  // A session without a pair starts from the local store again.
  if (copies[0].store && copies[1].store) {
    session_stores = {*copies[0].store, *copies[1].store};
  }
}

void Replicator::start_copy(const PendingPtr& pending, size_t copy_index, NodeId store,
                            TimePoint now) {
  pending->copies[copy_index] = {store, find_boot_id(store)};
  const auto handle_status = [this, pending, copy_index, store](pb::Status status, TimePoint time) {
    if (pending->is_finished) {
      // The other store has reported a conflict, and the local write has ended later.
      if (status == pb::STATUS_OK && store == context_.view.get_local_node()) {
        repairer_.schedule_verification(get_extent_id(pending->segment.id), time);
      }
      return;
    }
    if (status == pb::STATUS_OK) {
      pending->copies[copy_index].is_synced = true;
      advance_segment(pending, time);
    } else if (status == pb::STATUS_CONFLICT) {
      report_conflict(pending->segment, pending->callback);
      finish_segment(*pending, time);
      // The local store may have accepted the refused bytes.
      repairer_.schedule_verification(get_extent_id(pending->segment.id), time);
    } else {
      selector_.record_failure(store, time);
      pending->copies[copy_index] = {};
      schedule_retry(pending, failure_retry_delay, time);
    }
  };
  std::vector<CallId> calls = send_segment(context_, store, pending->segment,
                                           TransferPriority::recording, handle_status, now);
  // Once only: if the ingest node's own link is the limit, every queue is slow.
  if (store != context_.view.get_local_node() && !pending->is_requeued) {
    context_.timers.schedule_timer(
        now + queue_timeout, [this, weak = std::weak_ptr(pending), copy_index,
                              calls = std::move(calls)](TimePoint time) {
          if (const PendingPtr current = weak.lock(); current && !current->is_finished) {
            requeue_copy(current, copy_index, calls, time);
          }
        });
  }
}

void Replicator::requeue_copy(const PendingPtr& pending, size_t copy_index,
                              const std::vector<CallId>& calls, TimePoint now) {
  if (!context_.rpc.is_queued(calls.front())) {
    return;
  }
  const NodeId store = *pending->copies[copy_index].store;
  if (!selector_.select_store(pending->segment.id.stream, pending->copies[1 - copy_index].store, {},
                              now, {store})) {
    return;
  }
  for (const CallId id : calls) {
    context_.rpc.cancel_call(id, now);
  }
  selector_.record_failure(store, now);
  pending->copies[copy_index] = {};
  pending->is_requeued = true;
  advance_segment(pending, now);
}

void Replicator::start_registration(const PendingPtr& pending, const HolderSet& holders,
                                    TimePoint now) {
  if (std::exchange(pending->is_registering, true)) {
    return;
  }
  const ExtentId id = get_extent_id(pending->segment.id);
  SegmentSet marks;
  marks[get_segment_offset(pending->segment.id.index)] =
      std::ranges::all_of(pending->copies, &Copy::is_synced);
  const auto handle_result = [this, pending, id, holders, marks](const Registration& registration,
                                                                 TimePoint time) {
    pending->is_registering = false;
    if (!registration.has_quorum) {
      schedule_retry(pending, selection_retry_delay, time);
      return;
    }
    // Other holders in `registration` may be known to a minority only.
    remember_extent(*pending->placement, id, registration.value).stores.insert_all(holders);
    pending->is_marked |= marks.any();
    advance_segment(pending, time);
  };
  register_extent(context_, pending->segment.name, id, {holders, marks}, handle_result, now);
}

void Replicator::acknowledge_segment(PendingSegment& pending, TimePoint now) {
  const SegmentId& id = pending.segment.id;
  ++durable_count_;
  repairer_.release_segment(id);
  finish_segment(pending, now);
  pending.callback(id.index, SegmentOutcome::acknowledged);
}

void Replicator::finish_single_copy(const PendingPtr& pending, NodeId store, TimePoint now) {
  if (store == context_.view.get_local_node()) {
    finish_segment(*pending, now);
    defer_second_copy(pending->segment.id, pending->callback, now);
  } else if (context_.has_two_regions() &&
             pending_bytes_ <= context_.config.max_pending_bytes / 2) {
    // The repair of another store acknowledges nothing, so the segment waits while there is room.
    schedule_retry(pending, selection_retry_delay, now);
  } else {
    finish_segment(*pending, now);
    pending->callback(pending->segment.id.index, SegmentOutcome::stored);
  }
}

void Replicator::defer_second_copy(const SegmentId& id, OutcomeCallback callback, TimePoint now) {
  callback(id.index, SegmentOutcome::stored);
  if (!context_.has_two_regions()) {
    return;
  }
  repairer_.adopt_segment(
      id,
      [this, callback = std::move(callback)](uint32_t segment_index) {
        ++durable_count_;
        callback(segment_index, SegmentOutcome::acknowledged);
      },
      now);
}

void Replicator::set_unstored(PendingSegment& pending, bool is_unstored) {
  if (std::exchange(pending.is_unstored, is_unstored) == is_unstored) {
    return;
  }
  if (!is_unstored) {
    --unstored_count_;
    return;
  }
  if (unstored_count_++ == 0) {
    spdlog::error("no store accepts segment {} of stream {}; it goes to the spool",
                  format_segment_id(pending.segment.id), pending.segment.name.get_text());
  }
  pending.callback(pending.segment.id.index, SegmentOutcome::store_failed);
}

void Replicator::schedule_retry(const PendingPtr& pending, Duration delay, TimePoint now) {
  // A segment that waits for a quorum or a store must not keep later ones from the disk.
  deactivate_segment(*pending, now);
  if (!std::exchange(pending->is_retry_scheduled, true)) {
    context_.timers.schedule_timer(now + delay, [this, pending](TimePoint time) {
      pending->is_retry_scheduled = false;
      advance_segment(pending, time);
    });
  }
}

std::optional<BootId> Replicator::find_boot_id(NodeId store) const {
  const auto status = context_.view.find_node_status(store);
  return status ? std::optional(status->boot_id) : std::nullopt;
}

void Replicator::finish_segment(PendingSegment& pending, TimePoint now) {
  deactivate_segment(pending, now);
  unsent_ids_.erase(pending.segment.id);
  pending.is_finished = true;
  set_unstored(pending, false);
  pending_bytes_ -= get_cost_bytes(pending.segment);
  pending_.erase(pending.segment.id);
}

void Replicator::report_conflict(const OutgoingSegment& segment, const OutcomeCallback& callback) {
  ++conflict_count_;
  spdlog::log(select_publisher_log_level(spdlog::level::warn),
              "segment {} of stream {} is not recorded: different bytes exist under this id",
              format_segment_id(segment.id), segment.name.get_text());
  callback(segment.id.index, SegmentOutcome::conflict);
}

void Replicator::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("storage_pending_bytes", "Recorded bytes that wait in memory for their copies.",
                 pending_bytes_);
  sink.add_gauge("storage_unstored_segments", "Segments in memory that no store has accepted.",
                 unstored_count_);
  sink.add_counter("storage_durable_segments_total", "Segments that this node made durable.",
                   durable_count_);
  sink.add_counter("storage_conflicting_segments_total",
                   "Segments refused because different bytes exist under their id.",
                   conflict_count_);
}

}  // namespace zephyr::storage
