#include "storage/region_limit.h"

#include "base/byte_codec.h"
#include "storage/extent.h"

namespace zephyr::storage {
namespace {

/// The first id of the generation follows. A value has the names, each with its length.
constexpr std::string_view region_limit_key_prefix = "storage/1/region_limit/";

}  // namespace

void merge_region_limit(RegionLimit& limit, const RegionLimit& other) {
  if (!other.empty() && (limit.empty() || other.size() < limit.size() ||
                         (other.size() == limit.size() && other < limit))) {
    limit = other;
  }
}

RegionLimitTable::RegionLimitTable(KeyValueStore& metadata) : metadata_(metadata) {
  metadata_.scan_prefix(region_limit_key_prefix, [this](std::string_view key, ByteSpan value) {
    Entry& entry = entries_[parse_extent_key(region_limit_key_prefix, key).first_segment];
    for (ByteReader reader(value); !reader.get_remaining().empty();) {
      entry.limit.emplace_back(to_string_view(reader.read_length_prefixed()));
    }
  });
}

void RegionLimitTable::merge_limit(const SegmentId& id, const RegionLimit& limit) {
  if (limit.empty()) {
    return;
  }
  const SegmentId first_id{id.stream, id.generation};
  Entry& entry = entries_[first_id];
  entry.is_unused = false;
  const RegionLimit previous_limit = entry.limit;
  merge_region_limit(entry.limit, limit);
  if (entry.limit == previous_limit) {
    return;
  }
  Bytes value;
  for (const std::string& region : entry.limit) {
    ByteWriter(value).write_length_prefixed(to_byte_span(region));
  }
  metadata_.commit_writes(
      {{format_extent_key(region_limit_key_prefix, {first_id}), std::move(value)}},
      [](const Result<void>&, TimePoint) {});
}

const RegionLimit& RegionLimitTable::get_limit(const SegmentId& id) const {
  const auto entry = entries_.find({id.stream, id.generation});
  return entry == entries_.end() ? no_region_limit : entry->second.limit;
}

std::optional<SegmentId> RegionLimitTable::erase_unused_limits(
    const std::function<bool(const SegmentId&)>& is_used, const SegmentId& first_id,
    size_t max_count) {
  std::vector<KeyValueWrite> writes;
  auto entry = entries_.lower_bound(first_id);
  for (size_t count = 0; entry != entries_.end() && count < max_count; ++count) {
    const bool is_unused = !is_used(entry->first);
    if (std::exchange(entry->second.is_unused, is_unused) && is_unused) {
      writes.push_back({format_extent_key(region_limit_key_prefix, {entry->first}), std::nullopt});
      entry = entries_.erase(entry);
    } else {
      ++entry;
    }
  }
  if (!writes.empty()) {
    metadata_.commit_writes(std::move(writes), [](const Result<void>&, TimePoint) {});
  }
  return entry == entries_.end() ? std::nullopt : std::optional(entry->first);
}

}  // namespace zephyr::storage
