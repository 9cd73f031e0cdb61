#pragma once

#include "storage/events/event_log.h"

/// Turns facts into the events of a shard's log. An event's id depends only on its broadcast and
/// its type, so the members derive the same events independently, and a log has each id once.
namespace zephyr::storage {

/// The first check of a recording follows the end of its broadcast by this time.
inline constexpr Duration first_recording_check_delay = 500ms;

/// Sorts the facts of a stream as they have happened.
using FactKey = std::tuple<std::string, Epoch, event_pb::Type>;
FactKey get_fact_key(const event_pb::Event& fact);

/// For a fact or an event from another node.
bool is_valid_shard_event(const event_pb::Event& event);

/// Appends the events that `fact` implies and `log` lacks.
void apply_fact(EventLog& log, const event_pb::Event& fact);
/// Appends `event`, which is of another member's log, unless `log` has it.
void copy_event(EventLog& log, const event_pb::Event& event);
/// The same for the valid events of `page`, except those as old as the ones that `log` has trimmed.
/// The `open_broadcasts` of `page` only enter the index, so that they get their ends.
void copy_events(EventLog& log, const event_pb::Page& page);
/// Sets `open_broadcasts` and `next_open_stream` of `page`.
void read_trimmed_openings(EventLog& log, const std::string& first_stream, event_pb::Page& page);
/// Erases the index entries of `event`, which has been trimmed.
void erase_event_indexes(EventLog& log, const event_pb::Event& event);

}  // namespace zephyr::storage
