#pragma once

#include <deque>
#include <functional>

#include "media/frame_builder.h"
#include "protocols/webrtc/h264_payload.h"
#include "protocols/webrtc/rtp_reorder_buffer.h"
#include "protocols/webrtc/rtp_source.h"
#include "protocols/webrtc/sdp.h"
#include "protocols/webrtc/simulcast_merger.h"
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
  /// A track continues with a new SSRC (RFC 3550, section 8.2) once its source has been silent for
  /// this long. That exceeds the waits above, so none of the former source's packets is left.
  static constexpr Duration source_timeout = 500ms;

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

  /// Publishes the frames that wait for lost packets, at the end of the session.
  Result<void> finish_stream() { return release_packets(never); }

  /// Returns the frames lost after the last published one, which the next one then does not count.
  uint64_t take_lost_frame_count() { return builder_.take_lost_frame_count(); }

  /// The lost, incomplete and waiting frames that no published frame has reported; a lower bound.
  [[nodiscard]] uint64_t count_unpublished_frames() const;

  /// Returns the number of packets and frames skipped since the last call.
  size_t take_skipped_count() { return std::exchange(skipped_count_, 0); }

 private:
  struct AudioPosition {
    TimePoint arrival_time;
    Duration decode_time;
    /// The decode time of the last video frame before the packet.
    std::optional<Duration> video_time;
    /// The decode time of the first packet after the last interruption since then.
    std::optional<Duration> interruption_end_time;
    /// The arrival of a later packet at which a pause was skipped, and the delay that remained.
    TimePoint resumption_time = never;
    Duration remaining_delay{};
    /// `RtpSource::find_wall_clock_offset` at the packet.
    std::optional<Duration> wall_clock_offset;
    /// `RtpHeader::send_time` of the packet.
    std::optional<Duration> send_time;
    /// How far the audio clock has fallen behind the send times, as first seen at `send_lag_time`.
    Duration send_lag{};
    TimePoint send_lag_time = never;
  };

  struct VideoPosition {
    TimePoint arrival_time;
    Duration decode_time;
  };

  struct TrackState {
    RtpReorderBuffer buffer;
    std::optional<RtpSource> source;

    [[nodiscard]] bool is_replaced_by(const RtpPacket& packet, TimePoint arrival_time) const {
      return source && packet.header.ssrc != source->get_ssrc() && !packet.payload.empty() &&
             arrival_time - source->get_last_arrival_time() >= source_timeout;
    }
  };

  struct QueuedFrame {
    BuiltFrame frame;
    /// From this time on, `frame` does not wait for a higher layer.
    TimePoint merge_deadline;
    TimePoint arrival_time;
  };

  /// The video of a publisher without simulcast, or one simulcast layer.
  struct VideoLayer : TrackState {
    VideoLayer() : TrackState{RtpReorderBuffer(max_video_wait)} {}

    /// Learned from the layer id, which only the first packets of a source carry.
    std::optional<uint32_t> ssrc;
    std::optional<uint32_t> retransmission_ssrc;
    H264Depacketizer depacketizer;
    /// Of the last frame.
    std::optional<uint32_t> timestamp;
    /// Of the frame in progress.
    std::optional<uint32_t> pending_timestamp;
    /// Of its newest packet; a frame keeps it while it waits for an earlier one.
    TimePoint pending_arrival_time;
    bool is_pending_frame_damaged = false;
    /// Packets before the first one of the frame in progress may be lost.
    bool is_pending_start_uncertain = false;
    bool is_next_start_uncertain = false;
    bool is_loss_unassigned = false;
    /// Empty until the publisher states a rotation other than 0.
    std::optional<uint8_t> quarter_turns;
    TimePoint keyframe_due_time = never;
    TimePoint last_packet_time = TimePoint::min();

    /// With simulcast only: yields the layer's decodable frames, of `pixel_count` pixels.
    FrameBuilder builder;
    std::shared_ptr<const CodecConfiguration> configuration;
    uint32_t pixel_count = 0;
    /// The output of `builder`, which `merger_` takes in the decode order of all layers.
    std::deque<QueuedFrame> queued_frames;
  };

  /// Returns false if the packet belongs to another track or source.
  bool insert_packet(Track track, RtpPacket packet, TimePoint arrival_time);
  /// Returns null if `packet` belongs to no known layer.
  VideoLayer* find_layer(const RtpPacket& packet, bool is_retransmission, TimePoint arrival_time);
  /// Forgets the source of `layer`, or that of the audio if `layer` is null.
  void remove_source(VideoLayer* layer);
  Result<void> release_packets(TimePoint now);
  /// Returns the decode time of an audio `packet`, after restoring a pause that precedes it.
  Duration convert_audio_timestamp(const OrderedPacket& packet);
  /// Returns the part of `delay`, since `origin`, for which the audio clock is known to have
  /// stopped before a packet with `time`. Returns no value if only a later packet can show that.
  std::optional<Duration> measure_audio_pause(AudioPosition& origin, TimePoint arrival_time,
                                              Duration time, Duration delay) const;
  /// The same by the send time of `packet`, while the video is off.
  std::optional<Duration> measure_sent_pause(AudioPosition& origin, const OrderedPacket& packet,
                                             Duration delay) const;
  /// The same by the audio's sender reports, which need no video.
  std::optional<Duration> measure_reported_pause(const AudioPosition& origin, Duration delay);
  Result<void> append_video_packet(VideoLayer& layer, const OrderedPacket& packet);
  Result<void> complete_video_frame(VideoLayer& layer);
  Result<void> publish_video_frame(VideoLayer& layer, MediaFrame frame, uint32_t timestamp);
  void enqueue_layer_frame(VideoLayer& layer, MediaFrame frame);
  /// Returns the layer with the earliest queued frame. Returns null if there is none, or if a
  /// retransmission may still complete an earlier frame of a higher layer.
  VideoLayer* find_next_layer(TimePoint now);
  /// Consumes the first of `layer.queued_frames`.
  Result<void> merge_layer_frame(VideoLayer& layer);
  Result<void> publish_frame(Codec codec, MediaFrame frame, TimePoint arrival_time);
  /// Sends the NACKs and the keyframe requests that are due.
  void send_requests(TimePoint now);
  void send_arrival_times();
  void send_reception_reports(TimePoint now);
  FrameBuilder& get_builder(VideoLayer& layer) { return merger_ ? layer.builder : builder_; }
  /// Calls `visit_source` for the sources that have sent a packet.
  void visit_sources(const std::function<void(RtpSource&)>& visit_source);

  RtpFormats formats_;
  Callbacks callbacks_;
  TrackState audio_{RtpReorderBuffer(max_audio_wait)};
  /// Never empty.
  std::vector<VideoLayer> layers_;
  /// Empty without simulcast.
  std::optional<SimulcastMerger> merger_;
  TransportFeedback arrivals_;
  /// The source of the last packet in `arrivals_`.
  uint32_t last_ssrc_ = 0;
  FrameBuilder builder_;

  /// Of the last packet, or of the one before an interval that may still prove to be a pause.
  std::optional<AudioPosition> last_audio_;
  TimePoint audio_arrival_time_;
  /// The video frames that may be in one burst with the newest, and the frame before them.
  std::deque<VideoPosition> recent_video_;
  /// Reported with the next keyframe, because viewers skip the video between a gap and a keyframe.
  uint64_t lost_audio_count_ = 0;

  std::optional<TimePoint> start_time_;
  /// The latest arrival among the released packets.
  TimePoint ingest_time_ = TimePoint::min();
  TimePoint next_keyframe_request_time_ = TimePoint::min();
  TimePoint next_report_time_ = TimePoint::min();
  size_t skipped_count_ = 0;
};

}  // namespace zephyr
