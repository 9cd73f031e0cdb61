#include "storage/interrupted_broadcasts.h"

#include "base/byte_codec.h"
#include "storage/index_client.h"

namespace zephyr::storage {
namespace {

/// The stream's name follows. The value is the generation.
constexpr std::string_view key_prefix = "storage/1/running_broadcast/";
constexpr Duration poll_interval = 1s;
/// A segment that arrives within this time of its broadcast's end does not reopen it.
constexpr Duration late_segment_timeout = 2min;
/// While its recording is retained, and at most for this long, an end overrides the broadcast on
/// the disk of a store that has missed it.
constexpr Duration max_end_lifetime = 24h;

}  // namespace

InterruptedBroadcasts::InterruptedBroadcasts(StorageContext& context, TimePoint now)
    : context_(context) {
  context.metadata.scan_prefix(key_prefix, [&](std::string_view key, ByteSpan value) {
    if (const auto name = StreamName::parse(key.substr(key_prefix.size()))) {
      broadcasts_[name->get_id()] = {.name = *name,
                                     .generation = ByteReader(value).read_uint<8>(),
                                     .has_ended = false,
                                     .is_restored = true};
      interrupt_broadcast(broadcasts_.at(name->get_id()), now);
    }
  });
  handle_network_change({}, now);
}

void InterruptedBroadcasts::record_segment(const StreamName& name, const SegmentId& id,
                                           NodeId ingest_node, bool reports_end, TimePoint now) {
  if (Broadcast* broadcast = update_broadcast(name, id.generation, /*has_ended=*/false, now)) {
    broadcast->is_restored = false;
    broadcast->ingest_node = ingest_node;
    broadcast->polled_extent.reset();
    if (!reports_end) {
      broadcast->polled_extent = get_extent_id(id);
      schedule_check(*broadcast, now + poll_interval);
    }
  }
}

void InterruptedBroadcasts::record_end(const StreamName& name, uint64_t generation, TimePoint now) {
  update_broadcast(name, generation, /*has_ended=*/true, now);
}

void InterruptedBroadcasts::add_broadcast(const StreamName& name, uint64_t generation,
                                          TimePoint now) {
  if (!has_quorum_just_left(context_.cells.get_home_cell(name), now)) {
    return;
  }
  if (Broadcast* broadcast = update_broadcast(name, generation, /*has_ended=*/false, now)) {
    interrupt_broadcast(*broadcast, now);
  }
}

void InterruptedBroadcasts::handle_network_change(const PeerTracker::Changes& changes,
                                                  TimePoint now) {
  const auto is_reachable = [&](NodeId node) { return !context_.peers.find_absence(node, now); };
  for (auto stream = interrupted_streams_.begin(); stream != interrupted_streams_.end();) {
    Broadcast& broadcast = broadcasts_.at(*stream++);
    const CellSpec& cell = context_.cells.get_home_cell(broadcast.name);
    if (std::cmp_greater_equal(std::ranges::count_if(cell.members, is_reachable),
                               get_quorum_size(cell))) {
      // The partition can return before the next segment.
      interrupted_streams_.erase(broadcast.name.get_id());
      broadcast.update_time = now;
      schedule_check(broadcast, now);
    }
  }
  if (changes.departed_nodes.empty()) {
    return;
  }
  for (const auto& [stream, broadcast] : broadcasts_) {
    if (!broadcast.has_ended && (!broadcast.ingest_node || !is_reachable(*broadcast.ingest_node))) {
      add_broadcast(broadcast.name, broadcast.generation, now);
    }
  }
}

std::optional<uint64_t> InterruptedBroadcasts::find_generation(StreamId stream) const {
  return interrupted_streams_.contains(stream) ? std::optional(broadcasts_.at(stream).generation)
                                               : std::nullopt;
}

bool InterruptedBroadcasts::is_broadcast_restored(StreamId stream) const {
  return interrupted_streams_.contains(stream) && broadcasts_.at(stream).is_restored;
}

std::optional<uint64_t> InterruptedBroadcasts::find_ended_generation(StreamId stream) const {
  const auto entry = broadcasts_.find(stream);
  return entry != broadcasts_.end() && entry->second.has_ended
             ? std::optional(entry->second.generation)
             : std::nullopt;
}

InterruptedBroadcasts::Broadcast* InterruptedBroadcasts::update_broadcast(const StreamName& name,
                                                                          uint64_t generation,
                                                                          bool has_ended,
                                                                          TimePoint now) {
  if (const StreamId stream = name.get_id();
      find_ended_generation(stream) &&
      now >= broadcasts_.at(stream).update_time + late_segment_timeout) {
    erase_broadcast(stream);
  }
  const auto [entry, is_new] = broadcasts_.try_emplace(name.get_id(), Broadcast{.name = name});
  Broadcast& broadcast = entry->second;
  const auto order =
      std::tie(generation, has_ended) <=> std::tie(broadcast.generation, broadcast.has_ended);
  if (!is_new && (order < 0 || broadcast.name != name)) {
    return nullptr;
  }
  if (order != 0) {
    broadcast.generation = generation;
    broadcast.has_ended = has_ended;
    broadcast.is_restored = false;
    save_broadcast(broadcast);
  }
  if (has_ended) {
    interrupted_streams_.erase(name.get_id());
  }
  broadcast.update_time = now;
  const Duration end_lifetime =
      std::clamp(context_.config.retention_age, late_segment_timeout, max_end_lifetime);
  schedule_check(broadcast, now + (has_ended ? end_lifetime : get_segment_timeout()));
  return &broadcast;
}

void InterruptedBroadcasts::interrupt_broadcast(Broadcast& broadcast, TimePoint now) {
  const StreamId stream = broadcast.name.get_id();
  if (!interrupted_streams_.insert(stream).second) {
    return;
  }
  broadcast.ingest_node.reset();
  context_.timers.cancel_timer(broadcast.timer);
  // A small cell loses its quorum with one site, after which every segment must be replayable.
  if (context_.cells.get_home_cell(broadcast.name).members.size() < min_trusted_cell_size) {
    broadcast.timer =
        context_.timers.schedule_timer(now + context_.config.replacement_delay,
                                       [this, stream](TimePoint) { erase_broadcast(stream); });
  }
}

void InterruptedBroadcasts::schedule_check(Broadcast& broadcast, TimePoint time) {
  if (const StreamId stream = broadcast.name.get_id(); !interrupted_streams_.contains(stream)) {
    context_.timers.cancel_timer(broadcast.timer);
    broadcast.timer = context_.timers.schedule_timer(
        time, [this, stream](TimePoint now) { check_broadcast(stream, now); });
  }
}

void InterruptedBroadcasts::check_broadcast(StreamId stream, TimePoint now) {
  Broadcast& broadcast = broadcasts_.at(stream);
  if (broadcast.has_ended || now >= broadcast.update_time + get_segment_timeout()) {
    erase_broadcast(stream);
    return;
  }
  schedule_check(broadcast,
                 now + (broadcast.polled_extent ? poll_interval : get_segment_timeout()));
  const auto handle_answer = [this, stream, update_time = broadcast.update_time](
                                 const SessionLookup& lookup, TimePoint) {
    const auto entry = broadcasts_.find(stream);
    if (lookup.has_quorum && !lookup.lacks_session_state && lookup.live_generation == 0 &&
        entry != broadcasts_.end() && entry->second.update_time == update_time) {
      erase_broadcast(stream);
    }
  };
  const ExtentId first =
      broadcast.polled_extent.value_or(ExtentId{{.stream = stream, .generation = UINT64_MAX}});
  look_up_session(context_, broadcast.name, first, handle_answer, now);
}

void InterruptedBroadcasts::erase_broadcast(StreamId stream) {
  interrupted_streams_.erase(stream);
  Broadcast& broadcast = broadcasts_.at(stream);
  context_.timers.cancel_timer(broadcast.timer);
  if (!std::exchange(broadcast.has_ended, true)) {
    save_broadcast(broadcast);
  }
  broadcasts_.erase(stream);
}

void InterruptedBroadcasts::save_broadcast(const Broadcast& broadcast) const {
  KeyValueWrite write{std::string(key_prefix) + broadcast.name.get_text()};
  if (!broadcast.has_ended) {
    ByteWriter(write.value.emplace()).write_uint<8>(broadcast.generation);
  }
  context_.metadata.commit_writes({std::move(write)}, [](const Result<void>&, TimePoint) {});
}

Duration InterruptedBroadcasts::get_segment_timeout() const {
  return 2 * context_.config.max_segment_duration;
}

bool InterruptedBroadcasts::has_quorum_just_left(const CellSpec& cell, TimePoint now) const {
  const auto has_just_left = [&](NodeId member) {
    const std::optional<Duration> absence = context_.peers.find_absence(member, now);
    return absence && *absence < context_.config.replacement_delay;
  };
  return std::cmp_greater_equal(std::ranges::count_if(cell.members, has_just_left),
                                get_quorum_size(cell));
}

}  // namespace zephyr::storage
