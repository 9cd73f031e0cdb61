#pragma once

#include "edge/subscription.h"
#include "media/display_orientation.h"
#include "protocols/webrtc/playback_checker.h"
#include "protocols/webrtc/rtp_transmitter.h"

namespace zephyr {

/// Turns a WHEP viewer's frames into RTP packets for its `RtpTransmitter`. Sans-I/O. It writes
/// nothing to the `OutputBatch`, since each packet is encrypted in the socket's own buffer.
class RtpSender final : public ViewerEncoder {
 public:
  /// With `prefers_low_delay` the viewer is asked to present each frame as soon as it is decoded.
  explicit RtpSender(RtpTransmitter& transmitter, bool prefers_low_delay = false)
      : transmitter_(transmitter), prefers_low_delay_(prefers_low_delay) {}

  /// Sets the time of the following `write_frame` calls.
  void set_write_time(TimePoint now) { write_time_ = now; }

  void write_frame(const StreamFrame& frame, OutputBatch& output) override;
  void write_gap(const Gap& gap, OutputBatch& output) override;
  void write_unknown_gap(const UnknownGap& gap, OutputBatch& output) override;
  void write_padding(size_t byte_count, OutputBatch& output) override;

  /// Returns a compound RTCP packet that ties `track` to the timeline of both tracks, or nothing
  /// before the track's first packet.
  std::optional<Bytes> create_sender_report(Track track, TimePoint now, WallTime wall_time);

  [[nodiscard]] const PlaybackChecker& get_checker() const { return checker_; }

 private:
  void write_video_frame(RtpFrame frame);

  RtpTransmitter& transmitter_;
  bool prefers_low_delay_;
  PlaybackChecker checker_;
  TimePoint write_time_;
  PlayoutDelayEstimator playout_delay_;
  DisplayOrientationReader orientation_;
  /// Until a picture is rotated, the packets need no orientation extension.
  bool has_sent_rotation_ = false;
  /// The last frame's stream time minus its ingest time.
  Duration stream_time_offset_{};
  /// The NTP time of stream time 0; fixed, so that all reports lie on one line.
  std::optional<Duration> ntp_offset_;
};

}  // namespace zephyr
