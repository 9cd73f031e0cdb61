#include "directory/directory.h"

#include <cmath>

#include "base/stop_epoch.h"
#include "directory/watch_timing.h"
#include "wire/common_codec.h"

// This file handles the directory's inputs; entry_update.cpp derives the outputs.
namespace zephyr {
namespace {

/// Bounds the time that one `advance_time` takes from the media path.
constexpr int max_updates_per_call = 512;

std::optional<WatchLevel> parse_level(uint32_t value) {
  return value <= std::to_underlying(WatchLevel::standby)
             ? std::optional(static_cast<WatchLevel>(value))
             : std::nullopt;
}

}  // namespace

Directory::Directory(BootId boot_id, const NetworkView& view, MessageSender& sender,
                     DirectoryHost& host, bool logs_home_arrivals)
    : view_(view),
      host_(host),
      outbox_(boot_id, view, sender),
      parent_selector_(view),
      home_load_(logs_home_arrivals) {}

void Directory::set_viewer_count(const StreamName& name, uint32_t viewer_count, TimePoint now) {
  WatchEntry* entry = viewer_count > 0 ? ensure_entry(name, WatchLevel::node, now)
                                       : get_entries(WatchLevel::node).find_by_name(name);
  if (entry != nullptr) {
    const Duration elapsed = now - std::exchange(entry->join_count_time, now);
    entry->join_count *= std::exp(-to_seconds(elapsed) / to_seconds(join_count_time_constant));
    entry->join_count += viewer_count - std::min(viewer_count, entry->viewer_count);
    entry->viewer_count = viewer_count;
    entry->linger_end = now + (entry->join_count >= min_lingering_join_count ? max_viewer_linger
                                                                             : min_viewer_linger);
    schedule_entry(*entry, now);
  }
}

void Directory::request_keyframe(const StreamName& name, TimePoint now) {
  WatchEntry* entry = get_entries(WatchLevel::node).find_by_name(name);
  if (entry != nullptr && !std::exchange(entry->needs_keyframe, true)) {
    schedule_entry(*entry, now);
  }
}

void Directory::request_reference_frames(const StreamName& name, TimePoint now) {
  if (WatchEntry* entry = get_entries(WatchLevel::node).find_by_name(name)) {
    entry->needs_keyframe = true;
    entry->reference_requesters = {view_.get_local_node()};
    schedule_entry(*entry, now);
  }
}

void Directory::expedite_watch(const StreamName& name, TimePoint now) {
  WatchEntry* entry = get_entries(WatchLevel::node).find_by_name(name);
  if (entry != nullptr && now >= entry->expedite_end) {
    entry->expedite_end = now + expedite_window;
    entry->reported = {};
    schedule_entry(*entry, now);
  }
}

bool Directory::is_home_distant(const StreamName& name) const {
  // A failover takes about 300 ms, and the watch and its first frame take this delay each.
  constexpr Duration min_distant_delay = 60ms;
  if (const WatchEntry* entry = find_entry(name, WatchLevel::node); entry && entry->has_location) {
    return view_.find_path_delay(entry->record.ingest_node.site) >= min_distant_delay;
  }
  const std::vector<NodeId> registrars = parent_selector_.select_two_registrars(name);
  return !registrars.empty() && view_.find_path_delay(registrars.front().site) >= min_distant_delay;
}

void Directory::handle_keyframe(StreamId stream, const Epoch& epoch, WatchLevel level) {
  if (WatchEntry* entry = get_entries(level).find_by_session(stream, epoch)) {
    entry->needs_keyframe = false;
    entry->keyframe_retry_end = TimePoint::min();
  }
}

void Directory::handle_registrar_record(const StreamName& name, const StreamRecord& record,
                                        TimePoint now) {
  for (RenditionIndex rendition = 0; rendition < max_rendition_count; ++rendition) {
    const StreamName rendition_name = name.derive_rendition_name(rendition);
    if (WatchEntry* entry = get_entries(WatchLevel::root).find_by_name(rendition_name)) {
      merge_record(*entry, record, true, now);
      schedule_entry(*entry, now);
    }
    if (const WatchEntry* standby = find_entry(rendition_name, WatchLevel::standby);
        standby != nullptr && record.state == StreamState::claimed) {
      hand_over_interest(*standby, record.ingest_node, false, now);
    }
  }
}

void Directory::handle_message(NodeId source, ByteSpan payload, TimePoint now) {
  const auto batch = parse_message<proto::directory::Batch>(payload);
  if (!batch) {
    ++invalid_message_count_;
    return;
  }
  outbox_.handle_batch(source, *batch, now);
  for (const proto::directory::Watch& watch : batch->watches()) {
    handle_watch(source, BootId{batch->boot_id()}, watch, now);
  }
  for (const proto::directory::Record& record : batch->records()) {
    handle_record(source, record, now);
  }
}

void Directory::handle_watch(NodeId source, BootId boot_id, const proto::directory::Watch& watch,
                             TimePoint now) {
  const Result<StreamName> name = StreamName::parse_with_rendition(watch.name());
  const std::optional<WatchLevel> level = parse_level(watch.level());
  const std::optional<WatchLevel> sender_level = parse_level(watch.sender_level());
  if (!name || !level || !sender_level || *level == WatchLevel::node) {
    ++invalid_message_count_;
    return;
  }
  const SiteSet sites = SiteSet::decode(to_byte_span(watch.sites()));
  WatchEntry* entry =
      sites.empty() ? get_entries(*level).find_by_name(*name) : ensure_entry(*name, *level, now);
  if (entry == nullptr) {
    return;
  }
  count_arrival(source, *entry, now);

  SiteSet new_sites = sites;
  for (const Watcher& watcher : entry->watchers) {
    new_sites -= watcher.interest.sites;
  }
  if (watch.has_known_record()) {
    handle_watcher_record(*entry, from_proto(watch.known_record()), now);
  }
  const EntryAddress address{source, *sender_level, boot_id};
  auto* watcher = std::ranges::find(entry->watchers, address, &Watcher::address);
  if (watcher == entry->watchers.end()) {
    watcher = &entry->watchers.emplace_back(Watcher{.address = address});
  }
  if (watch.generation() <= watcher->generation) {
    return;
  }
  watcher->generation = watch.generation();
  watcher->interest = {sites, watch.audience(), watch.needs_location()};
  watcher->expiry = sites.empty() ? now : now + watch_lifetime;
  entry->needs_keyframe |= watch.needs_keyframe();
  entry->is_keyframe_urgent |= watch.is_keyframe_urgent();
  entry->unwatched_sites |= SiteSet::decode(to_byte_span(watch.unwatched_sites()));
  for (const uint32_t requester : watch.reference_requesters()) {
    handle_reference_request(*entry, unpack_node_id(requester), now);
  }
  schedule_entry(*entry, now);

  if (!sites.empty() && entry->record.state != StreamState::unknown &&
      (watch.record_digest() != compute_record_digest(entry->record) ||
       (watch.needs_location() && entry->has_location))) {
    send_record(*entry, *watcher, entry->record, entry->has_location, now);
  }
  if (*level == WatchLevel::site && watch.is_expedited()) {
    send_expedited_watch(*entry, now);
  } else if (*level == WatchLevel::standby && *sender_level == WatchLevel::site) {
    const std::optional<StreamRecord> record = host_.find_registrar_record(*name);
    if (record && record->state != StreamState::ended && !sites.empty()) {
      hand_over_interest(*entry, record->ingest_node, true, now);
    }
  } else if (*level == WatchLevel::site && *sender_level == WatchLevel::site) {
    entry->unreported_grafts |= SiteSet::decode(to_byte_span(watch.grafted_sites()));
    for (const SiteId site : new_sites - entry->unreported_grafts) {
      // A graft forwards the packets of an id, whatever their name.
      if (list_entries_with_id_of(*entry).size() == 1 &&
          host_.try_add_graft(name->get_id(), site, now)) {
        entry->grafts.push_back({site, now + graft_lifetime});
        entry->unreported_grafts.insert(site);
        ++graft_count_;
      }
    }
  }
}

void Directory::handle_reference_request(WatchEntry& entry, NodeId requester, TimePoint now) {
  // Only the oldest receiver passes a request on, so no two receivers wait for each other.
  const auto* const holder = std::ranges::find_if(entry.watchers, [&](const Watcher& watcher) {
    return watcher.address.level == WatchLevel::node && watcher.expiry > now &&
           view_.find_node_status(watcher.address.node);
  });
  if (holder != entry.watchers.end() && holder->address.node != requester) {
    host_.delegate_reference_request(entry.name.get_id(), holder->address.node, requester, now);
  } else if (entry.reference_requesters.size() == max_requester_count) {
    ++refused_requester_count_;
  } else if (std::ranges::count(entry.reference_requesters, requester) == 0) {
    entry.reference_requesters.push_back(requester);
  }
}

void Directory::handle_watcher_record(WatchEntry& entry, const StreamRecord& record,
                                      TimePoint now) {
  if (record.epoch <= std::max(entry.record.epoch, entry.lost_epoch)) {
    return;
  }
  if (entry.level == WatchLevel::site) {
    merge_record(entry, record, false, now);
    entry.may_parent_lack_record = true;
  } else if (entry.level == WatchLevel::root && parent_selector_.has_sole_registrar(entry.name)) {
    // A member of a larger cell recovers the entry from the others.
    entry.lost_epoch = record.epoch;
    entry.lost_session_end = now + lost_session_timeout;
  }
}

void Directory::handle_record(NodeId source, const proto::directory::Record& message,
                              TimePoint now) {
  const std::optional<WatchLevel> level = parse_level(message.level());
  const StreamRecord record = from_proto(message.record());
  if (WatchEntry* entry =
          level ? get_entries(*level).find_by_session(StreamId{message.stream()}, record.epoch)
                : nullptr) {
    merge_record(*entry, record, message.has_location(), now);
    count_arrival(source, *entry, now);
  }
}

void Directory::count_arrival(NodeId source, const WatchEntry& entry, TimePoint now) {
  ++received_entry_count_;
  if (source.site != view_.get_local_node().site && is_home_site(entry)) {
    home_load_.record_entry(entry.name.get_id(), now);
  }
}

bool Directory::is_home_site(const WatchEntry& entry) const {
  if (entry.level != WatchLevel::standby) {
    return entry.is_root_site || entry.is_ingest_site || entry.level == WatchLevel::root ||
           entry.level == WatchLevel::ingest;
  }
  const std::optional<StreamRecord> record = host_.find_registrar_record(entry.name);
  return parent_selector_.is_root_site(entry.name) ||
         (record && record->ingest_node.site == view_.get_local_node().site);
}

void Directory::merge_record(WatchEntry& entry, StreamRecord record, bool has_location,
                             TimePoint now) {
  const auto order = std::tie(record.epoch, record.state, record.end_sequence) <=>
                     std::tie(entry.record.epoch, entry.record.state, entry.record.end_sequence);
  const uint64_t stop_generation = get_stop_generation(record);
  const bool has_changed = order > 0 || stop_generation > entry.record.stop_generation;
  if (order < 0) {
    if (!has_changed) {
      return;
    }
    record = entry.record;
    has_location = false;
  }
  entry.record.stop_generation = std::max(entry.record.stop_generation, stop_generation);
  record.stop_generation = entry.record.stop_generation;
  // Release 0.4.0 passes a record on without it.
  record.is_interrupted |= entry.record.is_interrupted && record.epoch == entry.record.epoch;
  for (Watcher& watcher : entry.watchers) {
    if (has_changed || (has_location && watcher.interest.needs_location)) {
      send_record(entry, watcher, record, has_location, now);
    }
  }
  entry.has_location &= record.epoch == entry.record.epoch;
  entry.may_report_to_ingest_site |= record.epoch != entry.record.epoch;
  entry.record.epoch = record.epoch;
  entry.record.state = record.state;
  entry.record.end_sequence = record.end_sequence;
  entry.record.is_interrupted = record.is_interrupted;
  if (has_location) {
    entry.is_ingest_site = record.ingest_node.site == view_.get_local_node().site;
    entry.may_report_to_ingest_site =
        !entry.parent || entry.parent->node.site == record.ingest_node.site;
    entry.has_location = entry.level != WatchLevel::site || !entry.receivers.empty();
    entry.reported.needs_location = false;
    if (entry.level == WatchLevel::site) {
      schedule_entry(entry, now);
    }
  }
  if (!entry.has_location) {
    entry.record.ingest_node = {};
  } else if (has_location) {
    entry.record.ingest_node = record.ingest_node;
  }
  if (has_changed && entry.level == WatchLevel::node) {
    host_.handle_stream_record(entry.name, record);
  }
}

void Directory::send_record(const WatchEntry& entry, Watcher& watcher, const StreamRecord& record,
                            bool has_location, TimePoint now) {
  proto::directory::Record& message = outbox_.add_record(watcher.address.node, now);
  message.set_stream(std::to_underlying(entry.name.get_id()));
  message.set_level(std::to_underlying(watcher.address.level));
  to_proto(record, message.mutable_record());
  message.set_has_location(has_location);
  watcher.interest.needs_location &= !has_location;
}

void Directory::handle_network_change() {
  parent_selector_.handle_network_change();
  unchecked_entry_count_ = get_entry_count();
}

void Directory::advance_time(TimePoint now) {
  unchecked_entry_count_ = std::min(unchecked_entry_count_, get_entry_count());
  for (int count = 0; count < max_updates_per_call && unchecked_entry_count_ > 0; ++count) {
    --unchecked_entry_count_;
    scan_order_.splice(scan_order_.end(), scan_order_, scan_order_.begin());
    update_parent(scan_order_.back(), now);
  }
  for (int count = 0; count < max_updates_per_call && schedule_.get_next_wakeup() <= now; ++count) {
    update_entry(*find_mutable_entry(schedule_.get_timers().begin()->key), now);
  }
  for (; !delayed_unwatches_.empty() && delayed_unwatches_.front().due_time <= now;
       delayed_unwatches_.pop_front()) {
    const DelayedUnwatch& unwatch = delayed_unwatches_.front();
    if (view_.find_advertised_status(unwatch.parent.node)) {
      add_watch(unwatch.name, unwatch.level, unwatch.parent, unwatch.generation, now);
    } else if (now < unwatch.expiry) {
      delayed_unwatches_.emplace_back(unwatch).due_time = now + parent_linger;
    }
  }
  outbox_.advance_time(now);
}

TimePoint Directory::get_next_wakeup() const {
  if (unchecked_entry_count_ > 0) {
    return TimePoint::min();
  }
  return std::min({outbox_.get_next_wakeup(), schedule_.get_next_wakeup(),
                   delayed_unwatches_.empty() ? never : delayed_unwatches_.front().due_time});
}

const WatchEntry* Directory::find_entry(const StreamName& name, WatchLevel level) const {
  return get_entries(level).find_by_name(name);
}

size_t Directory::get_entry_count() const {
  size_t count = 0;
  for (const EntryMap& entries : entries_) {
    count += entries.size();
  }
  return count;
}

WatchEntry* Directory::find_mutable_entry(const EntryKey& key) {
  const auto& [stream, level, collision_index] = key;
  const EntryMap::ValueList entries = get_entries(level).list_values(stream);
  const auto* const entry =
      std::ranges::find(entries, collision_index, &WatchEntry::collision_index);
  return entry == entries.end() ? nullptr : *entry;
}

WatchEntry* Directory::ensure_entry(const StreamName& name, WatchLevel level, TimePoint now) {
  if (WatchEntry* entry = get_entries(level).find_by_name(name)) {
    return entry;
  }
  if (get_entry_count() == max_entry_count) {
    ++refused_entry_count_;
    return nullptr;
  }
  uint32_t collision_index = 0;
  while (find_mutable_entry({name.get_id(), level, collision_index}) != nullptr) {
    ++collision_index;
  }
  WatchEntry& entry =
      entries_.at(std::to_underlying(level)).add_value(WatchEntry{name, level, collision_index});
  scan_order_.push_back(entry);
  if (level == WatchLevel::node) {
    // The first viewer needs a keyframe, and the request is quickest as part of the first watch.
    entry.needs_keyframe = true;
    host_.set_receiving(name, true, now);
  } else if (level == WatchLevel::root) {
    if (const std::optional<StreamRecord> record = host_.find_registrar_record(name)) {
      merge_record(entry, *record, true, now);
    }
  }
  schedule_entry(entry, now);
  update_parent(entry, now);
  return &entry;
}

void Directory::schedule_entry(WatchEntry& entry, TimePoint wakeup) {
  if (wakeup < entry.wakeup) {
    schedule_.move_timer(entry.wakeup, wakeup, get_key(entry));
  }
}

void Directory::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("directory_entries", "Watch entries held.", get_entry_count());
  sink.add_counter("directory_entries_received_total", "Watches and records received.",
                   received_entry_count_);
  sink.add_counter("directory_entries_refused_total", "Watches refused by the entry limit.",
                   refused_entry_count_);
  sink.add_counter("directory_invalid_messages_total", "Malformed directory messages.",
                   invalid_message_count_);
  sink.add_counter("directory_grafts_total", "Sites grafted onto a stream here.", graft_count_);
  sink.add_counter("directory_refused_requesters_total",
                   "Requests for reference frames beyond the limit of a report.",
                   refused_requester_count_);
  outbox_.collect_metrics(sink);
}

}  // namespace zephyr
