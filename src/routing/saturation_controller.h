#pragma once

#include "routing/shed_controller.h"
#include "site/node_health.h"

namespace zephyr {

/// Limits the work of the local core thread. Near saturation the node refuses new clients. While
/// its datagrams queue nevertheless, it raises the shed level that it advertises.
class SaturationController {
 public:
  /// Needs no wake-up of its own: it has work only on a busy node.
  void advance_time(const CoreUsage& usage, TimePoint now);

  [[nodiscard]] bool is_saturated() const { return is_saturated_; }
  [[nodiscard]] float get_shed_level() const {
    return static_cast<float>(shed_controller_.get_level());
  }

 private:
  ShedController shed_controller_;
  TimePoint next_sample_time_ = TimePoint::min();
  CoreUsage previous_usage_;
  bool is_saturated_ = false;
};

}  // namespace zephyr
