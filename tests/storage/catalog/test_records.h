#pragma once

#include "storage/catalog/record_store.h"
#include "wire/segment_format.h"

namespace zephyr::storage {

/// An entry of 30 frames per second at 3 Mbit/s with AAC, with the jitter of a real publisher.
inline CatalogEntry make_typical_entry(const SegmentId& id, HolderSet holders) {
  const auto draw_jitter = [&](uint64_t field, uint64_t range) {
    return static_cast<int64_t>(
        mix_bits(mix_bits(std::to_underlying(id.stream) + field) + id.index) % range);
  };
  const auto make_track = [&](uint64_t field, Codec codec, Duration step) {
    const auto get_start_time = [&](uint32_t index) {
      return 2s * int64_t{index} + step * static_cast<int64_t>(mix_bits(field + index) % 2);
    };
    // The index of an incomplete id would give a start time outside the valid range.
    const uint32_t position = get_complete_id(id).index;
    const Duration duration = get_start_time(position + 1) - get_start_time(position);
    return TrackInfo{get_start_time(position), static_cast<uint32_t>(duration.count()), 0x1234,
                     codec, KeyframePosition::first};
  };
  const MediaInfo media_info{{make_track(1, Codec::h264, 33ms), make_track(2, Codec::aac, 21ms)}};
  return {.ballot = Ballot::first_session,
          .size_bytes = static_cast<uint32_t>(600'000 + draw_jitter(3, 300'000)),
          .checksum = static_cast<uint32_t>(draw_jitter(4, UINT32_MAX)),
          .duration = Duration(media_info.video.duration_us),
          .media_info = media_info,
          .holders = std::move(holders),
          .is_durable = true,
          .age = 1ms * draw_jitter(5, 100)};
}

/// The segments from `first_index` to `end_index` of generation 1, the last of which is new.
inline CatalogRecord make_typical_record(StreamId stream, uint32_t first_index, uint32_t end_index,
                                         const HolderSet& holders = {}) {
  CatalogRecord record;
  for (uint32_t index = first_index; index < end_index; ++index) {
    const SegmentId id{stream, 1, 7, index};
    CatalogEntry entry = make_typical_entry(id, holders);
    entry.age += 2s * int64_t{end_index - index - 1};
    record.entries.emplace_hint(record.entries.end(), id, std::move(entry));
  }
  return record;
}

/// Reads all pages and the order of a record.
inline CatalogRecord read_whole_record(RecordStore& records, const RecordKey& key) {
  const CatalogHead head = records.find_summary(key).value_or(RecordSummary()).head;
  CatalogRecord record{head};
  records.read_part(key, {PartKind::order}, record);
  for (std::optional<SegmentId> first = SegmentId{key.stream}; first;) {
    const RecordPage page = records.read_page(key, head, *first, {});
    record.merge_record(page.record);
    first = page.next;
  }
  return record;
}

}  // namespace zephyr::storage
