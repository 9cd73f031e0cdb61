#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "storage/spool/spooling_segmenter.h"
#include "storage/spool/submission_queue.h"
#include "storage/storage.h"

namespace zephyr::storage {

/// Turns the frames and uploads of this node's publishers into acknowledged segments. `Storage`
/// documents the functions.
class Recorder {
 public:
  /// Submits the proven segments that earlier boots have left in `spool` and its journal.
  Recorder(StorageContext& context, Replicator& replicator, BroadcastWriter& broadcasts,
           PositionAssigner& positions, Spool& spool, StorageListener& listener, TimePoint now);

  [[nodiscard]] const std::vector<HeldSession>& get_restored_sessions() const {
    return restored_sessions_;
  }

  bool start_recording(PublisherId publisher, const StreamName& name, const Epoch& epoch,
                       const PublishOptions& options);
  void record_frame(const PublishFrame& frame, TimePoint now);
  void hold_frame(const PublishFrame& frame, TimePoint arrival_time, TimePoint now);
  void resolve_held_frames(PublisherId publisher, TimePoint end_time, TimePoint now,
                           bool discards_rest);
  Result<void> upload_segment(const UploadSegment& upload, TimePoint now);
  Result<void> recover_upload(const StreamName& name, const Epoch& epoch,
                              const UploadSegment& upload);
  /// Seals the broadcast unless its publisher can resume.
  void stop_recording(PublisherId publisher, bool ends_stream, bool has_held_frames, TimePoint now);
  [[nodiscard]] bool has_pending_segments() const {
    return scheduled_encoding_count_ != 0 || replicator_.has_pending_segments() ||
           broadcasts_.has_pending_seals() || submissions_.is_loading();
  }
  void abandon_pending_segments();
  /// The newest generation of `stream` for which this node will still submit a segment.
  /// An empty `name` matches every name with the id `stream`.
  [[nodiscard]] std::optional<uint64_t> find_recording_generation(StreamId stream,
                                                                  std::string_view name) const;
  /// The first segment of `stream` that its publisher may still upload.
  [[nodiscard]] std::optional<SegmentId> find_first_unstored_id(StreamId stream) const;
  void collect_metrics(MetricsSink& sink) const;

 private:
  /// The stream's id, the generation and the stream's name.
  using SessionKey = std::tuple<StreamId, uint64_t, std::string>;

  struct Session {
    PublisherId publisher;
    StreamName name;
    Epoch epoch;
    std::shared_ptr<SessionPlacement> placement;
    bool confirms_stored_segments = false;
    /// No outcome of such segments is reported.
    bool has_incomplete_segments = false;

    [[nodiscard]] SegmentId get_segment_id(uint32_t index) const {
      return {name.get_id(), epoch.generation, epoch.start_nonce, index};
    }
    [[nodiscard]] SessionKey get_key() const {
      return {name.get_id(), epoch.generation, name.get_text()};
    }
  };

  struct Recording {
    Session session;
    std::unique_ptr<Segmenter> segmenter;
    /// Equals `segmenter` if the edge chooses the boundaries.
    SpoolingSegmenter* spooling_segmenter = nullptr;
    /// The highest index that has been confirmed as stored or acknowledged.
    std::optional<uint32_t> stored_index;
    /// This recording's element of `first_unstored_ids_`.
    std::optional<SegmentId> first_unstored_id;
    /// The session is not in `open_sessions_`, and only its held frames can follow.
    bool is_closed = false;
    /// The publisher can upload no further segment.
    bool has_ended_stream = false;

    /// Only a publisher that keeps its ticket counts its attempts.
    [[nodiscard]] bool can_resume() const {
      return !has_ended_stream && session.epoch.attempt != 0;
    }
  };

  /// `first_id` has the start nonce and the first index of the session's segments.
  void add_edge_recording(const Session& session, const SegmentId& first_id);
  void restore_spooled_files(TimePoint now);
  /// Stores the live frames of the segments that the publisher of `session` has yet to upload: of
  /// all with `confirms_stored_segments`, and otherwise of the one that the end of the stream cuts
  /// off.
  Segmenter::Sink create_incomplete_sink(Session session);
  void schedule_encoding(const Session& session, uint32_t index, const SegmentBuilder& segment,
                         TimePoint now);
  void set_first_unstored_id(Recording& recording, const std::optional<SegmentId>& id);
  void erase_first_unstored_id(const SegmentId& id);
  /// Bounds the time for which held frames keep the broadcast of `publisher` running.
  void schedule_close(PublisherId publisher, TimePoint now);
  /// Removes the session from `open_sessions_`, if it is still there.
  void close_session(PublisherId publisher);
  [[nodiscard]] SubmissionQueue::Submission create_submission(const Session& session);

  StorageContext& context_;
  Replicator& replicator_;
  BroadcastWriter& broadcasts_;
  PositionAssigner& positions_;
  Spool& spool_;
  StorageListener& listener_;
  SubmissionQueue submissions_{context_.timers, spool_, replicator_, broadcasts_};
  std::vector<HeldSession> restored_sessions_;
  absl::flat_hash_map<PublisherId, Recording> recordings_;
  /// The session of each recording, and of each segment that waits for encoding.
  absl::btree_multiset<SessionKey> open_sessions_;
  /// Each outlasts its session by `replacement_delay`, in which the publisher can resume.
  absl::btree_multiset<SegmentId> first_unstored_ids_;
  size_t scheduled_encoding_count_ = 0;
  uint64_t discarded_count_ = 0;
};

}  // namespace zephyr::storage
