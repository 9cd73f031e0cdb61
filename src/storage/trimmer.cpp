#include "storage/trimmer.h"

#include <ranges>

#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

/// The lowest trim point that deletes `id`.
SegmentId get_point_after(SegmentId id) {
  id = get_complete_id(id);
  id.start_nonce += ++id.index == 0 ? 1 : 0;
  return id;
}

}  // namespace

void Trimmer::trim_stream(const TrimRequest& request, TrimCallback callback, TimePoint now) {
  const SegmentId point = get_point_after(request.last_id);
  // The incomplete ids of the last start are above `point`.
  CatalogRange incomplete_range{point, point};
  incomplete_range.first.index = incomplete_index_bits;
  incomplete_range.end->index = UINT32_MAX;
  auto read_incomplete_ids = [this, request, incomplete_range, callback = std::move(callback)](
                                 CatalogRead first, TimePoint time) {
    auto merge_reads = [this, request, callback, read = std::move(first)](
                           const CatalogRead& second, TimePoint end_time) mutable {
      read.record.merge_record(second.record);
      read.has_quorum &= second.has_quorum;
      read.reachable_holders.insert_all(second.reachable_holders);
      decide_trim(request, read, callback, end_time);
    };
    context_.catalog.read_range(request.name, incomplete_range, std::move(merge_reads), time);
  };
  context_.catalog.read_range(request.name, {{.stream = point.stream}, point},
                              std::move(read_incomplete_ids), now);
}

void Trimmer::decide_trim(const TrimRequest& request, const CatalogRead& read,
                          TrimCallback callback, TimePoint now) {
  const SegmentId point = get_point_after(request.last_id);
  // The policy of a running holder is unknown until the local topology has that node.
  const bool has_all_holders = std::ranges::all_of(read.reachable_holders, [&](NodeId holder) {
    return context_.find_region(holder).has_value();
  });
  TrimResult result =
      read.has_quorum && has_all_holders ? TrimResult::trimmed : TrimResult::unavailable;
  // A segment from a spool counts its age from its restoration, but it preceded every later
  // broadcast.
  Duration later_broadcast_age{};
  Duration max_age{};
  uint64_t generation = UINT64_MAX;
  for (auto [id, entry] : std::views::reverse(read.record.entries)) {
    if (std::exchange(generation, id.generation) != id.generation) {
      later_broadcast_age = max_age;
    }
    max_age = entry.age = std::max(entry.age, later_broadcast_age);
    if (!read.record.is_trimmed(id) && get_complete_id(id) < point) {
      result = std::max(result, check_entry(request.is_over_quota, entry));
    }
  }
  if (result == TrimResult::trimmed && !request.is_dry_run) {
    commit_trim(request.name, point, read.record, std::move(callback), now);
  } else {
    callback(result, now);
  }
}

TrimResult Trimmer::check_entry(bool is_over_quota, const CatalogEntry& entry) const {
  TrimResult result = TrimResult::trimmed;
  bool has_holder = false;
  for (const NodeId holder : entry.holders) {
    if (!context_.find_region(holder)) {
      continue;
    }
    has_holder = true;
    const std::optional<RetentionPolicy> policy = policies_.find_policy(holder);
    if (!policy ||
        (entry.age < policy->retention_age && !(is_over_quota && policy->has_size_limit))) {
      result = TrimResult::retained;
    }
  }
  if (is_over_quota || (has_holder && result == TrimResult::trimmed)) {
    return result;
  }
  return entry.age < context_.config.retention_age ? TrimResult::too_recent : result;
}

void Trimmer::commit_trim(const StreamName& name, const SegmentId& point,
                          const CatalogRecord& record, TrimCallback callback, TimePoint now) {
  HolderSet holders;
  for (const auto& [id, entry] : record.entries) {
    holders.insert_all(entry.holders);
  }
  auto apply_trim = [this, name, point, holders, callback = std::move(callback)](
                        const CatalogWrite& write, TimePoint time) {
    if (!write.has_quorum) {
      callback(TrimResult::unavailable, time);
      return;
    }
    pb::Request request;
    request.mutable_apply_trim()->set_stream_name(name.get_text());
    to_proto(point, request.mutable_apply_trim()->mutable_trim_point());
    // A holder that misses this finds the trim point at its next verification.
    for (const NodeId holder : holders) {
      if (holder != context_.view.get_local_node() && context_.view.find_node_status(holder)) {
        context_.rpc.start_call(holder, request, {}, {}, [](const Reply&, TimePoint) {}, time);
      }
    }
    store_.erase_deleted_segments(name, {point}, time);
    callback(TrimResult::trimmed, time);
  };
  context_.catalog.commit_trim_point(name, point, std::move(apply_trim), now);
}

void Trimmer::handle_trim(const Caller& caller, const pb::ApplyTrim& request, TimePoint now) {
  const auto name = StreamName::parse(request.stream_name());
  const SegmentId point = from_proto(request.trim_point());
  const bool is_valid = name && name->get_id() == point.stream;
  if (is_valid) {
    store_.erase_deleted_segments(*name, {point}, now);
  }
  context_.rpc.send_status(caller, is_valid ? pb::STATUS_OK : pb::STATUS_INVALID, now);
}

}  // namespace zephyr::storage
