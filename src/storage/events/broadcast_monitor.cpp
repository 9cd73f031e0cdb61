#include "storage/events/broadcast_monitor.h"

#include "storage/broadcast_writer.h"
#include "storage/catalog/catalog_codec.h"
#include "storage/catalog/segment_order.h"
#include "storage/deletion/recording_deleter.h"
#include "storage/listing_result.h"
#include "storage/node_loss.h"
#include "storage/session_lookup.h"
#include "wire/common_codec.h"

namespace zephyr::storage {
namespace {

constexpr Duration monitor_scan_interval = 1s;
/// Applies while more recordings are due than one scan may read.
constexpr Duration backlog_scan_interval = 20ms;
/// For each scan: 62,500 open broadcasts take half a minute.
constexpr size_t max_scanned_open_count = 2000;
constexpr size_t max_scanned_recording_count = 20'000;
constexpr size_t max_monitor_read_count = 1000;
/// Exceeds the orphan timeout, so that the registrars report an ordinary end first.
constexpr Duration min_suspicion_duration = 20s;
/// A suspicion of this age is of a broadcast that has ended.
constexpr Duration max_suspicion_duration = 10min;
/// The delay between two checks of a recording doubles up to this check, about 32 s after the end.
/// From then on the recording is complete without a seal, unless one of its nodes has segments.
constexpr uint32_t last_seal_check = 6;
/// Until this check, only the stream's root registrar reads the catalog.
constexpr uint32_t first_shared_check = 4;

struct OpenScan {
  std::vector<event_pb::Event> openings;
  std::string next_key;
};

OpenScan scan_openings(EventLog& log, const std::string& first_key) {
  OpenScan scan;
  log.scan_values<event_pb::Event>(EventLog::Table::open_broadcasts, first_key,
                                   [&](std::string_view key, event_pb::Event& opening) {
                                     if (scan.openings.size() == max_scanned_open_count) {
                                       scan.next_key = key;
                                       return false;
                                     }
                                     scan.openings.push_back(std::move(opening));
                                     return true;
                                   });
  return scan;
}

struct RecordingScan {
  std::vector<std::pair<std::string, event_pb::PendingRecording>> due_recordings;
  std::string next_key;
};

/// Skips the checks that are overdue, so that a backlog does not multiply a recording's delay.
void schedule_next_check(event_pb::PendingRecording& pending, Duration uptime) {
  Duration check_uptime(pending.check_uptime_us());
  uint32_t count = pending.end().absent_nodes().empty() ? pending.check_count() : last_seal_check;
  do {
    ++count;
    check_uptime = (count < last_seal_check ? check_uptime : uptime) +
                   first_recording_check_delay * (1 << std::min(count, last_seal_check));
  } while (check_uptime <= uptime);
  pending.set_check_count(count);
  pending.set_check_uptime_us(check_uptime.count());
}

/// A recording that waits only for some of `absent_nodes` is not due.
RecordingScan scan_due_recordings(EventLog& log, const std::string& first_key, size_t max_due_count,
                                  const HolderSet& absent_nodes) {
  RecordingScan scan;
  size_t scanned_count = 0;
  log.scan_values<event_pb::PendingRecording>(
      EventLog::Table::pending_recordings, first_key,
      [&](std::string_view key, event_pb::PendingRecording& pending) {
        if (scan.due_recordings.size() == max_due_count ||
            ++scanned_count > max_scanned_recording_count) {
          scan.next_key = key;
          return false;
        }
        const HolderSet awaited_nodes = decode_nodes(pending.end().absent_nodes());
        if (Duration(pending.check_uptime_us()) <= log.get_uptime() &&
            (awaited_nodes.empty() || !std::ranges::includes(absent_nodes, awaited_nodes))) {
          scan.due_recordings.emplace_back(key, std::move(pending));
        }
        return true;
      });
  for (auto& [key, pending] : scan.due_recordings) {
    schedule_next_check(pending, log.get_uptime());
    log.write_value(EventLog::Table::pending_recordings, key, pending);
  }
  return scan;
}

/// Whether retention has deleted segments of `generation`. A trim of a later broadcast erases the
/// evidence that it had none.
bool has_expired_segments(const CatalogRecord& record, uint64_t generation) {
  return record.trim_point > get_first_id(record.trim_point.stream, generation) &&
         !find_requested_deletion(record, generation) &&
         generation >= record.deleted_generation_end;
}

}  // namespace

BroadcastMonitor::BroadcastMonitor(StorageContext& context, EventReplica& replica,
                                   const StorageListener& listener, TimePoint now)
    : context_(context), replica_(replica), listener_(listener) {
  scan_open_broadcasts(now);
  scan_recordings(now);
}

void BroadcastMonitor::scan_open_broadcasts(TimePoint now) {
  const auto handle_scan = [this](std::optional<OpenScan> scan, TimePoint time) {
    context_.timers.schedule_timer(time + monitor_scan_interval,
                                   std::bind_front(&BroadcastMonitor::scan_open_broadcasts, this));
    if (!scan) {
      return;
    }
    next_open_key_ = scan->next_key;
    for (const event_pb::Event& opening : scan->openings) {
      check_open_broadcast(opening, time);
    }
    absl::erase_if(suspicion_times_,
                   [&](const auto& item) { return time - item.second > max_suspicion_duration; });
  };
  if (!replica_.is_recovered()) {
    handle_scan(std::nullopt, now);
    return;
  }
  replica_.get_table().start_transaction(
      [key = next_open_key_](EventLog& log) { return scan_openings(log, key); }, handle_scan, now);
}

void BroadcastMonitor::scan_recordings(TimePoint now) {
  const auto handle_scan = [this](std::optional<RecordingScan> scan, TimePoint time) {
    const bool has_backlog = scan && !scan->next_key.empty();
    context_.timers.schedule_timer(
        time + (has_backlog ? backlog_scan_interval : monitor_scan_interval),
        std::bind_front(&BroadcastMonitor::scan_recordings, this));
    if (!scan) {
      return;
    }
    next_recording_key_ = scan->next_key;
    for (const auto& [key, pending] : scan->due_recordings) {
      check_recording(key, pending, time);
    }
  };
  if (!replica_.is_recovered()) {
    handle_scan(std::nullopt, now);
    return;
  }
  HolderSet absent_nodes;
  for (const NodeId node : context_.view.get_topology().list_nodes()) {
    if (context_.peers.find_absence(node, now)) {
      absent_nodes.insert(node);
    }
  }
  replica_.get_table().start_transaction(
      [key = next_recording_key_, absent_nodes,
       max_due_count = max_monitor_read_count -
                       std::min(active_read_count_, max_monitor_read_count)](EventLog& log) {
        return scan_due_recordings(log, key, max_due_count, absent_nodes);
      },
      handle_scan, now);
}

void BroadcastMonitor::check_open_broadcast(const event_pb::Event& opening, TimePoint now) {
  const StreamName name = StreamName::parse(opening.stream()).value();
  const CellSpec& cell = context_.cells.get_home_cell(name);
  const uint64_t generation = opening.epoch().generation();
  // A shard can have members that are no registrars, and a name can have moved to another cell.
  if (listener_.find_live_generation(name.get_id(), name.get_text(), now) == generation ||
      (cell.region == replica_.get_table().get_name() &&
       !is_cell_member(cell, context_.view.get_local_node()))) {
    suspicion_times_.erase(opening.stream());
    return;
  }
  const auto suspicion = suspicion_times_.try_emplace(opening.stream(), now).first;
  if (now - suspicion->second < min_suspicion_duration ||
      active_read_count_ >= max_monitor_read_count) {
    return;
  }
  suspicion_times_.erase(suspicion);
  ++active_read_count_;
  auto handle_lookup = [this, generation, fact = opening](const SessionLookup& lookup,
                                                          TimePoint time) mutable {
    --active_read_count_;
    if (lookup.has_quorum && lookup.live_generation != generation) {
      fact.set_type(event_pb::BROADCAST_ENDED);
      fact.set_time_us(get_wall_time_us(context_, time));
      replica_.add_fact(fact, time);
    }
  };
  look_up_session(context_, name, std::move(handle_lookup), now);
}

void BroadcastMonitor::check_recording(const std::string& key,
                                       const event_pb::PendingRecording& pending, TimePoint now) {
  const CheckedRecording recording{key, pending, StreamName::parse(pending.end().stream()).value(),
                                   pending.end().epoch().generation()};
  if (pending.check_count() < first_shared_check &&
      context_.cells.find_root(recording.name, context_.view) != context_.view.get_local_node()) {
    return;
  }
  const auto handle_read = [this, recording](CatalogRead read, TimePoint time) {
    Broadcast& broadcast = read.record.broadcasts[recording.generation];
    if (!read.has_quorum ||
        (!broadcast.has_final_seal() && recording.pending.check_count() < last_seal_check)) {
      --active_read_count_;
      return;
    }
    // An edge that was cut off at the start is missing from the catalog.
    broadcast.nodes.insert_all(decode_nodes(recording.pending.end().ingest_nodes()));
    query_recording_state(
        context_, recording.name, recording.generation, std::move(read.record),
        std::bind_front(&BroadcastMonitor::handle_recording_state, this, recording), time);
  };
  ++active_read_count_;
  context_.catalog.read_range(recording.name, recording.get_range(), handle_read, now);
}

void BroadcastMonitor::handle_recording_state(CheckedRecording recording,
                                              const RecordingState& state, TimePoint now) {
  const HolderSet ingest_nodes = decode_nodes(recording.pending.end().ingest_nodes());
  bool is_waiting = state.is_recording;
  for (const NodeId node : state.silent_nodes) {
    // An event of release 0.4.0 does not tell the ingest nodes from the other stores.
    if ((ingest_nodes.empty() || ingest_nodes.contains(node)) &&
        !is_node_lost(context_, node, now)) {
      is_waiting = true;
      if (const std::optional<Duration> absence = context_.peers.find_absence(node, now)) {
        limit_check_delay(recording.key, context_.config.replacement_delay - *absence, now);
      }
    } else if (context_.find_region(node)) {
      recording.absent_nodes.insert(node);
    }
  }
  if (is_waiting) {
    --active_read_count_;
  } else {
    seal_recording(recording, now);
  }
}

void BroadcastMonitor::limit_check_delay(const std::string& key, Duration delay, TimePoint now) {
  replica_.get_table().start_transaction(
      [key, delay](EventLog& log) {
        auto pending =
            log.find_value<event_pb::PendingRecording>(EventLog::Table::pending_recordings, key);
        if (const Duration uptime = log.get_uptime() + delay;
            pending && uptime < Duration(pending->check_uptime_us())) {
          pending->set_check_uptime_us(uptime.count());
          log.write_value(EventLog::Table::pending_recordings, key, *pending);
        }
        return true;
      },
      [](std::optional<bool>, TimePoint) {}, now);
}

void BroadcastMonitor::seal_recording(const CheckedRecording& recording, TimePoint now) {
  const auto handle_read = [this, recording](const CatalogRead& read, TimePoint time) {
    const auto handle_seal = [this, recording, record = read.record](const CatalogWrite& result,
                                                                     TimePoint end_time) {
      if (result.is_visible) {
        complete_recording(recording, record, end_time);
      } else {
        --active_read_count_;
      }
    };
    if (const auto broadcast = read.record.broadcasts.find(recording.generation);
        !read.has_quorum || broadcast == read.record.broadcasts.end() ||
        broadcast->second.has_final_seal()) {
      handle_seal({.is_visible = read.has_quorum}, time);
    } else {
      CatalogRecord delta;
      delta.broadcasts[recording.generation].is_sealed = true;
      if (!has_node_before_release_0_5(context_)) {
        delta.broadcasts[recording.generation].sealed_id = broadcast->second.last_id;
        delta.broadcasts[recording.generation].sealed_resumption =
            recording.pending.end().resumption();
      }
      commit_seals(context_, recording.name, delta, handle_seal, time);
    }
  };
  // The last segment may have been committed since the first read.
  context_.catalog.read_range(recording.name, recording.get_range(), handle_read, now);
}

void BroadcastMonitor::complete_recording(const CheckedRecording& recording,
                                          const CatalogRecord& record, TimePoint now) {
  --active_read_count_;
  event_pb::PendingRecording pending = recording.pending;
  pending.mutable_end()->clear_absent_nodes();
  for (const NodeId node : recording.absent_nodes) {
    pending.mutable_end()->add_absent_nodes(pack_node_id(node));
  }
  uint32_t segment_count = 0;
  Duration duration{};
  for (const auto* version : list_current_versions(record)) {
    if (const auto& [id, entry] = *version;
        entry.has_bytes() && id.generation == recording.generation) {
      ++segment_count;
      duration += describe_entry(id, entry).duration;
    }
  }
  if (event_pb::Event fact = pending.end(); segment_count > fact.segment_count() ||
                                            duration.count() > fact.duration_us() ||
                                            (fact.type() != event_pb::RECORDING_COMPLETED &&
                                             has_expired_segments(record, recording.generation))) {
    fact.set_revision(fact.type() == event_pb::RECORDING_COMPLETED ? fact.revision() + 1 : 0);
    fact.set_type(event_pb::RECORDING_COMPLETED);
    fact.set_time_us(get_wall_time_us(context_, now));
    fact.set_segment_count(segment_count);
    fact.set_duration_us(duration.count());
    replica_.add_fact(fact, now);
    return;
  }
  pending.set_check_uptime_us(0);
  replica_.get_table().start_transaction(
      [key = recording.key, pending](EventLog& log) {
        if (pending.end().absent_nodes().empty()) {
          log.erase_value(EventLog::Table::pending_recordings, key);
        } else if (log.find_value<event_pb::PendingRecording>(EventLog::Table::pending_recordings,
                                                              key)) {
          log.write_value(EventLog::Table::pending_recordings, key, pending);
        }
        return true;
      },
      [](std::optional<bool>, TimePoint) {}, now);
}

}  // namespace zephyr::storage
