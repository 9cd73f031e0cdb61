#include "link/report.h"

#include <bitset>

#include "base/byte_codec.h"

namespace zephyr {
namespace {

constexpr uint64_t max_bitmap_bytes = 1280;
/// A report is due at once after this many datagrams, so that the bitmap still repeats them.
constexpr size_t max_unreported_count = 2048;

}  // namespace

std::optional<Report> parse_report(ByteSpan plaintext) {
  ByteReader reader(plaintext);
  const std::bitset<3> flags(reader.read_uint<1>());
  const Report report{.flags = {flags[0], flags[1], flags[2]},
                      .send_time = TimePoint(Duration(reader.read_signed_varint())),
                      .end_sequence = reader.read_varint(),
                      .feedback_delay = Duration(reader.read_signed_varint()),
                      .bitmap = reader.get_remaining()};
  if (!reader.is_valid() || report.bitmap.size() > (report.end_sequence + 7) / 8) {
    return std::nullopt;
  }
  return report;
}

bool ReportWriter::record_datagram(uint64_t sequence, bool requests_report,
                                   TimePoint arrival_time) {
  if (!window_.insert_sequence(sequence)) {
    return false;
  }
  if (sequence + 1 == window_.get_end()) {
    largest_arrival_time_ = arrival_time;
  }
  if (++unreported_count_ >= max_unreported_count) {
    due_time_ = std::min(due_time_, arrival_time);
  } else if (requests_report) {
    due_time_ = std::min(due_time_, arrival_time + feedback_interval_);
  }
  return true;
}

ByteSpan ReportWriter::write_report(ReportFlags flags, TimePoint now) {
  const uint64_t end_sequence = window_.get_end();
  buffer_.clear();
  ByteWriter writer(buffer_);
  writer.write_uint<1>((flags.requests_report ? 1 : 0) | (flags.is_dormant ? 2 : 0) |
                       (flags.uses_dormant_interval ? 4 : 0));
  writer.write_signed_varint(now.time_since_epoch().count());
  writer.write_varint(end_sequence);
  writer.write_signed_varint(end_sequence > 0 ? (now - largest_arrival_time_).count() : 0);

  uint64_t& oldest_end = reported_ends_[report_count_++ % repetition_count];
  const uint64_t end_byte = (end_sequence + 7) / 8;
  const uint64_t byte_count = std::min({end_byte - oldest_end / 8 + 1, end_byte, max_bitmap_bytes});
  for (uint64_t index = end_byte - byte_count; index < end_byte; ++index) {
    writer.write_uint<1>(window_.get_byte(index));
  }
  oldest_end = end_sequence;
  unreported_count_ = 0;
  due_time_ = never;
  return buffer_;
}

}  // namespace zephyr
