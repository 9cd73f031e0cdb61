#include "last_mile/feedback_writer.h"

namespace zephyr::last_mile {
namespace {

/// After a skipped packet number. The rest of the burst arrives meanwhile.
constexpr Duration loss_report_delay = 5ms;
constexpr size_t max_unreported_count = 32;
/// A packet is reported at least this many times, and for at least this long.
constexpr size_t min_report_count = 3;
constexpr Duration min_report_duration = 100ms;

}  // namespace

void FeedbackWriter::record_packet(uint32_t truncated_number, TimePoint arrival_time) {
  const auto distance = static_cast<int32_t>(truncated_number - get_end_number());
  if (distance < -std::ssize(arrival_times_)) {
    // Its sender has counted it as lost, and still needs an answer.
    due_time_ = std::min(due_time_, arrival_time + max_delay);
    return;
  }
  const uint64_t number = get_end_number() + distance;
  if (number >= first_number_ + max_feedback_entry_count) {
    const uint64_t excess = number + 1 - max_feedback_entry_count - first_number_;
    arrival_times_.erase(arrival_times_.begin(),
                         arrival_times_.begin() + std::min<int64_t>(static_cast<int64_t>(excess),
                                                                    std::ssize(arrival_times_)));
    first_number_ += excess;
  }
  while (get_end_number() <= number) {
    arrival_times_.push_back(never);
  }
  TimePoint& entry = arrival_times_[number - first_number_];
  entry = std::min(entry, arrival_time);
  first_unreported_number_ = std::min(first_unreported_number_, number);
  const Duration delay = distance > 0 ? loss_report_delay : max_delay;
  due_time_ = std::min(
      due_time_, ++unreported_count_ >= max_unreported_count ? arrival_time : arrival_time + delay);
}

void FeedbackWriter::fill_feedback(Feedback& feedback, TimePoint now) {
  reports_.push_back({now, first_unreported_number_});
  while (
      reports_.size() > max_feedback_entry_count ||
      (reports_.size() > min_report_count && now - reports_.front().time > min_report_duration)) {
    reports_.erase(reports_.begin());
  }
  const uint64_t first_number = std::ranges::min(reports_, {}, &Report::first_number).first_number;
  if (first_number_ < first_number) {
    arrival_times_.erase(
        arrival_times_.begin(),
        arrival_times_.begin() + static_cast<ptrdiff_t>(first_number - first_number_));
    first_number_ = first_number;
  }
  feedback.receiver_time = now;
  feedback.first_packet_number = first_number_;
  feedback.arrival_times.assign(arrival_times_.begin(), arrival_times_.end());
  first_unreported_number_ = get_end_number();
  unreported_count_ = 0;
  due_time_ = never;
}

}  // namespace zephyr::last_mile
