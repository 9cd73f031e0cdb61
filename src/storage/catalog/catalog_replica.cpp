#include "storage/catalog/catalog_replica.h"

#include "storage/catalog/index_migration.h"
#include "storage/catalog/pull_pages.h"

namespace zephyr::storage {
namespace {

/// About 8 GB of memory. Beyond it new entries are refused, which withholds acknowledgements.
constexpr size_t max_entry_count = 50'000'000;
/// A long record is read in at most this many parallel ranges.
constexpr size_t max_range_count = 16;
constexpr Duration foreign_record_interval = 1h;

void add_split_points(const CatalogEntries& entries, const SegmentId& first,
                      const std::optional<SegmentId>& end, catalog_pb::Response& page) {
  auto entry = entries.lower_bound(first);
  const auto entry_count =
      static_cast<size_t>(std::distance(entry, end ? entries.lower_bound(*end) : entries.end()));
  const size_t range_count = std::min(max_range_count, 1 + entry_count / max_page_value_count);
  for (size_t range = 1; range < range_count; ++range) {
    std::advance(entry, entry_count / range_count);
    encode_key(entry->first, page.add_split_points());
  }
}

HolderSet list_reachable_holders(const NetworkView& view, const CatalogEntries& entries) {
  HolderSet holders;
  for (const auto& [id, entry] : entries) {
    for (const NodeId holder : entry.holders) {
      if (!holders.contains(holder) && view.find_node_status(holder)) {
        holders.insert(holder);
      }
    }
  }
  return holders;
}

}  // namespace

CatalogReplica::CatalogReplica(StorageContext& context, const SegmentStore& store, BootId boot_id,
                               TimePoint now)
    : context_(context),
      store_(store),
      table_(context),
      recovery_(context, table_, boot_id, migrate_extent_index(context, table_, now), now),
      proposer_(context, table_) {
  context.timers.schedule_timer(now + foreign_record_interval,
                                std::bind_front(&CatalogReplica::erase_foreign_records, this));
}

void CatalogReplica::handle_request(const Caller& caller, const catalog_pb::Request& request,
                                    TimePoint now) {
  if (request.has_pull()) {
    handle_pull(caller, request.pull(), now);
    return;
  }
  const auto name = StreamName::parse(request.name());
  // Quorums of two memberships need not intersect, so a replica serves only its own.
  if (!name || !is_member(*name) ||
      context_.catalog.get_shard_map().get_members(*name) != decode_nodes(request.members())) {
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
  if (table_.get_entry_count() >= max_entry_count && !delta.entries().empty()) {
    ++overflow_count_;
    send_response(caller, pb::STATUS_UNAVAILABLE, {}, now);
    return;
  }
  const RecordKey key = get_record_key(name);
  const CatalogRecord decoded = decode_record(delta);
  table_.merge_record(key, decoded, now);
  // A member that has not recovered does not vote, but it keeps the change.
  catalog_pb::Response result;
  recovery_.describe_vote(context_.catalog.get_shard_map().get_shard(name), result, now);
  encode_record(key.stream, table_.find_row(key, now)->record.select_values(decoded),
                result.add_records(), table_.get_age_offset(now));
  auto send_result = [this, caller, result = std::move(result)](bool is_synced,
                                                                TimePoint time) mutable {
    result.set_is_synced(is_synced);
    send_response(caller, pb::STATUS_OK, std::move(result), time);
  };
  table_.wait_for_sync(key, std::move(send_result), now);
}

void CatalogReplica::handle_read(const Caller& caller, const StreamName& name,
                                 const catalog_pb::Read& request, TimePoint now) {
  const ShardId shard = context_.catalog.get_shard_map().get_shard(name);
  // The caller repeats its request.
  if (recovery_.is_starting(shard)) {
    return;
  }
  const CatalogTable::Row* row = table_.find_row(get_record_key(name), now);
  catalog_pb::Response result;
  result.set_is_recovered(recovery_.is_recovered(shard));
  result.set_is_synced(row == nullptr || row->is_synced());
  result.set_has_history(
      recovery_.has_history(shard, row != nullptr && !row->record.broadcasts.empty()));
  result.set_has_older_release(recovery_.has_older_release(shard));
  if (row != nullptr) {
    const StreamId stream = name.get_id();
    const SegmentId first = decode_key(stream, request.first());
    const auto end =
        request.has_end() ? std::optional(decode_key(stream, request.end())) : std::nullopt;
    RecordPage page = read_record_page(row->record, first, end, max_page_value_count);
    if (page.next) {
      encode_key(*page.next, result.mutable_next());
    }
    if (request.includes_order()) {
      page.record.merge_head(row->record);
      result.set_entry_count(row->record.entries.size());
      if (page.next) {
        add_split_points(row->record.entries, *page.next, end, result);
      }
    }
    encode_nodes(list_reachable_holders(context_.view, page.record.entries),
                 result.mutable_reachable_holders());
    encode_record(stream, page.record, result.add_records(), table_.get_age_offset(now));
  }
  send_response(caller, pb::STATUS_OK, std::move(result), now);
}

void CatalogReplica::handle_pull(const Caller& caller, const catalog_pb::Pull& request,
                                 TimePoint now) {
  const ShardMap& map = context_.catalog.get_shard_map();
  // A node that lacks an added region assigns that region's names to other shards.
  if (request.region_digest() != map.get_region_digest() ||
      !std::ranges::all_of(request.shards(), [&](const catalog_pb::Shard& shard) {
        return map.get_shards().contains(shard.region());
      })) {
    send_response(caller, pb::STATUS_UNAVAILABLE, {}, now);
    return;
  }
  catalog_pb::Response page;
  if (request.is_inventory()) {
    add_inventory_page(context_, store_, request, page, now);
  } else {
    if (request.last_stream() == UINT64_MAX) {
      recovery_.describe_state(caller.node, BootId{request.boot_id()}, page, now);
    }
    add_record_page(context_, table_, request, page, now);
  }
  send_response(caller, pb::STATUS_OK, std::move(page), now);
}

void CatalogReplica::send_response(const Caller& caller, pb::Status status,
                                   catalog_pb::Response result, TimePoint now) {
  pb::Response response;
  response.set_status(status);
  *response.mutable_catalog() = std::move(result);
  context_.rpc.send_response(caller, std::move(response), {}, now);
}

bool CatalogReplica::is_member(const StreamName& name) const {
  return context_.catalog.get_shard_map().get_members(name).contains(
      context_.view.get_local_node());
}

void CatalogReplica::visit_streams(StreamId first, const Visitor& visit, TimePoint now) const {
  for (auto row = table_.get_rows().lower_bound({first}); row != table_.get_rows().end(); ++row) {
    const auto name = StreamName::parse(row->first.name);
    if (name && is_member(*name) && !visit(*name, row->second.record, table_.get_age_offset(now))) {
      return;
    }
  }
}

void CatalogReplica::erase_foreign_records(TimePoint now) {
  const Duration min_age =
      std::max(context_.config.retention_age, default_retention_age) - table_.get_age_offset(now);
  std::vector<RecordKey> keys;
  for (const auto& [key, row] : table_.get_rows()) {
    const auto name = StreamName::parse(key.name);
    const CatalogEntries& entries = row.record.entries;
    // A trim point stays, or a store with an old disk could restore deleted segments.
    if ((!name || !is_member(*name)) && row.record.trim_point == SegmentId{} && !entries.empty() &&
        std::ranges::all_of(entries,
                            [&](const auto& entry) { return entry.second.age >= min_age; })) {
      keys.push_back(key);
    }
  }
  for (const RecordKey& key : keys) {
    table_.erase_row(key);
  }
  context_.timers.schedule_timer(now + foreign_record_interval,
                                 std::bind_front(&CatalogReplica::erase_foreign_records, this));
}

void CatalogReplica::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("storage_catalog_entries", "Segments in this node's catalog shards.",
                 table_.get_entry_count());
  sink.add_gauge("storage_catalog_recovered", "1 once every local catalog shard votes.",
                 is_recovered());
  sink.add_gauge("storage_catalog_unsettled_shards",
                 "Local catalog shards that await the records and segments of an absent node.",
                 recovery_.count_unsettled_shards());
  sink.add_counter("storage_refused_entries_total", "Commits that a full catalog member refused.",
                   overflow_count_);
}

}  // namespace zephyr::storage
