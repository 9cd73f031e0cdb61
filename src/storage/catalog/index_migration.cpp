#include "storage/catalog/index_migration.h"

#include "wire/common_codec.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

/// Keys end with the extent's id. Values have the uptime of the last registration, and the holders.
constexpr std::string_view holders_prefix = "storage/1/extent/";
/// Values are `pb::Extent` messages without holders.
constexpr std::string_view marks_prefix = "storage/1/extent_marks/";
constexpr size_t segment_id_bytes = 28;

struct IndexedExtent {
  HolderSet holders;
  Duration age{};
  /// The index marks a segment, or knows that the extent is deleted.
  bool is_described = false;
};

struct IndexedStream {
  absl::btree_map<ExtentId, IndexedExtent> extents;
  CatalogRecord record;
};

void add_marked_segments(const pb::Extent& marks, IndexedStream& stream) {
  const ExtentId id = get_extent_id(from_proto(marks.id()));
  IndexedExtent& extent = stream.extents[id];
  extent.is_described |= marks.is_expired();
  for (uint32_t offset = 0; offset < segments_per_extent; ++offset) {
    const bool is_durable = from_proto(marks.durable_segments()).test(offset);
    if ((is_durable || from_proto(marks.stored_segments()).test(offset)) &&
        (!marks.is_expired() || from_proto(marks.retained_segments()).test(offset))) {
      extent.is_described = true;
      stream.record.entries[id.get_segment_id(id.first_segment.index + offset)].merge_entry(
          {.holders = extent.holders, .is_durable = is_durable, .age = extent.age});
    }
  }
}

}  // namespace

bool migrate_extent_index(StorageContext& context, CatalogTable& table, TimePoint now) {
  std::map<StreamId, IndexedStream> streams;
  std::vector<KeyValueWrite> erasures;
  context.metadata.scan_prefix(holders_prefix, [&](std::string_view key, ByteSpan value) {
    ByteReader key_reader(to_byte_span(key).last(std::min(key.size(), segment_id_bytes)));
    const ExtentId id = get_extent_id(read_segment_id(key_reader));
    IndexedStream& stream = streams[id.first_segment.stream];
    erasures.push_back({std::string(key)});
    IndexedExtent& extent = stream.extents[id];
    ByteReader reader(value);
    const Duration uptime = context.uptime.get_uptime(now);
    extent.age = uptime - std::clamp<Duration>(Duration(reader.read_signed_varint()), 0s, uptime);
    while (reader.get_remaining().size() >= 2) {
      extent.holders.insert(unpack_node_id(reader.read_uint<2>()));
    }
  });
  context.metadata.scan_prefix(marks_prefix, [&](std::string_view key, ByteSpan value) {
    const pb::Extent marks = parse_message<pb::Extent>(value).value_or(pb::Extent());
    IndexedStream& stream = streams[StreamId{marks.id().stream()}];
    erasures.push_back({std::string(key)});
    add_marked_segments(marks, stream);
  });
  for (auto& [id, stream] : streams) {
    for (const auto& [extent_id, extent] : stream.extents) {
      if (!extent.is_described) {
        stream.record.broadcasts[extent_id.first_segment.generation].unverified_holders.insert_all(
            extent.holders);
      }
    }
  }
  if (streams.empty()) {
    return false;
  }
  context.uptime.ensure_checkpoint(now);
  const auto merge_streams = [&](RecordStore& records) {
    for (const auto& [id, stream] : streams) {
      records.merge_record({id}, stream.record);
    }
  };
  if (table.run_transaction(merge_streams, now)) {
    context.metadata.commit_writes(std::move(erasures), [](const Result<void>&, TimePoint) {});
  }
  return true;
}

}  // namespace zephyr::storage
