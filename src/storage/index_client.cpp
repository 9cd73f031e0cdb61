#include "storage/index_client.h"

#include <absl/container/inlined_vector.h>

#include <numeric>

namespace zephyr::storage {
namespace {

/// About 1 MB of pages in flight from one member.
constexpr size_t max_parallel_ranges = 16;

void to_proto(const CellMap& cells, const CellSpec& cell, pb::Cell* output) {
  output->set_region(cell.region);
  output->set_version(cell.version);
  output->set_region_digest(cells.get_region_digest());
}

/// Collects one answer from each member of a cell, until `quorum_size` have voted with the same
/// live generation, or all have answered.
template <typename Value>
class QuorumRound {
 public:
  using Callback = std::function<void(const IndexAnswer<Value>&, TimePoint)>;

  QuorumRound(const CellSpec& cell, size_t quorum_size, Callback callback)
      : quorum_size_(quorum_size),
        missing_answer_count_(cell.members.size()),
        callback_(std::move(callback)) {}

  Value& get_value() { return answer_.value; }

  void record_voter_release(const pb::Response& page) {
    // Release 0.3.0 is recognized by its marks.
    answer_.lacks_session_state |=
        page.is_recovered() && !page.has_live_generation() &&
        std::ranges::none_of(page.extents(), &pb::Extent::has_durable_segments);
  }

  void record_reachable_holders(const pb::Response& page) {
    for (const uint32_t holder : page.reachable_holders()) {
      answer_.reachable_holders.insert(unpack_node_id(holder));
    }
  }

  void record_answer(bool is_vote, TimePoint now, uint64_t live_generation = 0) {
    answer_.live_generation = std::max(answer_.live_generation, live_generation);
    if (is_vote) {
      voted_generations_.insert(std::ranges::upper_bound(voted_generations_, live_generation),
                                live_generation);
    }
    answer_.has_quorum = voted_generations_.size() >= quorum_size_;
    if (answer_.has_quorum) {
      // Every quorum has a member that knows a running broadcast, but any member may have missed
      // its end. So the quorum with the lowest generations decides.
      answer_.live_generation = voted_generations_[quorum_size_ - 1];
    }
    const bool is_decided =
        answer_.has_quorum &&
        std::cmp_greater_equal(std::ranges::count(voted_generations_, answer_.live_generation),
                               quorum_size_);
    if (callback_ && (--missing_answer_count_ == 0 || is_decided)) {
      std::exchange(callback_, {})(answer_, now);
    }
  }

 private:
  size_t quorum_size_;
  size_t missing_answer_count_;
  /// In ascending order.
  absl::InlinedVector<uint64_t, max_cell_size> voted_generations_;
  Callback callback_;
  IndexAnswer<Value> answer_;
};

/// Reads ranges of stream ids in parallel, each page by page.
struct MemberScan {
  NodeId member;
  pb::Request request;
  std::function<void(const pb::Response&, TimePoint)> handle_page;
  /// Empty after a failure.
  std::function<void(ScanResult, TimePoint)> callback;
  std::optional<BootId> boot_id;
  size_t range_count = 1;
  bool is_recovered = true;
};

/// Reads the range from `first` to the end of `last_stream`.
void request_page(StorageContext& context, const std::shared_ptr<MemberScan>& scan,
                  const SegmentId& first, StreamId last_stream, TimePoint now) {
  const auto handle_reply = [&context, scan, last_stream](const Reply& reply, TimePoint time) {
    if (!scan->callback) {
      return;
    }
    // Pages from two boots of the member are not one consistent scan.
    if (!reply.is_ok() || scan->boot_id.value_or(reply.boot_id) != reply.boot_id) {
      std::exchange(scan->callback, {})(ScanResult::failed, time);
      return;
    }
    scan->boot_id = reply.boot_id;
    scan->is_recovered &= reply.response.is_recovered();
    scan->handle_page(reply.response, time);
    const SegmentId next = from_proto(reply.response.next());
    if (!reply.response.has_next() || next.stream > last_stream) {
      if (--scan->range_count == 0) {
        scan->callback(scan->is_recovered ? ScanResult::recovered : ScanResult::unrecovered, time);
      }
    } else if (next.stream < last_stream && scan->range_count < max_parallel_ranges) {
      const uint64_t middle =
          std::midpoint(std::to_underlying(next.stream), std::to_underlying(last_stream));
      ++scan->range_count;
      request_page(context, scan, next, StreamId{middle}, time);
      request_page(context, scan, {.stream = StreamId{middle + 1}}, last_stream, time);
    } else {
      request_page(context, scan, next, last_stream, time);
    }
  };
  storage::to_proto(first, scan->request.mutable_scan_extents()->mutable_first());
  context.rpc.start_call(scan->member, scan->request, {}, {}, handle_reply, now);
}

void send_registration(StorageContext& context, const StreamName& name, const ExtentId& id,
                       const ExtentRecord& record,
                       std::function<void(const Registration&, TimePoint)> callback,
                       TimePoint now) {
  const CellSpec& cell = context.cells.get_home_cell(name);
  pb::Request request;
  to_proto(context.cells, cell, request.mutable_register_extent()->mutable_cell());
  pb::Extent* registered = request.mutable_register_extent()->mutable_extent();
  storage::to_proto(id, record, registered);
  registered->set_age_us(record.is_expired ? context.config.retention_age.count() : 0);
  const auto round =
      std::make_shared<QuorumRound<ExtentRecord>>(cell, get_quorum_size(cell), std::move(callback));
  const auto handle_reply = [round, deadline = now + registration_timeout](const Reply& reply,
                                                                           TimePoint time) {
    for (const pb::Extent& extent : reply.response.extents()) {
      round->get_value().merge_record(from_proto(extent));
    }
    // A node that was paused reads replies after the deadline and before its timers fire.
    round->record_answer(reply.is_ok() && time <= deadline, time);
  };
  for (const NodeId member : cell.members) {
    context.rpc.start_call(member, request, {}, {.timeout = registration_timeout}, handle_reply,
                           now);
  }
}

}  // namespace

void register_extent(StorageContext& context, const StreamName& name, const ExtentId& id,
                     ExtentRecord record,
                     std::function<void(const Registration&, TimePoint)> callback, TimePoint now) {
  record.retention_age = context.config.retention_age;
  record.marking_node = context.view.get_local_node();
  record.marking_uptime = context.uptime.get_total_uptime(now);
  const SegmentSet held_segments =
      record.retained_segments | record.durable_segments.value_or(SegmentSet());
  if (!record.is_expired) {
    record.retained_segments.reset();
  }
  // `retained_segments` is not monotonic, so it is read before it is written.
  auto update_retention = [&context, name, id, record, held_segments,
                           callback = std::move(callback)](const Registration& registration,
                                                           TimePoint time) {
    const ExtentRecord& indexed = registration.value;
    const bool is_outdated =
        record.is_expired
            ? indexed.retained_segments != held_segments
            : indexed.is_expired && (held_segments & ~indexed.retained_segments).any();
    if (!is_outdated || !registration.has_quorum) {
      callback(registration, time);
      return;
    }
    ExtentRecord update = record;
    update.expiry_count = indexed.expiry_count + (record.is_expired ? 1 : 0);
    update.retained_segments = held_segments;
    send_registration(context, name, id, update, callback, time);
  };
  send_registration(context, name, id, record, std::move(update_retention), now);
}

void look_up_extents(StorageContext& context, const StreamName& name,
                     std::function<void(const ExtentLookup&, TimePoint)> callback, TimePoint now) {
  const CellSpec& cell = context.cells.get_home_cell(name);
  const size_t quorum_size =
      cell.members.size() < min_trusted_cell_size ? SIZE_MAX : get_quorum_size(cell);
  // A member that has not recovered may have an entry whose expiry it has missed.
  const auto unrecovered_records = std::make_shared<decltype(ExtentLookup::value)>();
  auto finish_lookup = [unrecovered_records, callback = std::move(callback)](
                           const ExtentLookup& lookup, TimePoint time) {
    if (lookup.has_quorum || unrecovered_records->empty()) {
      callback(lookup, time);
      return;
    }
    ExtentLookup merged = lookup;
    for (const auto& [id, record] : *unrecovered_records) {
      merged.value[id].merge_record(record);
    }
    callback(merged, time);
  };
  const auto round = std::make_shared<QuorumRound<decltype(ExtentLookup::value)>>(
      cell, quorum_size, std::move(finish_lookup));
  const auto merge_page = [round, unrecovered_records](const pb::Response& page, TimePoint) {
    round->record_voter_release(page);
    round->record_reachable_holders(page);
    auto& records = page.is_recovered() ? round->get_value() : *unrecovered_records;
    for (const pb::Extent& extent : page.extents()) {
      records[get_extent_id(from_proto(extent.id()))].merge_record(from_proto(extent));
    }
  };
  for (const NodeId member : cell.members) {
    const auto live_generation = std::make_shared<uint64_t>();
    scan_member_extents(
        context, cell, member, name.get_id(),
        [merge_page, live_generation](const pb::Response& page, TimePoint time) {
          *live_generation = std::max(*live_generation, page.live_generation());
          merge_page(page, time);
        },
        [round, live_generation](ScanResult result, TimePoint time) {
          round->record_answer(result == ScanResult::recovered, time, *live_generation);
        },
        now);
  }
}

void look_up_session(StorageContext& context, const StreamName& name, const ExtentId& first,
                     std::function<void(const SessionLookup&, TimePoint)> callback, TimePoint now) {
  const CellSpec& cell = context.cells.get_home_cell(name);
  pb::Request request;
  pb::ScanExtents& scan = *request.mutable_scan_extents();
  to_proto(context.cells, cell, scan.mutable_cell());
  scan.set_is_single_stream(true);
  storage::to_proto(first.first_segment, scan.mutable_first());
  const auto round = std::make_shared<QuorumRound<std::monostate>>(cell, get_quorum_size(cell),
                                                                   std::move(callback));
  const auto handle_reply = [round](const Reply& reply, TimePoint time) {
    round->record_voter_release(reply.response);
    round->record_answer(reply.response.is_recovered(), time, reply.response.live_generation());
  };
  for (const NodeId member : cell.members) {
    context.rpc.start_call(member, request, {}, {}, handle_reply, now);
  }
}

void scan_member_extents(StorageContext& context, const CellSpec& cell, NodeId member,
                         std::optional<StreamId> stream,
                         std::function<void(const pb::Response& page, TimePoint)> handle_page,
                         std::function<void(ScanResult, TimePoint)> callback, TimePoint now) {
  const auto scan = std::make_shared<MemberScan>(MemberScan{
      .member = member, .handle_page = std::move(handle_page), .callback = std::move(callback)});
  pb::ScanExtents& request = *scan->request.mutable_scan_extents();
  to_proto(context.cells, cell, request.mutable_cell());
  request.set_is_single_stream(stream.has_value());
  request_page(context, scan, {.stream = stream.value_or(StreamId{})},
               stream.value_or(StreamId{UINT64_MAX}), now);
}

}  // namespace zephyr::storage
