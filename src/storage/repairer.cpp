#include "storage/repairer.h"

#include "storage/index_client.h"
#include "storage/segment_transfer.h"

namespace zephyr::storage {
namespace {

constexpr size_t max_active_verifications = 16;
constexpr size_t max_copies_per_verification = 4;
/// The view and the index have settled by then.
constexpr Duration startup_delay = 3s;
/// Covers an ingest node that failed between the two copies, or a store that did so just after.
constexpr Duration write_verification_delay = 15s;
constexpr Duration retry_delay = 2s;
/// The ingest node is probably still sending a younger segment's other copy.
constexpr Duration min_repair_age = 2s;

}  // namespace

Repairer::Repairer(StorageContext& context, SegmentStore& store, StoreSelector& selector,
                   TimePoint now)
    : context_(context), store_(store), selector_(selector) {
  schedule_all_verifications(now + startup_delay);
}

void Repairer::handle_extent_change(const ExtentId& id, ExtentChange change, TimePoint now) {
  switch (change) {
    case ExtentChange::segment_written:
      states_[id].has_new_segments = true;
      schedule_verification(id, now + write_verification_delay);
      break;
    case ExtentChange::segment_lost:
      states_[id].has_lost_segments = true;
      schedule_verification(id, now);
      break;
    case ExtentChange::erased:
      queue_.erase({states_[id].due_time, id});
      states_.erase(id);
      break;
  }
}

void Repairer::handle_peer_changes(const PeerTracker::Changes& changes, TimePoint now) {
  schedule_holders_of(changes.restarted_nodes, now);
  if (changes.has_returned_node) {
    for (const auto& [id, state] : states_) {
      if (state.has_lost_segments || state.is_verifying) {
        schedule_verification(id, now);
      }
    }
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
  }
}

void Repairer::schedule_verification(const ExtentId& id, TimePoint time) {
  if (store_.find_extent(id) == nullptr) {
    return;
  }
  ExtentState& state = states_[id];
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
  const StoredExtent& extent = *store_.find_extent(id);
  const auto verification = std::make_shared<Verification>(
      Verification{.id = id,
                   .name = extent.name,
                   .has_lost_segments = std::exchange(state.has_lost_segments, false)});
  for (const auto& [index, segment] : extent.segments) {
    verification->missing_indexes.insert(index);
  }
  const auto handle_holders = [this, verification](const std::optional<HolderSet>& holders,
                                                   TimePoint time) {
    if (holders) {
      query_holders(verification, *holders, time);
    } else {
      verification->needs_retry = true;
      verification->has_unanswered_holder = true;
      finish_verification(*verification, time);
    }
  };
  register_extent(context_, extent.name, id, {context_.view.get_local_node()}, handle_holders, now);
}

void Repairer::query_holders(const VerificationPtr& verification, const HolderSet& holders,
                             TimePoint now) {
  if (const auto state = states_.find(verification->id); state != states_.end()) {
    state->second.holders.insert_all(holders);
  }
  pb::Request request;
  pb::GetInventory& inventory = *request.mutable_get_inventory();
  to_proto(verification->id.first_segment, inventory.mutable_extent());
  inventory.set_age_us(get_extent_age(verification->id, now).count());
  inventory.set_has_lost_segments(verification->has_lost_segments);
  for (const NodeId holder : holders) {
    if (!context_.are_in_different_regions(holder, context_.view.get_local_node())) {
      continue;
    }
    ++verification->pending_count;
    const auto handle_reply = [this, verification, holder](const Reply& reply, TimePoint time) {
      record_inventory(*verification, holder, reply, time);
      if (--verification->pending_count == 0) {
        start_repair(verification, time);
      }
    };
    context_.rpc.start_call(holder, request, {}, {}, handle_reply, now);
  }
  if (verification->pending_count == 0) {
    start_repair(verification, now);
  }
}

void Repairer::record_inventory(Verification& verification, NodeId holder, const Reply& reply,
                                TimePoint now) const {
  if (reply.is_ok()) {
    verification.answering_holders.push_back(holder);
    for (const uint32_t index : reply.response.segment_indexes()) {
      verification.missing_indexes.erase(index);
    }
  } else if (reply.response.status() == pb::STATUS_EXPIRED) {
    verification.is_expired = true;
  } else if (context_.peers.find_absence(holder, now) < context_.config.replacement_delay) {
    verification.has_unanswered_holder = true;
  } else {
    verification.has_absent_holder = true;
  }
}

void Repairer::start_repair(const VerificationPtr& verification, TimePoint now) {
  const StoredExtent* extent = store_.find_extent(verification->id);
  auto& missing_indexes = verification->missing_indexes;
  if (extent == nullptr || verification->is_expired) {
    missing_indexes.clear();
  }
  const size_t deferred_count = absl::erase_if(missing_indexes, [&](uint32_t index) {
    const auto segment = extent->segments.find(index);
    return verification->has_unanswered_holder || segment == extent->segments.end() ||
           context_.uptime.get_uptime(now) - segment->second.recorded_uptime < min_repair_age;
  });
  verification->needs_retry = deferred_count != 0;
  // A holder that restarted is the one that lost the copies.
  std::ranges::sort(verification->answering_holders, std::greater(), [&](NodeId node) {
    return std::pair(context_.peers.get_restart_time(node), node);
  });
  const auto target =
      missing_indexes.empty()
          ? std::nullopt
          : selector_.select_store(verification->name.get_id(), context_.view.get_local_node(),
                                   verification->answering_holders, now);
  if (!target) {
    finish_verification(*verification, now);
    return;
  }
  const auto handle_holders = [this, verification, target](const std::optional<HolderSet>& holders,
                                                           TimePoint time) {
    const auto state = states_.find(verification->id);
    if (!holders || state == states_.end()) {
      finish_verification(*verification, time);
      return;
    }
    state->second.holders.insert(*target);
    copy_segments(verification, *target, time);
  };
  register_extent(context_, verification->name, verification->id, {*target}, handle_holders, now);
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
    } else if (status == pb::STATUS_UNAVAILABLE || status == pb::STATUS_INVALID) {
      selector_.record_failure(target, time);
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
      if (status != pb::STATUS_OK) {
        context_.timers.schedule_timer(time, std::bind_front(finish_copy, status));
        return;
      }
      send_segment(context_, target,
                   {verification->name, id, bytes, get_extent_age(verification->id, time)},
                   TransferPriority::repair, finish_copy, time);
    };
    store_.load_segment(id, send_copy, now);
  }
}

void Repairer::finish_verification(const Verification& verification, TimePoint now) {
  --active_count_;
  if (const auto state = states_.find(verification.id); state != states_.end()) {
    state->second.is_verifying = false;
    const bool has_unreported_loss =
        verification.has_lost_segments && verification.has_unanswered_holder;
    // A holder that was only paused returns with the same boot id, and has the remaining copy.
    state->second.has_lost_segments |=
        has_unreported_loss || (verification.has_lost_segments && verification.has_absent_holder);
    const bool needs_retry =
        verification.needs_retry || has_unreported_loss || !verification.missing_indexes.empty();
    deferred_verification_count_ += needs_retry ? 1 : 0;
    schedule_verification(
        verification.id,
        now + (needs_retry ? retry_delay : context_.config.get_verification_interval()));
  }
  arm_timer();
}

Duration Repairer::get_extent_age(const ExtentId& id, TimePoint now) const {
  const StoredExtent* extent = store_.find_extent(id);
  return extent == nullptr ? context_.config.retention_age
                           : context_.uptime.get_uptime(now) - extent->newest_uptime;
}

void Repairer::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("storage_repaired_segments_total",
                   "Segments that this node copied to restore the second region.",
                   repaired_segment_count_);
  sink.add_counter("storage_deferred_verifications_total",
                   "Extent verifications that could not confirm or restore every second copy.",
                   deferred_verification_count_);
}

}  // namespace zephyr::storage
