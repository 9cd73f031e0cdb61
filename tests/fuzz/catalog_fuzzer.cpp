#include <algorithm>
#include <ranges>
#include <utility>

#include "fuzz_input.h"
#include "storage/catalog/memory_catalog_database.h"
#include "storage/catalog/record_store.h"
#include "storage/catalog/segment_order.h"
#include "wire/common_codec.h"

namespace zephyr {

/// Catalog records, which nodes exchange and read from their disks.
void run_fuzz_input(ByteSpan input) {
  using namespace storage;
  constexpr StreamId stream{1};
  CatalogRecord record;
  std::vector<CatalogRecord> deltas;
  for (const Bytes& chunk : split_into_chunks(input)) {
    if (auto encoded = parse_message<catalog_pb::Record>(chunk)) {
      encoded->set_stream(std::to_underlying(stream));
      CatalogRecord& delta = deltas.emplace_back(decode_record(*encoded));
      // The store subtracts its uptime, and the decoder would clamp the lowest ages.
      for (CatalogEntry& entry : delta.entries | std::views::values) {
        entry.age = std::max(entry.age, Duration(-24h));
      }
      record.merge_record(delta);
      const CatalogRecord merged = record;
      record.merge_record(delta);
      require_property(record == merged, "a merge is idempotent");
    }
  }

  CatalogEntries paged_entries;
  MemoryKeyValueStore disk;
  MemoryCatalogDatabase(disk).run_transaction([&](WriteBuffer& buffer) {
    RecordStore records(buffer, 1h);
    for (const CatalogRecord& delta : deltas) {
      records.merge_record({stream}, delta);
    }
    for (std::optional<SegmentId> first = SegmentId{stream}; first;) {
      const RecordPage page = records.read_page({stream}, record, *first, {});
      paged_entries.insert(page.record.entries.begin(), page.record.entries.end());
      first = page.next;
    }
    // No input fills a page, so each entry also starts a page that ends at the next one.
    std::optional<SegmentId> end;
    for (const SegmentId& id : record.entries | std::views::keys | std::views::reverse) {
      const RecordPage page = records.read_page({stream}, record, id, std::exchange(end, id));
      require_property(record.is_trimmed(id) || page.record.entries.contains(id),
                       "a page has the entry at which it starts");
    }
  });
  for (CatalogEntries* entries : {&paged_entries, &record.entries}) {
    absl::erase_if(*entries, [&](const auto& entry) { return record.is_trimmed(entry.first); });
  }
  require_property(paged_entries == record.entries, "the stored pages have every entry");

  OrderHints hints;
  extend_order(stream, record, hints);
  for (const auto& [generation, broadcast] : record.broadcasts) {
    if (broadcast.is_sealed) {
      hints.ended_generations.insert(generation);
    }
  }
  record.compaction_point = {};
  const size_t position_count = build_timeline(record).size();
  record.order = extend_order(stream, record, hints).order;
  require_property(build_timeline(record).size() >= position_count, "no position is removed");
  trim_order(record, record.trim_point);
}

}  // namespace zephyr
