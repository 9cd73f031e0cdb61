#pragma once

#include "storage/replicator.h"
#include "storage/spool/spool.h"

namespace zephyr::storage {

/// Passes proven segments to the `Replicator`. One that no store accepts goes to the spool, and is
/// submitted again from there. It is lost only if the spool refuses it too.
class SubmissionQueue {
 public:
  struct Submission {
    StreamName name;
    Epoch epoch;
    std::shared_ptr<SessionPlacement> placement;
    Replicator::OutcomeCallback callback;
  };

  SubmissionQueue(TimerQueue& timers, Spool& spool, Replicator& replicator,
                  BroadcastWriter& broadcasts)
      : timers_(timers), spool_(spool), replicator_(replicator), broadcasts_(broadcasts) {}

  void submit_segment(const SegmentId& id, SharedBytes bytes, Submission submission, TimePoint now);
  /// With `proven_frame_count`, only that many frames are submitted, and the whole segment becomes
  /// part of a recovered recording.
  void submit_spooled_segment(const SegmentId& id, std::optional<size_t> proven_frame_count,
                              Submission submission, TimePoint now);

  /// Leaves the spooled segments to the next boot.
  void stop_submitting() { is_stopped_ = true; }

  [[nodiscard]] bool is_loading() const { return loading_count_ != 0; }

 private:
  struct WaitingSegment {
    Submission submission;
    std::optional<size_t> proven_frame_count;
  };

  /// One call of `Replicator::replicate_segment`.
  struct Attempt {
    SegmentId id;
    Submission submission;
    /// Empty after the attempt's end.
    SharedBytes bytes;
    bool is_spooled = false;
  };

  void start_attempt(const std::shared_ptr<Attempt>& attempt, TimePoint now);
  void handle_outcome(Attempt& attempt, SegmentOutcome outcome, TimePoint now);
  /// The `Replicator` has given up the bytes.
  void requeue_segment(const Attempt& attempt, TimePoint now);
  void abandon_segment(const SegmentId& id, const Submission& submission, TimePoint now);
  void load_segments(TimePoint now);
  void handle_loaded_segment(const SegmentId& id, Result<SharedBytes> bytes, TimePoint now);

  TimerQueue& timers_;
  Spool& spool_;
  Replicator& replicator_;
  BroadcastWriter& broadcasts_;
  /// In the spool only, or being loaded.
  absl::btree_map<SegmentId, WaitingSegment> waiting_;
  /// The keys of `waiting_` that are not being loaded: now, and after a temporary error.
  absl::btree_set<SegmentId> loadable_ids_;
  absl::btree_set<SegmentId> unreadable_ids_;
  size_t loading_count_ = 0;
  /// Read from the spool, and not synced by a store yet, with their sizes.
  absl::btree_map<SegmentId, size_t> loaded_sizes_;
  size_t loaded_bytes_ = 0;
  /// No segment is loaded before this time, because the `Replicator` has had no room.
  TimePoint resume_time_ = TimePoint::min();
  bool is_stopped_ = false;
};

}  // namespace zephyr::storage
