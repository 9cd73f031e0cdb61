#include "storage/catalog/pull_pages.h"

#include <set>

namespace zephyr::storage {
namespace {

/// A stream or an extent of another shard takes this share of a page.
constexpr size_t skip_cost = 1;
/// The name of a stream is as large as this many values.
constexpr size_t name_cost = 2;

class ShardFilter {
 public:
  ShardFilter(const StorageContext& context, const catalog_pb::Pull& request)
      : map_(context.catalog.get_shard_map()) {
    for (const catalog_pb::Shard& shard : request.shards()) {
      shards_.insert(shard.region());
    }
  }

  [[nodiscard]] bool contains(const StreamName& name) const {
    return shards_.contains(map_.get_shard(name));
  }
  /// A nameless record may belong to any region.
  [[nodiscard]] bool contains(const RecordKey& key) const {
    const auto name = StreamName::parse(key.name);
    return !name || contains(*name);
  }

 private:
  const ShardMap& map_;
  std::set<ShardId> shards_;
};

void set_next_cursor(const std::string& name, const SegmentId& first, catalog_pb::Response& page) {
  catalog_pb::PullCursor& cursor = *page.mutable_next_cursor();
  cursor.set_stream(std::to_underlying(first.stream));
  cursor.set_name(name);
  encode_key(first, cursor.mutable_first());
}

void add_record(const RecordKey& key, const CatalogRecord& record, Duration age_offset,
                catalog_pb::Response& page) {
  catalog_pb::Record& encoded = *page.add_records();
  encode_record(key.stream, record, &encoded, age_offset);
  encoded.set_name(key.name);
}

}  // namespace

void add_record_page(const StorageContext& context, const CatalogTable& table,
                     const catalog_pb::Pull& request, catalog_pb::Response& page, TimePoint now) {
  const ShardFilter filter(context, request);
  const RecordKey start{StreamId{request.cursor().stream()}, request.cursor().name()};
  size_t value_count = 0;
  for (auto row = table.get_rows().lower_bound(start);
       row != table.get_rows().end() && row->first.stream <= StreamId{request.last_stream()};
       ++row) {
    const RecordKey& key = row->first;
    const CatalogRecord& record = row->second.record;
    const SegmentId first =
        key == start ? decode_key(key.stream, request.cursor().first()) : SegmentId{key.stream};
    if (value_count >= max_page_value_count) {
      set_next_cursor(key.name, first, page);
      return;
    }
    if (!filter.contains(key)) {
      value_count += skip_cost;
      continue;
    }
    RecordPage part = read_record_page(record, first, {}, max_page_value_count - value_count);
    // The order follows the entries to which it refers.
    if (!part.next) {
      part.record.merge_head(record);
    }
    add_record(key, part.record, table.get_age_offset(now), page);
    if (part.next) {
      set_next_cursor(key.name, *part.next, page);
      return;
    }
    value_count += name_cost + part.record.entries.size() + part.record.promises.size() +
                   part.record.broadcasts.size() + part.record.order.runs.size();
  }
}

void add_inventory_page(const StorageContext& context, const SegmentStore& store,
                        const catalog_pb::Pull& request, catalog_pb::Response& page,
                        TimePoint now) {
  const ShardFilter filter(context, request);
  const SegmentId start = decode_key(StreamId{request.cursor().stream()}, request.cursor().first());
  size_t value_count = 0;
  for (auto extent = store.get_extents().lower_bound({start}); extent != store.get_extents().end();
       ++extent) {
    const auto& [id, stored] = *extent;
    if (id.first_segment.stream > StreamId{request.last_stream()}) {
      return;
    }
    if (value_count >= max_page_value_count) {
      set_next_cursor({}, id.first_segment, page);
      return;
    }
    if (!filter.contains(stored.name)) {
      value_count += skip_cost;
      continue;
    }
    CatalogRecord record;
    for (const auto& [index, segment] : stored.segments) {
      if (!segment.is_salvaged) {
        record.entries[id.get_segment_id(index)] = {
            .size_bytes = segment.range.size_bytes,
            .checksum = segment.checksum,
            .duration = segment.duration,
            .media_info = segment.media_info,
            .holders = {context.view.get_local_node()},
            .age = context.uptime.get_uptime(now) - segment.recorded_uptime};
      }
    }
    add_record(get_record_key(stored.name), record, {}, page);
    value_count += name_cost + record.entries.size();
  }
}

}  // namespace zephyr::storage
