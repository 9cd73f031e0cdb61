#include "storage/replicator.h"

#include <spdlog/spdlog.h>

#include "base/publisher_log.h"
#include "storage/position_assigner.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr Duration failure_retry_delay = 100ms;
/// It doubles this often for one segment, once both of its copies have failed.
constexpr uint32_t max_failure_backoff_exponent = 4;
/// Applies while a store is missing.
constexpr Duration selection_retry_delay = 500ms;
/// A segment is reported if writable stores have failed to sync any copy for this long.
constexpr Duration first_copy_timeout = 5s;
/// A segment whose second copy takes longer is committed with its first, so that replays get it.
constexpr Duration first_commit_delay = 1s;
/// A call's own timeout starts only when the store's window has room for it.
constexpr Duration queue_timeout = 5s;
/// Segments beyond `max_pending_bytes` that wait for the local disk; one group commit.
constexpr uint64_t max_overflow_bytes = uint64_t{64} << 20;
/// All sessions share the queues to the stores and the catalog, so this bounds the delay that one
/// session's burst causes for the others.
constexpr size_t max_active_segments_per_session = 256;
/// The memory of a pending segment's state, which a small segment is charged for.
constexpr uint64_t min_segment_cost_bytes = 1024;

uint64_t get_cost_bytes(const OutgoingSegment& segment) {
  return std::max<uint64_t>(segment.bytes.size(), min_segment_cost_bytes);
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
  broadcasts_.add_pending_segment(pending->segment.id);
  pending->placement->queued_ids.push_back(pending->segment.id);
  start_queued_segments(pending->placement, now);
  broadcasts_.announce_nodes(pending->segment, pending->placement, {}, now);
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
    admit_segment(pending, {}, now);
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

void Replicator::admit_segment(const PendingPtr& pending, RetryQueue::Completion completion,
                               TimePoint now) {
  const auto handle_result = [this, pending, completion = std::move(completion)](
                                 const Admission& admission, TimePoint time) {
    if (completion) {
      completion(admission.result == Admission::Result::unknown ? RetryQueue::Outcome::failed
                                                                : RetryQueue::Outcome::succeeded,
                 time);
    }
    if (pending->is_finished) {
      return;
    }
    if (admission.result == Admission::Result::admitted) {
      pending->entry = create_entry(pending->segment);
      pending->entry.ballot = admission.ballot;
      advance_segment(pending, time);
    } else if (admission.result == Admission::Result::conflict) {
      report_conflict(pending->segment, pending->callback);
      finish_segment(*pending, time);
    } else {
      if (!completion) {
        context_.timers.schedule_timer(
            pending->start_time + first_copy_timeout,
            [this, weak = std::weak_ptr(pending)](TimePoint end_time) {
              if (const PendingPtr current = weak.lock();
                  current && !current->is_finished && !current->entry.has_bytes()) {
                set_unstored(*current, true, end_time);
              }
            });
      }
      queue_retry(pending->segment, std::bind_front(&Replicator::admit_segment, this, pending),
                  time);
    }
  };
  broadcasts_.admit_segment(pending->segment, pending->placement, handle_result, now);
}

bool Replicator::can_accept_segment() const {
  return overflow_bytes_ < max_overflow_bytes;
}

void Replicator::abandon_pending_segments() {
  is_abandoned_ = true;
  while (!pending_.empty()) {
    const PendingPtr pending = pending_.begin()->second;
    pending->placement->queued_ids.clear();
    if (std::ranges::none_of(pending->copies, &Copy::is_synced)) {
      pending->callback(pending->segment.id.index, SegmentOutcome::lost);
    }
    // After the report, so that the spool can delay the seal.
    finish_segment(*pending, pending->start_time);
  }
}

void Replicator::write_overflow_segment(const OutgoingSegment& segment,
                                        const std::shared_ptr<SessionPlacement>& placement,
                                        OutcomeCallback callback, TimePoint now) {
  overflow_bytes_ += get_cost_bytes(segment);
  broadcasts_.add_pending_segment(segment.id);
  const auto handle_status = [this, segment, placement, callback = std::move(callback)](
                                 Ballot ballot, pb::Status status, TimePoint time) {
    if (status == pb::STATUS_UNAVAILABLE && store_.is_writable() && !is_abandoned_) {
      context_.timers.schedule_timer(time + failure_retry_delay, [=, this](TimePoint retry_time) {
        overflow_bytes_ -= get_cost_bytes(segment);
        replicate_segment(segment, placement, callback, retry_time);
        broadcasts_.remove_pending_segment(segment.id, retry_time);
      });
      return;
    }
    overflow_bytes_ -= get_cost_bytes(segment);
    if (status == pb::STATUS_OK) {
      commit_overflow_segment(segment, ballot, callback, time);
      return;
    }
    if (status == pb::STATUS_CONFLICT) {
      report_conflict(segment, callback);
    } else {
      state_unstored_segment(segment, time);
      callback(segment.id.index, SegmentOutcome::lost);
    }
    broadcasts_.remove_pending_segment(segment.id, time);
  };
  const auto handle_admission = [this, segment, handle_status](const Admission& admission,
                                                               TimePoint time) {
    if (admission.result == Admission::Result::admitted &&
        context_.may_store(segment.id, context_.view.get_local_node())) {
      send_segment(context_, context_.view.get_local_node(), segment, TransferPriority::recording,
                   std::bind_front(handle_status, admission.ballot), time);
    } else {
      // The spool takes over, unless the segment conflicts.
      handle_status(Ballot::none,
                    admission.result == Admission::Result::conflict ? pb::STATUS_CONFLICT
                                                                    : pb::STATUS_INVALID,
                    time);
    }
  };
  broadcasts_.announce_nodes(segment, placement, {}, now);
  broadcasts_.admit_segment(segment, placement, handle_admission, now);
}

void Replicator::commit_overflow_segment(const OutgoingSegment& segment, Ballot ballot,
                                         OutcomeCallback callback, TimePoint now) {
  CatalogEntry entry = create_entry(segment);
  entry.ballot = ballot;
  entry.holders = {context_.view.get_local_node()};
  // After a failure, repair commits the entry.
  auto handle_result = [this, id = segment.id, callback = std::move(callback)](const CatalogWrite&,
                                                                               TimePoint time) {
    defer_second_copy(id, callback, time);
    broadcasts_.remove_pending_segment(id, time);
  };
  context_.catalog.commit_entries(segment.name, {{segment.id, entry}}, std::move(handle_result),
                                  now);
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
    set_unstored(*pending, false, now);
  } else if (stores.empty() || now >= pending->start_time + first_copy_timeout) {
    set_unstored(*pending, true, now);
  }
  if (stores.empty()) {
    schedule_retry(pending, selection_retry_delay, now);
    return;
  }
  broadcasts_.announce_nodes(pending->segment, pending->placement, stores, now);
  if (synced_count != stores.size()) {
    return;
  }
  const bool has_both_copies = synced_count == pending->copies.size();
  if (pending->entry.holders != stores || pending->entry.is_durable != has_both_copies) {
    start_commit(pending, stores, now);
  } else if (has_both_copies) {
    acknowledge_segment(*pending, now);
  } else {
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
        context_.are_independent(pending->segment.id, *copies[0].store, *copies[1].store)) {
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
    if (const auto store =
            selector_.select_store(pending->segment.id, copies[1 - index].store, preferred, now)) {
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
      context_.timers.schedule_timer(
          time + first_commit_delay,
          [this, weak = std::weak_ptr(pending), store](TimePoint end_time) {
            if (const PendingPtr current = weak.lock();
                current && !current->is_finished && current->entry.holders.empty()) {
              start_commit(current, {store}, end_time);
            }
          });
      advance_segment(pending, time);
    } else if (status == pb::STATUS_CONFLICT) {
      report_conflict(pending->segment, pending->callback);
      finish_segment(*pending, time);
      // The local store may have accepted the refused bytes.
      repairer_.schedule_verification(get_extent_id(pending->segment.id), time);
    } else {
      selector_.record_failure(store, time);
      pending->copies[copy_index] = {};
      const uint32_t exponent =
          std::min(pending->failed_copy_count++ / 2, max_failure_backoff_exponent);
      schedule_retry(pending, failure_retry_delay * (1 << exponent), time);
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
  if (!selector_.select_store(pending->segment.id, pending->copies[1 - copy_index].store, {}, now,
                              {store})) {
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

void Replicator::start_commit(const PendingPtr& pending, const HolderSet& holders, TimePoint now) {
  if (std::exchange(pending->is_committing, true)) {
    return;
  }
  CatalogEntry entry = pending->entry;
  entry.holders = holders;
  entry.is_durable = holders.size() == pending->copies.size();
  const auto handle_result = [this, pending, entry](const CatalogWrite& result, TimePoint time) {
    if (pending->is_finished) {
      return;
    }
    const SegmentId& id = pending->segment.id;
    // Repair commits a local copy later, so it need not wait in memory for the quorum.
    const bool is_sole_local_copy = entry.holders == HolderSet{context_.view.get_local_node()};
    if (!result.conflicting_ids.empty() || result.record.is_trimmed(id)) {
      report_conflict(
          pending->segment, pending->callback,
          result.record.is_trimmed(id) ? SegmentOutcome::deleted : SegmentOutcome::conflict);
      finish_segment(*pending, time);
      repairer_.schedule_verification(get_extent_id(id), time);
    } else if (entry.is_durable && result.has_quorum) {
      positions_.confirm_entry(pending->segment.name, id, result,
                               std::bind_front(&Replicator::finish_commit, this, pending, entry),
                               time);
    } else {
      finish_commit(pending, entry, !entry.is_durable && (result.is_visible || is_sole_local_copy),
                    time);
    }
  };
  context_.catalog.commit_entries(pending->segment.name, {{pending->segment.id, entry}},
                                  handle_result, now);
}

void Replicator::finish_commit(const PendingPtr& pending, const CatalogEntry& entry,
                               bool is_committed, TimePoint now) {
  pending->is_committing = false;
  if (const auto completion = std::exchange(pending->retry_completion, {})) {
    completion(is_committed ? RetryQueue::Outcome::succeeded : RetryQueue::Outcome::failed, now);
  }
  if (pending->is_finished) {
    return;
  }
  if (is_committed) {
    pending->entry = entry;
    advance_segment(pending, now);
    return;
  }
  // A segment that waits for a quorum must not keep later ones from the disk.
  deactivate_segment(*pending, now);
  if (!std::exchange(pending->is_commit_retry_queued, true)) {
    queue_retry(pending->segment, std::bind_front(&Replicator::retry_commit, this, pending), now);
  }
}

void Replicator::retry_commit(const PendingPtr& pending, RetryQueue::Completion completion,
                              TimePoint now) {
  pending->is_commit_retry_queued = false;
  advance_segment(pending, now);
  if (pending->is_committing && !pending->is_finished) {
    pending->retry_completion = std::move(completion);
  } else {
    completion(RetryQueue::Outcome::skipped, now);
  }
}

void Replicator::queue_retry(const OutgoingSegment& segment, RetryQueue::Attempt attempt,
                             TimePoint now) {
  retry_queues_
      .try_emplace(context_.catalog.get_shard_map().get_shard(segment.name), context_.timers)
      .first->second.add_attempt(segment.id.stream, std::move(attempt), now);
}

void Replicator::acknowledge_segment(PendingSegment& pending, TimePoint now) {
  const SegmentId& id = pending.segment.id;
  durable_count_ += is_single_region(context_.region_limits.get_limit(id)) ? 0 : 1;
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
      [this, id, callback = std::move(callback)](uint32_t segment_index) {
        durable_count_ += is_single_region(context_.region_limits.get_limit(id)) ? 0 : 1;
        callback(segment_index, SegmentOutcome::acknowledged);
      },
      now);
}

void Replicator::set_unstored(PendingSegment& pending, bool is_unstored, TimePoint now) {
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
  state_unstored_segment(pending.segment, now);
  pending.callback(pending.segment.id.index, SegmentOutcome::store_failed);
}

void Replicator::state_unstored_segment(const OutgoingSegment& segment, TimePoint now) {
  broadcasts_.commit_gap(
      segment.name, segment.id, create_entry(segment).duration,
      [](const CatalogWrite&, TimePoint) {}, now);
}

void Replicator::schedule_retry(const PendingPtr& pending, Duration delay, TimePoint now) {
  // A segment that waits for a store must not keep later ones from the disk.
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
  if (const auto completion = std::exchange(pending.retry_completion, {})) {
    completion(RetryQueue::Outcome::skipped, now);
  }
  broadcasts_.remove_pending_segment(pending.segment.id, now);
  pending.is_finished = true;
  set_unstored(pending, false, now);
  pending_bytes_ -= get_cost_bytes(pending.segment);
  pending_.erase(pending.segment.id);
}

void Replicator::report_conflict(const OutgoingSegment& segment, const OutcomeCallback& callback,
                                 SegmentOutcome outcome) {
  ++conflict_count_;
  spdlog::log(select_publisher_log_level(spdlog::level::warn),
              "segment {} of stream {} is not recorded: its id is deleted or has different bytes",
              format_segment_id(segment.id), segment.name.get_text());
  callback(segment.id.index, outcome);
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
