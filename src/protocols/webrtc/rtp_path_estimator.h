#pragma once

#include <functional>

#include "base/frame.h"
#include "last_mile/congestion_controller.h"
#include "protocols/webrtc/transport_feedback.h"

namespace zephyr {

/// Feeds a WHEP viewer's transport-wide feedback to the congestion controller of the native
/// transport. Sans-I/O.
class RtpPathEstimator {
 public:
  struct Transmission {
    TimePoint time;
    size_t ip_bytes = 0;
    /// The media packet that it carries; empty for parity and padding.
    std::optional<Track> track;
    int64_t media_sequence = 0;
    /// Set by `record_transmission`.
    Duration predicted_delay{};
  };

  enum class Outcome : uint8_t { received, lost, unreported };
  using OutcomeHandler = std::function<void(const Transmission&, Outcome)>;

  /// Returns the packet's transport-wide sequence number.
  uint16_t record_transmission(Transmission transmission);
  /// Calls `handle_outcome` once for each transmission up to the last one of `report`.
  void handle_report(const TransportReport& report, TimePoint now,
                     const OutcomeHandler& handle_outcome);
  /// Opens the window again if the last packets, or the reports about them, were all lost.
  void expire_transmissions(TimePoint now);

  void prefetch_for_sending(size_t count) const {
    unreported_.prefetch_slots(unreported_.get_end(), count);
  }
  void prefetch_for_report(size_t count) const {
    unreported_.prefetch_slots(unreported_.get_begin(), std::min(count, unreported_.size()));
    controller_.capacity.prefetch_checkpoints();
  }

  [[nodiscard]] const last_mile::CongestionController& get_controller() const {
    return controller_;
  }
  [[nodiscard]] bool has_report() const { return report_time_.has_value(); }
  /// How long a report has been overdue.
  [[nodiscard]] Duration get_stall_duration(TimePoint now) const;

 private:
  /// The first keyframe then leaves at about 15 Mbit/s.
  static constexpr Duration initial_round_trip = 25ms;

  Transmission take_transmission();
  [[nodiscard]] int64_t get_first_sequence() const {
    return static_cast<int64_t>(unreported_.get_begin());
  }

  last_mile::CongestionController controller_{initial_round_trip};
  /// By sequence number.
  last_mile::RingQueue<Transmission> unreported_;
  std::optional<TimePoint> report_time_;
  int64_t reference_time_ = 0;
};

}  // namespace zephyr
