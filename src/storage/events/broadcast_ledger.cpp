#include "storage/events/broadcast_ledger.h"

#include "base/digest.h"
#include "base/stop_epoch.h"
#include "base/stream_name.h"

namespace zephyr::storage {
namespace {

using event_pb::Event;
using Table = EventLog::Table;

constexpr size_t event_id_bytes = 16;
/// No log has trimmed a younger event. Below the retention, because the members' ages differ.
constexpr Duration min_trimmed_event_age = 36h;
/// Bounds the duration of a transaction.
constexpr size_t max_page_open_stream_count = 5000;

bool is_opening_event(const Event& event) {
  return event.type() == event_pb::BROADCAST_STARTED || event.type() == event_pb::BROADCAST_RESUMED;
}

std::pair<uint64_t, uint64_t> get_broadcast_key(const Event& event) {
  return {event.epoch().generation(), event.epoch().start_nonce()};
}

auto get_stream_position(const Event& event) {
  return std::tuple(get_broadcast_key(event), event.resumption(), !is_opening_event(event));
}

/// An event about the broadcast and the resumption of `subject`.
Event derive_event(const Event& subject, event_pb::Type type, int64_t time_us,
                   uint32_t revision = 0) {
  Event event;
  event.set_type(type);
  event.set_time_us(time_us);
  event.set_stream(subject.stream());
  *event.mutable_epoch() = subject.epoch();
  event.set_resumption(subject.resumption());
  event.set_revision(revision);
  *event.mutable_ingest_nodes() = subject.ingest_nodes();
  const Digest digest = compute_sha256(to_byte_span(
      fmt::format("{}/{}/{}/{}/{}{}", event.stream(), event.epoch().generation(),
                  event.epoch().start_nonce(), event.resumption(), event_type_names.at(type),
                  revision == 0 ? "" : fmt::format("/{}", revision))));
  event.set_id(digest.data(), event_id_bytes);
  return event;
}

/// The end of the broadcast that `opening` has opened, which `cause` implies.
Event derive_end_event(const Event& opening, const Event& cause) {
  Event end = derive_event(
      opening,
      opening.resumption() == 0 ? event_pb::BROADCAST_ENDED : event_pb::BROADCAST_RESUMPTION_ENDED,
      std::max(cause.time_us(), opening.time_us()));
  if (get_broadcast_key(cause) == get_broadcast_key(opening)) {
    *end.mutable_epoch() = cause.epoch();
  } else {
    end.set_reason(is_stop_epoch(zephyr::from_proto(cause.epoch())) ||
                           cause.stop_generation() >= opening.epoch().generation()
                       ? event_pb::END_STOPPED
                       : event_pb::END_SUPERSEDED);
  }
  return end;
}

std::optional<Event> find_last_event(EventLog& log, const std::string& stream) {
  return log.find_value<Event>(Table::open_broadcasts, stream).or_else([&] {
    return log.find_value<Event>(Table::ended_broadcasts, stream);
  });
}

/// Appends `event` unless the log has its id, and updates the indexes.
void add_new_event(EventLog& log, const Event& event) {
  if (log.find_value<Event>(Table::ids, event.id())) {
    return;
  }
  log.append_event(event);
  log.write_value(Table::ids, event.id(), Event());
  if (event.type() == event_pb::RECORDING_COMPLETED) {
    const std::string key = derive_event(event, event.type(), 0).id();
    if (event.absent_nodes().empty()) {
      log.erase_value(Table::pending_recordings, key);
    } else {
      event_pb::PendingRecording pending;
      *pending.mutable_end() = event;
      log.write_value(Table::pending_recordings, key, pending);
    }
    return;
  }
  const bool is_opening = is_opening_event(event);
  const std::optional<Event> last = find_last_event(log, event.stream());
  if (!last || get_stream_position(event) > get_stream_position(*last)) {
    if (last && is_opening_event(*last) != is_opening) {
      log.erase_value(is_opening ? Table::ended_broadcasts : Table::open_broadcasts,
                      event.stream());
    }
    log.write_value(is_opening ? Table::open_broadcasts : Table::ended_broadcasts, event.stream(),
                    event);
  }
  if (!is_opening) {
    event_pb::PendingRecording pending;
    *pending.mutable_end() = event;
    pending.set_check_uptime_us((log.get_uptime() + first_recording_check_delay).count());
    log.write_value(Table::pending_recordings,
                    derive_event(event, event_pb::RECORDING_COMPLETED, 0).id(), pending);
  } else if (last && event.resumption() > 0) {
    // The recording continues.
    log.erase_value(Table::pending_recordings,
                    derive_event(*last, event_pb::RECORDING_COMPLETED, 0).id());
  }
}

/// Keeps at most one broadcast of the stream open. `cause` is `opening`, or its fact.
void add_opening_event(EventLog& log, const Event& opening, const Event& cause) {
  const std::optional<Event> last = find_last_event(log, opening.stream());
  if (last && is_opening_event(*last) && get_broadcast_key(*last) < get_broadcast_key(opening)) {
    add_new_event(log, derive_end_event(*last, cause));
  }
  add_new_event(log, opening);
  if (last && get_broadcast_key(*last) > get_broadcast_key(opening)) {
    add_new_event(log, derive_end_event(opening, *last));
  }
}

void apply_acceptance(EventLog& log, const Event& fact) {
  std::optional<Event> last = find_last_event(log, fact.stream());
  // A voter of an accepted session reports it before its vote for the successor.
  if (fact.is_presumed() && last && get_broadcast_key(*last) > get_broadcast_key(fact)) {
    return;
  }
  if (!last || get_broadcast_key(*last) != get_broadcast_key(fact)) {
    add_opening_event(log, derive_event(fact, event_pb::BROADCAST_STARTED, fact.time_us()), fact);
  } else if (zephyr::from_proto(fact.epoch()) > zephyr::from_proto(last->epoch())) {
    *last->mutable_epoch() = fact.epoch();
    for (const uint32_t node : fact.ingest_nodes()) {
      if (std::ranges::count(last->ingest_nodes(), node) == 0) {
        last->add_ingest_nodes(node);
      }
    }
    if (is_opening_event(*last)) {
      // The end of an earlier session is then no end of the broadcast.
      log.write_value(Table::open_broadcasts, fact.stream(), *last);
    } else if (last->reason() == event_pb::END_FINISHED) {
      last->set_resumption(last->resumption() + 1);
      add_new_event(log, derive_event(*last, event_pb::BROADCAST_RESUMED, fact.time_us()));
    }
  }
}

}  // namespace

FactKey get_fact_key(const Event& fact) {
  return {fact.stream(), zephyr::from_proto(fact.epoch()), fact.type()};
}

bool is_valid_shard_event(const Event& event) {
  return is_shard_event_type(event.type()) && StreamName::parse(event.stream()).has_value() &&
         event_pb::EndReason_IsValid(event.reason());
}

void apply_fact(EventLog& log, const Event& fact) {
  if (fact.type() == event_pb::BROADCAST_STARTED) {
    apply_acceptance(log, fact);
  } else if (fact.type() == event_pb::RECORDING_COMPLETED) {
    Event event = derive_event(fact, fact.type(), fact.time_us(), fact.revision());
    *event.mutable_absent_nodes() = fact.absent_nodes();
    event.set_segment_count(fact.segment_count());
    event.set_duration_us(fact.duration_us());
    add_new_event(log, event);
  } else if (const auto opening = log.find_value<Event>(Table::open_broadcasts, fact.stream());
             opening && zephyr::from_proto(fact.epoch()) >= zephyr::from_proto(opening->epoch())) {
    add_new_event(log, derive_end_event(*opening, fact));
  }
}

void copy_event(EventLog& log, const Event& event) {
  if (!is_opening_event(event)) {
    add_new_event(log, event);
  } else if (!log.find_value<Event>(Table::ids, event.id())) {
    add_opening_event(log, event, event);
  }
}

void copy_events(EventLog& log, const event_pb::Page& page) {
  for (const Event& event : page.events()) {
    const bool is_expired = event.age_s() > min_trimmed_event_age / 1s &&
                            event.time_us() <= log.get_head().trimmed_time_us();
    if (!is_expired && is_valid_shard_event(event)) {
      copy_event(log, event);
    }
  }
  for (const Event& opening : page.open_broadcasts()) {
    if (is_opening_event(opening) && is_valid_shard_event(opening) &&
        !find_last_event(log, opening.stream())) {
      log.write_value(Table::open_broadcasts, opening.stream(), opening);
    }
  }
}

void read_trimmed_openings(EventLog& log, const std::string& first_stream, event_pb::Page& page) {
  if (log.get_head().trimmed_sequence() == 0 && !log.get_head().lacks_expired_events()) {
    return;
  }
  std::vector<Event> openings;
  log.scan_values<Event>(Table::open_broadcasts, first_stream,
                         [&](std::string_view, Event& opening) {
                           openings.push_back(std::move(opening));
                           return openings.size() <= max_page_open_stream_count;
                         });
  size_t size_bytes = page.ByteSizeLong();
  for (size_t index = 0; index < openings.size(); ++index) {
    if (index == max_page_open_stream_count || size_bytes >= EventLog::max_page_bytes) {
      page.set_next_open_stream(openings[index].stream());
      return;
    }
    if (!log.find_value<Event>(Table::ids, openings[index].id())) {
      size_bytes += openings[index].ByteSizeLong();
      *page.add_open_broadcasts() = std::move(openings[index]);
    }
  }
}

void erase_event_indexes(EventLog& log, const Event& event) {
  log.erase_value(Table::ids, event.id());
  if (const auto end = log.find_value<Event>(Table::ended_broadcasts, event.stream());
      end && end->id() == event.id()) {
    log.erase_value(Table::ended_broadcasts, event.stream());
  }
}

}  // namespace zephyr::storage
