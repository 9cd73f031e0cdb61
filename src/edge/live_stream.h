#pragma once

#include <boost/circular_buffer.hpp>
#include <functional>
#include <memory>
#include <variant>
#include <vector>

#include "base/deadline_table.h"
#include "base/edge_messages.h"
#include "base/group_of_pictures.h"
#include "base/stream_map.h"
#include "base/token_bucket.h"
#include "edge/edge_statistics.h"
#include "edge/rendition_switcher.h"
#include "edge/subscription.h"
#include "edge/write_group.h"

namespace zephyr {

class StreamTable;

/// A stream that a worker's viewers watch, with its frames and gaps that are within the deadline.
class LiveStream {
 public:
  using Entry = std::variant<StreamFrame, Gap>;

  /// The oldest entry is evicted beyond this count, which viewers that still need it see as a gap.
  static constexpr size_t max_entry_count = 4096;

  LiveStream(StreamTable& table, StreamName name);
  ~LiveStream();

  /// These ignore the sessions of another name with the same `StreamId`.
  void append_frame(FramePtr frame, TimePoint now);
  void append_gap(const Gap& gap, TimePoint now);
  void set_watermark(const ReceivedWatermark& received, TimePoint now);
  void set_state(const StreamStateChanged& state, TimePoint now);
  void evict_expired_entries(TimePoint now);

  void add_viewer(bool is_resuming, TimePoint now);
  void remove_viewer();
  /// See `ChangeWatchingCount`.
  void change_watching_count(int32_t change);
  /// Calls `subscription.schedule_write` at the next entry or state change.
  void add_idle_subscription(Subscription& subscription) { idle_.push_back(subscription); }
  /// Calls `switcher.handle_candidate_entry` at each entry, until it unlinks itself.
  void add_switcher(RenditionSwitcher& switcher) { switchers_.push_back(switcher); }
  /// For a joining viewer.
  void request_keyframe(TimePoint now);
  /// For a viewer whose decoding was interrupted; subject to the worker's budget.
  void request_recovery_keyframe(TimePoint now);

  /// These return the frames from the latest keyframe through the newest one, and through `frame`.
  /// If one is missing, they return none and ask the core for them.
  std::span<const FramePtr> request_fast_start(TimePoint now);
  std::span<const FramePtr> request_reference_frames(const Frame& frame, TimePoint now);
  /// From the next keyframe on, `get_group` needs no reply of the core.
  void keep_groups();
  /// The frames from the latest keyframe through the newest one; none if one is missing.
  [[nodiscard]] std::span<const FramePtr> get_group() const {
    return group_of_pictures_ ? group_of_pictures_->get_frames() : std::span<const FramePtr>();
  }
  /// Asks the core for them, within the budget of `request_recovery_keyframe`.
  void request_recovery_group(TimePoint now);
  /// The same, once, before a gap is certain. It does not delay the next call of that function.
  void request_group_speculatively(TimePoint now);
  [[nodiscard]] size_t get_group_bytes() const {
    return group_of_pictures_ ? group_of_pictures_->get_payload_bytes() : 0;
  }
  /// See `ReferenceFramesFetched`.
  void set_group_of_pictures(std::span<const FramePtr> frames, TimePoint now);
  /// Returns the latest keyframe, however old. Returns null and asks the core if it is unknown.
  FramePtr request_latest_keyframe(TimePoint now);
  void set_latest_keyframe(FramePtr keyframe);

  /// See `WriteGroup`.
  TimePoint align_write_time(TimePoint time, Duration interval, TimePoint now) {
    return viewer_count_ > WriteGroup::max_viewer_count
               ? time
               : write_group_.join_group(time, interval, now);
  }

  /// Entries are indexed from the creation of this object.
  [[nodiscard]] uint64_t get_begin_index() const { return begin_index_; }
  [[nodiscard]] uint64_t get_end_index() const { return begin_index_ + entries_.size(); }
  [[nodiscard]] const Entry& get_entry(uint64_t index) const {
    return entries_[index - begin_index_];
  }
  /// These start loading the entries from `index` on, their frames and the frames' payloads. Each
  /// reads what the previous one loads. They do nothing for a large audience.
  void prefetch_pending_entries(uint64_t index) const;
  void prefetch_pending_frames(uint64_t index) const;
  void prefetch_pending_payloads(uint64_t index) const;
  /// Returns the index of the newest keyframe that a viewer can start from, if there is one.
  [[nodiscard]] std::optional<uint64_t> find_start_index(TimePoint now) const;
  /// Returns the index of the first entry that is not wholly before `position`.
  [[nodiscard]] uint64_t find_entry_index(const FramePosition& position) const;
  /// Of the newest frame.
  [[nodiscard]] const std::optional<FramePosition>& get_newest_position() const {
    return newest_position_;
  }
  /// The last position of the newest evicted entry.
  [[nodiscard]] const std::optional<FramePosition>& get_evicted_position() const {
    return evicted_position_;
  }

  /// These return the stream of another rendition of the same broadcast.
  LiveStream& open_rendition(RenditionIndex rendition);
  [[nodiscard]] const LiveStream* find_rendition(RenditionIndex rendition) const;
  [[nodiscard]] RenditionIndex get_rendition() const { return rendition_; }
  /// Of the newest frame's session.
  [[nodiscard]] RenditionIndex get_rendition_count() const { return rendition_count_; }
  [[nodiscard]] const StreamRateMeter& get_rate_meter() const { return rate_meter_; }

  [[nodiscard]] const StreamName& get_name() const { return name_; }
  [[nodiscard]] const StreamStateChanged& get_state() const { return state_; }
  /// Rises with each change of the epoch or the state; 0 before the first.
  [[nodiscard]] uint64_t get_state_version() const { return state_version_; }
  [[nodiscard]] const FlowMonitor& get_flow() const { return flow_; }
  [[nodiscard]] EdgeStatistics& get_statistics() const;

 private:
  friend class StreamTable;

  void visit_prefetched_entries(uint64_t index, const auto& visit_entry) const;
  void prefetch_entries() const;
  void prefetch_oldest_frames() const;
  void append_entry(Entry entry, TimePoint ingest_time, TimePoint now);
  void evict_oldest_entry();
  void fetch_reference_frames(bool is_urgent, TimePoint now);
  /// Updates `flow_`, wakes the viewers at a change, and schedules the next call.
  void update_flow(TimePoint now);
  void wake_idle_subscriptions(TimePoint ingest_time, TimePoint now);

  StreamTable& table_;
  StreamName name_;
  boost::circular_buffer<Entry> entries_;
  uint64_t begin_index_ = 0;
  std::optional<FramePosition> evicted_position_;
  SubscriptionList idle_;
  WriteGroup write_group_;
  RenditionSwitcherList switchers_;
  RenditionIndex rendition_ = 0;
  RenditionIndex rendition_count_ = 1;

  uint32_t viewer_count_ = 0;
  uint32_t reported_viewer_count_ = 0;
  bool has_resumed_viewer_ = false;
  bool is_report_pending_ = false;
  bool keeps_groups_ = false;
  bool has_speculative_request_ = false;
  TimePoint next_keyframe_request_time_ = TimePoint::min();
  TimePoint next_fetch_time_ = TimePoint::min();
  TimePoint next_recovery_fetch_time_ = TimePoint::min();
  TimePoint next_keyframe_fetch_time_ = TimePoint::min();

  StreamStateChanged state_;
  uint64_t state_version_ = 0;
  FlowMonitor flow_;
  /// When `flow_` needs its next update.
  DeadlineTable<LiveStream>::Deadline flow_deadline_;
  std::optional<FramePosition> newest_position_;
  StreamFrameBuilder frame_builder_;
  StreamRateMeter rate_meter_;
  /// Refers to the frames of the node's `ReferenceFrameCache`, so that a join needs no reply of the
  /// core. Kept from `keep_groups` on, or else from a fetch until the next keyframe.
  std::optional<GroupOfPictures> group_of_pictures_;
  /// From `set_latest_keyframe` until a keyframe or a gap.
  FramePtr fetched_keyframe_;
};

FramePosition get_last_position(const LiveStream::Entry& entry);

/// The streams that one worker's viewers watch. Sans-I/O.
class StreamTable {
 public:
  StreamTable(EdgeStatistics& statistics, std::function<void(EdgeCommand)> send_command);

  LiveStream& open_stream(const StreamName& name);
  [[nodiscard]] LiveStream* find_stream(const StreamName& name) const {
    return streams_.find_by_name(name);
  }
  /// The stream that an event of the session `epoch` belongs to.
  [[nodiscard]] LiveStream* find_stream(StreamId id, const Epoch& epoch) const {
    return streams_.find_by_session(id, epoch);
  }
  /// Starts loading what the frames and watermarks among `events` visit.
  void prefetch_streams(std::span<const CoreEvent> events) const;

  /// Sends the changed viewer counts and the requests, and deletes the streams that have
  /// no viewer. Call once per event loop iteration.
  void report_changes();
  /// Wakes the viewers of the streams whose deadlines have passed. Call it after passing in the
  /// core's events.
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;
  /// Frees the frames of streams that have stopped. Visits every stream, so call it rarely.
  void evict_expired_entries(TimePoint now);

 private:
  friend class LiveStream;

  void mark_changed(LiveStream& stream);
  bool try_charge_recovery_request(double cost, TimePoint now);

  EdgeStatistics& statistics_;
  std::function<void(EdgeCommand)> send_command_;
  DeadlineTable<LiveStream> flow_deadlines_;
  StreamMap<LiveStream, &LiveStream::get_name> streams_;
  std::vector<LiveStream*> changed_streams_;
  std::vector<std::pair<StreamName, EdgeCommand>> requests_;
  std::vector<ChangeWatchingCount> watching_changes_;
  TokenBucket recovery_request_budget_;
};

}  // namespace zephyr
