#pragma once

#include "link/channel_config.h"
#include "link/channel_measurements.h"
#include "link/send_history.h"

namespace zephyr {

/// Derives a channel's state from acknowledgement progress, and tells when to probe.
///
/// Time alone does not prove a failure on an idle link, where one loss burst can swallow several
/// reports. So the detector first probes quickly, and declares `down` only when enough datagrams
/// are unanswered; on a busy link they already are. The timeouts grow for a neighbor whose
/// acknowledgements are repeatedly late without any loss.
class FailureDetector {
 public:
  /// When the neighbor's reports are expected.
  struct Expectation {
    Duration round_trip_time{};
    /// Beyond `ChannelConfig::feedback_interval`.
    Duration extra_feedback_delay{};
    /// Of the unrequested reports.
    Duration report_interval{};
    /// Probes that are this many times as far apart prove a failure in the same time.
    int probe_backoff = 1;
  };

  FailureDetector(const ChannelConfig& config, TimePoint now)
      : config_(config), progress_time_(now) {}

  /// `follows_loss` tells that a datagram was lost since the previous progress. A lost report may
  /// have shown the same progress `progress_age` earlier, so the timeouts start that much earlier.
  void record_progress(TimePoint arrival_time, bool follows_loss, Duration progress_age,
                       TimePoint now);

  /// Keeps `duration`, in which this process did not run, from counting as silence.
  void discount_local_pause(Duration duration, TimePoint now);

  /// Counts a probe. A late event loop sends several at once, which `SendHistory` counts as one.
  void record_probe(TimePoint now);

  /// Returns when to call again.
  TimePoint update_state(const SendHistory& history, const Expectation& expectation, TimePoint now);

  [[nodiscard]] ChannelState get_state() const { return state_; }

  /// An acknowledgement is overdue, and too few datagrams are unanswered to prove a failure.
  [[nodiscard]] bool is_probing() const { return is_probing_; }

 private:
  const ChannelConfig& config_;
  ChannelState state_ = ChannelState::up;
  bool is_probing_ = false;
  TimePoint progress_time_;
  /// Maximum `Expectation::probe_backoff` since `progress_time_`.
  int peak_probe_backoff_ = 1;
  /// The probes since `progress_time_`, and the send time of the last one.
  size_t probe_count_ = 0;
  TimePoint last_probe_time_;
  /// When the answer to the oldest unanswered request is expected.
  TimePoint answer_time_ = never;
  /// A decaying peak of the lateness of answers.
  double jitter_s_ = 0;
};

}  // namespace zephyr
