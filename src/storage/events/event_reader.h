#pragma once

#include "storage/events/event_log.h"
#include "storage/storage_context.h"

namespace zephyr {

struct EventList {
  /// Those of one shard are in the order of its log.
  std::vector<event_pb::Event> events;
  event_pb::Cursor next_cursor;
  /// A request with `next_cursor` would return further events at once.
  bool has_more = false;
  bool has_expired_events = false;
  /// The regions whose shards have not answered, or lack a quorum and so may be behind.
  std::vector<std::string> unreachable_regions;
};

using EventListCallback = std::function<void(EventList list)>;

std::string format_event_cursor(const event_pb::Cursor& cursor);
/// Empty if `text` is no result of `format_event_cursor`.
std::optional<event_pb::Cursor> parse_event_cursor(std::string_view text);

namespace storage {

/// Reads at most `limit` events after `cursor`, from one member of each shard. Stays with the
/// member that has answered last; another one repeats the events that the two had not yet compared.
void read_events(StorageContext& context, const event_pb::Cursor& cursor, size_t limit,
                 EventListCallback callback, TimePoint now);

}  // namespace storage
}  // namespace zephyr
