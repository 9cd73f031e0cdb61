#include "storage/interrupted_broadcasts.h"

#include "base/byte_codec.h"
#include "storage/index_client.h"

namespace zephyr::storage {
namespace {

/// The stream's name follows. The value is the generation.
constexpr std::string_view key_prefix = "storage/1/running_broadcast/";
constexpr Duration poll_interval = 1s;
/// A segment that arrives within this time of its broadcast's end does not reopen it.
constexpr Duration end_lifetime = 2min;

}  // namespace

InterruptedBroadcasts::InterruptedBroadcasts(StorageContext& context, TimePoint now)
    : context_(context) {
  context.metadata.scan_prefix(key_prefix, [&](std::string_view key, ByteSpan value) {
    if (const auto name = StreamName::parse(key.substr(key_prefix.size()))) {
      broadcasts_[name->get_id()] = {
          .name = *name, .generation = ByteReader(value).read_uint<8>(), .has_ended = false};
      interrupted_streams_.insert(name->get_id());
    }
  });
  handle_network_change({}, now);
}

void InterruptedBroadcasts::record_segment(const StreamName& name, uint64_t generation,
                                           NodeId ingest_node, bool reports_end, TimePoint now) {
  if (Broadcast* broadcast = update_broadcast(name, generation, /*has_ended=*/false, now)) {
    broadcast->ingest_node = ingest_node;
    if (!reports_end) {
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
  if (const Broadcast* broadcast = update_broadcast(name, generation, /*has_ended=*/false, now)) {
    context_.timers.cancel_timer(broadcast->timer);
    interrupted_streams_.insert(name.get_id());
  }
}

void InterruptedBroadcasts::handle_network_change(const PeerTracker::Changes& changes,
                                                  TimePoint now) {
  const auto is_reachable = [&](NodeId node) { return !context_.peers.find_absence(node, now); };
  for (auto stream = interrupted_streams_.begin(); stream != interrupted_streams_.end();) {
    const Broadcast& broadcast = broadcasts_.at(*stream++);
    const CellSpec& cell = context_.cells.get_home_cell(broadcast.name);
    if (std::cmp_greater_equal(std::ranges::count_if(cell.members, is_reachable),
                               get_quorum_size(cell))) {
      erase_broadcast(broadcast.name.get_id());
    }
  }
  if (changes.departed_nodes.empty()) {
    return;
  }
  for (const auto& [stream, broadcast] : broadcasts_) {
    if (!is_reachable(broadcast.ingest_node)) {
      add_broadcast(broadcast.name, broadcast.generation, now);
    }
  }
}

std::optional<uint64_t> InterruptedBroadcasts::find_generation(StreamId stream,
                                                               TimePoint now) const {
  if (!interrupted_streams_.contains(stream)) {
    return std::nullopt;
  }
  const Broadcast& broadcast = broadcasts_.at(stream);
  const CellSpec& cell = context_.cells.get_home_cell(broadcast.name);
  // A small cell loses its quorum with one site, after which every segment must be replayable.
  return cell.members.size() >= min_trusted_cell_size || has_quorum_just_left(cell, now)
             ? std::optional(broadcast.generation)
             : std::nullopt;
}

InterruptedBroadcasts::Broadcast* InterruptedBroadcasts::update_broadcast(const StreamName& name,
                                                                          uint64_t generation,
                                                                          bool has_ended,
                                                                          TimePoint now) {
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
    save_broadcast(broadcast);
  }
  if (has_ended) {
    interrupted_streams_.erase(name.get_id());
  }
  broadcast.update_time = now;
  schedule_check(broadcast, now + (has_ended ? end_lifetime : get_segment_timeout()));
  return &broadcast;
}

void InterruptedBroadcasts::schedule_check(Broadcast& broadcast, TimePoint time) {
  context_.timers.cancel_timer(broadcast.timer);
  if (const StreamId stream = broadcast.name.get_id(); !interrupted_streams_.contains(stream)) {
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
  schedule_check(broadcast, now + poll_interval);
  const auto handle_answer = [this, stream, update_time = broadcast.update_time](
                                 const SessionLookup& lookup, TimePoint) {
    const auto entry = broadcasts_.find(stream);
    if (lookup.has_quorum && lookup.live_generation == 0 && entry != broadcasts_.end() &&
        entry->second.update_time == update_time) {
      erase_broadcast(stream);
    }
  };
  look_up_session(context_, broadcast.name, handle_answer, now);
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
