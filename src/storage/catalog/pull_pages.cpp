#include "storage/catalog/pull_pages.h"

#include <absl/container/btree_set.h>

namespace zephyr::storage {
namespace {

/// The extents that one page of an inventory examines, in about a millisecond.
constexpr size_t max_examined_extent_count = 16'384;
/// The name of a stream is as large as this many values.
constexpr size_t name_cost = 2;
/// The records or parts that one transaction compares.
constexpr size_t max_compared_count = 2048;
/// A record with more entries and broadcasts is compared part by part, in a further request.
constexpr size_t max_inline_value_count = segments_per_extent;

using DigestSet = absl::btree_set<uint64_t>;

RecordKey decode_cursor_key(const catalog_pb::PullCursor& cursor) {
  return {StreamId{cursor.stream()}, cursor.name()};
}

PartId decode_cursor_part(const catalog_pb::PullCursor& cursor) {
  return {static_cast<PartKind>(cursor.part_kind()),
          decode_key(StreamId{cursor.stream()}, cursor.first())};
}

void encode_cursor(const RecordKey& key, const PartId& part, catalog_pb::PullCursor& cursor) {
  cursor.set_stream(std::to_underlying(key.stream));
  cursor.set_name(key.name);
  cursor.set_part_kind(std::to_underlying(part.kind));
  encode_key(part.first, cursor.mutable_first());
}

/// Returns the size that the record adds to the page.
size_t add_record(const RecordKey& key, const CatalogRecord& record, catalog_pb::Response& page) {
  catalog_pb::Record& encoded = *page.add_records();
  encode_record(key.stream, record, &encoded);
  encoded.set_name(key.name);
  return encoded.ByteSizeLong();
}

void add_unknown_parts(RecordStore& records, const catalog_pb::PullCursor& cursor,
                       const DigestSet& known_digests, catalog_pb::Response& page) {
  const RecordKey key = decode_cursor_key(cursor);
  CatalogRecord record{records.find_summary(key).value_or(RecordSummary()).head};
  size_t size_bytes = 0;
  size_t part_count = 0;
  records.scan_parts(
      key, decode_cursor_part(cursor), [&](const PartId& id, const PartSummary& part) {
        if (size_bytes >= max_page_bytes || ++part_count > max_compared_count) {
          encode_cursor(key, id, *page.mutable_next_cursor());
          return false;
        }
        size_bytes += known_digests.contains(part.digest) ? 0 : records.read_part(key, id, record);
        return true;
      });
  add_record(key, record, page);
}

/// Returns the size that the record adds to the page.
size_t add_unknown_record(RecordStore& records, const RecordKey& key, const RecordSummary& summary,
                          catalog_pb::Response& page) {
  if (summary.entry_count + summary.broadcast_count > max_inline_value_count) {
    catalog_pb::PullCursor& cursor = *page.add_long_records();
    encode_cursor(key, {}, cursor);
    return cursor.ByteSizeLong();
  }
  CatalogRecord record{summary.head};
  records.scan_parts(key, {}, [&](const PartId& id, const PartSummary&) {
    records.read_part(key, id, record);
    return true;
  });
  return add_record(key, record, page);
}

std::optional<DiskLocation> find_known_location(const SegmentStore& store,
                                                const catalog_pb::Pull& request) {
  const catalog_pb::StorePosition& position = request.known_position();
  const std::optional<StoredSegment> segment =
      store.find_segment(decode_key(StreamId{position.stream()}, position.id()));
  const DiskLocation location{position.location()};
  return segment && segment->range.location == location ? std::optional(location) : std::nullopt;
}

}  // namespace

void add_store_position(const SegmentStore& store, catalog_pb::Response& response) {
  if (const auto& [location, id] = store.get_last_write(); store.has_segment(id)) {
    catalog_pb::StorePosition& position = *response.mutable_store_position();
    position.set_stream(std::to_underlying(id.stream));
    encode_key(id, position.mutable_id());
    position.set_location(std::to_underlying(location));
  }
}

void add_known_digests(RecordStore& records, const ShardFilter& filter, catalog_pb::Pull& request) {
  const RecordKey first = decode_cursor_key(request.cursor());
  size_t compared_count = 0;
  if (request.is_single_record()) {
    records.scan_parts(first, decode_cursor_part(request.cursor()),
                       [&](const PartId&, const PartSummary& part) {
                         request.add_known_digests(part.digest);
                         return ++compared_count < max_compared_count;
                       });
    return;
  }
  records.scan_records(first, [&](const RecordKey& key, const RecordSummary& summary) {
    if (key.stream > StreamId{request.last_stream()}) {
      return false;
    }
    if (filter.may_contain(key)) {
      request.add_known_digests(summary.digest);
    }
    if (++compared_count == max_compared_count) {
      request.set_last_stream(std::to_underlying(key.stream));
    }
    return true;
  });
}

void add_record_page(RecordStore& records, const ShardFilter& filter,
                     const catalog_pb::Pull& request, catalog_pb::Response& page) {
  const DigestSet known_digests(request.known_digests().begin(), request.known_digests().end());
  if (request.is_single_record()) {
    add_unknown_parts(records, request.cursor(), known_digests, page);
    return;
  }
  size_t size_bytes = 0;
  size_t record_count = 0;
  records.scan_records(
      decode_cursor_key(request.cursor()), [&](const RecordKey& key, const RecordSummary& summary) {
        if (key.stream > StreamId{request.last_stream()}) {
          return false;
        }
        // The margin covers the records that the caller lacks.
        if (size_bytes >= max_page_bytes || ++record_count > 2 * max_compared_count) {
          encode_cursor(key, {}, *page.mutable_next_cursor());
          return false;
        }
        if (!known_digests.contains(summary.digest) && filter.may_contain(key)) {
          size_bytes += add_unknown_record(records, key, summary, page);
        }
        return true;
      });
}

void add_inventory_page(const StorageContext& context, const SegmentStore& store,
                        const catalog_pb::Pull& request, catalog_pb::Response& page,
                        TimePoint now) {
  const ShardFilter filter(context.catalog.get_shard_map(), request);
  const SegmentId start = decode_key(StreamId{request.cursor().stream()}, request.cursor().first());
  const std::optional<DiskLocation> known_location = find_known_location(store, request);
  size_t value_count = 0;
  size_t extent_count = 0;
  // The deletions of a stream precede its extents.
  const auto& streams = store.get_trim_points().get_streams();
  auto stream = streams.lower_bound({start.stream, ""});
  while (start != SegmentId{start.stream} && stream != streams.end() &&
         stream->first == start.stream) {
    ++stream;
  }
  const auto try_add_deletions = [&](StreamId last_stream) {
    last_stream = std::min(last_stream, StreamId{request.last_stream()});
    for (; stream != streams.end() && stream->first <= last_stream; ++stream) {
      if (stream->first > start.stream &&
          (value_count >= max_page_value_count || ++extent_count > max_examined_extent_count)) {
        encode_cursor({stream->first}, {}, *page.mutable_next_cursor());
        return false;
      }
      if (const RecordKey key{stream->first, stream->second}; filter.find_name(key)) {
        CatalogRecord record;
        record.merge_deletions(*store.get_trim_points().find_deletions(key.name));
        add_record(key, record, page);
        value_count += name_cost + record.broadcasts.size();
      }
    }
    return true;
  };
  for (auto extent = store.get_extents().lower_bound({start}); extent != store.get_extents().end();
       ++extent) {
    const auto& [id, stored] = *extent;
    if (!try_add_deletions(id.first_segment.stream) ||
        id.first_segment.stream > StreamId{request.last_stream()}) {
      return;
    }
    if (value_count >= max_page_value_count || ++extent_count > max_examined_extent_count) {
      encode_cursor({id.first_segment.stream}, get_extent_part(id.first_segment),
                    *page.mutable_next_cursor());
      return;
    }
    if (stored.last_location <= known_location || !filter.contains(stored.name)) {
      continue;
    }
    CatalogRecord record;
    for (const auto& [index, segment] : stored.segments.list_segments()) {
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
    add_record(get_record_key(stored.name), record, page);
    value_count += name_cost + record.entries.size();
  }
  try_add_deletions(StreamId{request.last_stream()});
}

}  // namespace zephyr::storage
