#pragma once

#include "routing/shed_controller.h"

namespace zephyr {

/// Limits the work of the local core thread. Near saturation the node refuses new clients. While
/// its datagrams queue nevertheless, it raises the shed level that it advertises.
class SaturationController {
 public:
  /// `wait` is the time for which the datagram was unread.
  void record_datagram(Duration wait) {
    total_wait_ += wait;
    ++datagram_count_;
  }

  /// See `NodeHealth::core_load_percent`.
  void set_core_load(uint8_t load_percent) { load_percent_ = load_percent; }
  /// Needs no wake-up of its own: it has work only on a busy node.
  void advance_time(TimePoint now);

  [[nodiscard]] bool is_saturated() const { return is_saturated_; }
  [[nodiscard]] float get_shed_level() const {
    return static_cast<float>(shed_controller_.get_level());
  }

 private:
  ShedController shed_controller_;
  TimePoint next_sample_time_ = TimePoint::min();
  Duration total_wait_{};
  int64_t datagram_count_ = 0;
  uint8_t load_percent_ = 0;
  bool is_saturated_ = false;
};

}  // namespace zephyr
