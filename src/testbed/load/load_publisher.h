#pragma once

#include "client/publisher.h"
#include "testbed/load/load_thread.h"
#include "testbed/load/synthetic_payload.h"

namespace zephyr {

/// A camera and an encoder of synthetic frames in front of a `Publisher`.
class LoadPublisher final : public LoadClient, private PublisherListener {
 public:
  /// Schedules the start and the switches. `plan` must outlive the object.
  LoadPublisher(LoadThread& thread, Client& client, const PublisherPlan& plan);

  void export_history(History& history) override;

 private:
  void start_broadcast(TimePoint now);
  void switch_edge(const PublisherSwitch& request, TimePoint now);
  void schedule_frame();
  void send_video_frame(TimePoint now);
  void schedule_audio_frame();
  void send_audio_frame(TimePoint now);
  /// Adds a payload of `payload_bytes` to `frame`, and hands it to the client library.
  void send_frame(MediaFrame frame, FrameKind kind, size_t payload_bytes, bool is_last_frame,
                  TimePoint now);
  FrameKind choose_frame_kind(TimePoint now);
  size_t draw_payload_bytes(FrameKind kind);
  [[nodiscard]] Duration get_decode_time(uint64_t frame_index) const;
  SessionHistory& get_session(Attempt attempt) { return sessions_.at(attempt - 1); }

  void handle_accept(const Epoch& epoch, bool is_recording, TimePoint now) override;
  void handle_keyframe_request() override { is_keyframe_requested_ = true; }
  void handle_target_bitrate(uint64_t bitrate_bps) override;
  void handle_finish(const Result<void>& result) override;
  void handle_segment_acknowledged(Attempt attempt, const SegmentId& id, TimePoint now) override;
  void handle_attempt_start(Attempt attempt, const std::string& address, TimePoint now) override;
  void handle_attempt_end(Attempt attempt, const Error& cause) override;
  void handle_frame_sent(Attempt attempt) override;
  void handle_segment_sent(Attempt attempt, const SegmentId& id, const SegmentBuilder& frames,
                           TimePoint send_time) override;

  LoadThread& thread_;
  const LoadContext& context_;
  Client& client_;
  const PublisherPlan& plan_;
  const PublisherGroup& group_;
  SplitMix64 random_;
  double video_kbps_;
  uint64_t frames_per_keyframe_;
  std::optional<Publisher> publisher_;

  /// Indexed by the attempt minus 1.
  std::vector<SessionHistory> sessions_;
  /// The next frame of each accepted session that has not ended.
  std::vector<SessionPosition> positions_;
  SessionCause next_cause_ = SessionCause::start;

  /// The run time of frame 0: the first acceptance.
  std::optional<Duration> first_frame_time_;
  uint64_t frame_index_ = 0;
  int64_t audio_frame_index_ = 0;
  std::shared_ptr<const CodecConfiguration> configuration_;
  SentFrame current_frame_;
  /// Set in a scenario with profiles.
  std::optional<CaptureHistory> capture_;
  TimePoint next_requested_keyframe_time_ = TimePoint::min();
  bool is_keyframe_requested_ = false;
  bool has_new_session_ = false;
  bool is_generating_ = false;
};

}  // namespace zephyr
