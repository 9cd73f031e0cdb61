#pragma once

#include <array>
#include <bitset>
#include <string_view>

#include "wire/event.pb.h"

namespace zephyr {

namespace event_pb = proto::event;

using EventTypeSet = std::bitset<event_pb::Type_ARRAYSIZE>;

/// By `event_pb::Type`.
inline constexpr std::array<std::string_view, event_pb::Type_ARRAYSIZE> event_type_names{
    "",
    "broadcast.started",
    "broadcast.ended",
    "broadcast.resumed",
    "broadcast.resumption_ended",
    "recording.completed",
    "session.started",
    "session.ended",
    "session.disconnected",
    "session.superseded",
    "session.closed",
    "segment.acknowledged",
    "segment.store_failed",
    "segment.lost",
    "session.stopped",
    "view.ended"};

inline bool is_shard_event_type(event_pb::Type type) {
  return type >= event_pb::BROADCAST_STARTED && type <= event_pb::RECORDING_COMPLETED;
}

/// `pattern` is the name of a type, or a prefix of names that is followed by `*`.
inline EventTypeSet match_event_types(std::string_view pattern) {
  EventTypeSet types;
  for (size_t type = 1; type < event_type_names.size(); ++type) {
    types[type] = pattern.ends_with('*')
                      ? event_type_names[type].starts_with(pattern.substr(0, pattern.size() - 1))
                      : event_type_names[type] == pattern;
  }
  return types;
}

}  // namespace zephyr
