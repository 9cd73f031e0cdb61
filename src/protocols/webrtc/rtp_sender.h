#pragma once

#include <deque>
#include <functional>

#include "edge/subscription.h"
#include "protocols/webrtc/playback_checker.h"
#include "protocols/webrtc/rtp_packet.h"
#include "protocols/webrtc/sdp.h"

namespace zephyr {

/// Turns a WHEP viewer's frames into RTP, and answers its NACKs. Sans-I/O. It writes nothing to the
/// `OutputBatch`, since each packet is encrypted in the socket's own buffer.
class RtpSender final : public ViewerEncoder {
 public:
  using PacketSender = std::function<void(const RtpHeader&, const RtpPayload&)>;

  /// Well under half of the sequence number space, so that a packet's SRTP index is unambiguous.
  static constexpr int64_t max_history_packet_count = 1 << 14;

  RtpSender(const RtpFormats& formats, PacketSender send_packet);

  /// Call it before the first frame.
  void set_video_payload_type(uint8_t type) { get_track(Track::video).payload_type = type; }

  /// Sets the time of the following `write_frame` calls.
  void set_write_time(TimePoint now) { write_time_ = now; }

  void write_frame(const StreamFrame& frame, OutputBatch& output) override;
  /// Skips one video sequence number, so that the viewer counts a loss, and video up to the next
  /// keyframe, so that it shows no damaged picture.
  void write_gap(const Gap& gap, OutputBatch& output) override;

  /// Sends a video packet again if its frame is within the deadline. Each packet sent once earns
  /// one retransmission, which bounds what a viewer's NACKs cost. Returns false if it is not sent.
  bool retransmit_packet(uint16_t sequence, TimePoint now);

  /// Returns a compound RTCP packet that ties `track` to the timeline of both tracks, or nothing
  /// before the track's first packet.
  std::optional<Bytes> create_sender_report(Track track, TimePoint now, WallTime wall_time);

  /// Releases the frames that are past their deadline.
  void evict_expired_frames(TimePoint now);

  [[nodiscard]] const PlaybackChecker& get_checker() const { return checker_; }

 private:
  struct TrackState {
    std::optional<uint8_t> payload_type;
    uint8_t playout_delay_id = 0;
    int64_t next_sequence = 0;
    uint32_t packet_count = 0;
    uint32_t byte_count = 0;
  };

  struct SentFrame {
    /// These own the payloads' bytes.
    FramePtr frame;
    std::shared_ptr<const CodecConfiguration> configuration;
    std::vector<RtpPayload> payloads;
    int64_t first_sequence = 0;
    uint32_t timestamp = 0;
    /// A retransmission reuses the SRTP nonce, so its header must not change.
    PlayoutDelay playout_delay;
  };

  void interrupt_video();
  void send_video_frame(const StreamFrame& frame, uint32_t timestamp);
  void send_video_packet(const SentFrame& frame, size_t index);
  void send_packet(Track track, RtpHeader header, const RtpPayload& payload);
  TrackState& get_track(Track track) { return tracks_[std::to_underlying(track)]; }

  PacketSender send_packet_;
  std::array<TrackState, 2> tracks_;
  PlaybackChecker checker_;
  TimePoint write_time_;
  PlayoutDelayEstimator playout_delay_;
  std::deque<SentFrame> history_;
  int64_t retransmission_budget_ = 0;
  bool needs_keyframe_ = true;
  /// The last frame's stream time minus its ingest time.
  Duration stream_time_offset_{};
  /// The NTP time of stream time 0; fixed, so that all reports lie on one line.
  std::optional<Duration> ntp_offset_;
};

}  // namespace zephyr
