#include "storage/unreachable_segment_counter.h"

#include "storage/repair_reports.h"

namespace zephyr::storage {
namespace {

constexpr size_t scan_batch_size = 4096;
constexpr Duration scan_batch_interval = 1ms;
constexpr size_t max_check_count = 64;

}  // namespace

void UnreachableSegmentCounter::handle_network_change(TimePoint now) {
  // A running scan is followed by another.
  if (changed_nodes_.empty()) {
    start_scan(now);
  }
}

void UnreachableSegmentCounter::handle_record_change(const ExtentId& id, const ExtentRecord& record,
                                                     TimePoint now) {
  update_extent(id, record, /*has_lost_holder=*/false);
  start_checks(now);
}

void UnreachableSegmentCounter::erase_extent(const ExtentId& id) {
  queued_extents_.erase(id);
  checks_.erase(id);
  set_count(id, 0);
}

std::optional<StreamId> UnreachableSegmentCounter::take_unconfirmed_stream() {
  while (!unconfirmed_streams_.empty()) {
    const StreamId stream = unconfirmed_streams_.extract(unconfirmed_streams_.begin()).value();
    if (const auto count = counts_.lower_bound({{.stream = stream}});
        count != counts_.end() && count->first.first_segment.stream == stream) {
      return stream;
    }
  }
  return std::nullopt;
}

bool UnreachableSegmentCounter::is_absent(NodeId node) const {
  return node != context_.view.get_local_node() && !context_.view.find_node_status(node) &&
         context_.find_region(node);
}

bool UnreachableSegmentCounter::has_absent_holder(const ExtentRecord& record) const {
  return std::ranges::any_of(record.holders, [&](NodeId holder) { return is_absent(holder); });
}

void UnreachableSegmentCounter::start_scan(TimePoint now) {
  changed_nodes_.clear();
  departed_nodes_.clear();
  auto previous_boot_ids = std::exchange(boot_ids_, {});
  for (const NodeId node : context_.view.get_topology().list_nodes()) {
    const auto status = context_.view.find_node_status(node);
    const std::optional<BootId> boot_id = status ? std::optional(status->boot_id) : std::nullopt;
    boot_ids_.emplace(node, boot_id);
    const auto previous = previous_boot_ids.extract(node);
    if (!previous || previous.mapped() != boot_id) {
      changed_nodes_.insert(node);
      if (!boot_id) {
        departed_nodes_.insert(node);
      }
    }
  }
  for (const auto& [removed_node, boot_id] : previous_boot_ids) {
    changed_nodes_.insert(removed_node);
  }
  if (!changed_nodes_.empty()) {
    scan_batch({}, now);
  }
}

void UnreachableSegmentCounter::scan_batch(const ExtentId& first, TimePoint now) {
  std::optional<ExtentId> next;
  size_t entry_count = 0;
  scan_records_(first, [&](const ExtentId& id, const ExtentRecord& record) {
    if (++entry_count > scan_batch_size) {
      next = id;
      return false;
    }
    const auto has_holder_in = [&](const absl::btree_set<NodeId>& nodes) {
      return std::ranges::any_of(record.holders, [&](NodeId node) { return nodes.contains(node); });
    };
    if (has_holder_in(changed_nodes_) || counts_.contains(id)) {
      update_extent(id, record, has_holder_in(departed_nodes_));
    }
    return true;
  });
  start_checks(now);
  if (!next) {
    start_scan(now);
    return;
  }
  context_.timers.schedule_timer(now + scan_batch_interval,
                                 [weak = weak_from_this(), id = *next](TimePoint time) {
                                   if (const auto self = weak.lock()) {
                                     self->scan_batch(id, time);
                                   }
                                 });
}

void UnreachableSegmentCounter::update_extent(const ExtentId& id, const ExtentRecord& record,
                                              bool has_lost_holder) {
  if (!record.is_retained() || !has_absent_holder(record)) {
    erase_extent(id);
    return;
  }
  HolderSet absent_holders;
  bool has_reachable_holder = false;
  for (const NodeId holder : record.holders) {
    if (is_absent(holder)) {
      absent_holders.insert(holder);
    } else {
      has_reachable_holder |= context_.find_region(holder).has_value();
    }
  }
  checks_.erase(id);
  const size_t expected_count = record.get_expected_segments().count();
  if (!has_reachable_holder) {
    queued_extents_.erase(id);
    // The index has no marks for segments that have never had a second copy.
    set_count(id, std::max<size_t>(expected_count, 1));
  } else if (expected_count == 0) {
    erase_extent(id);
  } else {
    // A holder need not have every segment of the extent. Beside the absent holders of one region,
    // it counts its own copies without waiting for the check.
    queued_extents_.insert(id);
    if (has_lost_holder &&
        !find_store_pair(context_, absent_holders, [](NodeId, NodeId) { return true; }).empty()) {
      set_count(id, expected_count);
    }
  }
}

void UnreachableSegmentCounter::start_checks(TimePoint now) {
  while (checks_.size() < max_check_count && !queued_extents_.empty()) {
    scan_records_(queued_extents_.extract(queued_extents_.begin()).value(),
                  [&](const ExtentId& id, const ExtentRecord& record) {
                    start_check(id, record, now);
                    return false;
                  });
  }
}

void UnreachableSegmentCounter::start_check(const ExtentId& id, const ExtentRecord& record,
                                            TimePoint now) {
  const auto check = std::make_shared<Check>(Check{id, record.get_expected_segments()});
  for (const NodeId holder : record.holders) {
    if (context_.find_region(holder) && !is_absent(holder)) {
      ++check->pending_count;
      request_inventory(check, holder, /*uses_listing=*/false, now);
    }
  }
  // Otherwise the next scan counts the extent.
  if (check->pending_count > 0) {
    checks_[id] = check;
  }
}

void UnreachableSegmentCounter::request_inventory(const std::shared_ptr<Check>& check,
                                                  NodeId holder, bool uses_listing, TimePoint now) {
  pb::Request request;
  if (uses_listing) {
    to_proto(check->id.first_segment, request.mutable_list_segments()->mutable_first());
  } else {
    to_proto(check->id.first_segment, request.mutable_list_copies()->mutable_extent());
  }
  const auto handle_reply = [weak = weak_from_this(), weak_check = std::weak_ptr(check), holder,
                             uses_listing](const Reply& reply, TimePoint time) {
    const auto self = weak.lock();
    if (!self) {
      return;
    }
    const bool is_refused =
        reply.response.status() == pb::STATUS_UNAVAILABLE && reply.boot_id != BootId{};
    if (const auto current = weak_check.lock(); current && is_refused && !uses_listing) {
      self->request_inventory(current, holder, /*uses_listing=*/true, time);
    } else if (current) {
      self->handle_inventory(*current, reply);
    }
    self->start_checks(time);
  };
  context_.rpc.start_call(holder, std::move(request), {}, {}, handle_reply, now);
}

void UnreachableSegmentCounter::handle_inventory(Check& check, const Reply& reply) {
  for (const uint32_t index : reply.response.segment_indexes()) {
    check.missing_segments.reset(get_segment_offset(index));
  }
  for (const pb::ListedSegment& segment : reply.response.segments()) {
    if (get_extent_id(from_proto(segment.id())) == check.id) {
      check.missing_segments.reset(get_segment_offset(segment.id().index()));
    }
  }
  check.has_timed_out |= reply.response.status() == pb::STATUS_UNAVAILABLE;
  if (--check.pending_count == 0) {
    set_count(check.id, check.missing_segments.count());
    if (check.has_timed_out && check.missing_segments.any()) {
      queued_extents_.insert(check.id);
    }
    checks_.erase(check.id);
  }
}

void UnreachableSegmentCounter::set_count(const ExtentId& id, size_t count) {
  if (const auto previous = counts_.extract(id)) {
    total_count_ -= previous.mapped();
  }
  if (count > 0) {
    counts_.emplace(id, count);
    total_count_ += count;
    unconfirmed_streams_.insert(id.first_segment.stream);
  }
}

}  // namespace zephyr::storage
