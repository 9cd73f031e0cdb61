#include "storage/catalog/record_scans.h"

namespace zephyr::storage {
namespace {

/// The limits of a batch. Either takes about a millisecond.
constexpr size_t max_batch_extent_count = 64;
constexpr size_t max_batch_summary_count = 2048;

ScannedExtent read_scanned_extent(RecordStore& records, const StreamName& name,
                                  const CatalogHead& head, const PartId& id) {
  ScannedExtent extent{name, {id.first}, {head}};
  records.read_part(get_record_key(name), id, extent.record);
  return extent;
}

}  // namespace

std::optional<ScannedExtent> read_first_extent(RecordStore& records, const StreamName& name) {
  const RecordKey key = get_record_key(name);
  const CatalogHead head = records.find_summary(key).value_or(RecordSummary()).head;
  std::optional<ScannedExtent> first;
  records.scan_parts(
      key, get_extent_part(head.trim_point), [&](const PartId& id, const PartSummary&) {
        ScannedExtent extent = read_scanned_extent(records, name, head, id);
        absl::erase_if(extent.record.entries,
                       [&](const auto& entry) { return extent.record.is_trimmed(entry.first); });
        if (!extent.record.entries.empty()) {
          first = std::move(extent);
        }
        return !first;
      });
  return first;
}

ExtentBatch scan_first_extents(RecordStore& records, const ShardFilter& filter,
                               const ScanCursor& first) {
  ExtentBatch batch;
  size_t summary_count = 0;
  records.scan_records(first.record, [&](const RecordKey& key, const RecordSummary& summary) {
    if (batch.extents.size() >= max_batch_extent_count ||
        ++summary_count > max_batch_summary_count) {
      batch.next = {key};
      return false;
    }
    const auto name = summary.entry_count == 0 ? std::nullopt : filter.find_name(key);
    if (auto extent = name ? read_first_extent(records, *name) : std::nullopt) {
      batch.extents.push_back(std::move(*extent));
    }
    return true;
  });
  return batch;
}

ExtentBatch scan_held_extents(RecordStore& records, const ShardFilter& filter,
                              absl::FunctionRef<bool(NodeId)> is_selected,
                              const ScanCursor& first) {
  ExtentBatch batch;
  size_t summary_count = 0;
  const auto try_add_summary = [&](const RecordKey& key, const PartId& id) {
    if (batch.extents.size() >= max_batch_extent_count ||
        ++summary_count > max_batch_summary_count) {
      batch.next = {key, id};
    }
    return !batch.next;
  };
  records.scan_records(first.record, [&](const RecordKey& key, const RecordSummary& summary) {
    const PartId start = std::max(key == first.record ? first.part : PartId(),
                                  get_extent_part(summary.head.trim_point));
    const auto name = filter.find_name(key);
    if (try_add_summary(key, start) && name) {
      records.scan_parts(key, start, [&](const PartId& id, const PartSummary& part) {
        if (try_add_summary(key, id) && std::ranges::any_of(part.holders, is_selected)) {
          batch.extents.push_back(read_scanned_extent(records, *name, summary.head, id));
          // It says whether the entries are deleted.
          records.read_part(key,
                            {PartKind::broadcast, get_first_id(key.stream, id.first.generation)},
                            batch.extents.back().record);
        }
        return !batch.next;
      });
    }
    return !batch.next;
  });
  return batch;
}

std::optional<RecordKey> erase_foreign_records(RecordStore& records, const ShardFilter& filter,
                                               Duration min_age, const RecordKey& first) {
  std::optional<RecordKey> next;
  std::vector<RecordKey> expired_keys;
  size_t summary_count = 0;
  records.scan_records(first, [&](const RecordKey& key, const RecordSummary& summary) {
    if (++summary_count > max_batch_summary_count) {
      next = key;
      return false;
    }
    // A trim point stays, or a store with an old disk could restore deleted segments.
    bool is_expired =
        summary.head.trim_point == SegmentId{} && summary.entry_count > 0 && !filter.find_name(key);
    if (is_expired) {
      records.scan_parts(key, {}, [&](const PartId&, const PartSummary& part) {
        ++summary_count;
        is_expired = part.entry_count == 0 || part.min_age >= min_age;
        return is_expired;
      });
    }
    if (is_expired) {
      expired_keys.push_back(key);
    }
    return true;
  });
  for (const RecordKey& key : expired_keys) {
    records.erase_record(key);
  }
  return next;
}

}  // namespace zephyr::storage
