#include "storage/replicator.h"

#include <spdlog/spdlog.h>

#include "storage/index_client.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr Duration failure_retry_delay = 100ms;
/// Applies while no store in a second region is reachable and writable.
constexpr Duration selection_retry_delay = 500ms;
constexpr size_t max_remembered_extents = 4;

}  // namespace

void Replicator::replicate_segment(OutgoingSegment segment,
                                   std::shared_ptr<SessionPlacement> placement,
                                   DurableCallback callback, TimePoint now) {
  if (const auto existing = pending_.find(segment.id); existing != pending_.end()) {
    if (existing->second->segment.bytes == segment.bytes) {
      existing->second->callback = std::move(callback);
    } else {
      report_conflict(segment);
    }
    return;
  }
  if (pending_bytes_ + segment.bytes.size() > context_.config.max_pending_bytes) {
    ++overflow_count_;
    return;
  }
  pending_bytes_ += segment.bytes.size();
  const auto pending = std::make_shared<PendingSegment>(
      PendingSegment{std::move(segment), std::move(placement), std::move(callback)});
  pending_[pending->segment.id] = pending;
  advance_segment(pending, now);
}

void Replicator::advance_segment(const PendingPtr& pending, TimePoint now) {
  if (pending->is_finished) {
    return;
  }
  auto& copies = pending->copies;
  SessionPlacement& placement = *pending->placement;
  for (size_t index = 0; index < copies.size(); ++index) {
    // A store that failed while the segment waited for another step may have lost its copy.
    if (copies[index].is_synced && find_boot_id(*copies[index].store) != copies[index].boot_id) {
      copies[index] = {};
    }
    if (copies[index].store) {
      continue;
    }
    std::vector<NodeId> preferred = placement.stores;
    preferred.push_back(context_.view.get_local_node());
    const auto store =
        selector_.select_store(pending->segment.id.stream, copies[1 - index].store, preferred, now);
    if (!store) {
      schedule_retry(pending, selection_retry_delay, now);
      return;
    }
    start_copy(pending, index, *store, now);
  }
  const NodeId first = *copies[0].store;
  const NodeId second = *copies[1].store;
  const auto registered = placement.registered_holders.find(get_extent_id(pending->segment.id));
  if (registered == placement.registered_holders.end() || !registered->second.contains(first) ||
      !registered->second.contains(second)) {
    placement.stores = {first, second};
    start_registration(pending, {first, second}, now);
  } else if (copies[0].is_synced && copies[1].is_synced) {
    ++durable_count_;
    finish_segment(*pending);
    pending->callback();
  }
}

void Replicator::start_copy(const PendingPtr& pending, size_t copy_index, NodeId store,
                            TimePoint now) {
  pending->copies[copy_index] = {store, find_boot_id(store)};
  const auto handle_status = [this, pending, copy_index, store](pb::Status status, TimePoint time) {
    if (pending->is_finished) {
      return;
    }
    if (status == pb::STATUS_OK) {
      pending->copies[copy_index].is_synced = true;
      advance_segment(pending, time);
    } else if (status == pb::STATUS_CONFLICT) {
      report_conflict(pending->segment);
      finish_segment(*pending);
    } else {
      selector_.record_failure(store, time);
      pending->copies[copy_index] = {};
      schedule_retry(pending, failure_retry_delay, time);
    }
  };
  send_segment(context_, store, pending->segment, TransferPriority::recording, handle_status, now);
}

void Replicator::start_registration(const PendingPtr& pending, const HolderSet& holders,
                                    TimePoint now) {
  if (std::exchange(pending->is_registering, true)) {
    return;
  }
  const ExtentId id = get_extent_id(pending->segment.id);
  const auto handle_result = [this, pending, id, holders](const std::optional<HolderSet>& result,
                                                          TimePoint time) {
    pending->is_registering = false;
    if (!result) {
      schedule_retry(pending, selection_retry_delay, time);
      return;
    }
    auto& registered = pending->placement->registered_holders;
    if (registered.size() >= max_remembered_extents && !registered.contains(id)) {
      registered.erase(registered.begin());
    }
    // Other holders in `result` may be known to a minority only.
    registered[id].insert_all(holders);
    advance_segment(pending, time);
  };
  register_extent(context_, pending->segment.name, id, holders, handle_result, now);
}

void Replicator::schedule_retry(const PendingPtr& pending, Duration delay, TimePoint now) {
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

void Replicator::finish_segment(PendingSegment& pending) {
  pending.is_finished = true;
  pending_bytes_ -= pending.segment.bytes.size();
  pending_.erase(pending.segment.id);
}

void Replicator::report_conflict(const OutgoingSegment& segment) {
  ++conflict_count_;
  spdlog::warn("segment {} of stream {} is not recorded: different bytes exist under this id",
               format_segment_id(segment.id), segment.name.get_text());
}

void Replicator::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("storage_pending_bytes", "Recorded bytes that are not durable yet.",
                 pending_bytes_);
  sink.add_counter("storage_durable_segments_total", "Segments that this node made durable.",
                   durable_count_);
  sink.add_counter("storage_dropped_segments_total",
                   "Segments dropped because too many were not durable yet.", overflow_count_);
  sink.add_counter("storage_conflicting_segments_total",
                   "Segments refused because different bytes exist under their id.",
                   conflict_count_);
}

}  // namespace zephyr::storage
