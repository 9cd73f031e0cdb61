#include "storage/catalog/record_store.h"

#include "storage/catalog/entry_codec.h"
#include "topology/short_digest.h"
#include "wire/common_codec.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

/// The byte after `catalog_key_prefix`, unless that is a `StateKind`.
enum class KeyKind : char {
  entry_count = 'c',
  /// Then the stream id, the length-prefixed name and the `PartId`.
  part_summary = 'p',
  /// Then the stream id and the name.
  record_summary = 'r',
  /// Like `part_summary`. The value is the part's digest and a `Record` message.
  part_value = 'v',
};

constexpr size_t part_digest_bytes = 8;
constexpr size_t part_id_bytes = 1 + 8 + 8 + 4;
/// Above every `PartId` of a record.
constexpr PartId end_part{PartKind{UINT8_MAX}};

std::string format_key_prefix(auto kind) {
  return std::string(catalog_key_prefix) + std::to_underlying(kind);
}

std::string format_record_key(const RecordKey& record) {
  Bytes stream;
  ByteWriter(stream).write_uint<8>(std::to_underlying(record.stream));
  return format_key_prefix(KeyKind::record_summary).append(to_string_view(stream)) + record.name;
}

std::string format_part_key(KeyKind kind, const RecordKey& record, const PartId& id) {
  Bytes key;
  key.reserve(sizeof(StreamId) + 2 + record.name.size() + part_id_bytes);
  ByteWriter writer(key);
  writer.write_uint<8>(std::to_underlying(record.stream));
  writer.write_length_prefixed(to_byte_span(record.name));
  writer.write_uint<1>(std::to_underlying(id.kind));
  writer.write_uint<8>(id.first.generation);
  writer.write_uint<8>(id.first.start_nonce);
  writer.write_uint<4>(id.first.index);
  return format_key_prefix(kind).append(to_string_view(key));
}

PartId parse_part_key(StreamId stream, std::string_view key) {
  ByteReader reader(to_byte_span(key).last(part_id_bytes));
  return {static_cast<PartKind>(reader.read_uint<1>()),
          {stream, reader.read_uint<8>(), reader.read_uint<8>(),
           static_cast<uint32_t>(reader.read_uint<4>())}};
}

/// The database has verified the checksum of `value`.
template <typename Message>
Message parse_stored_message(ByteSpan value) {
  std::optional<Message> message = parse_message<Message>(value);
  if (!message) {
    throw TransactionError("a value of the catalog is malformed");
  }
  return std::move(*message);
}

RecordSummary parse_record_summary(StreamId stream, ByteSpan value) {
  auto message = parse_stored_message<catalog_pb::RecordSummary>(value);
  message.mutable_head()->set_stream(std::to_underlying(stream));
  return {decode_record(message.head()), message.digest(), message.entry_count(),
          message.broadcast_count()};
}

uint64_t compute_value_digest(std::string key, const catalog_pb::Record& values) {
  values.AppendToString(&key);
  return compute_short_digest(to_byte_span(key));
}

catalog_pb::Record encode_head(const CatalogHead& head) {
  catalog_pb::Record encoded;
  encode_record({}, {head}, &encoded);
  return encoded;
}

CatalogHead remove_order(CatalogHead head) {
  head.order_promise = head.order_ballot = Ballot::none;
  head.order = {};
  return head;
}

PartId get_broadcast_part(StreamId stream, uint64_t generation) {
  return {PartKind::broadcast, get_first_id(stream, generation)};
}

SegmentId get_last_id(const PartId& extent) {
  return ExtentId{extent.first}.get_segment_id(extent.first.index + segments_per_extent - 1);
}

/// May move the entries out of `record`.
CatalogRecord take_part(CatalogRecord& record, const PartId& id) {
  CatalogRecord part;
  if (id.kind == PartKind::order) {
    part.order_promise = record.order_promise;
    part.order_ballot = record.order_ballot;
    part.order = record.order;
  } else if (id.kind == PartKind::broadcast) {
    part.broadcasts.insert(record.broadcasts.lower_bound(id.first.generation),
                           record.broadcasts.upper_bound(id.first.generation));
  } else {
    const auto first = record.entries.lower_bound(id.first);
    const auto end = record.entries.upper_bound(get_last_id(id));
    if (first == record.entries.begin() && end == record.entries.end()) {
      part.entries.swap(record.entries);
    } else {
      part.entries.insert(first, end);
    }
    part.promises.insert(record.promises.lower_bound(id.first),
                         record.promises.upper_bound(get_last_id(id)));
  }
  return part;
}

template <typename Map>
void erase_ids_outside(Map& values, const SegmentId& first, const std::optional<SegmentId>& end) {
  if (end) {
    values.erase(values.lower_bound(*end), values.end());
  }
  values.erase(values.begin(), values.lower_bound(first));
}

}  // namespace

CatalogRecord RecordStore::merge_record(const RecordKey& key, const CatalogRecord& delta) {
  const std::optional<RecordSummary> previous = find_summary(key);
  RecordSummary summary = previous.value_or(RecordSummary());
  StoredParts parts;
  const auto add_parts = [&](const auto& values) {
    for (const auto& [id, value] : values) {
      parts.try_emplace(get_extent_part(id));
      parts.try_emplace(get_broadcast_part(key.stream, id.generation));
    }
  };
  add_parts(delta.entries);
  add_parts(delta.promises);
  for (const auto& [generation, broadcast] : delta.broadcasts) {
    parts.try_emplace(get_broadcast_part(key.stream, generation));
  }
  if (delta.order_promise != Ballot::none || delta.order_ballot != Ballot::none) {
    parts.try_emplace({PartKind::order, {key.stream}});
  }
  if (delta.compaction_point > summary.head.compaction_point) {
    erase_compacted_parts(key, delta.compaction_point, summary, parts);
  }

  CatalogRecord record{summary.head};
  for (auto& [id, part] : parts) {
    if (auto value = buffer_.find_value(format_part_key(KeyKind::part_value, key, id))) {
      const size_t entry_count = record.entries.size();
      decode_part(key, *value, record);
      part = {std::move(*value), record.entries.size() - entry_count};
    }
  }
  record.merge_record(delta);
  CatalogRecord selection = record.select_values(delta);
  for (const auto& [id, part] : parts) {
    write_part(key, id, take_part(record, id), part, summary);
  }

  const CatalogHead head = remove_order(record);
  if (head != summary.head || summary.digest != (previous ? previous->digest : 0)) {
    std::string summary_key = format_record_key(key);
    catalog_pb::RecordSummary encoded;
    *encoded.mutable_head() = encode_head(head);
    if (!previous || head != summary.head) {
      summary.digest -= previous ? compute_value_digest(summary_key, encode_head(summary.head)) : 0;
      summary.digest += compute_value_digest(summary_key, encoded.head());
    }
    encoded.set_digest(summary.digest);
    encoded.set_entry_count(summary.entry_count);
    encoded.set_broadcast_count(summary.broadcast_count);
    buffer_.write_value(summary_key, serialize_message(encoded));
    change_entry_count(previous ? previous->entry_count : 0, summary.entry_count);
  }
  return selection;
}

void RecordStore::erase_compacted_parts(const RecordKey& key, const SegmentId& point,
                                        RecordSummary& summary, StoredParts& parts) {
  absl::btree_map<PartId, PartSummary> erased_parts;
  const auto scan_extents = [&](const SegmentId& first, const SegmentId& last) {
    scan_parts(key, get_extent_part(first), [&](const PartId& id, const PartSummary& part) {
      if (id > get_extent_part(last)) {
        return false;
      }
      if (get_complete_id(get_last_id(id)) < point) {
        erased_parts.emplace(id, part);
      } else if (get_complete_id(id.first) < point) {
        parts.try_emplace(id);
      }
      return true;
    });
  };
  const SegmentId& previous_point = summary.head.compaction_point;
  scan_extents(previous_point, point);
  // Incomplete ids follow the other ids of their start, so they are a second range.
  const ExtentId start{point};
  scan_extents(start.get_segment_id(incomplete_index_bits),
               start.get_segment_id(find_incomplete_index(point.index).value_or(UINT32_MAX)));
  // The merge reads these, because it keeps their deletions.
  scan_parts(key, get_broadcast_part(key.stream, previous_point.generation),
             [&](const PartId& id, const PartSummary&) {
               if (id >= get_broadcast_part(key.stream, point.generation)) {
                 return false;
               }
               parts.try_emplace(id);
               return true;
             });
  for (const auto& [id, part] : erased_parts) {
    summary.digest -= part.digest;
    summary.entry_count -= part.entry_count;
    erase_part(key, id);
  }
}

void RecordStore::write_part(const RecordKey& key, const PartId& id, const CatalogRecord& values,
                             const StoredPart& previous, RecordSummary& summary) {
  std::string value_key = format_part_key(KeyKind::part_value, key, id);
  uint64_t digest = 0;
  Bytes value;
  if (values != CatalogRecord()) {
    catalog_pb::Record encoded;
    encode_record({}, values, &encoded, -uptime_);
    std::string ages = std::exchange(*encoded.mutable_ages(), {});
    digest = compute_value_digest(value_key, encoded);
    encoded.set_ages(std::move(ages));
    ByteWriter writer(value);
    writer.write_uint<part_digest_bytes>(digest);
    writer.write_bytes(serialize_message(encoded));
  }
  if (value == previous.value) {
    return;
  }
  summary.digest += digest - ByteReader(previous.value).read_uint<part_digest_bytes>();
  summary.entry_count += values.entries.size() - previous.entry_count;
  summary.broadcast_count += values.broadcasts.size();
  summary.broadcast_count -= id.kind == PartKind::broadcast && !previous.value.empty() ? 1 : 0;
  if (value.empty()) {
    erase_part(key, id);
    return;
  }
  HolderSet holders;
  Duration min_age = values.entries.empty() ? uptime_ : Duration::max();
  for (const auto& [segment_id, entry] : values.entries) {
    holders.insert_all(entry.holders);
    min_age = std::min(min_age, entry.age);
  }
  catalog_pb::PartSummary encoded;
  encoded.set_digest(digest);
  encoded.set_entry_count(values.entries.size());
  encode_nodes(holders, encoded.mutable_holders());
  encoded.set_min_age_us((min_age - uptime_).count());
  buffer_.write_value(format_part_key(KeyKind::part_summary, key, id), serialize_message(encoded));
  buffer_.write_value(value_key, std::move(value));
}

void RecordStore::erase_part(const RecordKey& key, const PartId& id) {
  buffer_.write_value(format_part_key(KeyKind::part_summary, key, id), std::nullopt);
  buffer_.write_value(format_part_key(KeyKind::part_value, key, id), std::nullopt);
}

void RecordStore::adopt_nameless_record(const RecordKey& key) {
  const RecordKey nameless_key{key.stream};
  if (!find_summary(nameless_key)) {
    return;
  }
  CatalogRecord record;
  scan_parts(nameless_key, {}, [&](const PartId& id, const PartSummary&) {
    read_part(nameless_key, id, record);
    return true;
  });
  merge_record(key, record);
  erase_record(nameless_key);
}

void RecordStore::erase_record(const RecordKey& key) {
  std::vector<PartId> ids;
  scan_parts(key, {}, [&](const PartId& id, const PartSummary&) {
    ids.push_back(id);
    return true;
  });
  for (const PartId& id : ids) {
    erase_part(key, id);
  }
  change_entry_count(find_summary(key).value_or(RecordSummary()).entry_count, 0);
  buffer_.write_value(format_record_key(key), std::nullopt);
}

std::optional<RecordSummary> RecordStore::find_summary(const RecordKey& key) {
  const std::optional<Bytes> value = buffer_.find_value(format_record_key(key));
  return value ? std::optional(parse_record_summary(key.stream, *value)) : std::nullopt;
}

size_t RecordStore::read_part(const RecordKey& key, const PartId& id, CatalogRecord& record) {
  const std::optional<Bytes> value =
      buffer_.find_value(format_part_key(KeyKind::part_value, key, id));
  if (value) {
    decode_part(key, *value, record);
  }
  return value ? value->size() : 0;
}

void RecordStore::decode_part(const RecordKey& key, ByteSpan value, CatalogRecord& record) const {
  auto encoded = parse_stored_message<catalog_pb::Record>(value.subspan(part_digest_bytes));
  encoded.set_stream(std::to_underlying(key.stream));
  CatalogRecord part = decode_record(encoded, uptime_);
  record.merge_head(part);
  if (record.entries.empty()) {
    record.entries = std::move(part.entries);
  } else {
    record.entries.insert(part.entries.begin(), part.entries.end());
  }
  record.promises.insert(part.promises.begin(), part.promises.end());
  record.broadcasts.insert(part.broadcasts.begin(), part.broadcasts.end());
}

RecordPage RecordStore::read_page(const RecordKey& key, const CatalogHead& head,
                                  const SegmentId& first, const std::optional<SegmentId>& end,
                                  catalog_pb::Response* response) {
  RecordPage page{{head}};
  const auto add_parts = [&](const PartId& first_part) {
    const std::optional<SegmentId> limit = page.next ? page.next : end;
    if (limit && *limit <= std::max(first, first_part.first)) {
      return;
    }
    const PartId end_id = limit ? PartId{first_part.kind, *limit}
                                : PartId{PartKind(std::to_underlying(first_part.kind) + 1)};
    size_t size_bytes = 0;
    buffer_.scan_range(format_part_key(KeyKind::part_value, key, first_part),
                       format_part_key(KeyKind::part_value, key, end_id),
                       [&](std::string_view part_key, ByteSpan value) {
                         if (size_bytes >= max_page_bytes) {
                           page.next = parse_part_key(key.stream, part_key).first;
                           return false;
                         }
                         size_bytes += value.size();
                         const PartId id = parse_part_key(key.stream, part_key);
                         if (response == nullptr || id.kind != PartKind::extent ||
                             id.first < first || (end && get_last_id(id) >= *end)) {
                           decode_part(key, value, page.record);
                           return true;
                         }
                         catalog_pb::StoredExtent& extent = *response->add_extents();
                         ByteReader reader(value);
                         extent.set_digest(reader.read_uint<part_digest_bytes>());
                         extent.set_record(std::string(to_string_view(reader.get_remaining())));
                         response->set_age_offset_us(uptime_.count());
                         return true;
                       });
  };
  // A scan from `first` would also pass the tombstones of the erased parts.
  const SegmentId start = std::max(first, head.compaction_point);
  add_parts(get_extent_part(start));
  add_parts(get_broadcast_part(key.stream, start.generation));
  // Only a read of that generation gets the deletion of a compacted broadcast.
  if (first.generation != 0 && first.generation < start.generation) {
    read_part(key, get_broadcast_part(key.stream, first.generation), page.record);
  }
  erase_ids_outside(page.record.entries, first, page.next ? page.next : end);
  erase_ids_outside(page.record.promises, first, page.next ? page.next : end);
  return page;
}

void RecordStore::scan_records(const RecordKey& first, RecordVisitor visitor) {
  std::string end = format_key_prefix(KeyKind::record_summary);
  ++end.back();
  buffer_.scan_range(format_record_key(first), end, [&](std::string_view key, ByteSpan value) {
    ByteReader reader(to_byte_span(key.substr(end.size())));
    const StreamId stream{reader.read_uint<8>()};
    return visitor({stream, std::string(to_string_view(reader.get_remaining()))},
                   parse_record_summary(stream, value));
  });
}

void RecordStore::scan_parts(const RecordKey& key, const PartId& first, PartVisitor visitor) {
  buffer_.scan_range(format_part_key(KeyKind::part_summary, key, first),
                     format_part_key(KeyKind::part_summary, key, end_part),
                     [&](std::string_view part_key, ByteSpan value) {
                       const auto part = parse_stored_message<catalog_pb::PartSummary>(value);
                       return visitor(
                           parse_part_key(key.stream, part_key),
                           {part.digest(), part.entry_count(), decode_nodes(part.holders()),
                            decode_duration(part.min_age_us()) + uptime_});
                     });
}

std::optional<Bytes> RecordStore::find_state(StateKind kind) {
  return buffer_.find_value(format_key_prefix(kind));
}

void RecordStore::write_state(StateKind kind, Bytes value) {
  buffer_.write_value(format_key_prefix(kind), std::move(value));
}

uint64_t RecordStore::read_entry_count() {
  const Bytes value = buffer_.find_value(format_key_prefix(KeyKind::entry_count)).value_or(Bytes());
  return ByteReader(value).read_varint();
}

void RecordStore::change_entry_count(uint64_t previous_count, uint64_t count) {
  if (count != previous_count) {
    new_entry_count_ = read_entry_count() - previous_count + count;
    Bytes value;
    ByteWriter(value).write_varint(*new_entry_count_);
    buffer_.write_value(format_key_prefix(KeyKind::entry_count), std::move(value));
  }
}

}  // namespace zephyr::storage
