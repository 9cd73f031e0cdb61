#include "storage/extent_tombstones.h"

#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr std::string_view key_prefix = "storage/1/tombstone/";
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
  commit_entry(id, std::nullopt);
  context_.timers.schedule_timer(now + removal_delay, [this, id](TimePoint time) {
    if (const auto current = entries_.find(id);
        current != entries_.end() && current->second.removal_time <= time) {
      entries_.erase(current);
    }
  });
}

void ExtentTombstones::commit_entry(const ExtentId& id, std::optional<Bytes> value) {
  context_.metadata.commit_writes({{format_extent_key(key_prefix, id), std::move(value)}},
                                  [](const Result<void>&, TimePoint) {});
}

}  // namespace zephyr::storage
