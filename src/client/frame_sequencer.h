#pragma once

#include <optional>

#include "base/decoder_position.h"
#include "client/flow_reporter.h"

namespace zephyr {

/// A frame from an edge, with its times translated to the local clock.
struct ReceivedFrame {
  Frame frame;
  /// After this time the frame becomes a gap.
  TimePoint expiry_time;
};

/// Merges what any number of edges deliver for one stream into one sequence without duplicates,
/// reordering, late frames or unreported holes.
class FrameSequencer {
 public:
  /// The first frame that has been neither delivered nor reported.
  struct Position {
    Epoch epoch;
    FrameSequence sequence;

    auto operator<=>(const Position&) const = default;
  };

  FrameSequencer(StreamId stream, ViewerListener& listener, FlowReporter& flow, bool uses_catch_up)
      : stream_(stream), listener_(listener), flow_(flow), uses_catch_up_(uses_catch_up) {}

  /// Call it for each subscription at an edge.
  void record_subscription(TimePoint now);
  /// The current edge has not answered in time, and may read the subscription at any later time.
  void record_late_subscription() { is_subscription_late_ = true; }
  /// The wait for the first frame starts at `now`, since the earlier subscriptions were a prefetch.
  void restart_join(TimePoint now) {
    first_subscribe_time_ = now;
    is_subscription_late_ = false;
  }
  /// Frames that `received` skips become a gap with `skip_reason`.
  void add_frame(const ReceivedFrame& received, GapReason skip_reason, TimePoint now);
  void add_gap(const Epoch& epoch, FrameSequence first, FrameSequence last, GapReason reason,
               bool is_disposable, TimePoint now);
  void add_unknown_gap(const Epoch& epoch, GapReason reason, TimePoint now);
  /// Call it before the listener gets the state `ended` of `epoch`.
  void record_broadcast_end(const Epoch& epoch, TimePoint now);
  /// Ignored unless `needs_decode_only_frame(frame)`.
  void add_decode_only_frame(const Frame& frame, TimePoint now);
  /// Ignored unless `needs_catch_up_frame(frame)`. Requires a position.
  void add_catch_up_frame(const Frame& frame, TimePoint now);
  /// Call it on leaving an edge, whose decode-only frames may be incomplete.
  void cancel_decode_only_frames() { decode_only_end_.reset(); }

  /// True if `frame` starts or continues the decode-only frames before a session's video.
  [[nodiscard]] bool needs_decode_only_frame(const Frame& frame) const;
  /// True if the viewer uses the catch-up, and `frame` is the first that its decoder lacks or a
  /// later keyframe.
  [[nodiscard]] bool needs_catch_up_frame(const Frame& frame) const;
  /// The first frame of the current session that the decoder lacks; empty if it needs a keyframe.
  [[nodiscard]] std::optional<FrameSequence> find_decoder_sequence() const {
    return position_ ? decoder_.find_next_sequence(position_->epoch, rendition_) : std::nullopt;
  }
  /// True if `add_frame` would report a gap before `frame`.
  [[nodiscard]] bool would_skip_frames(const Frame& frame) const;
  /// Empty before the first frame or gap.
  [[nodiscard]] const std::optional<Position>& get_position() const { return position_; }
  [[nodiscard]] RenditionIndex get_rendition() const { return rendition_; }
  [[nodiscard]] bool is_decodable() const { return is_decodable_; }
  /// True until a keyframe or a video frame of the current session has been delivered.
  [[nodiscard]] bool lacks_first_keyframe() const { return lacks_first_keyframe_; }

 private:
  /// Starts at `first`, after an `UnknownGap` if the search for an edge has made the join late.
  void start_sequence(const Position& first, TimePoint ingest_time, TimePoint now);
  /// Returns false for an older epoch; a newer one becomes the current one.
  bool enter_epoch(const Epoch& epoch);
  /// Reports the frames from the position up to, not including, `end`.
  void report_gap_before(FrameSequence end, GapReason reason, TimePoint now,
                         bool is_disposable = false);

  StreamId stream_;
  ViewerListener& listener_;
  FlowReporter& flow_;
  bool uses_catch_up_;
  std::optional<Position> position_;
  DecoderPosition decoder_;
  /// The epoch of the latest `UnknownGap`, which another edge may repeat, and `position_` then.
  std::optional<std::pair<Epoch, Position>> last_unknown_gap_;
  /// The frame that the decode-only frames so far make decodable.
  std::optional<Position> decode_only_end_;
  /// The highest one of `record_broadcast_end` before the first frame or gap.
  std::optional<Epoch> ended_epoch_;
  TimePoint first_subscribe_time_ = never;
  /// The current edge cannot know how long the viewer has waited.
  bool is_subscription_late_ = false;
  /// Of the latest keyframe.
  RenditionIndex rendition_ = 0;
  bool is_decodable_ = false;
  bool lacks_first_keyframe_ = true;
};

}  // namespace zephyr
