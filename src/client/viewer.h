#pragma once

#include "base/prefetch_mode.h"
#include "base/stream_name.h"
#include "client/edge_selector.h"
#include "client/frame_sequencer.h"

namespace zephyr {

struct ViewerConfig {
  /// A play token; needed only if the deployment requires viewer tokens.
  std::string token;
  /// An older frame becomes a gap. The difference from `frame_deadline` covers the error of the
  /// clock translation between relays.
  Duration max_frame_age = frame_deadline - 10ms;
  /// A co-host feed: the edge does not coalesce its writes.
  bool prefers_low_delay = false;
  /// The first picture does not wait for a keyframe. Off by default because the application must
  /// implement `handle_decode_only_frame`; turn it on if it does. See journal/group-of-pictures.md.
  bool uses_fast_start = false;
  /// After a gap the picture resumes without a keyframe: the missed frames follow in
  /// `handle_decode_only_frame`. Off by default because the decoder must then keep its state at a
  /// gap, and get no undecodable frame; turn it on if so. See journal/catch-up.md.
  bool uses_catch_up = false;
  /// On a slow downlink the edge may switch to a lower rendition, whose keyframe brings another
  /// codec configuration, and may omit disposable frames. Turn it off to record the top rendition.
  bool is_adaptive = true;
};

/// A subscription that survives edge failures and publisher sessions. It waits for a stream that
/// has not started. Destruction unsubscribes.
class Viewer {
 public:
  Viewer(Client& client, StreamName name, EdgeList edges, ViewerListener& listener,
         ViewerConfig config = {});
  ~Viewer();

  /// Optional, before `start_watching`: prepares a fast start, as when a swipe begins. Until that
  /// call the listener gets no gap, and frames only in `handle_decode_only_frame`.
  void start_prefetch(PrefetchMode mode, TimePoint now);
  /// Does nothing after its first call.
  void start_watching(TimePoint now);

 private:
  struct Source;

  void subscribe_at_edge(const std::string& address, TimePoint now);
  void handle_control(Source& source, const proto::native::EdgeMessage& message, TimePoint now);
  void handle_gap(const Gap& gap, TimePoint now);
  void handle_frame(Source& source, ReceivedFrame received, TimePoint now);
  void handle_decode_only_frame(const Source& source, const Frame& frame, TimePoint now);
  void handle_catch_up_frame(const Source& source, const Frame& frame, TimePoint now);
  void handle_source_failure(Source& source, const Error& error, TimePoint now,
                             bool is_refusal = false);
  /// Subscribes at the next edge too, while the current one is silent.
  void start_standby(TimePoint now);
  /// Closes that subscription, since the silent edge delivers again.
  void cancel_standby(TimePoint now);
  void start_handover(const Error& error, TimePoint now);
  void handle_edge_unavailable(const std::string& alternate_address, TimePoint now);
  /// Delivers the held frames that continue the sequence, and completes the handover if it can.
  void advance_handover(TimePoint now);
  /// Closes the draining source and delivers the held frames and gap.
  void complete_handover(TimePoint now);
  void request_keyframe(TimePoint now);
  void start_join(TimePoint now);
  /// An edge times a join from its reading of the subscription, so it misses its own pause.
  void check_join(TimePoint now);
  void end_prefetch(TimePoint now);

  Client& client_;
  StreamName name_;
  ViewerListener& listener_;
  ViewerConfig config_;
  /// Admits a later subscription after the token has expired.
  std::string grant_;
  EdgeSelector selector_;
  FlowReporter flow_;
  FrameSequencer sequencer_;
  /// The newest subscription; null while waiting to retry.
  std::unique_ptr<Source> source_;
  /// Make before break: a draining or silent edge may deliver until `source_` continues its
  /// sequence.
  std::unique_ptr<Source> draining_source_;
  /// The frames of `source_` that are ahead of the draining source.
  std::vector<ReceivedFrame> held_frames_;
  /// The gap of `source_` after those frames, which no later frame may reveal.
  std::optional<Gap> held_gap_;
  ClientTimer handover_timer_;
  /// Runs until the first frame or gap, or until the edge has had the time for a flow state.
  ClientTimer join_timer_;
  TimePoint join_time_;
  TimePoint next_keyframe_request_time_ = TimePoint::min();
  bool is_started_ = false;
  PrefetchMode prefetch_ = PrefetchMode::none;
};

}  // namespace zephyr
