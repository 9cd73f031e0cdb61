#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "forwarding/backbone.h"
#include "relay/core/storage_actor.h"
#include "storage/recording_mode.h"

namespace zephyr {

/// The control part's interface to the storage actor. It queues the calls of `Storage` in order,
/// and answers queries from the actor's latest state.
///
/// From half of `StorageConfig::max_queued_bytes`, uploads and messages, which their senders
/// repeat, are dropped. At the full size, replay requests fail, and each publisher that adds to the
/// queue is closed, so that it continues at another edge. No admitted frame is dropped.
class StorageClient {
 public:
  /// An event can name a publisher after `stop_recording`.
  class Listener : public StorageListener {
   public:
    /// The publisher must be closed, if it still exists.
    virtual void handle_recording_failure(PublisherClosed event, TimePoint now) = 0;
    virtual void handle_start_copied(PublisherId publisher, TimePoint now) = 0;
  };

  /// Constructs the actor. The references must outlive the client.
  StorageClient(const StorageConfig& config, BootId boot_id, const Backbone& backbone,
                ShardHost& host, KeyValueStore& metadata, CatalogDatabase& catalog_database,
                SegmentDisk& disk, SpoolDisk& spool_disk, Listener& listener, TimePoint now);

  /// For the driver, which runs it on any one thread.
  [[nodiscard]] StorageActor& get_actor() const { return *actor_; }

  [[nodiscard]] bool is_recording_enabled() const { return config_.is_recording_enabled; }
  [[nodiscard]] Result<storage::RegionLimit> select_region_limit(
      const PublishOptions& options) const {
    return storage::select_region_limit(config_, router_.get_topology(), options);
  }
  /// `options.regions` is the result of `select_region_limit`.
  RecordingMode start_recording(PublisherId publisher, const StreamName& name, const Epoch& epoch,
                                const PublishOptions& options);
  /// Call the five functions below only for a publisher that is recorded.
  void record_frame(const PublishFrame& frame, TimePoint now);
  void hold_frame(const PublishFrame& frame, TimePoint now);
  void resolve_held_frames(PublisherId publisher, TimePoint end_time, bool discards_rest = false);
  void upload_segment(const UploadSegment& upload);
  void stop_recording(PublisherId publisher, bool ends_stream, bool has_held_frames = false);

  void spool_unclaimed_frame(const StreamName& name, PublishFrame frame, TimePoint now);
  /// Unless `is_accepted`, the frames become a recovered recording of `epoch`.
  void finish_unclaimed_frames(PublisherId publisher, bool is_accepted, const Epoch& epoch = {});
  void recover_upload(RecoverUpload command);
  void abandon_pending_segments();

  /// The listener lacks the immediate events of a call of the functions above.
  [[nodiscard]] bool has_queued_recordings() const {
    return state_.queue_position < recording_position_ || state_.is_spooling;
  }
  [[nodiscard]] bool has_pending_segments() const {
    return has_queued_recordings() || state_.has_pending_segments;
  }

  void list_segments(const ListSegments& request);
  void fetch_segment(const FetchSegment& request);
  void cancel_request(const CancelRequest& request) { queue_command(request); }
  void delete_recordings(DeleteRecordings request) { queue_command(std::move(request)); }
  void handle_message(NodeId source, ByteSpan payload);
  void handle_network_change();
  /// Passes on a local registrar's record, from which listings tell whether a broadcast runs.
  void handle_record_change(const StreamName& name, const StreamRecord& record,
                            std::optional<BootId> holder_boot_id = std::nullopt) {
    queue_command(SessionRecordChanged{name, record, holder_boot_id});
  }
  void add_broadcast_fact(const StreamName& name, const StreamRecord& record) {
    queue_command(BroadcastFact{name, record});
    fact_positions_.push_back(queue_position_);
  }
  /// See `StorageConfig::max_event_backlog_count`. A stalled actor reports no backlog itself.
  [[nodiscard]] bool is_event_backlog_full() const {
    return state_.status.is_event_backlog_full ||
           fact_positions_.size() >= 2 * config_.max_event_backlog_count;
  }
  /// See `EventService::copy_start`.
  void copy_start(PublisherId publisher, const StreamName& name, const Epoch& epoch) {
    queue_command(BroadcastFact{name, {epoch, StreamState::live}, publisher});
  }

  /// Delivers the actor's events, and passes on the commands that are due.
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const {
    return exchange_.events.is_urgent() ? TimePoint::min() : flush_time_;
  }

  [[nodiscard]] uint64_t get_highest_generation() const { return exchange_.highest_generation; }
  [[nodiscard]] bool is_recovered() const { return state_.is_recovered; }
  [[nodiscard]] const StorageStatus& get_status() const { return state_.status; }
  /// Of the topology that `get_status` refers to.
  [[nodiscard]] uint64_t get_topology_version() const { return state_.topology_version; }
  /// Without the metrics of the actor.
  void collect_metrics(MetricsSink& sink) const;

 private:
  /// `flush_time` is the latest time at which the actor is woken for `command`.
  void queue_command(StorageCommand&& command, size_t payload_bytes = 0,
                     TimePoint flush_time = TimePoint::min());
  void queue_recording_command(StorageCommand&& command, size_t payload_bytes = 0,
                               TimePoint flush_time = TimePoint::min());
  /// Returns true, and counts an overflow, if the queue holds `limit_bytes`.
  bool check_overflow(uint64_t limit_bytes);
  /// Precedes a frame of `payload_bytes`. A full queue closes the publishers that have filled it,
  /// and the others only if it keeps growing. The listener is called by the next `advance_time`.
  void close_publisher_on_overflow(PublisherId publisher, size_t payload_bytes);
  void close_publisher(PublisherId publisher);
  void deliver_event(StorageEvent& event, TimePoint now);

  const StorageConfig config_;
  const Router& router_;
  Listener& listener_;
  StorageExchange exchange_;
  std::unique_ptr<StorageActor> actor_;
  StorageState state_;
  /// Of the last view that was queued.
  uint64_t view_version_;
  std::vector<StorageCommand> commands_;
  TimePoint flush_time_ = never;
  /// The `QueuePosition` after the last command, and after the last one of a recording.
  uint64_t queue_position_ = 0;
  uint64_t recording_position_ = 0;
  /// The `QueuePosition` after each `BroadcastFact` that the actor has not received.
  std::deque<uint64_t> fact_positions_;
  std::vector<PublisherId> overflowed_publishers_;
  /// What each publisher has queued since the queue became half full, and the maximum of that.
  absl::flat_hash_map<PublisherId, uint64_t> backlog_bytes_;
  uint64_t max_backlog_bytes_ = 0;
  /// Reused for each batch.
  std::vector<StorageEvent> events_;
  uint64_t overflow_count_ = 0;
};

}  // namespace zephyr
