#include "storage/repairer.h"

#include "storage/segment_transfer.h"
#include "wire/common_codec.h"

namespace zephyr::storage {
namespace {

constexpr std::string_view released_key_prefix = "storage/1/released_holders/";
constexpr size_t max_active_verifications = 16;
constexpr size_t max_copies_per_verification = 4;
/// The view and the index have settled by then.
constexpr Duration startup_delay = 3s;
/// Covers an ingest node that failed between the two copies, or a store that did so just after.
constexpr Duration write_verification_delay = 15s;
constexpr Duration retry_delay = 2s;
/// A blocked extent's `retry_delay` doubles this often, to 32 s. A returning store resets it.
constexpr uint32_t max_retry_doubling_count = 4;
/// A deleted extent is reported to an index without a quorum for about an hour.
constexpr uint32_t max_expiry_report_count = 120;
/// An extent with a younger segment is probably growing. Registering its durable segments at every
/// verification would multiply the index's writes.
constexpr Duration min_settled_age = 7s;
/// The ingest node is probably still sending a younger segment's other copy.
constexpr Duration min_repair_age = 2s;

}  // namespace

Repairer::Repairer(StorageContext& context, SegmentStore& store, StoreSelector& selector,
                   TimePoint now)
    : context_(context), store_(store), selector_(selector) {
  for (const auto& [id, tombstone] : store.get_tombstones().get_entries()) {
    ExtentState& state = states_[id];
    state.name = tombstone.name;
    state.first_due_time = now + startup_delay;
    state.newest_uptime = tombstone.newest_uptime;
    state.has_lost_segments = true;
    enqueue_extent(id, state, state.first_due_time);
  }
  schedule_all_verifications(now + startup_delay);
  load_released_holders();
  for (auto& [id, state] : states_) {
    state.counted_segments = get_local_segments(id);
    update_single_region_count(id);
  }
}

void Repairer::handle_extent_change(const ExtentId& id, ExtentChange change, TimePoint now) {
  switch (change) {
    case ExtentChange::segment_written:
      // With one region, the verification only marks the segment in the index.
      schedule_verification(id, context_.has_two_regions() ? now + write_verification_delay : now);
      states_.at(id).has_new_segments = true;
      states_.at(id).has_all_holders = false;
      set_released_holders(id, {});
      break;
    case ExtentChange::segment_lost:
      schedule_verification(id, now);
      states_.at(id).has_lost_segments = true;
      break;
    case ExtentChange::erased:
      ExtentState& state = states_.at(id);
      state.blocked_count = 0;
      state.adopted_segments.reset();
      state.has_lost_segments = true;
      enqueue_extent(id, state, now);
      break;
  }
  if (change != ExtentChange::segment_written) {
    ExtentState& state = states_.at(id);
    state.counted_segments &= get_local_segments(id);
    update_single_region_count(id);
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
  // Retention may delete a repair copy before its first verification.
  if (ExtentRecord released = from_proto(request.released());
      (get_local_segments(id) & ~released.retained_segments).none()) {
    released.holders.insert_all(state->second.released_holders);
    set_released_holders(id, released.holders);
  }
  // Uptimes differ, so one holder reaches a common `retention_age` first. That needs no repair.
  if (request.has_lost_segments() && Duration(request.age_us()) < context_.config.retention_age) {
    for (HolderCopies& copies : state->second.copies) {
      if (copies.holder == holder) {
        copies.segments.reset();
      }
    }
    update_single_region_count(id);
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
  schedule_holders_of(changes.restarted_nodes, now);
  const bool has_failed_store = !changes.departed_nodes.empty() || !changes.restarted_nodes.empty();
  if (!has_failed_store && !changes.has_returned_store) {
    return;
  }
  for (auto& [id, state] : states_) {
    if (changes.has_returned_store && (std::exchange(state.blocked_count, 0) != 0 ||
                                       state.has_lost_segments || state.is_verifying)) {
      enqueue_extent(id, state, now);
    }
    if (state.refused_segments.any() &&
        (changes.has_returned_store || !changes.restarted_nodes.empty())) {
      enqueue_extent(id, state, now);
    }
    // The other holder of an unverified segment is unknown, and may be the failed store.
    if (has_failed_store && (state.has_new_segments || state.is_verifying)) {
      state.counted_segments = get_local_segments(id);
    }
    update_single_region_count(id);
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
                                   schedule_holders_of(lost_nodes, time);
                                 });
}

void Repairer::schedule_holders_of(const HolderSet& nodes, TimePoint now) {
  if (nodes.empty()) {
    return;
  }
  for (const auto& [id, state] : states_) {
    if (state.has_new_segments || state.is_verifying ||
        std::ranges::any_of(state.holders, [&](NodeId node) { return nodes.contains(node); })) {
      schedule_verification(id, now);
    }
  }
}

void Repairer::schedule_all_verifications(TimePoint time) {
  for (const auto& [id, extent] : store_.get_extents()) {
    schedule_verification(id, time);
    update_single_region_count(id);
  }
}

void Repairer::schedule_verification(const ExtentId& id, TimePoint time) {
  const StoredExtent* extent = store_.find_extent(id);
  if (extent == nullptr) {
    return;
  }
  const auto [state, is_new] = states_.try_emplace(id);
  if (is_new) {
    state->second.name = extent->name;
    state->second.first_due_time = time;
  }
  state->second.newest_uptime = extent->newest_uptime;
  enqueue_extent(id, state->second, time);
}

void Repairer::enqueue_extent(const ExtentId& id, ExtentState& state, TimePoint time) {
  queue_.erase({state.due_time, id});
  state.due_time = std::min(state.due_time, time);
  if (!state.is_verifying) {
    queue_.emplace(state.due_time, id);
    arm_timer();
  }
}

void Repairer::arm_timer() {
  context_.timers.cancel_timer(timer_);
  if (!queue_.empty() && active_count_ < max_active_verifications) {
    timer_ = context_.timers.schedule_timer(
        queue_.begin()->first, [this](TimePoint time) { start_due_verifications(time); });
  }
}

void Repairer::start_due_verifications(TimePoint now) {
  while (!queue_.empty() && queue_.begin()->first <= now &&
         active_count_ < max_active_verifications) {
    start_verification(queue_.extract(queue_.begin()).value().second, now);
  }
  arm_timer();
}

void Repairer::start_verification(const ExtentId& id, TimePoint now) {
  ++active_count_;
  ExtentState& state = states_.at(id);
  state.is_verifying = true;
  state.has_new_segments = false;
  state.due_time = never;
  const auto verification = std::make_shared<Verification>(
      Verification{.id = id,
                   .name = state.name,
                   .start_time = now,
                   .next_delay = context_.config.get_verification_interval(),
                   .has_lost_segments = std::exchange(state.has_lost_segments, false)});
  ExtentRecord record;
  if (const StoredExtent* extent = store_.find_extent(id)) {
    record.holders.insert(context_.view.get_local_node());
    record.retained_segments = get_local_segments(id);
    if (!context_.has_two_regions()) {
      record.stored_segments = record.retained_segments;
    }
    for (const auto& [index, segment] : extent->segments) {
      verification->missing_indexes.insert(index);
    }
  } else {
    record.is_expired = true;
    verification->is_deleted = true;
    verification->is_retained_elsewhere = may_absent_holder_retain(id, now);
    if (verification->is_retained_elsewhere) {
      record.retained_segments.set();
    }
  }
  const auto handle_registration = [this, verification](const Registration& registration,
                                                        TimePoint time) {
    verification->registration = registration;
    verification->is_blocked = !registration.has_quorum;
    if (context_.has_two_regions() &&
        (!verification->is_deleted || verification->has_lost_segments)) {
      query_holders(verification, time);
    } else {
      ExtentState& current = states_.at(verification->id);
      current.counted_segments = get_local_segments(verification->id);
      update_single_region_count(verification->id);
      finish_verification(*verification, time);
    }
  };
  register_extent(context_, state.name, id, record, handle_registration, now);
}

void Repairer::query_holders(const VerificationPtr& verification, TimePoint now) {
  ExtentState& state = states_.at(verification->id);
  state.holders.insert_all(verification->registration.value.holders);
  state.has_all_holders |= verification->registration.has_quorum && !state.has_new_segments;
  state.longest_retention_age =
      std::max(state.longest_retention_age, verification->registration.value.retention_age);
  pb::Request request = create_inventory_request(verification->id, now);
  request.mutable_get_inventory()->set_has_lost_segments(verification->has_lost_segments);
  if (!state.released_holders.empty()) {
    const SegmentSet segments =
        verification->is_deleted ? ~SegmentSet() : get_local_segments(verification->id);
    to_proto(verification->id, {.holders = state.released_holders, .retained_segments = segments},
             request.mutable_get_inventory()->mutable_released());
  }
  for (const NodeId holder : state.holders) {
    if (holder == context_.view.get_local_node() || !context_.find_region(holder)) {
      continue;
    }
    ++verification->pending_count;
    const auto handle_reply = [this, verification, holder](const Reply& reply, TimePoint time) {
      record_inventory(*verification, holder, reply, time);
      if (--verification->pending_count == 0) {
        register_durable_segments(verification, time);
      }
    };
    context_.rpc.start_call(holder, request, {}, {}, handle_reply, now);
  }
  if (std::ranges::none_of(state.holders, [&](NodeId holder) {
        return context_.are_in_different_regions(holder, context_.view.get_local_node());
      })) {
    // An index without a quorum is awaited like an absent holder, because it may know one.
    verification->has_unanswered_holder =
        !verification->registration.has_quorum &&
        now < state.first_due_time + context_.config.replacement_delay;
  }
  if (verification->pending_count == 0) {
    start_repair(verification, now);
  }
}

void Repairer::record_inventory(Verification& verification, NodeId holder, const Reply& reply,
                                TimePoint now) const {
  const pb::Response& inventory = reply.response;
  const StoredExtent* extent = store_.find_extent(verification.id);
  HolderCopies copies{holder, reply.boot_id};
  SegmentSet equal_segments;
  for (int position = 0; position < inventory.segment_indexes_size(); ++position) {
    const uint32_t index = inventory.segment_indexes(position);
    if (extent == nullptr || !extent->segments.contains(index)) {
      continue;
    }
    const bool has_checksum = position < inventory.segment_checksums_size();
    if (has_checksum &&
        inventory.segment_checksums(position) != extent->segments.at(index).checksum) {
      verification.conflicting_copies.emplace(
          index, std::pair(holder, inventory.segment_checksums(position)));
    } else {
      copies.segments.set(get_segment_offset(index));
      equal_segments.set(get_segment_offset(index), has_checksum && store_.is_readable());
    }
  }
  if (inventory.status() == pb::STATUS_UNAVAILABLE
          ? states_.at(verification.id).released_holders.contains(holder)
          : inventory.status() == pb::STATUS_EXPIRED && inventory.segment_indexes().empty()) {
    verification.released_holders.insert(holder);
  }
  if (!context_.are_in_different_regions(holder, context_.view.get_local_node())) {
    return;
  }
  // A store that would refuse a copy of this age still lists the copies that it has.
  if (reply.is_ok() || inventory.status() == pb::STATUS_EXPIRED) {
    verification.answering_holders.push_back(holder);
    (reply.is_ok() ? verification.accepting_stores : verification.refusing_stores).insert(holder);
    verification.durable_segments |= equal_segments;
    verification.copies.push_back(copies);
    absl::erase_if(verification.missing_indexes,
                   [&](uint32_t index) { return copies.segments.test(get_segment_offset(index)); });
  } else if (context_.peers.find_absence(holder, now) < context_.config.replacement_delay) {
    verification.has_unanswered_holder = true;
  } else {
    verification.has_absent_holder = true;
  }
}

void Repairer::register_durable_segments(const VerificationPtr& verification, TimePoint now) {
  const SegmentSet& durable_segments = verification->durable_segments;
  const auto& indexed_segments = verification->registration.value.durable_segments;
  const bool has_unindexed_segments =
      (durable_segments & ~indexed_segments.value_or(SegmentSet())).any();
  const bool is_urgent = (durable_segments & states_.at(verification->id).adopted_segments).any() ||
                         (has_unindexed_segments && !indexed_segments);
  if (!is_urgent &&
      (!has_unindexed_segments || get_extent_age(verification->id, now) < min_settled_age)) {
    if (has_unindexed_segments) {
      verification->next_delay = write_verification_delay;
    }
    start_repair(verification, now);
    return;
  }
  ExtentRecord record{{context_.view.get_local_node()}, durable_segments};
  record.holders.insert_all(verification->answering_holders);
  const auto handle_registration = [this, verification](const Registration& registration,
                                                        TimePoint time) {
    if (registration.has_quorum) {
      acknowledge_adopted_segments(*verification, time);
    } else {
      verification->is_blocked = true;
    }
    start_repair(verification, time);
  };
  register_extent(context_, verification->name, verification->id, record, handle_registration, now);
}

void Repairer::acknowledge_adopted_segments(Verification& verification, TimePoint now) {
  // A holder that has failed since its answer may have lost its copies.
  if (std::ranges::any_of(verification.answering_holders, [&](NodeId holder) {
        return context_.peers.find_absence(holder, now) ||
               context_.peers.get_restart_time(holder) >= verification.start_time;
      })) {
    verification.next_delay = 0s;
    return;
  }
  ExtentState& state = states_.at(verification.id);
  const SegmentSet segments = state.adopted_segments & verification.durable_segments;
  state.adopted_segments &= ~segments;
  const DurableCallback callback = state.adopted_segments.none()
                                       ? std::exchange(state.durable_callback, {})
                                       : state.durable_callback;
  for (uint32_t offset = 0; offset < segments_per_extent; ++offset) {
    if (segments.test(offset)) {
      callback(verification.id.first_segment.index + offset);
    }
  }
}

void Repairer::resolve_conflicts(Verification& verification, TimePoint now) {
  const auto& conflicts = verification.conflicting_copies;
  const SegmentSet marked_segments =
      verification.registration.value.durable_segments.value_or(SegmentSet());
  ExtentState& state = states_.at(verification.id);
  for (const auto& [index, copy] : conflicts) {
    const uint32_t offset = get_segment_offset(index);
    if (verification.durable_segments.test(offset)) {
      continue;
    }
    const auto [first, last] = conflicts.equal_range(index);
    const bool is_other_content_durable = std::any_of(first, last, [&](const auto& other) {
      return other.second.second == copy.second &&
             context_.are_in_different_regions(other.second.first, copy.first);
    });
    if (is_other_content_durable && !verification.has_unanswered_holder) {
      state.adopted_segments.reset(offset);
      store_.discard_segment(verification.id.get_segment_id(index), now);
    }
    // Otherwise the local copy may be the last one of the acknowledged bytes.
    if (!marked_segments.test(offset) || state.adopted_segments.test(offset)) {
      verification.missing_indexes.erase(index);
    }
  }
}

void Repairer::start_repair(const VerificationPtr& verification, TimePoint now) {
  resolve_conflicts(*verification, now);
  ExtentState& state = states_.at(verification->id);
  const StoredExtent* extent = store_.find_extent(verification->id);
  auto& missing_indexes = verification->missing_indexes;
  if (extent == nullptr) {
    missing_indexes.clear();
  }
  state.copies = verification->copies;
  if (extent != nullptr && missing_indexes.empty()) {
    for (const NodeId holder : state.holders) {
      if (context_.peers.find_absence(holder, now)) {
        verification->released_holders.insert(holder);
      }
    }
  }
  // Without a quorum, the verification may not have known of a released holder.
  for (const NodeId holder : state.released_holders) {
    if (!state.holders.contains(holder)) {
      verification->released_holders.insert(holder);
    }
  }
  set_released_holders(verification->id,
                       state.has_new_segments ? HolderSet() : verification->released_holders);
  for (const uint32_t index : missing_indexes) {
    state.counted_segments.set(get_segment_offset(index));
  }
  for (const HolderCopies& copies : state.copies) {
    state.counted_segments |= copies.segments;
  }
  state.counted_segments &= get_local_segments(verification->id);
  update_single_region_count(verification->id);
  const size_t deferred_count = absl::erase_if(missing_indexes, [&](uint32_t index) {
    const auto segment = extent->segments.find(index);
    return segment == extent->segments.end() ||
           (!state.adopted_segments.test(get_segment_offset(index)) &&
            (verification->has_unanswered_holder ||
             context_.uptime.get_uptime(now) - segment->second.recorded_uptime < min_repair_age));
  });
  verification->needs_retry = deferred_count != 0;
  verification->is_blocked |=
      !store_.is_readable() && (!missing_indexes.empty() || state.adopted_segments.any());
  if (missing_indexes.empty() || !store_.is_readable()) {
    state.failed_targets = {};
    finish_verification(*verification, now);
    return;
  }
  // A holder that restarted is the one that lost the copies.
  std::ranges::sort(verification->answering_holders, std::greater(), [&](NodeId node) {
    return std::pair(context_.peers.get_restart_time(node), node);
  });
  select_target(verification, now);
}

void Repairer::select_target(const VerificationPtr& verification, TimePoint now) {
  ExtentState& state = states_.at(verification->id);
  const NodeId local_node = context_.view.get_local_node();
  HolderSet excluded = verification->refusing_stores;
  excluded.insert_all(state.failed_targets);
  const auto target = selector_.select_store(verification->name.get_id(), local_node,
                                             verification->answering_holders, now, excluded);
  if (!target) {
    if (!std::exchange(state.failed_targets, {}).empty()) {
      verification->needs_retry = true;
    } else if (verification->refusing_stores.empty()) {
      verification->is_blocked = true;
    } else {
      verification->is_refused = true;
    }
    finish_verification(*verification, now);
    return;
  }
  if (!verification->accepting_stores.contains(*target)) {
    // After one refusal more are likely, so the remaining stores are asked in one round.
    std::vector<NodeId> stores =
        excluded.empty() ? std::vector{*target} : context_.view.get_topology().list_nodes();
    std::erase_if(stores, [&](NodeId node) {
      return node != *target &&
             (excluded.contains(node) || verification->accepting_stores.contains(node) ||
              !selector_.is_eligible(node, local_node));
    });
    probe_stores(verification, stores, now);
    return;
  }
  state.holders.insert(*target);
  // The copies do not depend on a quorum: without one, replay asks every store, and each holder
  // repeats its own registration until there is one.
  register_extent(
      context_, verification->name, verification->id, {.holders = {*target}},
      [this, verification, target](const Registration& /*registration*/, TimePoint time) {
        copy_segments(verification, *target, time);
      },
      now);
}

void Repairer::probe_stores(const VerificationPtr& verification, const std::vector<NodeId>& stores,
                            TimePoint now) {
  verification->pending_count = stores.size();
  for (const NodeId store : stores) {
    const auto handle_reply = [this, verification, store](const Reply& reply, TimePoint time) {
      if (reply.is_ok()) {
        verification->accepting_stores.insert(store);
      } else if (reply.response.status() == pb::STATUS_EXPIRED) {
        verification->refusing_stores.insert(store);
      } else {
        states_.at(verification->id).failed_targets.insert(store);
      }
      if (--verification->pending_count == 0) {
        select_target(verification, time);
      }
    };
    context_.rpc.start_call(store, create_inventory_request(verification->id, now), {}, {},
                            handle_reply, now);
  }
}

void Repairer::copy_segments(const VerificationPtr& verification, NodeId target, TimePoint now) {
  if (verification->missing_indexes.empty() && verification->pending_count == 0) {
    finish_verification(*verification, now);
    return;
  }
  const auto finish_copy = [this, verification, target](pb::Status status, TimePoint time) {
    --verification->pending_count;
    if (status == pb::STATUS_OK) {
      ++repaired_segment_count_;
      // The next verification registers and acknowledges the copy.
      verification->next_delay = 0s;
    } else if (status != pb::STATUS_NOT_FOUND) {
      // `STATUS_NOT_FOUND` is the result of the local read, and says nothing about `target`.
      if (status == pb::STATUS_UNAVAILABLE || status == pb::STATUS_INVALID) {
        selector_.record_failure(target, time);
      }
      states_.at(verification->id).failed_targets.insert(target);
      verification->needs_retry = true;
      verification->missing_indexes.clear();
    }
    copy_segments(verification, target, time);
  };
  while (!verification->missing_indexes.empty() &&
         verification->pending_count < max_copies_per_verification) {
    const SegmentId id = verification->id.get_segment_id(
        verification->missing_indexes.extract(verification->missing_indexes.begin()).value());
    ++verification->pending_count;
    const auto send_copy = [this, verification, target, id, finish_copy](
                               pb::Status status, const SharedBytes& bytes, TimePoint time) {
      const StoredExtent* extent = store_.find_extent(verification->id);
      if (status != pb::STATUS_OK || extent == nullptr) {
        context_.timers.schedule_timer(
            time, std::bind_front(finish_copy, extent != nullptr ? status : pb::STATUS_NOT_FOUND));
        return;
      }
      send_segment(context_, target, {verification->name, id, bytes, store_.get_age(*extent, time)},
                   TransferPriority::repair, finish_copy, time);
    };
    store_.load_segment(id, send_copy, now);
  }
}

void Repairer::finish_verification(const Verification& verification, TimePoint now) {
  --active_count_;
  ExtentState& state = states_.at(verification.id);
  state.is_verifying = false;
  state.refused_segments.reset();
  for (const uint32_t index : verification.missing_indexes) {
    state.refused_segments.set(get_segment_offset(index), verification.is_refused);
  }
  update_single_region_count(verification.id);
  state.blocked_count = verification.is_blocked ? state.blocked_count + 1 : 0;
  const bool has_unreported_loss =
      verification.has_lost_segments && verification.has_unanswered_holder;
  // A holder that was only paused returns with the same boot id, and has the remaining copy.
  state.has_lost_segments |=
      has_unreported_loss || (verification.has_lost_segments && verification.has_absent_holder);
  Duration delay = verification.next_delay;
  if (verification.needs_retry || has_unreported_loss) {
    delay = std::min(delay, retry_delay);
    ++deferred_verification_count_;
  } else if (verification.is_blocked) {
    delay = std::min(
        delay, retry_delay * (1 << std::min(state.blocked_count - 1, max_retry_doubling_count)));
    ++deferred_verification_count_;
  }
  // The index's answer may have named a further holder, or one may have left or returned.
  const bool is_expiry_outdated =
      verification.is_deleted && !verification.is_blocked &&
      store_.find_extent(verification.id) == nullptr &&
      verification.is_retained_elsewhere != may_absent_holder_retain(verification.id, now);
  if (is_expiry_outdated) {
    delay = 0s;
    state.has_lost_segments = true;
  }
  // The absent holder is told on its return that it has the last copy.
  const bool is_expiry_reported = verification.is_deleted && !verification.is_blocked &&
                                  !has_unreported_loss && !is_expiry_outdated &&
                                  !verification.is_retained_elsewhere;
  if (store_.find_extent(verification.id) == nullptr &&
      (is_expiry_reported || state.blocked_count >= max_expiry_report_count)) {
    set_released_holders(verification.id, {});
    states_.erase(verification.id);
    store_.get_tombstones().release_tombstone(verification.id, now);
  } else {
    enqueue_extent(verification.id, state, now + delay);
  }
  arm_timer();
}

void Repairer::load_released_holders() {
  std::vector<KeyValueWrite> writes;
  context_.metadata.scan_prefix(released_key_prefix, [&](std::string_view key, ByteSpan value) {
    if (const auto state = states_.find(parse_extent_key(released_key_prefix, key));
        state != states_.end()) {
      state->second.released_holders =
          from_proto(parse_message<pb::Extent>(value).value_or(pb::Extent())).holders;
    } else {
      writes.push_back({std::string(key), std::nullopt});
    }
  });
  if (!writes.empty()) {
    context_.metadata.commit_writes(std::move(writes), [](const Result<void>&, TimePoint) {});
  }
}

void Repairer::set_released_holders(const ExtentId& id, const HolderSet& holders) {
  if (std::exchange(states_.at(id).released_holders, holders) == holders) {
    return;
  }
  pb::Extent extent;
  to_proto(id, {.holders = holders}, &extent);
  extent.clear_id();
  context_.metadata.commit_writes(
      {{format_extent_key(released_key_prefix, id),
        holders.empty() ? std::nullopt : std::optional(serialize_message(extent))}},
      [](const Result<void>&, TimePoint) {});
}

bool Repairer::may_absent_holder_retain(const ExtentId& id, TimePoint now) const {
  const ExtentState& state = states_.at(id);
  return get_extent_age(id, now) < state.longest_retention_age &&
         std::ranges::any_of(
             state.holders,
             [&](NodeId holder) {
               return context_.find_region(holder) && context_.peers.find_absence(holder, now) &&
                      !state.released_holders.contains(holder);
             });
}

DependencyPage Repairer::list_dependent_segments(NodeId store, const ExtentId& first) const {
  DependencyPage page;
  for (const ExtentId& id : std::ranges::subrange(single_region_extents_.lower_bound(first),
                                                  single_region_extents_.end())) {
    const ExtentState& state = states_.at(id);
    const bool may_be_holder = !state.released_holders.contains(store) &&
                               (!state.has_all_holders || state.holders.contains(store));
    if (state.single_region_count == 0 && !may_be_holder) {
      continue;
    }
    if (page.segments.size() == max_dependent_extent_count) {
      page.next = id;
      break;
    }
    page.segments[id] = get_single_region_segments(state);
  }
  return page;
}

SegmentSet Repairer::get_single_region_segments(const ExtentState& state) const {
  SegmentSet segments = state.counted_segments;
  for (const HolderCopies& copies : state.copies) {
    const auto status = context_.view.find_node_status(copies.holder);
    if (status && status->boot_id == copies.boot_id &&
        context_.are_in_different_regions(copies.holder, context_.view.get_local_node())) {
      segments &= ~copies.segments;
    }
  }
  return segments;
}

void Repairer::update_single_region_count(const ExtentId& id) {
  ExtentState& state = states_.at(id);
  const SegmentSet segments = get_single_region_segments(state);
  const size_t refused_count = (segments & state.refused_segments).count();
  refused_count_ += refused_count;
  refused_count_ -= std::exchange(state.refused_count, refused_count);
  const size_t count = segments.count() - refused_count;
  single_region_count_ += count;
  single_region_count_ -= std::exchange(state.single_region_count, count);
  if (segments.any()) {
    single_region_extents_.insert(id);
  } else {
    single_region_extents_.erase(id);
  }
}

SegmentSet Repairer::get_local_segments(const ExtentId& id) const {
  SegmentSet segments;
  if (const StoredExtent* extent = store_.find_extent(id)) {
    for (const auto& [index, segment] : extent->segments) {
      segments.set(get_segment_offset(index));
    }
  }
  return segments;
}

pb::Request Repairer::create_inventory_request(const ExtentId& id, TimePoint now) const {
  pb::Request request;
  to_proto(id.first_segment, request.mutable_get_inventory()->mutable_extent());
  request.mutable_get_inventory()->set_age_us(get_extent_age(id, now).count());
  if (const StoredExtent* extent = store_.find_extent(id)) {
    request.mutable_get_inventory()->set_estimated_age_us(
        store_.get_age(*extent, now).estimate.count());
    request.mutable_get_inventory()->set_size_bytes(extent->size_bytes);
  }
  return request;
}

Duration Repairer::get_extent_age(const ExtentId& id, TimePoint now) const {
  return context_.uptime.get_uptime(now) - states_.at(id).newest_uptime;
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
