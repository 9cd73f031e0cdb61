#pragma once

#include "storage/segmenter.h"
#include "storage/spool/spool.h"

namespace zephyr::storage {

/// A `KeyframeSegmenter` that journals the admitted frames. It also takes held frames, which lack
/// the proof that their session was the accepted one. After `spool_delay` it ends the segment of
/// the admitted frames, and writes the segments of the held ones to the spool. The open one is
/// rewritten at that interval.
class SpoolingSegmenter final : public Segmenter {
 public:
  /// A shorter lapse writes nothing, and changes no boundary.
  static constexpr Duration spool_delay = 500ms;

  /// Gets each spooled segment that has proven frames; `frame_count` is set unless all are.
  using ProofSink =
      std::function<void(uint32_t index, std::optional<size_t> frame_count, TimePoint now)>;

  /// `first_file` describes the first segment. The references must outlive this object.
  SpoolingSegmenter(const StorageConfig& config, TimerQueue& timers, Spool& spool,
                    SpoolFile first_file, Sink sink, ProofSink proof_sink);
  ~SpoolingSegmenter() override { timers_.cancel_timer(spool_timer_); }
  SpoolingSegmenter(const SpoolingSegmenter&) = delete;
  SpoolingSegmenter& operator=(const SpoolingSegmenter&) = delete;

  /// Requires that no frame is held.
  void add_frame(const PublishFrame& frame, TimePoint now) override;
  void finish_session(TimePoint now) override;

  void hold_frame(const PublishFrame& frame, TimePoint arrival_time, TimePoint now);
  /// Takes over a held file of an earlier boot, whose frames arrived before `boot_time`.
  void restore_segment(const SpoolKey& key, TimePoint boot_time);
  /// The held frames that arrived before `end_time` are proven, and the others are recovered
  /// or, with `discards_rest`, removed.
  /// Unless `end_time` is `never`, call `finish_session` first.
  void resolve_held_frames(TimePoint end_time, TimePoint now, bool discards_rest = false);
  /// Removes the held frames from the spool. No frame may follow.
  void discard_held_frames(TimePoint now);

 private:
  struct HeldSegment {
    uint32_t index = 0;
    /// Of each frame.
    std::vector<TimePoint> arrival_times;
  };

  void handle_segment(uint32_t index, const SegmentBuilder& segment, TimePoint now);
  /// Passes `delayed_frames_` to `segmenter_`, after ending the segment of the admitted frames.
  void start_spooling(TimePoint now);
  void add_held_frame(const PublishFrame& frame, TimePoint arrival_time, TimePoint now);
  void journal_open_segment(TimePoint now);
  void save_open_segment(TimePoint now);
  void save_segment(const SpoolKey& key, const SegmentBuilder& segment, TimePoint now);
  [[nodiscard]] SpoolKey get_key(uint32_t index, bool is_context = false) const;

  TimerQueue& timers_;
  Spool& spool_;
  const SpoolFile first_file_;
  Sink sink_;
  ProofSink proof_sink_;
  KeyframeSegmenter segmenter_;
  /// The held frames of the first `spool_delay`, with their arrival times.
  std::vector<std::pair<PublishFrame, TimePoint>> delayed_frames_;
  /// The open segment of `segmenter_` has held frames only.
  bool is_spooling_ = false;
  std::vector<TimePoint> open_arrival_times_;
  std::vector<HeldSegment> held_segments_;
  std::optional<SpoolKey> context_key_;
  /// The default value unless a frame waits for the timer.
  TimerQueue::TimerId spool_timer_;
};

}  // namespace zephyr::storage
