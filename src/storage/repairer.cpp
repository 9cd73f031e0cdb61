#include "storage/repairer.h"

#include "storage/position_assigner.h"
#include "storage/retention_policies.h"
#include "storage/table_sweep.h"

namespace zephyr::storage {
namespace {

constexpr size_t max_active_passes = 16;
/// The view and the catalog have settled by then.
constexpr Duration startup_delay = 3s;
/// Covers an ingest node that failed between the two copies, or a store that did so just after.
constexpr Duration write_verification_delay = 15s;
constexpr Duration repair_retry_delay = 2s;
/// A blocked extent's `repair_retry_delay` doubles this often, to 32 s. A returning store resets
/// it.
constexpr uint32_t max_retry_doubling_count = 4;

}  // namespace

Repairer::Repairer(StorageContext& context, SegmentStore& store, StoreSelector& selector,
                   PositionAssigner& positions, const RetentionPolicies& policies, TimePoint now)
    : context_(context),
      store_(store),
      selector_(selector),
      positions_(positions),
      policies_(policies),
      scheduler_(context.timers, max_active_passes, std::bind_front(&Repairer::start_pass, this)) {
  for (const auto& [id, extent] : store_.get_extents()) {
    schedule_verification(id, now + startup_delay);
    ExtentState& state = states_.at(id);
    state.counted_segments = extent.segments.get_offsets();
    update_single_region_count(state);
  }
}

void Repairer::handle_extent_change(const ExtentId& id, ExtentChange change, TimePoint now) {
  if (change == ExtentChange::segment_written) {
    schedule_verification(id, now + write_verification_delay);
    ExtentState& state = states_.at(id);
    state.has_new_segments = true;
    if (!context_.has_two_regions()) {
      state.counted_segments = store_.get_segments(id);
      update_single_region_count(state);
    }
    return;
  }
  ExtentState& state = states_.at(id);
  state.counted_segments &= store_.get_segments(id);
  update_single_region_count(state);
  if (change == ExtentChange::segment_lost) {
    state.has_lost_segments = true;
    schedule_verification(id, now);
    return;
  }
  state.adopted_segments &= store_.get_segments(id);
  if (store_.find_extent(id) == nullptr && !scheduler_.is_active(id)) {
    scheduler_.cancel_task(id);
    states_.erase(id);
  }
}

void Repairer::handle_inventory_request(const pb::GetInventory& request, NodeId holder,
                                        TimePoint now) {
  const ExtentId id = get_extent_id(from_proto(request.extent()));
  const auto state = states_.find(id);
  if (state == states_.end()) {
    return;
  }
  state->second.holders.insert(holder);
  if (request.has_lost_segments()) {
    for (HolderCopies& copies : state->second.copies) {
      if (copies.holder == holder) {
        copies.segments.reset();
      }
    }
    update_single_region_count(state->second);
    schedule_verification(id, now);
  }
}

void Repairer::adopt_segment(const SegmentId& id, DurableCallback callback, TimePoint now) {
  const auto state = states_.find(get_extent_id(id));
  if (state == states_.end()) {
    return;
  }
  state->second.adopted_segments.set(get_segment_offset(id.index));
  state->second.durable_callback = std::move(callback);
  if (state->second.blocked_count == 0) {
    schedule_verification(state->first, now);
  }
}

void Repairer::release_segment(const SegmentId& id) {
  if (const auto state = states_.find(get_extent_id(id)); state != states_.end()) {
    state->second.adopted_segments.reset(get_segment_offset(id.index));
  }
}

void Repairer::handle_peer_changes(const PeerTracker::Changes& changes, TimePoint now) {
  const bool has_failed_store = !changes.departed_nodes.empty() || !changes.restarted_nodes.empty();
  if (has_failed_store || changes.has_returned_store) {
    start_review({.failed_holders = changes.restarted_nodes,
                  .counts_new_segments = has_failed_store,
                  .verifies_blocked_extents = changes.has_returned_store,
                  .verifies_refused_extents =
                      changes.has_returned_store || !changes.restarted_nodes.empty()},
                 now);
  }
  if (changes.has_unwritable_store && context_.is_leaving(context_.view.get_local_node())) {
    recount_copies(now);
  }
  if (changes.departed_nodes.empty()) {
    return;
  }
  const Duration delay = context_.config.replacement_delay;
  context_.timers.schedule_timer(now + delay,
                                 [this, delay, nodes = changes.departed_nodes](TimePoint time) {
                                   HolderSet lost_nodes;
                                   for (const NodeId node : nodes) {
                                     if (context_.peers.find_absence(node, time) >= delay) {
                                       lost_nodes.insert(node);
                                     }
                                   }
                                   if (!lost_nodes.empty()) {
                                     start_review({.failed_holders = lost_nodes}, time);
                                   }
                                 });
}

void Repairer::schedule_all_verifications(TimePoint now) {
  start_review({.verifies_all_extents = true}, now);
}

void Repairer::recount_copies(TimePoint now) {
  start_review({.counts_new_segments = true,
                .forgets_unwritable_holders = true,
                .verifies_counted_extents = true},
               now);
}

void Repairer::Review::merge_review(const Review& other) {
  failed_holders.insert_all(other.failed_holders);
  counts_new_segments |= other.counts_new_segments;
  forgets_unwritable_holders |= other.forgets_unwritable_holders;
  verifies_blocked_extents |= other.verifies_blocked_extents;
  verifies_refused_extents |= other.verifies_refused_extents;
  verifies_counted_extents |= other.verifies_counted_extents;
  verifies_all_extents |= other.verifies_all_extents;
}

void Repairer::start_review(const Review& review, TimePoint now) {
  // Such a pass has older answers, and can finish before the sweep reaches its extent.
  for (const ExtentId& id : scheduler_.get_active_ids()) {
    review_extent(review, id, states_.at(id), now);
  }
  (next_review_ ? *next_review_ : next_review_.emplace(Review{})).merge_review(review);
  if (!is_sweeping_) {
    start_sweep(now);
  }
}

void Repairer::start_sweep(TimePoint now) {
  const std::optional<Review> review = std::exchange(next_review_, std::nullopt);
  is_sweeping_ = review.has_value();
  if (review) {
    sweep_table(context_.timers, states_, std::bind_front(&Repairer::review_extent, this, *review),
                std::bind_front(&Repairer::start_sweep, this), now);
  }
}

void Repairer::review_extent(const Review& review, const ExtentId& id, ExtentState& state,
                             TimePoint now) {
  const bool is_active = scheduler_.is_active(id);
  const bool is_unverified = state.has_new_segments || is_active;
  if (review.counts_new_segments && is_unverified) {
    state.counted_segments = store_.get_segments(id);
  }
  for (HolderCopies& copies : state.copies) {
    if (review.forgets_unwritable_holders &&
        !context_.view.find_node_status(copies.holder).value_or(NodeStatus{}).is_store_writable) {
      copies.segments.reset();
    }
  }
  update_single_region_count(state);
  const auto has_failed = [&](NodeId node) { return review.failed_holders.contains(node); };
  const bool has_failed_holder = !review.failed_holders.empty() &&
                                 (is_unverified || std::ranges::any_of(state.holders, has_failed));
  const bool is_unblocked =
      review.verifies_blocked_extents &&
      (std::exchange(state.blocked_count, 0) != 0 || state.has_lost_segments || is_active);
  if (review.verifies_all_extents || has_failed_holder || is_unblocked ||
      (review.verifies_refused_extents && state.refused_segments.any()) ||
      (review.verifies_counted_extents && state.single_region_count + state.refused_count != 0)) {
    scheduler_.schedule_task(id, now);
  }
}

void Repairer::schedule_verification(const ExtentId& id, TimePoint time) {
  if (store_.find_extent(id) != nullptr) {
    states_.try_emplace(id, ExtentState{.first_id = id.first_segment, .first_due_time = time});
    scheduler_.schedule_task(id, time);
  }
}

void Repairer::start_pass(const ExtentId& id, TimePoint now) {
  ExtentState& state = states_.at(id);
  state.has_new_segments = false;
  const Pass pass{id, now, std::exchange(state.has_lost_segments, false)};
  verify_extent(context_, store_,
                {id, state.holders, pass.has_lost_segments, state.adopted_segments},
                std::bind_front(&Repairer::confirm_positions, this, pass), now);
}

void Repairer::confirm_positions(const Pass& pass, ExtentStatus status, TimePoint now) {
  const StoredExtent* extent = store_.find_extent(pass.id);
  if (extent == nullptr ||
      (states_.at(pass.id).adopted_segments & status.durable_segments).none()) {
    record_status(pass, status, now);
    return;
  }
  auto handle_result = [this, pass, status = std::move(status)](bool is_confirmed,
                                                                TimePoint time) mutable {
    if (!is_confirmed) {
      status.has_quorum = false;
      status.durable_segments.reset();
    }
    record_status(pass, status, time);
  };
  positions_.confirm_extent(extent->name, pass.id, std::move(handle_result), now);
}

void Repairer::record_status(Pass pass, const ExtentStatus& status, TimePoint now) {
  ExtentState& state = states_.at(pass.id);
  state.holders.insert_all(status.holders);
  state.copies.clear();
  SegmentSet missing_segments = status.segments;
  for (const HolderCopies& copies : status.copies) {
    if (context_.are_independent(state.first_id, copies.holder, context_.view.get_local_node())) {
      state.copies.push_back(copies);
      missing_segments &= ~copies.segments;
    }
  }
  state.counted_segments = (state.counted_segments | status.segments) & ~status.rejected_segments &
                           store_.get_segments(pass.id);
  update_single_region_count(state);
  // A holder that was only paused returns with the same boot id, and has the remaining copy.
  if (pass.has_lost_segments && (status.has_unanswered_holder || status.has_absent_holder)) {
    state.has_lost_segments = true;
    report_loss_to_catalog(pass.id, now);
  }
  pass.is_blocked = !status.has_quorum;
  pass.needs_retry = pass.has_lost_segments && status.has_unanswered_holder;
  pass.is_unfinished = !try_acknowledge_segments(pass, status, now);
  if (status.has_recent_segments) {
    scheduler_.schedule_task(pass.id, now + write_verification_delay);
  }
  if (const StoredExtent* extent = store_.find_extent(pass.id)) {
    positions_.schedule_extent(extent->name, pass.id);
  }
  start_repair(pass, status, context_.has_two_regions() ? missing_segments : SegmentSet(), now);
}

bool Repairer::try_acknowledge_segments(const Pass& pass, const ExtentStatus& status,
                                        TimePoint now) {
  ExtentState& state = states_.at(pass.id);
  const SegmentSet segments = state.adopted_segments & status.durable_segments;
  if (segments.none()) {
    return true;
  }
  if (std::ranges::any_of(state.copies, [&](const HolderCopies& copies) {
        return context_.peers.find_absence(copies.holder, now) ||
               context_.peers.get_restart_time(copies.holder) >= pass.start_time;
      })) {
    return false;
  }
  state.adopted_segments &= ~segments;
  const DurableCallback callback = state.adopted_segments.none()
                                       ? std::exchange(state.durable_callback, {})
                                       : state.durable_callback;
  for (uint32_t offset = 0; offset < segments_per_extent; ++offset) {
    if (segments.test(offset)) {
      callback(pass.id.first_segment.index + offset);
    }
  }
  return true;
}

void Repairer::start_repair(Pass pass, const ExtentStatus& status,
                            const SegmentSet& missing_segments, TimePoint now) {
  ExtentState& state = states_.at(pass.id);
  const NodeId local_node = context_.view.get_local_node();
  // A catalog without a quorum is awaited like an absent holder, because it may know one.
  const bool awaits_holder =
      (status.has_unanswered_holder && !context_.is_leaving(local_node)) ||
      (!status.has_quorum && now < state.first_due_time + context_.config.replacement_delay &&
       std::ranges::none_of(
           state.holders,
           [&](NodeId holder) {
             return context_.are_independent(state.first_id, holder, local_node);
           }));
  SegmentSet segments;
  if (const StoredExtent* extent = store_.find_extent(pass.id)) {
    for (const auto& [index, segment] : extent->segments.list_segments()) {
      const uint32_t offset = get_segment_offset(index);
      const bool is_due =
          state.adopted_segments.test(offset) ||
          (!awaits_holder &&
           context_.uptime.get_uptime(now) - segment.recorded_uptime >= min_repair_age);
      segments.set(offset, missing_segments.test(offset) && is_due);
    }
  }
  pass.needs_retry |= segments != missing_segments;
  pass.is_blocked |= !store_.is_readable() && (segments.any() || state.adopted_segments.any());
  if (segments.none() || !store_.is_readable()) {
    state.failed_targets = {};
    finish_pass(pass, now);
    return;
  }
  CopyRequest request{pass.id,       segments, local_node, state.copies, state.failed_targets,
                      status.entries};
  request.can_reset_age =
      store_.get_age(*store_.find_extent(pass.id), now).minimum < context_.config.retention_age;
  CopyRequest fallback{pass.id, segments, std::nullopt, status.copies, {}, status.entries};
  auto handle_result = [this, pass, fallback = std::move(fallback)](const CopyResult& result,
                                                                    TimePoint time) mutable {
    if (result.outcome == CopyOutcome::refused) {
      pass.refused_segments = fallback.segments;
      states_.at(pass.id).failed_targets = {};
      copy_within_region(pass, std::move(fallback), time);
    } else {
      record_copies(pass, result, time);
    }
  };
  copy_extent(context_, store_, selector_, std::move(request), std::move(handle_result), now);
}

void Repairer::copy_within_region(const Pass& pass, CopyRequest request, TimePoint now) {
  const NodeId local_node = context_.view.get_local_node();
  for (const HolderCopies& copies : request.holders) {
    if (copies.holder.site != local_node.site) {
      request.segments &= ~copies.segments;
    }
  }
  const StoredExtent* extent = store_.find_extent(pass.id);
  if (extent == nullptr || request.segments.none()) {
    finish_pass(pass, now);
    return;
  }
  // A store that fills up could neither move nor trim this copy, and would then refuse writes.
  HolderSet targets;
  targets.insert_all(policies_.list_unlimited_stores(store_.get_age(*extent, now).minimum));
  for (const NodeId node : context_.view.get_topology().list_nodes()) {
    if (!targets.contains(node) || node.site == local_node.site ||
        context_.are_in_different_regions(node, local_node)) {
      request.failed_stores.insert(node);
    }
  }
  const auto handle_result = [this, pass = pass, excluded_count = request.failed_stores.size()](
                                 const CopyResult& result, TimePoint time) mutable {
    if (result.target) {
      states_.at(pass.id).holders.insert(*result.target);
    }
    repaired_segment_count_ += result.copied_count;
    pass.is_unfinished |= result.copied_count != 0;
    pass.is_blocked |= result.failed_stores.size() > excluded_count;
    finish_pass(pass, time);
  };
  copy_extent(context_, store_, selector_, std::move(request), handle_result, now);
}

void Repairer::record_copies(Pass pass, const CopyResult& result, TimePoint now) {
  ExtentState& state = states_.at(pass.id);
  if (result.target) {
    state.holders.insert(*result.target);
  }
  repaired_segment_count_ += result.copied_count;
  pass.is_unfinished |= result.copied_count != 0;
  pass.needs_retry |= !result.failed_stores.empty();
  pass.is_blocked |= result.outcome == CopyOutcome::no_store && result.failed_stores.empty();
  state.failed_targets = result.target ? result.failed_stores : HolderSet();
  finish_pass(pass, now);
}

void Repairer::finish_pass(const Pass& pass, TimePoint now) {
  scheduler_.finish_task(pass.id);
  if (store_.find_extent(pass.id) == nullptr) {
    scheduler_.cancel_task(pass.id);
    states_.erase(pass.id);
    return;
  }
  ExtentState& state = states_.at(pass.id);
  state.refused_segments = pass.refused_segments;
  update_single_region_count(state);
  state.blocked_count = pass.is_blocked ? state.blocked_count + 1 : 0;
  Duration delay = pass.is_unfinished ? 0s : context_.config.get_verification_interval();
  if (pass.needs_retry || pass.is_blocked) {
    const uint32_t doubling_count =
        pass.needs_retry ? 0 : std::min(state.blocked_count - 1, max_retry_doubling_count);
    delay = std::min(delay, repair_retry_delay * (1 << doubling_count));
    ++deferred_verification_count_;
  }
  scheduler_.schedule_task(pass.id, now + delay);
}

void Repairer::report_loss_to_catalog(const ExtentId& id, TimePoint now) {
  const StoredExtent* extent = store_.find_extent(id);
  if (extent == nullptr) {
    return;
  }
  pb::Request request;
  to_proto(id.first_segment, request.mutable_recount_extent()->mutable_extent());
  request.mutable_recount_extent()->set_stream_name(extent->name.get_text());
  for (const NodeId member : context_.catalog.get_shard_map().get_members(extent->name)) {
    if (context_.view.supports_protocol_version(member, ProtocolVersion::release_0_5)) {
      context_.rpc.start_call(member, request, {}, {}, [](const Reply&, TimePoint) {}, now);
    }
  }
}

void Repairer::update_single_region_count(ExtentState& state) {
  SegmentSet segments = state.counted_segments;
  for (const HolderCopies& copies : state.copies) {
    const auto status = context_.view.find_node_status(copies.holder);
    if (status && status->boot_id == copies.boot_id &&
        context_.are_independent(state.first_id, copies.holder, context_.view.get_local_node())) {
      segments &= ~copies.segments;
    }
  }
  const size_t refused_count = (segments & state.refused_segments).count();
  refused_count_ += refused_count;
  refused_count_ -= std::exchange(state.refused_count, refused_count);
  const size_t count = segments.count() - refused_count;
  single_region_count_ += count;
  single_region_count_ -= std::exchange(state.single_region_count, count);
}

void Repairer::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("storage_unrepairable_segments",
                 "Local segments of which retention permits no copy in another region.",
                 refused_count_);
  sink.add_counter("storage_repaired_segments_total",
                   "Segments that this node copied to restore the second region.",
                   repaired_segment_count_);
  sink.add_counter("storage_deferred_verifications_total",
                   "Extent verifications that could not confirm or restore every second copy.",
                   deferred_verification_count_);
}

}  // namespace zephyr::storage
