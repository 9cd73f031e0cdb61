#include "storage/catalog/catalog_replica.h"

#include "storage/catalog/index_migration.h"
#include "storage/catalog/pull_pages.h"
#include "storage/catalog/record_scans.h"

namespace zephyr::storage {
namespace {

/// Of the calls that await the disk.
constexpr size_t max_pending_call_bytes = size_t{256} << 20;
/// A saturated member answers these within `vote_timeout`. In a longer queue no vote would count.
constexpr size_t max_pending_call_count = 4096;
/// A call about one extent needs this much memory, and one for a page or an order that much.
constexpr size_t short_call_bytes = size_t{8} << 10;
constexpr size_t long_call_bytes = 3 * max_page_bytes;
/// A long record is read in at most this many parallel ranges.
constexpr size_t max_range_count = 16;
constexpr Duration foreign_record_interval = 1h;

struct ReadResult {
  catalog_pb::Response response;
  HolderSet holders;
  bool has_broadcasts = false;
};

void add_split_points(RecordStore& records, const RecordKey& key, const SegmentId& first,
                      const std::optional<SegmentId>& end, catalog_pb::Response& page) {
  // Each extent, and the number of entries before it.
  std::vector<std::pair<SegmentId, size_t>> extents;
  size_t entry_count = 0;
  records.scan_parts(
      key, {PartKind::extent, first}, [&](const PartId& id, const PartSummary& part) {
        if (id.kind != PartKind::extent || (end && id.first >= *end)) {
          return false;
        }
        extents.emplace_back(id.first, std::exchange(entry_count, entry_count + part.entry_count));
        return true;
      });
  const size_t range_size = std::max(max_page_value_count, entry_count / max_range_count);
  size_t range_start = 0;
  for (const auto& [id, offset] : extents) {
    if (offset >= range_start + range_size) {
      range_start = offset;
      encode_key(id, page.add_split_points());
    }
  }
}

ReadResult read_record(const RecordKey& key, const catalog_pb::Read& request,
                       RecordStore& records) {
  records.adopt_nameless_record(key);
  const std::optional<RecordSummary> summary = records.find_summary(key);
  if (!summary) {
    return {};
  }
  ReadResult result{.has_broadcasts = summary->broadcast_count > 0};
  const auto end =
      request.has_end() ? std::optional(decode_key(key.stream, request.end())) : std::nullopt;
  const SegmentId first = decode_key(key.stream, request.first());
  RecordPage page = records.read_page(key, summary->head, first, end, &result.response);
  if (page.next) {
    encode_key(*page.next, result.response.mutable_next());
  }
  if (request.includes_order()) {
    records.read_part(key, {PartKind::order}, page.record);
    result.response.set_entry_count(summary->entry_count);
    if (page.next) {
      add_split_points(records, key, *page.next, end, result.response);
    }
  }
  const std::optional<SegmentId> page_end = page.next ? page.next : end;
  records.scan_parts(key, get_extent_part(std::max(first, summary->head.compaction_point)),
                     [&](const PartId& id, const PartSummary& part) {
                       if (id.kind != PartKind::extent || (page_end && id.first >= *page_end)) {
                         return false;
                       }
                       result.holders.insert_all(part.holders);
                       return true;
                     });
  encode_record(key.stream, page.record, result.response.add_records());
  return result;
}

/// True if `delta` appends a new segment, or its position in a shard of two members. Only the
/// segment's acknowledgement waits for that, and no reader, repair or deletion.
bool is_recording_step(const CatalogRecord& delta, bool has_two_members) {
  if (delta.entries.size() == 1) {
    const CatalogEntry& entry = delta.entries.begin()->second;
    return entry.has_bytes() && entry.age == 0s;
  }
  return has_two_members && delta.order_promise != Ballot::none;
}

}  // namespace

CatalogReplica::CatalogReplica(StorageContext& context, CatalogDatabase& database,
                               const SegmentStore& store, BootId boot_id, TimePoint now)
    : context_(context),
      store_(store),
      filter_(std::make_shared<ShardFilter>(context.catalog.get_shard_map(),
                                            context.view.get_local_node())),
      table_(context, database, std::bind_front(&ShardRecovery::handle_loss, &recovery_), now),
      recovery_(context, table_, boot_id, migrate_extent_index(context, table_, now), now),
      comparison_(context, table_, recovery_, boot_id, now),
      proposer_(context, table_) {
  context.timers.schedule_timer(
      now + foreign_record_interval,
      std::bind_front(&CatalogReplica::sweep_foreign_records, this, RecordKey()));
}

void CatalogReplica::reload_topology(TimePoint now) {
  filter_ = std::make_shared<ShardFilter>(context_.catalog.get_shard_map(),
                                          context_.view.get_local_node());
  recovery_.reload_topology(now);
}

void CatalogReplica::handle_request(const Caller& caller, const catalog_pb::Request& request,
                                    TimePoint now) {
  if (request.has_pull()) {
    handle_pull(caller, request.pull(), now);
    return;
  }
  if (request.has_get_store_position()) {
    catalog_pb::Response response;
    add_store_position(store_, response);
    send_response(caller, pb::STATUS_OK, std::move(response), now);
    return;
  }
  const auto name = StreamName::parse(request.name());
  // Quorums of two memberships need not intersect, so a replica serves only its own. The caller
  // repeats its request, until the node with the older topology has caught up.
  if (name &&
      context_.catalog.get_shard_map().get_members(*name) != decode_nodes(request.members())) {
    return;
  }
  if (!name || !filter_->contains(*name)) {
    send_response(caller, pb::STATUS_UNAVAILABLE, {}, now);
  } else if (request.has_merge() && StreamId{request.merge().stream()} == name->get_id()) {
    handle_merge(caller, *name, request.merge(), now);
  } else if (request.has_read()) {
    handle_read(caller, *name, request.read(), now);
  } else if (request.has_replace_order()) {
    proposer_.handle_request(caller, *name, request.replace_order(), now);
  } else {
    send_response(caller, pb::STATUS_INVALID, {}, now);
  }
}

void CatalogReplica::handle_merge(const Caller& caller, const StreamName& name,
                                  const catalog_pb::Record& delta, TimePoint now) {
  const bool is_short = delta.order_promise() == 0 && delta.ByteSizeLong() < short_call_bytes / 2;
  if (!try_add_call(caller, is_short ? short_call_bytes : long_call_bytes)) {
    return;
  }
  // A member that has not recovered does not vote, but it keeps the change.
  catalog_pb::Response vote;
  recovery_.describe_vote(context_.catalog.get_shard_map().get_shard(name), vote, now);
  CatalogRecord change = decode_record(delta);
  const SyncMode mode = is_recording_step(change, context_.find_sole_proposer(name).has_value())
                            ? SyncMode::await_group
                            : SyncMode::await;
  auto merge_delta = [key = get_record_key(name), change = std::move(change),
                      vote = std::move(vote)](RecordStore& records) {
    records.adopt_nameless_record(key);
    catalog_pb::Response result = vote;
    encode_record(key.stream, records.merge_record(key, change), result.add_records());
    return result;
  };
  table_.start_transaction(std::move(merge_delta),
                           std::bind_front(&CatalogReplica::finish_call, this, caller), now, mode);
}

void CatalogReplica::handle_read(const Caller& caller, const StreamName& name,
                                 const catalog_pb::Read& request, TimePoint now) {
  const ShardId shard = context_.catalog.get_shard_map().get_shard(name);
  // The caller repeats its request.
  if (recovery_.is_starting(shard) || !try_add_call(caller, long_call_bytes)) {
    return;
  }
  catalog_pb::Response state;
  state.set_is_recovered(recovery_.is_recovered(shard));
  state.set_has_history(recovery_.has_history(shard, /*has_entries=*/false));
  state.set_is_unverified(recovery_.is_unverified(shard));
  state.set_needs_write_quorum(context_.view.get_topology().is_site_change_announced);
  state.set_has_older_release(recovery_.has_older_release(shard));
  auto send_result = [this, caller, state = std::move(state),
                      has_entry_history = recovery_.has_history(shard, /*has_entries=*/true)](
                         std::optional<ReadResult> result, bool is_synced, TimePoint time) {
    if (!result) {
      finish_call(caller, std::nullopt, is_synced, time);
      return;
    }
    catalog_pb::Response& page = result->response;
    page.MergeFrom(state);
    page.set_has_history(result->has_broadcasts ? has_entry_history : state.has_history());
    for (const NodeId holder : result->holders) {
      if (context_.view.find_node_status(holder)) {
        page.add_reachable_holders(pack_node_id(holder));
      }
    }
    finish_call(caller, std::move(page), is_synced, time);
  };
  table_.start_transaction(std::bind_front(read_record, get_record_key(name), request),
                           std::move(send_result), now);
}

void CatalogReplica::handle_pull(const Caller& caller, const catalog_pb::Pull& request,
                                 TimePoint now) {
  const ShardMap& map = context_.catalog.get_shard_map();
  // A node that lacks an added region assigns that region's names to other shards.
  if (request.region_digest() != map.get_region_digest() ||
      !std::ranges::all_of(request.shards(), [&](const catalog_pb::Shard& shard) {
        return std::ranges::count(map.get_cells().get_cells(), shard.region(), &CellSpec::region) !=
               0;
      })) {
    send_response(caller, pb::STATUS_UNAVAILABLE, {}, now);
    return;
  }
  catalog_pb::Response state;
  if (request.is_inventory()) {
    add_inventory_page(context_, store_, request, state, now);
    send_response(caller, pb::STATUS_OK, std::move(state), now);
    return;
  }
  if (!try_add_call(caller, long_call_bytes)) {
    return;
  }
  if (request.is_first_page()) {
    recovery_.describe_state(caller.node, BootId{request.boot_id()}, state, now);
  }
  state.set_loss_count(table_.get_loss_count());
  auto read_page = [filter = ShardFilter(map, request), request,
                    state = std::move(state)](RecordStore& records) {
    catalog_pb::Response page = state;
    add_record_page(records, filter, request, page);
    return page;
  };
  table_.start_transaction(std::move(read_page),
                           std::bind_front(&CatalogReplica::finish_call, this, caller), now);
}

bool CatalogReplica::try_add_call(const Caller& caller, size_t size_bytes) {
  if (pending_bytes_ + size_bytes > max_pending_call_bytes ||
      pending_calls_.size() >= max_pending_call_count) {
    ++overflow_count_;
    return false;
  }
  pending_calls_[{caller.node, caller.call}] = size_bytes;
  pending_bytes_ += size_bytes;
  return true;
}

void CatalogReplica::finish_call(const Caller& caller, std::optional<catalog_pb::Response> result,
                                 bool is_synced, TimePoint now) {
  pending_bytes_ -= pending_calls_.extract({caller.node, caller.call}).mapped();
  if (result) {
    result->set_is_synced(is_synced);
    send_response(caller, pb::STATUS_OK, std::move(*result), now);
  } else {
    send_response(caller, pb::STATUS_UNAVAILABLE, {}, now);
  }
}

void CatalogReplica::send_response(const Caller& caller, pb::Status status,
                                   catalog_pb::Response result, TimePoint now) {
  pb::Response response;
  response.set_status(status);
  *response.mutable_catalog() = std::move(result);
  context_.rpc.send_response(caller, std::move(response), {}, now);
}

void CatalogReplica::sweep_foreign_records(const RecordKey& first, TimePoint now) {
  const auto erase_batch =
      [first, min_age = std::max(context_.config.retention_age, default_retention_age)](
          RecordStore& records, const ShardFilter& filter) {
        return erase_foreign_records(records, filter, min_age, first);
      };
  const auto schedule_batch = [this](const std::optional<std::optional<RecordKey>>& result, bool,
                                     TimePoint time) {
    const std::optional<RecordKey> next = result.value_or(std::nullopt);
    context_.timers.schedule_timer(
        next ? time : time + foreign_record_interval,
        std::bind_front(&CatalogReplica::sweep_foreign_records, this, next.value_or(RecordKey())));
  };
  start_scan(erase_batch, schedule_batch, now);
}

void CatalogReplica::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("storage_catalog_entries", "Segments in this node's catalog shards.",
                 table_.get_entry_count());
  sink.add_gauge("storage_catalog_recovered", "1 once every local catalog shard votes.",
                 is_recovered());
  sink.add_gauge("storage_catalog_unsettled_shards",
                 "Local catalog shards that await the records and segments of an absent node.",
                 recovery_.count_unsettled_shards());
  sink.add_counter("storage_dropped_catalog_requests_total",
                   "Catalog requests dropped because too many awaited the disk.", overflow_count_);
  sink.add_counter("storage_catalog_disk_failures_total",
                   "Catalog transactions that the disk failed to read or to sync.",
                   table_.get_failure_count());
}

}  // namespace zephyr::storage
