#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <deque>

#include "base/stream_map.h"
#include "base/timer_queue.h"
#include "directory/directory_host.h"
#include "directory/home_load_meter.h"
#include "directory/outbox.h"
#include "directory/parent_selector.h"
#include "directory/watch_entry.h"

namespace zephyr {

/// One node's part of the subscription directory. Sans-I/O; see docs/internals/directory.md.
class Directory {
 public:
  /// Further streams are not watched until entries are released.
  static constexpr size_t max_entry_count = 2'000'000;

  /// Of one report. Further nodes request their reference frames from the ingest node.
  static constexpr size_t max_requester_count = 128;

  /// The references outlive this object. `HomeLoadMeter` explains `logs_home_arrivals`.
  Directory(BootId boot_id, const NetworkView& view, MessageSender& sender, DirectoryHost& host,
            bool logs_home_arrivals = false);

  /// Sets the number of viewers at this node.
  void set_viewer_count(const StreamName& name, uint32_t viewer_count, TimePoint now);
  /// For a stream with viewers at this node.
  void request_keyframe(const StreamName& name, TimePoint now);
  /// The same. The nearest node toward the ingest node that receives the stream sends its group of
  /// pictures, and a keyframe is requested too.
  void request_reference_frames(const StreamName& name, TimePoint now);
  /// For a viewer that has failed over to this node: its site's watch also goes directly to two
  /// registrars, past the watch tree's rate limits and failed parents.
  void expedite_watch(const StreamName& name, TimePoint now);
  /// True if the stream's ingest node or, while that is unknown, its registrar is so far away that
  /// the frames which a viewer has missed in a failover expire before they arrive.
  [[nodiscard]] bool is_home_distant(const StreamName& name) const;

  /// Cancels the keyframe request that waits at `level` (`node` or `ingest`): a keyframe passed.
  void handle_keyframe(StreamId stream, const Epoch& epoch, WatchLevel level);
  /// Reports a change at a local registrar.
  void handle_registrar_record(const StreamName& name, const StreamRecord& record, TimePoint now);

  void handle_message(NodeId source, ByteSpan payload, TimePoint now);
  void handle_network_change();
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

  [[nodiscard]] const WatchEntry* find_entry(const StreamName& name, WatchLevel level) const;
  /// Without a quorum of the home cell of `name`, its records may be outdated.
  [[nodiscard]] bool has_home_quorum(const StreamName& name) const {
    return parent_selector_.has_home_quorum(name);
  }
  [[nodiscard]] size_t get_entry_count() const;
  /// Entries received from other sites as a stream's root site or ingest site.
  [[nodiscard]] const HomeLoadMeter& get_home_load() const { return home_load_; }
  void collect_metrics(MetricsSink& sink) const;

 private:
  using EntryMap = StreamMap<WatchEntry, &WatchEntry::name>;
  /// The id, the level and the `collision_index` of an entry.
  using EntryKey = std::tuple<StreamId, WatchLevel, uint32_t>;

  /// An unwatch for a former parent, delayed until the new parent's path has been set up.
  struct DelayedUnwatch {
    TimePoint due_time;
    StreamName name;
    WatchLevel level;
    EntryAddress parent;
    uint64_t generation;
    /// Until the watch has expired, an unreachable parent postpones the unwatch.
    TimePoint expiry;
  };

  static EntryKey get_key(const WatchEntry& entry) {
    return {entry.name.get_id(), entry.level, entry.collision_index};
  }
  [[nodiscard]] const EntryMap& get_entries(WatchLevel level) const {
    return entries_.at(std::to_underlying(level));
  }
  WatchEntry* find_mutable_entry(const EntryKey& key);
  /// `entry`, and the entries of its level whose names have the same id.
  [[nodiscard]] EntryMap::ValueList list_entries_with_id_of(const WatchEntry& entry) const {
    return get_entries(entry.level).list_values(entry.name.get_id());
  }
  WatchEntry* ensure_entry(const StreamName& name, WatchLevel level, TimePoint now);
  void schedule_entry(WatchEntry& entry, TimePoint wakeup);

  void handle_watch(NodeId source, BootId boot_id, const proto::directory::Watch& watch,
                    TimePoint now);
  /// Passes `record` toward the root, which ends its session if no registrar knows it.
  void handle_watcher_record(WatchEntry& entry, const StreamRecord& record, TimePoint now);
  void handle_reference_request(WatchEntry& entry, NodeId requester, TimePoint now);
  void send_expedited_watch(WatchEntry& site_entry, TimePoint now);
  void handle_record(NodeId source, const proto::directory::Record& message, TimePoint now);
  void count_arrival(NodeId source, const WatchEntry& entry, TimePoint now);
  [[nodiscard]] bool is_home_site(const WatchEntry& entry) const;
  void merge_record(WatchEntry& entry, StreamRecord record, bool has_location, TimePoint now);
  void send_record(const WatchEntry& entry, Watcher& watcher, const StreamRecord& record,
                   bool has_location, TimePoint now);

  /// Brings an entry's effects up to date, then schedules or releases it.
  void update_entry(WatchEntry& entry, TimePoint now);
  /// These three return when they next have work.
  TimePoint update_site_media(WatchEntry& entry, const Interest& interest, TimePoint now);
  TimePoint update_ingest(WatchEntry& entry, const Interest& interest, TimePoint now);
  TimePoint report_interest(WatchEntry& entry, Interest interest, TimePoint now);
  void send_report(WatchEntry& entry, const Interest& interest, TimePoint now);
  /// Gives an ingest node destinations that the root may not know, or cannot report.
  void hand_over_interest(const WatchEntry& standby, NodeId ingest_node, bool needs_keyframe,
                          TimePoint now);
  void schedule_unwatch(const WatchEntry& entry, const EntryAddress& parent, TimePoint now);
  /// Sends a watch, and its unwatch after `parent_linger`.
  proto::directory::Watch& send_temporary_watch(const WatchEntry& entry, const Interest& interest,
                                                const EntryAddress& destination, TimePoint now);
  proto::directory::Watch& copy_interest(const WatchEntry& entry, const Interest& interest,
                                         const EntryAddress& destination, TimePoint now);
  void update_parent(WatchEntry& entry, TimePoint now);
  proto::directory::Watch& add_watch(const StreamName& name, WatchLevel level,
                                     const EntryAddress& parent, uint64_t generation,
                                     TimePoint now);

  const NetworkView& view_;
  DirectoryHost& host_;
  DirectoryOutbox outbox_;
  ParentSelector parent_selector_;
  HomeLoadMeter home_load_;

  /// By level.
  std::array<EntryMap, std::to_underlying(WatchLevel::standby) + 1> entries_;
  /// Holds every entry once.
  TimerQueue<EntryKey> schedule_;
  /// Every entry, by the time at which its parent was last checked. A network change therefore
  /// continues a scan where it stands, and no rate of changes can keep it from an entry.
  boost::intrusive::list<
      WatchEntry,
      boost::intrusive::member_hook<WatchEntry, WatchEntry::ScanHook, &WatchEntry::scan_hook>,
      boost::intrusive::constant_time_size<false>>
      scan_order_;
  /// At most so many entries at its front have not been checked since the last network change.
  size_t unchecked_entry_count_ = 0;
  std::deque<DelayedUnwatch> delayed_unwatches_;
  uint64_t next_generation_ = 1;

  uint64_t received_entry_count_ = 0;
  uint64_t refused_entry_count_ = 0;
  uint64_t invalid_message_count_ = 0;
  uint64_t graft_count_ = 0;
  uint64_t refused_requester_count_ = 0;
};

}  // namespace zephyr
