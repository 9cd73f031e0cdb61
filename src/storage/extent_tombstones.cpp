#include "storage/extent_tombstones.h"

#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr std::string_view key_prefix = "storage/1/tombstone/";
constexpr std::string_view released_key_prefix = "storage/1/released_tombstone/";
/// Each release erases more ids than it adds, without a large commit after an idle period.
constexpr size_t max_release_write_count = 16;
/// Covers a listing that has read the index before the report, and reads the store afterward.
constexpr Duration removal_delay = 10s;

}  // namespace

ExtentTombstones::ExtentTombstones(StorageContext& context) : context_(context) {
  context.metadata.scan_prefix(key_prefix, [this](std::string_view key, ByteSpan value) {
    ByteReader reader(value);
    const Duration newest_uptime(reader.read_signed_varint());
    if (const auto name = StreamName::parse(to_string_view(reader.get_remaining()))) {
      entries_[parse_extent_key(key_prefix, key)] = {*name, newest_uptime};
    }
  });
  context.metadata.scan_prefix(released_key_prefix, [this](std::string_view key, ByteSpan value) {
    const ExtentId id = parse_extent_key(released_key_prefix, key);
    const Duration uptime(ByteReader(value).read_signed_varint());
    released_ids_[id] = uptime;
    released_ids_by_age_.emplace(uptime, id);
  });
}

void ExtentTombstones::add_tombstone(const ExtentId& id, const Tombstone& tombstone) {
  entries_[id] = tombstone;
  Bytes value;
  ByteWriter writer(value);
  writer.write_signed_varint(tombstone.newest_uptime.count());
  writer.write_bytes(to_byte_span(tombstone.name.get_text()));
  commit_entry(id, std::move(value));
}

void ExtentTombstones::release_tombstone(const ExtentId& id, TimePoint now) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || entry->second.removal_time != never) {
    return;
  }
  entry->second.removal_time = now + removal_delay;
  commit_release(id, now);
  context_.timers.schedule_timer(now + removal_delay, [this, id](TimePoint time) {
    if (const auto current = entries_.find(id);
        current != entries_.end() && current->second.removal_time <= time) {
      entries_.erase(current);
    }
  });
}

void ExtentTombstones::commit_release(const ExtentId& id, TimePoint now) {
  const Duration uptime = context_.uptime.get_uptime(now);
  released_ids_by_age_.erase({std::exchange(released_ids_[id], uptime), id});
  released_ids_by_age_.emplace(uptime, id);
  std::vector<KeyValueWrite> writes{
      {format_extent_key(key_prefix, id), std::nullopt},
      encode_duration(format_extent_key(released_key_prefix, id), uptime)};
  const Duration lifetime = std::min(context_.config.retention_age, default_retention_age);
  while (writes.size() < max_release_write_count &&
         released_ids_by_age_.begin()->first < uptime - lifetime) {
    const ExtentId oldest_id =
        released_ids_by_age_.extract(released_ids_by_age_.begin()).value().second;
    released_ids_.erase(oldest_id);
    writes.push_back({format_extent_key(released_key_prefix, oldest_id), std::nullopt});
  }
  context_.metadata.commit_writes(std::move(writes), [](const Result<void>&, TimePoint) {});
}

void ExtentTombstones::commit_entry(const ExtentId& id, std::optional<Bytes> value) {
  context_.metadata.commit_writes({{format_extent_key(key_prefix, id), std::move(value)}},
                                  [](const Result<void>&, TimePoint) {});
}

}  // namespace zephyr::storage
