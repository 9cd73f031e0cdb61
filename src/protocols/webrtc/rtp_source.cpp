#include "protocols/webrtc/rtp_source.h"

#include <utility>

namespace zephyr {
namespace {

/// The tracks of one publisher start within this of each other, so its reports are wrong beyond it.
constexpr Duration max_alignment_error = 2s;

}  // namespace

RtpSource::RtpSource(Track track, const RtpHeader& header, Duration start_time)
    : track_(track),
      ssrc_(header.ssrc),
      timestamps_(get_rtp_clock_rate(track)),
      time_offset_(start_time - timestamps_.unwrap_timestamp(header.timestamp)),
      first_sequence_(header.sequence),
      highest_sequence_(header.sequence) {}

void RtpSource::record_packet(const RtpHeader& header, TimePoint arrival_time) {
  ++received_count_;
  last_timestamp_ = header.timestamp;
  last_arrival_time_ = arrival_time;
  highest_sequence_ =
      std::max(highest_sequence_, unwrap_counter<16>(header.sequence, highest_sequence_));
  // RFC 3550, section 6.4.1.
  const uint32_t transit_ticks =
      to_rtp_timestamp(track_, arrival_time.time_since_epoch()) - header.timestamp;
  const int64_t change =
      unwrap_counter<32>(transit_ticks - transit_ticks_.value_or(transit_ticks), 0);
  transit_ticks_ = transit_ticks;
  jitter_ticks_.add_sample(static_cast<double>(std::abs(change)), 1.0 / 16);
}

void RtpSource::record_sender_report(const SenderReport& report, TimePoint arrival_time) {
  sender_report_ = report;
  sender_report_arrival_time_ = arrival_time;
}

ReceptionReport RtpSource::create_report(TimePoint now) {
  const int64_t expected_count = highest_sequence_ - first_sequence_ + 1;
  const int64_t recent_expected_count =
      expected_count - std::exchange(reported_expected_count_, expected_count);
  const int64_t recent_lost_count =
      recent_expected_count -
      (received_count_ - std::exchange(reported_received_count_, received_count_));
  return {
      .ssrc = ssrc_,
      .lost_fraction = static_cast<uint8_t>(std::clamp<int64_t>(
          256 * recent_lost_count / std::max<int64_t>(recent_expected_count, 1), 0, UINT8_MAX)),
      .lost_count = static_cast<uint32_t>(std::max<int64_t>(expected_count - received_count_, 0)),
      .highest_sequence = static_cast<uint32_t>(highest_sequence_),
      .jitter_ticks = static_cast<uint32_t>(jitter_ticks_.get_mean()),
      .sender_report_time = sender_report_ ? sender_report_->ntp_time : 0,
      .sender_report_age = sender_report_ ? now - sender_report_arrival_time_ : 0us};
}

Duration RtpSource::convert_timestamp(uint32_t timestamp) {
  return timestamps_.unwrap_timestamp(timestamp) + time_offset_;
}

void RtpSource::align_timeline(RtpSource& reference, Duration max_step) {
  if (!sender_report_ || !reference.sender_report_) {
    return;
  }
  const Duration error = *reference.find_wall_clock_offset() - *find_wall_clock_offset();
  if (std::chrono::abs(error) <= max_alignment_error) {
    time_offset_ += std::clamp(error, -max_step, max_step);
  } else if (const Duration arrival_error = reference.get_arrival_offset() - get_arrival_offset();
             std::chrono::abs(error - arrival_error) <= max_alignment_error / 2) {
    (error > Duration::zero() ? *this : reference).skip_pause(std::chrono::abs(error));
  }
}

void RtpSource::skip_pause(Duration duration) {
  time_offset_ += duration;
  // The report may date from before the pause.
  sender_report_.reset();
}

Duration RtpSource::get_arrival_offset() {
  return convert_timestamp(last_timestamp_) - last_arrival_time_.time_since_epoch();
}

std::optional<Duration> RtpSource::find_wall_clock_offset() {
  if (!sender_report_) {
    return std::nullopt;
  }
  return convert_timestamp(sender_report_->rtp_timestamp) - from_ntp_time(sender_report_->ntp_time);
}

}  // namespace zephyr
