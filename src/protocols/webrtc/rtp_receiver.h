#pragma once

#include <functional>

#include "protocols/frame_builder.h"
#include "protocols/webrtc/h264_payload.h"
#include "protocols/webrtc/rtp_reorder_buffer.h"
#include "protocols/webrtc/rtp_source.h"
#include "protocols/webrtc/sdp.h"
#include "protocols/webrtc/transport_feedback.h"

namespace zephyr {

/// Turns a WHIP publisher's RTP into frames, and produces its RTCP feedback. Sans-I/O.
class RtpReceiver {
 public:
  /// The interval at which the owner calls `handle_timer`.
  static constexpr Duration feedback_interval = 50ms;
  /// How long a lost packet is awaited. Only video is retransmitted.
  static constexpr Duration max_video_wait = 300ms;
  static constexpr Duration max_audio_wait = 40ms;
  /// Browsers send a keyframe only on request, but segments and replay need them periodically.
  static constexpr Duration keyframe_interval = 2s;
  static constexpr Duration min_keyframe_request_interval = 300ms;

  struct Callbacks {
    std::function<Result<void>(BuiltFrame frame, TimePoint ingest_time)> publish_frame;
    std::function<void(Bytes packet)> send_rtcp;
  };

  RtpReceiver(RtpFormats formats, Callbacks callbacks);

  /// An error ends the session.
  Result<void> handle_rtp(ByteSpan bytes, TimePoint arrival_time);
  Result<void> handle_timer(TimePoint now);
  void handle_sender_report(const SenderReport& report, TimePoint arrival_time);

  /// Asks the publisher until a keyframe arrives.
  void request_keyframe(TimePoint now);

  /// The lost, incomplete and waiting video frames after the last published frame; a lower bound.
  [[nodiscard]] uint64_t count_unpublished_frames() const;

  /// Returns the number of packets and frames skipped since the last call.
  size_t take_skipped_count() { return std::exchange(skipped_count_, 0); }

 private:
  struct TrackState {
    RtpReorderBuffer buffer;
    std::optional<RtpSource> source;
    /// Of the last frame.
    std::optional<uint32_t> timestamp;
  };

  /// Returns false if the packet belongs to another track or source.
  bool insert_packet(Track track, RtpPacket packet, TimePoint arrival_time);
  Result<void> release_packets(TimePoint now);
  Result<void> append_video_packet(const OrderedPacket& packet);
  Result<void> complete_video_frame();
  Result<void> publish_frame(Codec codec, MediaFrame frame, uint32_t timestamp);
  /// Sends the NACK and the keyframe request that are due.
  void send_requests(TimePoint now);
  void send_arrival_times();
  void send_reception_reports(TimePoint now);
  TrackState& get_track(Track track) { return tracks_[std::to_underlying(track)]; }

  RtpFormats formats_;
  Callbacks callbacks_;
  std::array<TrackState, 2> tracks_{TrackState{RtpReorderBuffer(max_video_wait)},
                                    TrackState{RtpReorderBuffer(max_audio_wait)}};
  TransportFeedback arrivals_;
  /// The source of the last packet in `arrivals_`.
  uint32_t last_ssrc_ = 0;
  H264Depacketizer depacketizer_;
  /// Of the video frame in progress.
  std::optional<uint32_t> pending_timestamp_;
  bool is_pending_frame_damaged_ = false;
  bool is_loss_unassigned_ = false;
  FrameBuilder builder_;

  std::optional<TimePoint> start_time_;
  /// The latest arrival among the released packets.
  TimePoint ingest_time_ = TimePoint::min();
  TimePoint keyframe_due_time_ = never;
  TimePoint next_keyframe_request_time_ = TimePoint::min();
  TimePoint next_report_time_ = TimePoint::min();
  size_t skipped_count_ = 0;
};

}  // namespace zephyr
