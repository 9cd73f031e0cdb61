#include "storage/catalog/catalog_table.h"

#include "wire/common_codec.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

/// A key continues with the stream id, the length-prefixed name, a `ValueKind` and a segment id.
constexpr std::string_view record_prefix = "catalog/1/record/";
/// A smaller rise of an age is not written.
constexpr Duration age_tolerance = 1min;

enum class ValueKind : uint8_t {
  head,
  broadcast,
  /// The entry and the promise of one id.
  segment,
};

struct ValueKey {
  RecordKey record;
  ValueKind kind{};
  SegmentId id;
};

std::string format_key(const RecordKey& record, ValueKind kind, const SegmentId& id) {
  Bytes key = to_bytes(to_byte_span(record_prefix));
  ByteWriter writer(key);
  writer.write_uint<8>(std::to_underlying(record.stream));
  writer.write_length_prefixed(to_byte_span(record.name));
  writer.write_uint<1>(std::to_underlying(kind));
  writer.write_uint<8>(id.generation);
  writer.write_uint<8>(id.start_nonce);
  writer.write_uint<4>(id.index);
  return std::string(to_string_view(key));
}

ValueKey parse_key(std::string_view text) {
  ByteReader reader(to_byte_span(text.substr(record_prefix.size())));
  ValueKey key;
  key.id.stream = key.record.stream = StreamId{reader.read_uint<8>()};
  key.record.name = to_string_view(reader.read_length_prefixed());
  key.kind = static_cast<ValueKind>(reader.read_uint<1>());
  key.id.generation = reader.read_uint<8>();
  key.id.start_nonce = reader.read_uint<8>();
  key.id.index = reader.read_uint<4>();
  return key;
}

template <typename Map>
const typename Map::mapped_type* find_value(const Map& values, const typename Map::key_type& key) {
  const auto value = values.find(key);
  return value == values.end() ? nullptr : &value->second;
}

/// Returns nothing if `record` has no value under `key`.
std::optional<Bytes> encode_value(const CatalogRecord& record, const ValueKey& key) {
  CatalogRecord value;
  if (key.kind == ValueKind::head) {
    value.merge_head(record);
  } else if (key.kind == ValueKind::segment) {
    if (const CatalogEntry* entry = find_value(record.entries, key.id)) {
      value.entries[key.id] = *entry;
    }
    if (const Ballot* promise = find_value(record.promises, key.id)) {
      value.promises[key.id] = *promise;
    }
  } else if (const Broadcast* broadcast = find_value(record.broadcasts, key.id.generation)) {
    value.broadcasts[key.id.generation] = *broadcast;
  }
  if (value == CatalogRecord()) {
    return std::nullopt;
  }
  catalog_pb::Record encoded;
  encode_record({}, value, &encoded);
  return serialize_message(encoded);
}

/// Adds the keys of the values of `record` that the compaction point `point` erases.
void add_compacted_keys(const RecordKey& key, const CatalogRecord& record, const SegmentId& point,
                        absl::btree_set<std::string>& keys) {
  const auto add_ids = [&](const auto& values) {
    for (auto value = values.begin();
         value != values.end() && value->first.generation <= point.generation; ++value) {
      if (get_complete_id(value->first) < point) {
        keys.insert(format_key(key, ValueKind::segment, value->first));
      }
    }
  };
  add_ids(record.entries);
  add_ids(record.promises);
  for (auto broadcast = record.broadcasts.begin();
       broadcast != record.broadcasts.lower_bound(point.generation); ++broadcast) {
    keys.insert(format_key(key, ValueKind::broadcast, {.generation = broadcast->first}));
  }
}

/// Adds the keys whose values differ between two results of `CatalogRecord::select_values`.
void add_changed_keys(const RecordKey& key, const CatalogRecord& before, const CatalogRecord& after,
                      absl::btree_set<std::string>& keys) {
  if (static_cast<const CatalogHead&>(before) != after) {
    keys.insert(format_key(key, ValueKind::head, {}));
  }
  for (auto [id, entry] : after.entries) {
    const CatalogEntry* previous = find_value(before.entries, id);
    if (previous != nullptr && entry.age - previous->age < age_tolerance) {
      entry.age = previous->age;
    }
    if (previous == nullptr || *previous != entry) {
      keys.insert(format_key(key, ValueKind::segment, id));
    }
  }
  for (const auto& [id, ballot] : after.promises) {
    if (const Ballot* previous = find_value(before.promises, id);
        previous == nullptr || *previous != ballot) {
      keys.insert(format_key(key, ValueKind::segment, id));
    }
  }
  for (auto [generation, broadcast] : after.broadcasts) {
    const Broadcast* previous = find_value(before.broadcasts, generation);
    // The entries restore `last_id` at a boot.
    broadcast.last_id = previous == nullptr ? SegmentId{} : previous->last_id;
    if (broadcast != (previous == nullptr ? Broadcast() : *previous)) {
      keys.insert(format_key(key, ValueKind::broadcast, {.generation = generation}));
    }
  }
}

}  // namespace

RecordPage read_record_page(const CatalogRecord& record, const SegmentId& first,
                            const std::optional<SegmentId>& end, size_t max_value_count) {
  RecordPage page;
  page.record.trim_point = record.trim_point;
  page.record.compaction_point = record.compaction_point;
  const auto is_on_page = [&](const SegmentId& id) {
    return (!end || id < *end) && (!page.next || id < *page.next);
  };
  // The first value is always on the page, so every page makes progress.
  const auto try_add_value = [&](const SegmentId& id) {
    if (is_on_page(id) && max_value_count == 0 && id > first) {
      page.next = id;
    }
    max_value_count -= std::min<size_t>(max_value_count, 1);
    return is_on_page(id);
  };
  const size_t max_promise_count = max_value_count;
  for (auto broadcast = record.broadcasts.lower_bound(first.generation);
       broadcast != record.broadcasts.end(); ++broadcast) {
    const SegmentId start = std::max(first, get_first_id(first.stream, broadcast->first));
    if (!try_add_value(start)) {
      break;
    }
    page.record.broadcasts.insert(*broadcast);
    for (auto entry = record.entries.lower_bound(start);
         entry != record.entries.end() && entry->first.generation == broadcast->first &&
         try_add_value(entry->first);
         ++entry) {
      page.record.entries.insert(page.record.entries.end(), *entry);
    }
  }
  max_value_count = max_promise_count;
  for (auto promise = record.promises.lower_bound(first);
       promise != record.promises.end() && try_add_value(promise->first); ++promise) {
    page.record.promises.insert(*promise);
  }
  if (page.next) {
    page.record.entries.erase(page.record.entries.lower_bound(*page.next),
                              page.record.entries.end());
  }
  return page;
}

CatalogTable::CatalogTable(StorageContext& context) : context_(context) {
  context.metadata.scan_prefix(record_prefix, [this](std::string_view text, ByteSpan value) {
    if (auto encoded = parse_message<catalog_pb::Record>(value)) {
      const ValueKey key = parse_key(text);
      encoded->set_stream(std::to_underlying(key.record.stream));
      rows_[key.record].record.merge_record(decode_record(*encoded));
    }
  });
  for (const auto& [key, row] : rows_) {
    entry_count_ += row.record.entries.size();
  }
}

void CatalogTable::merge_record(const RecordKey& key, CatalogRecord delta, TimePoint now,
                                std::vector<KeyValueWrite> further_writes) {
  for (auto& [id, entry] : delta.entries) {
    entry.age -= get_age_offset(now);
  }
  Row& row = rows_[key];
  if (delta.compaction_point > row.record.compaction_point) {
    add_compacted_keys(key, row.record, delta.compaction_point, row.dirty_keys);
  }
  delta.order_promise = std::max(delta.order_promise, delta.order_ballot);
  const CatalogRecord before = row.record.select_values(delta);
  entry_count_ -= row.record.entries.size();
  row.record.merge_record(delta);
  entry_count_ += row.record.entries.size();
  add_changed_keys(key, before, row.record.select_values(delta), row.dirty_keys);
  if (further_writes.empty() && row.dirty_keys.empty()) {
    return;
  }
  context_.uptime.ensure_checkpoint(now);
  for (const std::string& text : row.dirty_keys) {
    further_writes.push_back({text, encode_value(row.record, parse_key(text))});
  }
  row.commits.emplace_back();
  auto handle_result = [this, key, keys = std::exchange(row.dirty_keys, {}),
                        earlier_failure_count = failure_count_](const Result<void>& result,
                                                                TimePoint time) {
    Row& current = rows_.at(key);
    const std::vector<SyncCallback> callbacks = std::move(current.commits.front());
    current.commits.erase(current.commits.begin());
    if (!result) {
      ++failure_count_;
      current.dirty_keys.insert(keys.begin(), keys.end());
    }
    // The callbacks also depend on the commits that were pending at the start of this one.
    for (const SyncCallback& callback : callbacks) {
      callback(failure_count_ == earlier_failure_count, time);
    }
  };
  context_.metadata.commit_writes(std::move(further_writes), std::move(handle_result));
}

void CatalogTable::wait_for_sync(const RecordKey& key, SyncCallback callback, TimePoint now) {
  Row& row = rows_.at(key);
  if (row.commits.empty()) {
    callback(row.dirty_keys.empty(), now);
  } else {
    row.commits.back().push_back(std::move(callback));
  }
}

const CatalogTable::Row* CatalogTable::find_row(const RecordKey& key, TimePoint now) {
  const RecordKey nameless_key{key.stream};
  if (const Row* nameless = find_value(rows_, nameless_key);
      nameless != nullptr && !nameless->record.broadcasts.empty()) {
    CatalogRecord delta = nameless->record;
    for (auto& [id, entry] : delta.entries) {
      entry.age += get_age_offset(now);
    }
    merge_record(key, std::move(delta), now, remove_row(nameless_key));
  }
  return find_value(rows_, key);
}

void CatalogTable::erase_row(const RecordKey& key) {
  context_.metadata.commit_writes(remove_row(key), [](const Result<void>&, TimePoint) {});
}

std::vector<KeyValueWrite> CatalogTable::remove_row(const RecordKey& key) {
  Row& row = rows_.at(key);
  add_compacted_keys(key, row.record, {key.stream, UINT64_MAX, UINT64_MAX, UINT32_MAX},
                     row.dirty_keys);
  std::vector<KeyValueWrite> writes{{format_key(key, ValueKind::head, {})}};
  for (const std::string& text : std::exchange(row.dirty_keys, {})) {
    writes.push_back({text});
  }
  entry_count_ -= row.record.entries.size();
  row.record = {};
  if (row.commits.empty()) {
    rows_.erase(key);
  }
  return writes;
}

}  // namespace zephyr::storage
