#pragma once

#include <optional>

#include "base/ewma.h"
#include "protocols/counter_unwrapping.h"
#include "protocols/webrtc/rtcp_packet.h"
#include "protocols/webrtc/rtp_packet.h"

namespace zephyr {

/// The timeline and the reception statistics of one of a publisher's tracks. Sans-I/O.
class RtpSource {
 public:
  /// The source's first packet has `header`, and gets the stream time `start_time`.
  RtpSource(Track track, const RtpHeader& header, Duration start_time);

  void record_packet(const RtpHeader& header, TimePoint arrival_time);
  void record_sender_report(const SenderReport& report, TimePoint arrival_time);
  ReceptionReport create_report(TimePoint now);

  /// Maps an RTP timestamp to the stream's timeline.
  Duration convert_timestamp(uint32_t timestamp);
  /// Moves the timeline by `max_step` at most, so that samples which the publisher's reports date
  /// alike get the same stream time here and in `reference`. A large error that the arrival times
  /// confirm is a pause of one source's clock, which that source skips at once.
  void align_timeline(RtpSource& reference, Duration max_step);

  /// Adds `duration`, for which the source's clock has stopped, to the later stream times.
  void skip_pause(Duration duration);

  /// The stream time minus the publisher's wall time; empty without a sender report.
  std::optional<Duration> find_wall_clock_offset();

  [[nodiscard]] uint32_t get_ssrc() const { return ssrc_; }
  [[nodiscard]] TimePoint get_last_arrival_time() const { return last_arrival_time_; }

 private:
  /// The stream time minus the arrival time of the last packet.
  Duration get_arrival_offset();

  Track track_;
  uint32_t ssrc_;
  TimestampUnwrapper<32> timestamps_;
  Duration time_offset_;
  std::optional<SenderReport> sender_report_;
  TimePoint sender_report_arrival_time_;

  uint32_t last_timestamp_ = 0;
  TimePoint last_arrival_time_;

  int64_t first_sequence_;
  int64_t highest_sequence_;
  int64_t received_count_ = 0;
  int64_t reported_expected_count_ = 0;
  int64_t reported_received_count_ = 0;
  std::optional<uint32_t> transit_ticks_;
  Ewma jitter_ticks_;
};

}  // namespace zephyr
