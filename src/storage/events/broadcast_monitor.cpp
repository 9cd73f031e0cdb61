#include "storage/events/broadcast_monitor.h"

#include "storage/broadcast_writer.h"
#include "storage/catalog/segment_order.h"
#include "storage/session_lookup.h"

namespace zephyr::storage {
namespace {

constexpr Duration monitor_scan_interval = 1s;
/// For each scan: 62,500 open broadcasts take half a minute.
constexpr size_t max_scanned_open_count = 2000;
constexpr size_t max_scanned_recording_count = 20'000;
constexpr size_t max_monitor_read_count = 1000;
/// Exceeds the orphan timeout, so that the registrars report an ordinary end first.
constexpr Duration min_suspicion_duration = 20s;
/// A suspicion of this age is of a broadcast that has ended.
constexpr Duration max_suspicion_duration = 10min;
/// The delay between two checks of a recording doubles up to this check, about 32 s after the end.
/// From then on the recording is complete without a seal, unless an ingest node has segments.
constexpr uint32_t last_seal_check = 6;
/// Until this check, only the stream's root registrar reads the catalog.
constexpr uint32_t first_shared_check = 4;

struct IndexScan {
  std::vector<event_pb::Event> openings;
  std::vector<std::pair<std::string, event_pb::PendingRecording>> due_recordings;
  std::string next_open_key;
  std::string next_recording_key;
};

IndexScan scan_indexes(EventLog& log, const std::string& open_key, const std::string& recording_key,
                       size_t max_due_count) {
  IndexScan scan;
  log.scan_values<event_pb::Event>(EventLog::Table::open_broadcasts, open_key,
                                   [&](std::string_view key, event_pb::Event& opening) {
                                     if (scan.openings.size() == max_scanned_open_count) {
                                       scan.next_open_key = key;
                                       return false;
                                     }
                                     scan.openings.push_back(std::move(opening));
                                     return true;
                                   });
  size_t scanned_count = 0;
  log.scan_values<event_pb::PendingRecording>(
      EventLog::Table::pending_recordings, recording_key,
      [&](std::string_view key, event_pb::PendingRecording& pending) {
        if (scan.due_recordings.size() == max_due_count ||
            ++scanned_count > max_scanned_recording_count) {
          scan.next_recording_key = key;
          return false;
        }
        if (Duration(pending.check_uptime_us()) <= log.get_uptime()) {
          scan.due_recordings.emplace_back(key, std::move(pending));
        }
        return true;
      });
  for (auto& [key, pending] : scan.due_recordings) {
    pending.set_check_count(pending.check_count() + 1);
    const Duration delay =
        first_recording_check_delay * (1 << std::min(pending.check_count(), last_seal_check));
    pending.set_check_uptime_us((log.get_uptime() + delay).count());
    log.write_value(EventLog::Table::pending_recordings, key, pending);
  }
  return scan;
}

/// Reports whether one of `nodes` may still store a segment of `generation`. A node that has been
/// absent for `replacement_delay` counts as lost. `callback` may run before the function returns.
void query_ingest_nodes(StorageContext& context, const StreamName& name, uint64_t generation,
                        const HolderSet& nodes,
                        const std::function<void(bool, TimePoint)>& callback, TimePoint now) {
  struct Query {
    size_t pending_count = 0;
    bool is_recording = false;
  };
  const auto query = std::make_shared<Query>(nodes.size());
  pb::Request request;
  to_proto({name.get_id()}, request.mutable_list_segments()->mutable_first());
  request.mutable_list_segments()->set_stream_name(name.get_text());
  for (const NodeId node : nodes) {
    const auto handle_reply = [&context, node, generation, query, callback](const Reply& reply,
                                                                            TimePoint time) {
      // The page has only the lowest pending ids, and those of earlier broadcasts come first.
      const auto& pending_ids = reply.response.pending_ids();
      query->is_recording |=
          reply.is_ok() ? reply.response.recording_generation() == generation ||
                              (!pending_ids.empty() && pending_ids[0].generation() <= generation)
                        : context.peers.find_absence(node, time) < context.config.replacement_delay;
      if (--query->pending_count == 0) {
        callback(query->is_recording, time);
      }
    };
    context.rpc.start_call(node, request, {}, {}, handle_reply, now);
  }
  if (nodes.empty()) {
    callback(false, now);
  }
}

}  // namespace

BroadcastMonitor::BroadcastMonitor(StorageContext& context, EventReplica& replica,
                                   const StorageListener& listener, TimePoint now)
    : context_(context), replica_(replica), listener_(listener) {
  scan_log(now);
}

void BroadcastMonitor::scan_log(TimePoint now) {
  const auto handle_scan = [this](std::optional<IndexScan> scan, TimePoint time) {
    context_.timers.schedule_timer(time + monitor_scan_interval,
                                   std::bind_front(&BroadcastMonitor::scan_log, this));
    if (!scan) {
      return;
    }
    next_open_key_ = scan->next_open_key;
    next_recording_key_ = scan->next_recording_key;
    for (const auto& [key, pending] : scan->due_recordings) {
      check_recording(key, pending, time);
    }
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
      [open_key = next_open_key_, recording_key = next_recording_key_,
       max_due_count = max_monitor_read_count -
                       std::min(active_read_count_, max_monitor_read_count)](EventLog& log) {
        return scan_indexes(log, open_key, recording_key, max_due_count);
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
  const StreamName name = StreamName::parse(pending.end().stream()).value();
  if (pending.check_count() < first_shared_check &&
      context_.cells.find_root(name, context_.view) != context_.view.get_local_node()) {
    return;
  }
  const uint64_t generation = pending.end().epoch().generation();
  const CatalogRange range{get_first_id(name.get_id(), generation),
                           get_first_id(name.get_id(), generation + 1)};
  const auto finish_check = [this, name, generation, key, pending](const CatalogRead& read,
                                                                   TimePoint time) {
    const auto handle_seal = [this, key, pending, record = read.record](const CatalogWrite& result,
                                                                        TimePoint end_time) {
      --active_read_count_;
      if (result.is_visible) {
        complete_recording(key, pending.end(), record, end_time);
      }
    };
    if (const auto broadcast = read.record.broadcasts.find(generation);
        !read.has_quorum || broadcast == read.record.broadcasts.end() ||
        broadcast->second.is_sealed) {
      handle_seal({.is_visible = read.has_quorum}, time);
    } else {
      CatalogRecord delta;
      delta.broadcasts[generation].is_sealed = true;
      commit_seals(context_, name, delta, handle_seal, time);
    }
  };
  const auto handle_ingest_state = [this, name, range, finish_check](bool is_recording,
                                                                     TimePoint time) {
    if (is_recording) {
      --active_read_count_;
    } else {
      // The last segment may have been committed since the first read.
      context_.catalog.read_range(name, range, finish_check, time);
    }
  };
  const auto handle_read = [this, name, generation, finish_check, handle_ingest_state,
                            needs_seal = pending.check_count() < last_seal_check](
                               const CatalogRead& read, TimePoint time) {
    const auto broadcast = read.record.broadcasts.find(generation);
    const bool is_known = broadcast != read.record.broadcasts.end();
    if (is_known && broadcast->second.has_final_seal()) {
      finish_check(read, time);
    } else if (needs_seal || !read.has_quorum) {
      --active_read_count_;
    } else {
      query_ingest_nodes(context_, name, generation,
                         is_known ? broadcast->second.nodes : HolderSet(), handle_ingest_state,
                         time);
    }
  };
  ++active_read_count_;
  context_.catalog.read_range(name, range, handle_read, now);
}

void BroadcastMonitor::complete_recording(const std::string& key, event_pb::Event fact,
                                          const CatalogRecord& record, TimePoint now) {
  fact.set_type(event_pb::RECORDING_COMPLETED);
  fact.set_time_us(get_wall_time_us(context_, now));
  for (const auto* version : list_current_versions(record)) {
    if (const auto& [id, entry] = *version;
        entry.has_bytes() && id.generation == fact.epoch().generation()) {
      fact.set_segment_count(fact.segment_count() + 1);
      fact.set_duration_us(fact.duration_us() + describe_entry(id, entry).duration.count());
    }
  }
  if (fact.segment_count() > 0) {
    replica_.add_fact(fact, now);
    return;
  }
  replica_.get_table().start_transaction(
      [key](EventLog& log) {
        log.erase_value(EventLog::Table::pending_recordings, key);
        return true;
      },
      [](std::optional<bool>, TimePoint) {}, now);
}

}  // namespace zephyr::storage
