#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>
#include <optional>

#include "base/prefetch_mode.h"
#include "edge/catch_up.h"
#include "edge/flow_monitor.h"
#include "edge/output_batch.h"
#include "edge/stream_frame.h"
#include "edge/view_meter.h"

namespace zephyr {

class LiveStream;
class RenditionSwitcher;
class WriteTarget;

/// Serializes what one viewer receives. Called immediately before the socket write, in delivery
/// order. The functions must not create or destroy subscriptions, or call `Connection::send_bytes`.
class ViewerEncoder {
 public:
  virtual ~ViewerEncoder() = default;

  /// `frame` is within its deadline.
  virtual void write_frame(const StreamFrame& frame, OutputBatch& output) = 0;
  /// Only if `SubscriptionOptions` asks for them. `frame` may be past its deadline.
  virtual void write_decode_only_frame(const StreamFrame& /*frame*/, OutputBatch& /*output*/) {}
  virtual void write_gap(const Gap& gap, OutputBatch& output) = 0;
  virtual void write_unknown_gap(const UnknownGap& /*gap*/, OutputBatch& /*output*/) {}
  /// Writes about `byte_count` bytes that the viewer ignores, so that the transport can measure a
  /// rate above that of the media. Called only while the viewer gets less than the best video.
  virtual void write_padding(size_t /*byte_count*/, OutputBatch& /*output*/) {}
  /// `state` is `idle` or `overdue`, and holds until the next call or frame.
  virtual void write_flow_state(FlowState /*state*/, OutputBatch& /*output*/) {}
  virtual void write_stream_state(const Epoch& /*epoch*/, StreamState /*state*/,
                                  OutputBatch& /*output*/) {}
};

struct SubscriptionOptions {
  /// The last frame that the viewer received, or was told is lost, at another edge. Delivery
  /// continues after it without waiting for a keyframe; missed frames are a `failover` gap.
  std::optional<FramePosition> resume_after;
  /// The viewer has had no keyframe of the session of `resume_after`, so its video waits for one.
  bool lacks_first_keyframe = false;
  /// With `resume_after`: the rendition that the viewer was decoding, in which delivery continues.
  RenditionIndex resume_rendition = 0;
  /// Exempts the viewer from write coalescing, as for a co-host feed.
  bool prefers_low_delay = false;
  /// See `CatchUp::write_fast_start`.
  bool uses_fast_start = false;
  /// If the viewer loses a later session's first keyframe, that session's first video frame is
  /// preceded by the video since the keyframe, as decode-only frames.
  bool accepts_decode_only_frames = false;
  /// After any gap, the frames that the decoder lacks follow as decode-only frames; see `CatchUp`.
  /// Implies `accepts_decode_only_frames`.
  bool uses_catch_up = false;
  /// With `resume_after` and `uses_catch_up`: the first frame that the decoder lacks, unless that
  /// needs a keyframe.
  std::optional<FrameSequence> resume_decoder_sequence;
  /// The viewer follows a change of the rendition, and decodes on after a disposable gap.
  bool is_adaptive = true;
  /// Until `try_end_prefetch`. Implies `uses_fast_start`; ignored with `resume_after`.
  PrefetchMode prefetch = PrefetchMode::none;
  /// The live list does not count it as a viewer.
  bool is_preview = false;
};

/// One viewer of one stream: a cursor into the stream's recent frames, which all viewers share.
/// Delivery starts at a keyframe, and so does each later publisher session's video. From its first
/// frame on, the viewer gets every sequence number as a frame or in a gap. Video that the downlink
/// cannot deliver in time is withheld until a keyframe that it can, or until a `CatchUp`; audio
/// continues. Destruction unsubscribes.
class Subscription : public boost::intrusive::list_base_hook<
                         boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  /// Adapters call `Worker::open_subscription`. `target` and `encoder` outlive the subscription.
  Subscription(LiveStream& stream, WriteTarget& target, ViewerEncoder& encoder,
               const SubscriptionOptions& options, TimePoint now);
  virtual ~Subscription();
  Subscription(const Subscription&) = delete;
  Subscription& operator=(const Subscription&) = delete;

  /// Asks the publisher for a keyframe; coalesced and rate-limited. Ignored while video is
  /// withheld.
  void request_keyframe(TimePoint now);

  /// The transport has replaced a written frame, which later ones reference, by a gap.
  void record_dropped_frame(const FramePosition& position);

  /// The viewer starts to watch. Returns false if it was not prefetching.
  bool try_end_prefetch(TimePoint now);

  /// Call it before the first write.
  void set_meter(std::unique_ptr<ViewMeter> meter);

  /// The stream of the current rendition.
  [[nodiscard]] LiveStream& get_stream() const { return *stream_; }

  /// Called by the stream when an entry arrives for an idle subscription.
  void schedule_write(TimePoint ingest_time, TimePoint now);
  /// The same, for an entry of another rendition; does nothing if a write is already scheduled.
  void wake_if_idle(TimePoint ingest_time, TimePoint now);

  /// Starts loading what `write_pending` reads for each of `subscriptions`.
  static void prefetch_writes(std::span<const Subscription* const> subscriptions);

  /// Encodes pending entries until `output` holds `max_byte_count` bytes, and charges them to
  /// `budget`. Returns true if the subscription now waits for its stream.
  bool write_pending(OutputBatch& output, size_t max_byte_count, DownlinkBudget& budget);

 private:
  /// The frame before which others are skipped.
  enum class AwaitedFrame : uint8_t {
    none,
    /// For a viewer that has had no frame. Reference frames can replace it.
    first_keyframe,
    /// At a new session: a keyframe, or an audio frame with the configuration.
    session_start,
    /// Audio is delivered meanwhile.
    video_keyframe,
  };

  /// Returns false if `entry` is skipped. Otherwise updates `awaited_frame_`.
  bool try_resume_track(const StreamFrame& entry);
  void begin_fast_start(TimePoint now);
  /// Moves the cursor along with the fast start. While that is unavailable, the join is an ordinary
  /// one.
  CatchUp::Status advance_fast_start(const CatchUp::Output& output);
  /// Creates `switcher_` once it is needed, and lets it choose the candidate rendition.
  void update_switcher(DownlinkBudget& budget);
  /// If `frame` can be the viewer's first, sets `next_` and returns true.
  bool try_start_at_frame(const Frame& frame, bool is_expired, OutputBatch& output,
                          const DownlinkBudget& budget);
  /// Before the first picture, a lower rendition needs no keyframe, only its group of pictures.
  void try_start_in_lower_rendition(const DownlinkBudget& budget);
  void wait_for_stream();
  /// Moves the cursor to a recent keyframe, or else requests one.
  void start_at_keyframe(TimePoint now);
  /// Updates this subscription's part of the target's load, and gives the rest to `budget`.
  void update_load(DownlinkBudget& budget);
  /// Writes the frames that the decoder lacks before `frame`, if that is a picture with references.
  CatchUp::Status write_reference_frames(const Frame& frame, const CatchUp::Output& output);
  /// The same for a viewer without `uses_catch_up`, which takes them only in place of a session's
  /// first keyframe.
  CatchUp::Status repair_first_keyframe(const Frame& frame, const CatchUp::Output& output);
  /// True if the video will resume without a keyframe.
  [[nodiscard]] bool can_catch_up(const DownlinkBudget& budget) const;
  /// Returns false if the output is full of the decode-only frames that precede `entry`.
  bool write_frame(const StreamFrame& entry, const CatchUp::Output& destination);
  /// True if `frame` precedes the first keyframe of a new rendition in presentation order. In an
  /// open group of pictures, it refers to pictures that the viewer got from another rendition.
  [[nodiscard]] bool is_leading_picture(const MediaFrame& frame) const;
  void deliver_frame(const StreamFrame& entry, OutputBatch& output, DownlinkBudget& budget);
  [[nodiscard]] bool is_admitted(const Frame& frame, const DownlinkBudget& budget) const;
  /// Reports `frame`, which the downlink cannot deliver in time, as a gap.
  void withhold_frame(const Frame& frame, OutputBatch& output, const DownlinkBudget& budget);
  /// Withholds video until the next keyframe that is admitted.
  void withhold_video();
  /// Probes the bandwidth of a viewer with limited video, and requests the keyframe that it needs.
  void recover_video(OutputBatch& output, DownlinkBudget& budget);
  /// Moves to the candidate rendition if that has a keyframe in place of the entry at the cursor.
  /// Returns false if that entry must wait for the candidate.
  bool try_switch_rendition(const DownlinkBudget& budget);
  /// Moves to the main stream if the current rendition has ceased.
  void fall_back_to_main_stream(TimePoint now);
  void enter_candidate(uint64_t index, TimePoint now);
  void skip_expired(const FramePosition& last, bool is_congested, OutputBatch& output);
  void skip_gap(const Gap& gap, OutputBatch& output, TimePoint now);
  /// True if the viewer has not started, and may start after a frame of `ingest_time` without a
  /// gap.
  [[nodiscard]] bool is_within_join(TimePoint ingest_time) const;
  /// If `position` is the first to arrive and `ingest_time` makes the join late, starts there.
  void detect_late_join(const FramePosition& position, TimePoint ingest_time, OutputBatch& output);
  /// Sets `next_`, and reports the earlier frames since the join, whose number is unknown.
  void start_after_loss(const FramePosition& position, GapReason reason, OutputBatch& output);
  /// After the last entry: skips the frames that the stream's `FlowMonitor` knows to be lost.
  void skip_missing_frames(OutputBatch& output, TimePoint now);
  /// True if the viewer lacks frames or gaps of the stream's closed session.
  [[nodiscard]] bool awaits_closed_session() const;
  /// True if the viewer was told `ended` for `epoch`, so that nothing of that session may follow.
  [[nodiscard]] bool has_reported_end(const Epoch& epoch) const { return ended_epoch_ >= epoch; }
  /// True if the viewer has not started, and `state` ends a session that may have had frames since
  /// the join, although their number is unknown.
  [[nodiscard]] bool may_have_lost_session(const StreamStateChanged& state, bool was_overdue,
                                           TimePoint now) const;
  /// Reports the rest of the viewer's session. That is an `UnknownGap` if its end is unknown, if it
  /// was interrupted, or if `next_epoch` resumes its broadcast.
  void finish_session(const Epoch& next_epoch, OutputBatch& output);
  /// Precedes each frame, gap or end of `epoch`. Writes an `UnknownGap` if a generation before
  /// `epoch` has had none of those, since the edge may have missed a whole broadcast.
  void report_missed_broadcasts(const Epoch& epoch, OutputBatch& output) {
    if (covered_generation_ < epoch.generation) {
      cover_generation(epoch, output);
    }
  }
  void cover_generation(const Epoch& epoch, OutputBatch& output);
  /// Before the viewer's first position: excludes the broadcasts that do not concern it.
  void update_join_generation(FlowState flow_state, TimePoint now);
  void start_watching();
  /// After the last entry: writes the changes of the flow state and the stream state.
  void write_states(OutputBatch& output, TimePoint now);
  /// Writes the stream's latest stop once, if the viewer knows of a broadcast before it.
  void write_stop_notice(OutputBatch& output);
  /// Returns false if the viewer is already past `position`. Otherwise enters its session.
  bool try_enter_session(const FramePosition& position, OutputBatch& output);
  /// Marks the frames from `next_` up to `end`, exclusive, as lost.
  void skip_until(FrameSequence end, GapReason reason, OutputBatch& output,
                  bool is_disposable = false);
  void write_pending_gap(OutputBatch& output);
  void write_unknown_gap(const Epoch& epoch, GapReason reason, OutputBatch& output);
  void write_stream_state(const Epoch& epoch, StreamState state, OutputBatch& output);

  LiveStream* stream_;
  WriteTarget& target_;
  ViewerEncoder& encoder_;
  uint64_t cursor_ = 0;
  uint64_t state_version_ = 0;
  /// The lowest generation that the viewer knows of, apart from that of `next_`.
  uint64_t first_generation_ = UINT64_MAX;
  uint64_t reported_stop_generation_ = 0;
  /// The viewer is owed no report of a missed broadcast up to this generation. Empty until the
  /// edge knows a generation, or is overdue.
  std::optional<uint64_t> covered_generation_;
  /// The first frame that is neither delivered nor in a gap; empty before the first keyframe or
  /// loss.
  std::optional<FramePosition> next_;
  TimePoint join_time_;
  TimePoint last_delivery_time_ = TimePoint::min();
  /// Video that was ingested earlier is skipped.
  TimePoint video_start_time_ = TimePoint::min();
  /// Of the first keyframe after a rendition switch: the maximum until that is delivered, and empty
  /// from the next delivered picture on.
  std::optional<Duration> switch_presentation_time_;
  std::optional<Gap> pending_gap_;
  /// The reason for frames that are absent from the stream's entries or skipped to a keyframe.
  GapReason skip_reason_ = GapReason::expired;
  bool has_stream_arrived_ = false;
  /// `finish_session` has reported an `UnknownGap`, and no frame has followed.
  bool has_unknown_end_ = false;
  FlowState flow_state_ = FlowState::flowing;
  AwaitedFrame awaited_frame_ = AwaitedFrame::first_keyframe;
  /// Gaps cover all earlier video of the current session, which reference frames may then repeat.
  bool is_all_video_lost_ = true;
  /// The current write has skipped frames, and no keyframe has followed them.
  bool is_decoding_interrupted_ = false;
  bool prefers_low_delay_;
  bool accepts_decode_only_frames_;
  bool uses_catch_up_;
  /// Until the viewer has started.
  bool is_fast_start_pending_ = false;
  /// The backbone has shed frames since the last keyframe, so it has no room for a fetch.
  bool is_shed_ = false;
  bool is_adaptive_;
  PrefetchMode prefetch_ = PrefetchMode::none;
  /// Neither a prefetch nor a preview.
  bool is_watching_ = false;
  /// The subscription is in its stream's list of idle ones.
  bool is_idle_ = false;
  bool has_picture_ = false;
  /// Video waits for a keyframe or a catch-up because of the downlink.
  bool is_video_withheld_ = false;
  /// A frame that carried the codec configuration may have been withheld.
  bool lacks_configuration_ = false;
  /// The viewer has got the configuration of the current session from another edge.
  bool is_resumed_session_ = false;
  /// Null until the stream has had several renditions.
  std::unique_ptr<RenditionSwitcher> switcher_;
  CatchUp catch_up_;
  /// Null unless views are recorded.
  std::unique_ptr<ViewMeter> meter_;
  /// Of the latest `ended` state that the viewer got.
  std::optional<Epoch> ended_epoch_;
  /// Included in `WriteTarget::load`.
  DownlinkLoad load_;
};

using SubscriptionList =
    boost::intrusive::list<Subscription, boost::intrusive::constant_time_size<false>>;

}  // namespace zephyr
