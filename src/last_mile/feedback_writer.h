#pragma once

#include "last_mile/packet_format.h"

namespace zephyr::last_mile {

/// Records the arrival of each packet, and reports it in several consecutive feedbacks.
class FeedbackWriter {
 public:
  /// The longest wait of a packet for its first report.
  static constexpr Duration max_delay = 25ms;

  void record_packet(uint32_t truncated_number, TimePoint arrival_time);

  /// `never` if every packet is reported.
  [[nodiscard]] TimePoint get_due_time() const { return due_time_; }
  /// Sets the fields of `feedback` other than `delivered_message_count`.
  void fill_feedback(Feedback& feedback, TimePoint now);

 private:
  struct Report {
    TimePoint time;
    /// The lowest packet number that was new in it.
    uint64_t first_number = 0;
  };

  [[nodiscard]] uint64_t get_end_number() const { return first_number_ + arrival_times_.size(); }

  /// From `first_number_` to the highest received.
  std::vector<TimePoint> arrival_times_;
  uint64_t first_number_ = 0;
  std::vector<Report> reports_;
  uint64_t first_unreported_number_ = 0;
  size_t unreported_count_ = 0;
  TimePoint due_time_ = never;
};

}  // namespace zephyr::last_mile
