#pragma once

#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "base/frame.h"
#include "forwarding/fragment_buffer.h"
#include "forwarding/frame_interval_estimator.h"
#include "wire/media_packet.h"

namespace zephyr {

using MediaEvent = std::variant<FramePtr, Gap, ReceivedWatermark>;

inline StreamId get_event_stream(const MediaEvent& event) {
  if (const auto* const frame = std::get_if<FramePtr>(&event)) {
    return (*frame)->stream;
  }
  const auto* const gap = std::get_if<Gap>(&event);
  return gap != nullptr ? gap->stream : std::get<ReceivedWatermark>(event).stream;
}

inline const Epoch& get_event_epoch(const MediaEvent& event) {
  if (const auto* const frame = std::get_if<FramePtr>(&event)) {
    return (*frame)->epoch;
  }
  const auto* const gap = std::get_if<Gap>(&event);
  return gap != nullptr ? gap->epoch : std::get<ReceivedWatermark>(event).watermark.epoch;
}

inline Gap make_frame_gap(const Frame& frame, GapReason reason) {
  return {frame.stream, frame.epoch, frame.sequence, frame.sequence, reason};
}

struct FrameRange {
  FrameSequence first;
  uint64_t count = 0;

  bool operator==(const FrameRange&) const = default;
};

/// Reassembles one stream and emits its frames and gaps in `(epoch, sequence)` order, each
/// sequence number once. A missing frame delays the later ones while it can still arrive.
/// The watermark of a session that is not `sending` is emitted if it directly follows those.
class FrameOrderer {
 public:
  /// A frame that waits for an earlier one is released by this age, which leaves the edge time to
  /// write it before `relay_frame_deadline`.
  static constexpr Duration max_hold_age = relay_frame_deadline - 15ms;
  /// With more frames waiting, the oldest missing frame becomes a gap.
  static constexpr size_t max_slot_count = 1024;

  /// Appends events to `output`, which must outlive the orderer.
  FrameOrderer(StreamId stream, std::vector<MediaEvent>& output);

  /// Returns false for a duplicate, or if the frame's position has already been emitted.
  bool add_fragment(FrameFragment fragment, TimePoint ingest_time, TimePoint now);
  void add_frame(FramePtr frame, TimePoint now);
  /// The ingest node issued `watermark` at `time`.
  void add_watermark(const Watermark& watermark, TimePoint time, TimePoint now);

  /// The first keyframe then waits for earlier frames too, since viewers may already decode them.
  void end_join() { is_joining_ = false; }

  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

  /// Returns the missing and incomplete frames that were ingested by `ingest_limit` and that no
  /// earlier call returned.
  std::vector<FrameRange> take_missing_ranges(TimePoint ingest_limit);

  /// The lowest `ingest_limit` for which `take_missing_ranges` has a result, or `never`.
  [[nodiscard]] TimePoint find_oldest_missing_time() const;

  [[nodiscard]] const Epoch& get_epoch() const { return epoch_; }

 private:
  /// An incomplete frame, a complete frame or the frames that a watermark skips.
  struct Slot {
    TimePoint ingest_time;
    uint64_t count = 1;
    std::variant<FragmentBuffer, FramePtr, GapReason> content;
  };

  /// Moves to a newer epoch if necessary. Returns false if `sequence` can no longer be emitted.
  bool admit_position(const Epoch& epoch, FrameSequence sequence, TimePoint now);
  /// When the frames from `next_sequence_` to before the first slot become a gap.
  [[nodiscard]] TimePoint compute_hole_expiry() const;
  void store_frame(FramePtr frame, TimePoint now);
  /// Emits slots in order, and waits for no missing frame before `wait_from`.
  void emit_slots(FrameSequence wait_from, TimePoint now);
  void emit_frame(FramePtr frame, TimePoint now);
  void emit_gap(FrameSequence end, GapReason reason);
  /// Emits or discards `pending_watermark_` once no earlier frame is missing.
  void release_watermark(TimePoint now);

  /// Calls `visitor(range, ingest_time)`, until it returns false, for what is missing from
  /// `reported_end_` on. A frame without any fragment has the ingest time of the next slot.
  template <typename Visitor>
  void visit_missing_ranges(Visitor visitor) const;

  StreamId stream_;
  std::vector<MediaEvent>& output_;
  Epoch epoch_;
  /// Empty until the first packet.
  std::optional<FrameSequence> next_sequence_;
  FrameSequence reported_end_;
  /// Until the first event, an earlier frame may still become the starting point.
  bool is_start_open_ = true;
  /// Until the first keyframe, frames sent before the node joined look like missing ones.
  bool is_joining_ = true;
  FrameIntervalEstimator frame_interval_;
  std::map<FrameSequence, Slot> slots_;
  std::unique_ptr<ReceivedWatermark> pending_watermark_;
};

}  // namespace zephyr
