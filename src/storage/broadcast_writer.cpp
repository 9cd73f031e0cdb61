#include "storage/broadcast_writer.h"

#include "base/session_tag.h"
#include "storage/deletion/recording_deleter.h"
#include "storage/position_assigner.h"
#include "wire/segment_format.h"
#include "wire/segment_timeline.h"

namespace zephyr::storage {
namespace {

void send_seal(StorageContext& context, const SegmentId& first_id, const HolderSet& stores,
               TimePoint now) {
  pb::Request request;
  to_proto(first_id, request.mutable_apply_seal()->mutable_first());
  for (const NodeId store : stores) {
    context.rpc.start_call(store, request, {}, {}, [](const Reply&, TimePoint) {}, now);
  }
}

}  // namespace

CatalogEntry create_entry(const OutgoingSegment& segment) {
  CatalogEntry entry{.size_bytes = static_cast<uint32_t>(segment.bytes.size()),
                     .checksum = read_segment_checksum(segment.bytes.get_span()),
                     .age = segment.age.minimum};
  if (Result<Segment> parsed = parse_segment(segment.bytes)) {
    entry.duration = parsed->header.duration;
    entry.media_info = compute_media_info(std::move(parsed->frames));
  }
  return entry;
}

void commit_seals(StorageContext& context, const StreamName& name, const CatalogRecord& delta,
                  CatalogClient::WriteCallback callback, TimePoint now) {
  // A store that misses the request learns of the seal at its next verification.
  auto tell_stores = [&context, stream = name.get_id(), callback = std::move(callback)](
                         const CatalogWrite& result, TimePoint time) {
    for (const auto& [generation, broadcast] : result.record.broadcasts) {
      send_seal(context, get_first_id(stream, generation),
                result.is_visible ? broadcast.nodes : HolderSet(), time);
    }
    callback(result, time);
  };
  context.catalog.merge_record(name, delta, std::move(tell_stores), now);
}

void BroadcastWriter::open_broadcast(const StreamName& name, const Epoch& epoch,
                                     const FencePtr& fence, TimePoint now) {
  if (epoch.attempt <= 1 || has_long_tags(epoch.start_nonce)) {
    fence->start_time = get_wall_time(now);
  }
  fence->announced_nodes.insert(context_.view.get_local_node());
  commit_nodes(name, epoch.generation, fence, fence->start_time, now);
}

void BroadcastWriter::announce_nodes(const OutgoingSegment& segment, const FencePtr& fence,
                                     HolderSet stores, TimePoint now) {
  fence->selected_stores.insert_all(stores);
  stores.insert(context_.view.get_local_node());
  if (std::ranges::includes(fence->announced_nodes, stores)) {
    return;
  }
  fence->announced_nodes.insert_all(stores);
  commit_nodes(
      segment.name, segment.id.generation, fence,
      fence->start_time != 0s || (segment.id.index > 0 && !has_long_tags(segment.id.start_nonce))
          ? fence->start_time
          : get_wall_time(now) - segment.age.estimate - create_entry(segment).duration,
      now);
}

void BroadcastWriter::commit_nodes(const StreamName& name, uint64_t generation,
                                   const FencePtr& fence, Duration start_time, TimePoint now) {
  const SegmentId id = get_first_id(name.get_id(), generation);
  CatalogRecord delta;
  delta.broadcasts[generation] = {.start_time = start_time,
                                  .nodes = fence->announced_nodes,
                                  .regions = context_.region_limits.get_limit(id)};
  const auto handle_result = [fence](const CatalogWrite& result, TimePoint) {
    if (!result.is_visible) {
      fence->announced_nodes = {};
    }
  };
  context_.catalog.merge_record(name, delta,
                                adopt_broadcast(name, generation, fence, handle_result), now);
}

void BroadcastWriter::admit_segment(const OutgoingSegment& segment, const FencePtr& fence,
                                    const AdmissionCallback& callback, TimePoint now) {
  const SegmentId& id = segment.id;
  // With one region nothing is acknowledged, so the copy matters more than a conflict.
  const Admission without_quorum{context_.has_two_regions() ? Admission::Result::unknown
                                                            : Admission::Result::admitted};
  if (fence->awaits_catalog()) {
    auto& waiters = fence_waiters_[fence.get()];
    waiters.emplace_back([=, this](TimePoint time) {
      if (fence->awaits_catalog()) {
        callback(without_quorum, time);
      } else {
        admit_segment(segment, fence, callback, time);
      }
    });
    if (waiters.size() == 1) {
      fence_broadcast(segment, fence, now);
    }
  } else if (id.index >= fence->first_unused_index) {
    fence->first_unused_index = uint64_t{id.index} + 1;
    callback({.ballot = fence->ballot}, now);
  } else {
    const auto handle_promise = [=](const CatalogWrite& result, TimePoint time) {
      const CatalogEntry* entry = result.record.find_entry(segment.id);
      if (!result.has_read_quorum) {
        callback(without_quorum, time);
      } else if (entry != nullptr && entry->conflicts_with(create_entry(segment))) {
        callback({Admission::Result::conflict}, time);
      } else {
        callback({.ballot = result.ballot}, time);
      }
    };
    context_.catalog.prepare_entries(segment.name, {id}, fence->ballot, handle_promise, now);
  }
}

void BroadcastWriter::fence_broadcast(const OutgoingSegment& segment, const FencePtr& fence,
                                      TimePoint now) {
  const auto handle_result = [this, fence, id = segment.id](const CatalogWrite& result,
                                                            TimePoint time) {
    if (result.has_read_quorum && fence->first_unused_index == UINT64_MAX) {
      const auto broadcast = result.record.broadcasts.find(id.generation);
      const SegmentId last_id =
          broadcast == result.record.broadcasts.end() ? SegmentId{} : broadcast->second.last_id;
      fence->ballot = result.ballot;
      if (last_id < SegmentId{id.stream, id.generation, id.start_nonce}) {
        fence->first_unused_index = 0;
      } else {
        fence->first_unused_index =
            uint64_t{last_id.start_nonce == id.start_nonce ? last_id.index : UINT32_MAX} + 1;
      }
    }
    const auto waiters = fence_waiters_.extract(fence.get());
    for (const auto& waiter : waiters.mapped()) {
      waiter(time);
    }
  };
  auto callback = adopt_broadcast(segment.name, segment.id.generation, fence, handle_result);
  if (fence->first_unused_index == UINT64_MAX) {
    context_.catalog.fence_broadcast(segment.name, segment.id.generation, std::move(callback), now);
    return;
  }
  CatalogRecord delta;
  delta.broadcasts[segment.id.generation] = {};
  context_.catalog.merge_record(segment.name, delta, std::move(callback), now);
}

CatalogClient::WriteCallback BroadcastWriter::adopt_broadcast(
    const StreamName& name, uint64_t generation, const FencePtr& fence,
    const CatalogClient::WriteCallback& callback) {
  return [=, this](const CatalogWrite& result, TimePoint now) {
    const SegmentId id = get_first_id(name.get_id(), generation);
    context_.region_limits.merge_limit(id, result.record.get_region_limit(generation));
    const std::optional<Deletions> deletions = find_requested_deletion(result.record, generation);
    if (!deletions || context_.deletion_fence.contains(name.get_text(), id)) {
      fence->awaits_broadcast &= !result.has_read_quorum;
      callback(result, now);
      return;
    }
    const auto add_to_fence = [=, this](const CatalogWrite& write, TimePoint time) {
      if (write.has_quorum) {
        context_.deletion_fence.add_deletions(name, *deletions);
        fence->awaits_broadcast &= !result.has_read_quorum;
      }
      callback(write.has_quorum ? result : CatalogWrite(), time);
    };
    // Only a minority of the members may have the deletion.
    commit_deletions(context_, name, *deletions, add_to_fence, now);
  };
}

bool BroadcastWriter::has_pending_segment(const SegmentId& first_id) const {
  const auto pending = pending_ids_.lower_bound(first_id);
  return pending != pending_ids_.end() && pending->stream == first_id.stream &&
         pending->generation == first_id.generation;
}

void BroadcastWriter::remove_pending_segment(const SegmentId& id, TimePoint now) {
  pending_ids_.erase(pending_ids_.find(id));
  try_commit_seal(get_first_id(id.stream, id.generation), now);
}

void BroadcastWriter::add_uncommitted_gap(const SegmentId& id) {
  uncommitted_gap_ids_.insert(id);
  add_pending_segment(id);
}

void BroadcastWriter::remove_uncommitted_gap(const SegmentId& id, TimePoint now) {
  uncommitted_gap_ids_.erase(id);
  remove_pending_segment(id, now);
}

void BroadcastWriter::list_pending_ids(StreamId stream, pb::Response& page) const {
  for (auto id = pending_ids_.lower_bound({stream});
       id != pending_ids_.end() && id->stream == stream &&
       page.pending_ids_size() < max_listed_pending_count;
       ++id) {
    to_proto(*id, page.add_pending_ids());
    if (uncommitted_gap_ids_.contains(*id)) {
      to_proto(*id, page.add_uncommitted_gap_ids());
    }
  }
}

void BroadcastWriter::commit_gap(const StreamName& name, const SegmentId& id, Duration duration,
                                 CatalogClient::WriteCallback callback, TimePoint now) {
  CatalogRecord delta;
  delta.entries[id].duration = duration;
  add_pending_segment(id);
  auto handle_result = [this, id, callback = std::move(callback)](const CatalogWrite& result,
                                                                  TimePoint time) {
    remove_pending_segment(id, time);
    callback(result, time);
  };
  context_.catalog.merge_record(name, delta, std::move(handle_result), now);
}

void BroadcastWriter::seal_broadcast(const StreamName& name, uint64_t generation,
                                     const FencePtr& fence, TimePoint now) {
  const SegmentId id = get_first_id(name.get_id(), generation);
  seals_[id] = {name, get_wall_time(now), fence};
  try_commit_seal(id, now);
  // A pending segment may wait for a quorum that never returns.
  if (seals_.contains(id)) {
    context_.timers.schedule_timer(
        now + context_.config.replacement_delay, [this, id](TimePoint time) {
          if (const auto seal = seals_.find(id); seal != seals_.end()) {
            send_uncommitted_seal(id.stream, id.generation, *seal->second.fence, time);
          }
        });
  }
}

void BroadcastWriter::send_uncommitted_seal(StreamId stream, uint64_t generation,
                                            const SessionFence& fence, TimePoint now) {
  HolderSet stores = fence.selected_stores;
  stores.insert(context_.view.get_local_node());
  send_seal(context_, get_first_id(stream, generation), stores, now);
}

void BroadcastWriter::try_commit_seal(const SegmentId& id, TimePoint now) {
  const auto seal = seals_.find(id);
  if (seal == seals_.end() || has_pending_segment(id)) {
    return;
  }
  CatalogRecord delta;
  delta.broadcasts[id.generation] = {.end_time = seal->second.end_time, .is_sealed = true};
  ++active_seal_count_;
  const auto handle_result = [this, name = seal->second.name, fence = seal->second.fence, id](
                                 const CatalogWrite& result, TimePoint time) {
    --active_seal_count_;
    if (!result.is_visible) {
      send_uncommitted_seal(id.stream, id.generation, *fence, time);
    }
    positions_.schedule_seal(name, id.generation);
  };
  commit_seals(context_, seal->second.name, delta, handle_result, now);
  seals_.erase(seal);
}

Duration BroadcastWriter::get_wall_time(TimePoint now) const {
  return std::chrono::duration_cast<Duration>(
      context_.config.get_wall_time(now).time_since_epoch());
}

}  // namespace zephyr::storage
