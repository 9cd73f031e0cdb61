#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "simulator/listing_checker.h"

namespace zephyr {

/// Checks each event of a simulation against what its clients sent. The simulator orders all events
/// exactly, so no rule has a tolerance. A `check_` function throws `std::runtime_error` on a
/// violation; the message starts with the name of the promise.
class SafetyChecker {
 public:
  /// No acknowledged segment may be deleted before `retention_age`; 0 sets no limit.
  explicit SafetyChecker(Duration retention_age = {}) : retention_age_(retention_age) {}

  /// Call it when a fault breaks what deadlines assume: see "Clocks" in docs/testing/simulator.md.
  void stop_checking_deadlines() { checks_deadlines_ = false; }
  void resume_checking_deadlines() { checks_deadlines_ = true; }

  /// Records a frame that a session sends at `time`, and returns a payload that identifies it.
  SharedBytes create_payload(StreamId stream, const Epoch& epoch, FrameSequence sequence,
                             size_t filler_bytes, Duration time);

  /// Accepted epochs must rise.
  void check_acceptance(StreamId stream, const Epoch& epoch);

  /// A confirmed stop counts as the acceptance of `epoch`.
  void record_stop(StreamId stream, const Epoch& epoch) {
    accepted_epochs_[stream] = std::max(accepted_epochs_[stream], epoch);
  }

  /// The next frame or gap of this viewer may have any position.
  void reset_viewer(NodeId node, StreamId stream) { next_positions_.erase({node, stream}); }
  /// Frames and gaps must cover consecutive positions; a frame must be intact and on time.
  void check_frame(NodeId node, const Frame& frame, Duration time);
  /// A gap names only frames that were sent.
  void check_gap(NodeId node, const Gap& gap);
  /// A watermark follows the viewer's last position and names only frames that were sent. An idle
  /// or closed one keeps the edge from reporting overdue frames, so it must omit none that was sent
  /// by `issue_time`.
  void check_watermark(NodeId node, const ReceivedWatermark& received, Duration issue_time) const;

  /// `bytes` is empty if the edge chose the segment's boundaries.
  void check_acknowledgement(const SegmentId& id, const SharedBytes& bytes, Duration time);
  ListingChecker& get_listing_checker(StreamId stream);
  /// The segment must consist of admissible frames, and equal what was acknowledged or replayed
  /// under `id`.
  void check_segment(const SegmentId& id, const SharedBytes& bytes);

  struct Acknowledgement {
    Duration time{};
  };
  [[nodiscard]] const std::map<SegmentId, Acknowledgement>& get_acknowledgements() const {
    return acknowledgements_;
  }

 private:
  struct SentFrame {
    StreamId stream{};
    Epoch epoch;
    FrameSequence sequence;
    Duration send_time{};
    /// A higher epoch had been accepted at `send_time`.
    bool is_superseded = false;
    SharedBytes payload;
  };

  /// Returns the frame that has `payload`, unless it is superseded or of another stream.
  [[nodiscard]] const SentFrame& check_payload(StreamId stream, const SharedBytes& payload) const;
  /// Returns the send times of the session's frames, of which there must be `end` or more.
  std::span<const Duration> check_sent_count(StreamId stream, const Epoch& epoch,
                                             FrameSequence end) const;
  void check_position(NodeId node, StreamId stream, const Epoch& epoch, FrameSequence first,
                      FrameSequence last);

  Duration retention_age_;
  bool checks_deadlines_ = true;
  std::vector<SentFrame> sent_frames_;
  /// By sequence number.
  std::map<std::pair<StreamId, Epoch>, std::vector<Duration>> send_times_;
  std::map<StreamId, Epoch> accepted_epochs_;
  std::map<std::pair<NodeId, StreamId>, std::pair<Epoch, FrameSequence>> next_positions_;
  std::map<SegmentId, Acknowledgement> acknowledgements_;
  /// Of the segments that a client has sent and had acknowledged, or has fetched.
  std::map<SegmentId, SharedBytes> segment_bytes_;
  std::map<StreamId, ListingChecker> listing_checkers_;
};

}  // namespace zephyr
