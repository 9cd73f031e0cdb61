#include "edge/view_meter.h"

namespace zephyr {

ViewMeter::~ViewMeter() {
  if (!has_started_) {
    return;
  }
  record_.end_time = clock_.get_time();
  if (stall_cause_) {
    finish_stall(record_.end_time);
  }
  if (first_frame_time_ != never) {
    record_.join_delay = std::max(first_frame_time_ - record_.start_time, Duration::zero());
  }
  records_.push_back(std::move(record_));
}

void ViewMeter::start_view(TimePoint now) {
  has_started_ = true;
  record_.start_time = now;
  record_.frame_count = 0;
  record_.losses = {};
  record_.longest_stall = {};
  last_picture_time_ = last_picture_time_ == never ? never : now;
}

void ViewMeter::record_gap(GapReason reason, uint64_t frame_count) {
  ViewRecord::Loss& loss = record_.losses.at(std::to_underlying(reason));
  ++loss.gap_count;
  loss.frame_count += frame_count;
  // Overdue frames have no known reason until their gap.
  stall_cause_ = reason;
}

void ViewMeter::record_broadcast_end() {
  if (stall_cause_) {
    finish_stall(clock_.get_time());
  }
  last_picture_time_ = never;
}

void ViewMeter::finish_stall(TimePoint now) {
  ViewRecord::Loss& loss =
      record_.losses.at(std::to_underlying(std::exchange(stall_cause_, std::nullopt).value()));
  if (last_picture_time_ == never || now - last_picture_time_ < min_stall_duration) {
    return;
  }
  const Duration duration = now - last_picture_time_;
  ++loss.stall_count;
  loss.stall_duration += duration;
  if (duration > record_.longest_stall) {
    record_.longest_stall = duration;
    record_.longest_stall_time = last_picture_time_;
  }
}

}  // namespace zephyr
