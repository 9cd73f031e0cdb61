#include "link/report.h"

#include "base/byte_codec.h"

namespace zephyr {
namespace {

/// With these, one outage counts as a loss of under a quarter.
constexpr uint64_t max_gap_length = 9;
constexpr double gap_sample_weight = 1.0 / 32;

constexpr size_t max_field_bytes = 31;
/// With the other fields, a report fits `base_datagram_bytes`.
constexpr uint64_t max_bitmap_bytes = 1176;
/// A report is due at once after this many datagrams, so that the bitmap still repeats them.
constexpr size_t max_unreported_count = 2048;
/// A report of this many datagrams is not delayed: the channel is no longer thin.
constexpr size_t max_delayed_count = 32;

constexpr uint8_t requests_report_bit = 0x01;
constexpr uint8_t allows_delayed_feedback_bit = 0x20;
constexpr uint8_t is_unused_bit = 0x40;
/// A `ProbeMode` takes two bits, shifted by one of these. Standby sets both.
constexpr uint8_t dormant_bit = 0x01;
constexpr uint8_t standby_bit = 0x04;
constexpr int requested_mode_shift = 1;
constexpr int applied_mode_shift = 2;

uint8_t encode_mode(ProbeMode mode) {
  return (mode >= ProbeMode::dormant ? dormant_bit : 0) |
         (mode == ProbeMode::standby ? standby_bit : 0);
}

ProbeMode decode_mode(uint8_t bits) {
  if ((bits & standby_bit) != 0) {
    return ProbeMode::standby;
  }
  return (bits & dormant_bit) != 0 ? ProbeMode::dormant : ProbeMode::active;
}

uint8_t encode_flags(const ReportFlags& flags) {
  return (flags.requests_report ? requests_report_bit : 0) |
         encode_mode(flags.requested_mode) << requested_mode_shift |
         encode_mode(flags.applied_mode) << applied_mode_shift |
         (flags.allows_delayed_feedback ? allows_delayed_feedback_bit : 0) |
         (flags.is_unused ? is_unused_bit : 0);
}

ReportFlags decode_flags(uint8_t bits) {
  return {.requests_report = (bits & requests_report_bit) != 0,
          .requested_mode = decode_mode(bits >> requested_mode_shift),
          .applied_mode = decode_mode(bits >> applied_mode_shift),
          .allows_delayed_feedback = (bits & allows_delayed_feedback_bit) != 0,
          .is_unused = (bits & is_unused_bit) != 0};
}

}  // namespace

std::optional<Report> parse_report(ByteSpan plaintext) {
  ByteReader reader(plaintext);
  const Report report{.flags = decode_flags(reader.read_uint<1>()),
                      .send_time = TimePoint(Duration(reader.read_signed_varint())),
                      .end_sequence = reader.read_varint(),
                      .feedback_delay = Duration(reader.read_signed_varint()),
                      .bitmap = reader.get_remaining()};
  if (!reader.is_valid() || report.bitmap.size() > (report.end_sequence + 7) / 8) {
    return std::nullopt;
  }
  return report;
}

bool ReportWriter::record_datagram(uint64_t sequence, FeedbackRequest request,
                                   TimePoint arrival_time) {
  const uint64_t expected_sequence = window_.get_end();
  const bool is_out_of_order = sequence != expected_sequence;
  if (!window_.insert_sequence(sequence)) {
    return false;
  }
  if (sequence + 1 == window_.get_end()) {
    largest_arrival_time_ = arrival_time;
    gap_length_.add_sample(
        static_cast<double>(std::min(sequence - expected_sequence, max_gap_length)),
        gap_sample_weight);
  }
  if (++unreported_count_ >= max_unreported_count) {
    due_time_ = std::min(due_time_, arrival_time);
  }
  if ((request == FeedbackRequest::delayed || request == FeedbackRequest::embedded) &&
      due_time_ == never) {
    const Duration min_delay = request == FeedbackRequest::embedded
                                   ? delayed_feedback_interval_ - feedback_interval_
                                   : 0us;
    due_time_ = std::max(get_next_multiple(arrival_time, delayed_feedback_interval_),
                         arrival_time + std::max(min_delay, feedback_interval_));
  }
  if (request == FeedbackRequest::prompt ||
      (due_time_ != never && (is_out_of_order || unreported_count_ >= max_delayed_count))) {
    due_time_ = std::min(due_time_, arrival_time + feedback_interval_);
  }
  return true;
}

uint64_t ReportWriter::get_bitmap_bytes() const {
  const uint64_t oldest_end = reported_ends_[report_count_ % repetition_count];
  const uint64_t end_byte = (window_.get_end() + 7) / 8;
  return std::min({end_byte - oldest_end / 8 + 1, end_byte, max_bitmap_bytes});
}

size_t ReportWriter::get_max_report_bytes() const {
  return max_field_bytes + get_bitmap_bytes();
}

ByteSpan ReportWriter::write_report(ReportFlags flags, TimePoint now) {
  const uint64_t end_sequence = window_.get_end();
  buffer_.clear();
  ByteWriter writer(buffer_);
  writer.write_uint<1>(encode_flags(flags));
  writer.write_signed_varint(now.time_since_epoch().count());
  writer.write_varint(end_sequence);
  writer.write_signed_varint(end_sequence > 0 ? (now - largest_arrival_time_).count() : 0);

  const uint64_t end_byte = (end_sequence + 7) / 8;
  for (uint64_t index = end_byte - get_bitmap_bytes(); index < end_byte; ++index) {
    writer.write_uint<1>(window_.get_byte(index));
  }
  reported_ends_[report_count_++ % repetition_count] = end_sequence;
  unreported_count_ = 0;
  due_time_ = never;
  return buffer_;
}

}  // namespace zephyr
