#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "base/ewma.h"
#include "base/sequence_window.h"
#include "link/channel_config.h"

namespace zephyr {

struct ReportFlags {
  bool requests_report = false;
  ProbeMode requested_mode = ProbeMode::active;
  /// The sender's next report may take this mode's interval.
  ProbeMode applied_mode = ProbeMode::active;
  /// The sender's timeouts allow for `delayed_feedback_interval`.
  bool allows_delayed_feedback = false;
  /// The sender closes the channel if the recipient does not need it either.
  bool is_unused = false;
};

enum class FeedbackRequest : uint8_t {
  none,
  delayed,
  /// Like `delayed`, but held for longer, so that outgoing data is likely to carry the report.
  embedded,
  prompt,
};

/// Acknowledges datagrams, carries timestamps and serves as a probe. Times are on the clock of the
/// report's sender.
struct Report {
  ReportFlags flags;
  TimePoint send_time;
  /// One more than the largest sequence number received.
  uint64_t end_sequence = 0;
  /// From the arrival of that datagram to `send_time`.
  Duration feedback_delay{};
  /// One bit per sequence number; the last byte holds `end_sequence - 1`.
  ByteSpan bitmap;

  [[nodiscard]] uint64_t get_first_sequence() const {
    return ((end_sequence + 7) / 8 - bitmap.size()) * 8;
  }

  /// `sequence` must be at least `get_first_sequence()` and below `end_sequence`.
  [[nodiscard]] bool is_received(uint64_t sequence) const {
    return (bitmap[(sequence - get_first_sequence()) / 8] >> (sequence % 8) & 1) != 0;
  }
};

/// The result refers to `plaintext`.
std::optional<Report> parse_report(ByteSpan plaintext);

/// Records the arriving datagrams, rejects replays, and writes reports.
class ReportWriter {
 public:
  explicit ReportWriter(const ChannelConfig& config)
      : feedback_interval_(config.feedback_interval),
        delayed_feedback_interval_(config.delayed_feedback_interval) {}

  /// Returns false for a replay. A loss or a long burst makes a delayed report prompt.
  bool record_datagram(uint64_t sequence, FeedbackRequest request, TimePoint arrival_time);

  /// The result is valid until the next call.
  ByteSpan write_report(ReportFlags flags, TimePoint now);

  /// An upper bound of the size of the next report.
  [[nodiscard]] size_t get_max_report_bytes() const;
  /// When the neighbor is due a report; `never` if it has requested none.
  [[nodiscard]] TimePoint get_due_time() const { return due_time_; }
  [[nodiscard]] uint64_t get_end_sequence() const { return window_.get_end(); }
  /// A rough share of the neighbor's datagrams that are lost, from the last few dozen that arrived.
  [[nodiscard]] double get_loss_ratio() const {
    return gap_length_.get_mean() / (1 + gap_length_.get_mean());
  }

 private:
  /// Each sequence number appears in this many reports, so that losing reports loses nothing.
  static constexpr size_t repetition_count = 16;

  [[nodiscard]] uint64_t get_bitmap_bytes() const;

  Duration feedback_interval_;
  Duration delayed_feedback_interval_;
  SequenceWindow window_{16};
  /// The missing sequence numbers before each new largest one.
  Ewma gap_length_;
  TimePoint largest_arrival_time_;
  TimePoint due_time_ = never;
  /// A ring with the `end_sequence` of the last reports.
  std::array<uint64_t, repetition_count> reported_ends_{};
  size_t report_count_ = 0;
  size_t unreported_count_ = 0;
  Bytes buffer_;
};

}  // namespace zephyr
