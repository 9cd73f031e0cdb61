#pragma once

#include "link/channel_config.h"
#include "link/channel_measurements.h"
#include "link/send_history.h"

namespace zephyr {

/// Derives a channel's state from acknowledgement progress, and tells when to probe.
///
/// Time alone does not prove a failure on an idle link, where one loss burst can swallow several
/// reports. So the detector first probes quickly, and declares `down` only when enough datagrams
/// are unanswered; on a busy link they already are.
class FailureDetector {
 public:
  FailureDetector(const ChannelConfig& config, TimePoint now)
      : config_(config), progress_time_(now) {}

  void record_progress(TimePoint now);

  /// Keeps `duration`, in which this process did not run, from counting as silence.
  void discount_local_pause(Duration duration, TimePoint now);

  /// Returns when to call again. `report_interval` is that of the neighbor's unrequested reports.
  TimePoint update_state(const SendHistory& history, Duration round_trip_time,
                         Duration report_interval, TimePoint now);

  [[nodiscard]] ChannelState get_state() const { return state_; }

  /// An acknowledgement is overdue, and the state is not yet `down`.
  [[nodiscard]] bool is_probing() const { return is_probing_; }

 private:
  const ChannelConfig& config_;
  ChannelState state_ = ChannelState::up;
  bool is_probing_ = false;
  TimePoint progress_time_;
};

}  // namespace zephyr
