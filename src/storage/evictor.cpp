#include "storage/evictor.h"

#include <absl/algorithm/container.h>

namespace zephyr::storage {
namespace {

constexpr size_t max_active_evictions = 64;
/// Keeps `max_active_evictions` busy between two checks.
constexpr size_t max_excess_extent_count = 1024;
constexpr Duration quota_interval = 1s;
/// A store refuses writes once its oldest extent has exceeded `retention_bytes` for this long.
constexpr Duration max_excess_duration = 5s;
constexpr Duration min_retry_delay = 1s;
/// Applies unless another holder retains the extent, which only a restart of that holder changes.
constexpr Duration max_retry_delay = 32s;
/// Shorter, because the store refuses writes meanwhile.
constexpr Duration max_excess_retry_delay = 4s;
/// A full store takes over an extent only if it keeps recordings this many times as old. Otherwise
/// stores of equal size would pass each extent around just before its deletion.
constexpr double min_move_age_factor = 1.125;

/// The holder that keeps the first of `segments`, if any. A move must choose a store outside its
/// region.
const HolderCopies* find_retained_copy(const ExtentId& id, const ExtentStatus& status,
                                       const SegmentSet& segments) {
  const uint32_t offset = get_segment_offset(*find_first_index(id, segments));
  const auto copies = std::ranges::find_if(status.copies, [&](const HolderCopies& holder) {
    return !holder.is_evicting && holder.segments.test(offset);
  });
  return copies == status.copies.end() ? nullptr : &*copies;
}

}  // namespace

Evictor::Evictor(StorageContext& context, SegmentStore& store, StoreSelector& selector,
                 Trimmer& trimmer, TimePoint now)
    : context_(context),
      store_(store),
      selector_(selector),
      trimmer_(trimmer),
      scheduler_(context.timers, max_active_evictions,
                 std::bind_front(&Evictor::start_eviction, this)) {
  for (const auto& [id, extent] : store_.get_extents()) {
    schedule_expiry(id, extent, now);
  }
  if (context_.config.retention_bytes != 0) {
    check_quota(now);
  }
}

void Evictor::handle_extent_change(const ExtentId& id, TimePoint now) {
  if (const StoredExtent* extent = store_.find_extent(id)) {
    schedule_expiry(id, *extent, now);
  } else {
    scheduler_.cancel_task(id);
    retry_delays_.erase(id);
    excess_extents_.erase(id);
  }
}

void Evictor::schedule_expiry(const ExtentId& id, const StoredExtent& extent, TimePoint now) {
  scheduler_.schedule_task(
      id, now + context_.config.retention_age - store_.get_age(extent, now).minimum);
}

void Evictor::check_quota(TimePoint now) {
  update_unavailable_stores(now);
  const auto previous_extents = std::exchange(excess_extents_, {});
  bool is_blocked = false;
  for (const ExtentId& id : store_.list_excess_extents(max_excess_extent_count)) {
    if (const auto previous = previous_extents.find(id); previous != previous_extents.end()) {
      is_blocked |= now - previous->second >= max_excess_duration;
      excess_extents_.insert(*previous);
    } else {
      excess_extents_[id] = now;
      // This due time starts older extents first, and all before those that expire by age.
      scheduler_.schedule_task(id, now - store_.get_age(*store_.find_extent(id), now).estimate);
    }
  }
  store_.set_quota_exceeded(is_blocked);
  context_.timers.schedule_timer(now + quota_interval,
                                 [this](TimePoint time) { check_quota(time); });
}

void Evictor::update_unavailable_stores(TimePoint now) {
  const auto previous_stores = std::exchange(unavailable_stores_, {});
  for (const NodeId node : trimmer_.get_policies().list_unlimited_stores(Duration::zero())) {
    if (const auto status = context_.view.find_node_status(node);
        !status || !status->is_store_writable) {
      const auto previous = previous_stores.find(node);
      unavailable_stores_[node] = previous == previous_stores.end() ? now : previous->second;
    }
  }
}

void Evictor::start_eviction(const ExtentId& id, TimePoint now) {
  const StoredExtent& extent = *store_.find_extent(id);
  if (!excess_extents_.contains(id) &&
      store_.get_age(extent, now).minimum < context_.config.retention_age) {
    scheduler_.finish_task(id);
    retry_delays_.erase(id);
    schedule_expiry(id, extent, now);
    return;
  }
  // From now on no other store counts on these copies, so two stores never move an extent to each
  // other.
  store_.set_evicting(id, true);
  verify_copies({id}, now);
}

void Evictor::verify_copies(const Eviction& eviction, TimePoint now) {
  if (store_.find_extent(eviction.id) == nullptr) {
    finish_eviction(eviction.id, max_retry_delay, now);
    return;
  }
  verify_extent(context_, store_,
                {.id = eviction.id,
                 .holders = eviction.holders,
                 .forced_segments = eviction.is_commit_forced ? ~SegmentSet() : SegmentSet()},
                std::bind_front(&Evictor::continue_eviction, this, eviction), now);
}

SegmentSet Evictor::get_unreplaced_segments(const ExtentId& id, const ExtentStatus& status) const {
  SegmentSet segments = status.segments;
  for (const HolderCopies& first : status.copies) {
    for (const HolderCopies& second : status.copies) {
      if (!first.is_evicting && !second.is_evicting &&
          (!context_.has_two_regions() ||
           context_.are_independent(id.first_segment, first.holder, second.holder))) {
        segments &= ~(first.segments & second.segments);
      }
    }
  }
  return segments;
}

void Evictor::continue_eviction(Eviction eviction, const ExtentStatus& status, TimePoint now) {
  // Other deletions may have made room meanwhile, or a new segment has renewed the extent.
  const StoredExtent* extent = store_.find_extent(eviction.id);
  const bool is_over_quota =
      absl::c_linear_search(store_.list_excess_extents(max_excess_extent_count), eviction.id);
  const bool is_expired =
      extent != nullptr && store_.get_age(*extent, now).minimum >= context_.config.retention_age;
  if (!status.has_quorum || (!is_over_quota && !is_expired)) {
    finish_eviction(eviction.id, max_retry_delay, now);
    return;
  }
  const SegmentSet unreplaced_segments = get_unreplaced_segments(eviction.id, status);
  // A failed read may be transient, so the only copy of a segment is not erased for it.
  if (unreplaced_segments.none() && status.sole_suspect_segments.none()) {
    if (std::exchange(eviction.is_commit_forced, true)) {
      erase_moved_extent(eviction.id, status, now);
    } else {
      verify_copies(eviction, now);
    }
    return;
  }
  if (is_expired && !std::exchange(eviction.has_tried_age_trim, true)) {
    trim_extent(eviction, status, /*is_over_quota=*/false, now);
  } else if (!eviction.has_tried_move && unreplaced_segments.any()) {
    move_segments(eviction, status, unreplaced_segments, now);
  } else if (is_over_quota && status.has_unanswered_holder && unreplaced_segments.any() &&
             find_retained_copy(eviction.id, status, unreplaced_segments) != nullptr) {
    // The holder's return completes the move. The wait ends after `replacement_delay`, and must not
    // stop the acknowledgements at each restart of a node.
    excess_extents_[eviction.id] = now;
    finish_eviction(eviction.id, max_retry_delay, now);
  } else if (is_over_quota && !std::exchange(eviction.has_tried_size_trim, true)) {
    const auto targets = list_move_targets(eviction.id, status, unreplaced_segments, now);
    eviction.awaits_move_target = std::ranges::any_of(
        targets, [this](NodeId node) { return unavailable_stores_.contains(node); });
    if (targets.empty() || eviction.awaits_move_target) {
      trim_extent(eviction, status, /*is_over_quota=*/true, now);
    } else {
      finish_eviction(eviction.id, max_retry_delay, now);
    }
  } else {
    finish_eviction(eviction.id, context_.config.get_verification_interval(), now);
  }
}

std::vector<NodeId> Evictor::list_move_targets(const ExtentId& id, const ExtentStatus& status,
                                               const SegmentSet& segments, TimePoint now) const {
  if (segments.none()) {
    return {};
  }
  const HolderCopies* retained_copy = find_retained_copy(id, status, segments);
  const Duration age = store_.get_age(*store_.find_extent(id), now).minimum;
  std::vector<NodeId> targets;
  for (const NodeId node : trimmer_.get_policies().list_unlimited_stores(age)) {
    const auto outage = unavailable_stores_.find(node);
    if ((outage == unavailable_stores_.end() ||
         now - outage->second < context_.config.replacement_delay) &&
        context_.may_store(id.first_segment, node) &&
        (retained_copy == nullptr ||
         context_.are_independent(id.first_segment, node, retained_copy->holder))) {
      targets.push_back(node);
    }
  }
  return targets;
}

void Evictor::trim_extent(const Eviction& eviction, const ExtentStatus& status, bool is_over_quota,
                          TimePoint now) {
  const SegmentSet segments = status.segments | status.sole_suspect_segments;
  const auto handle_result = [this, eviction, status](TrimResult result, TimePoint time) {
    if (result == TrimResult::retained ||
        (result == TrimResult::too_recent && excess_extents_.contains(eviction.id))) {
      continue_eviction(eviction, status, time);
    } else {
      // Only the wait for a store's return delays this trim, which must not stop acknowledgements.
      if (result == TrimResult::trimmed && eviction.awaits_move_target &&
          excess_extents_.contains(eviction.id)) {
        excess_extents_[eviction.id] = time;
      }
      finish_eviction(eviction.id, max_retry_delay, time);
    }
  };
  trimmer_.trim_stream({store_.find_extent(eviction.id)->name,
                        eviction.id.get_segment_id(*find_last_index(eviction.id, segments)),
                        is_over_quota, /*is_dry_run=*/eviction.awaits_move_target},
                       handle_result, now);
}

void Evictor::move_segments(Eviction eviction, const ExtentStatus& status,
                            const SegmentSet& segments, TimePoint now) {
  CopyRequest request{.id = eviction.id,
                      .segments = segments,
                      .holders = status.copies,
                      .failed_stores = eviction.failed_stores,
                      .entries = status.entries,
                      .age_factor = min_move_age_factor};
  // Segments with other holders than the first one follow in later rounds.
  if (const HolderCopies* copies = find_retained_copy(eviction.id, status, segments)) {
    request.other_copy = copies->holder;
    request.segments &= copies->segments;
  }
  const auto handle_result = [this, eviction, status](const CopyResult& result,
                                                      TimePoint time) mutable {
    eviction.failed_stores = result.failed_stores;
    if (!result.target) {
      eviction.has_tried_move = true;
      continue_eviction(eviction, status, time);
      return;
    }
    // Each store is a target once, which bounds the rounds.
    eviction.failed_stores.insert(*result.target);
    eviction.holders.insert(*result.target);
    eviction.is_commit_forced = true;
    verify_copies(eviction, time);
  };
  copy_extent(context_, store_, selector_, std::move(request), handle_result, now);
}

void Evictor::erase_moved_extent(const ExtentId& id, const ExtentStatus& status, TimePoint now) {
  // A holder that has failed since its answer may have lost its copies.
  if (std::ranges::all_of(status.copies, [&](const HolderCopies& copies) {
        const auto holder = context_.view.find_node_status(copies.holder);
        return holder && holder->boot_id == copies.boot_id;
      })) {
    store_.erase_segments(
        id, status.segments | status.rejected_segments | store_.get_suspect_segments(id), now);
    ++moved_extent_count_;
    pb::Request request = create_inventory_request(store_, id, now);
    request.mutable_get_inventory()->set_has_lost_segments(true);
    for (const HolderCopies& copies : status.copies) {
      context_.rpc.start_call(copies.holder, request, {}, {}, [](const Reply&, TimePoint) {}, now);
    }
  }
  finish_eviction(id, max_retry_delay, now);
}

void Evictor::finish_eviction(const ExtentId& id, Duration max_delay, TimePoint now) {
  scheduler_.cancel_task(id);
  scheduler_.finish_task(id);
  if (store_.find_extent(id) != nullptr) {
    store_.set_evicting(id, false);
    Duration& delay = retry_delays_[id];
    delay = std::min(std::max(2 * delay, min_retry_delay),
                     excess_extents_.contains(id) ? max_excess_retry_delay : max_delay);
    scheduler_.schedule_task(id, now + delay);
  }
}

void Evictor::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("storage_moved_extents_total",
                   "Extents that retention removed here after other stores had replaced them.",
                   moved_extent_count_);
  sink.add_gauge("storage_overdue_extents",
                 "Extents beyond this store's retention that could be neither trimmed nor moved.",
                 retry_delays_.size());
}

}  // namespace zephyr::storage
