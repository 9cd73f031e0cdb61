#pragma once

#include "base/loop_load.h"
#include "link/failure_detector.h"
#include "link/handshake.h"
#include "link/packet_assembler.h"
#include "link/parity_decoder.h"
#include "link/session_sender.h"

namespace zephyr {

/// The state that one pair of session keys covers: sequence numbers, timers and estimates. A
/// channel replaces it when the neighbor restarts.
class LinkSession {
 public:
  /// The references must outlive the session.
  LinkSession(const ChannelConfig& config, const ChannelIdentity& identity, DatagramSink& sink,
              PacketQueue& queue, ChannelCounters& counters, const SessionParameters& parameters,
              TimePoint now);

  /// Returns false if the datagram is forged, replayed or malformed.
  bool receive_datagram(const DatagramHeader& header, ByteSpan datagram, TimePoint arrival_time,
                        TimePoint now, std::vector<ReceivedPacket>& packets);

  /// Call it for each queued packet.
  void record_packet(const OutgoingPacket& packet, TimePoint now);

  void set_local_delay(LocalDelay delay) { local_delay_ = delay; }
  void advance_time(const ChannelMeasurements& measurements, ChannelUsage usage, TimePoint now);

  void set_probe_backoff(int factor) { probe_backoff_ = factor; }
  [[nodiscard]] bool is_probing() const { return failure_detector_.is_probing(); }

  [[nodiscard]] TimePoint get_next_wakeup() const;
  /// When pacing lets a new packet leave.
  [[nodiscard]] TimePoint get_next_send_time() const { return sender_.get_next_send_time(); }
  [[nodiscard]] ChannelState get_state() const { return failure_detector_.get_state(); }
  [[nodiscard]] const DelayEstimator& get_delay_estimator() const { return delay_; }
  void set_link_asymmetry(Duration asymmetry) { delay_.set_link_asymmetry(asymmetry); }
  [[nodiscard]] KnownAsymmetry get_known_asymmetry() const {
    return delay_.get_clock_offset().get_known_asymmetry();
  }
  [[nodiscard]] Duration get_known_base_delay() const {
    return delay_.get_clock_offset().get_known_base_delay();
  }
  [[nodiscard]] size_t get_datagram_bytes() const {
    return sender_.get_history().get_path_mtu().get_datagram_bytes();
  }
  [[nodiscard]] QueueSample get_queue_sample() const { return queue_sample_; }
  [[nodiscard]] LossModel get_loss() const {
    return sender_.get_history().get_loss_estimator().get_estimate();
  }
  [[nodiscard]] double get_incoming_loss_ratio() const { return report_writer_.get_loss_ratio(); }
  [[nodiscard]] LossModel get_routing_loss() const {
    LossModel loss = sender_.get_history().get_loss_estimator().get_routing_estimate();
    // A full link or host loses in long bursts too, but more redundancy would add to them.
    loss.likely_bursts = sender_.get_random_loss().likely_bursts;
    return loss;
  }
  [[nodiscard]] const DeliveryMeter::Rates& get_delivery_rates() const {
    return delivery_.get_rates();
  }
  /// Makes the `CapacityProbe` test the site's estimate `link_bps`; 0 disables it.
  void set_probed_capacity(double link_bps, bool is_withholding_traffic) {
    probed_capacity_bps_ = link_bps;
    is_withholding_traffic_ = is_withholding_traffic;
  }
  [[nodiscard]] bool is_unused_at_both_ends() const {
    return sent_flags_.is_unused && received_flags_.is_unused;
  }

 private:
  void handle_report(const Report& report, TimePoint arrival_time, TimePoint now);
  void update_neighbor_backlog(const Report& report, TimePoint arrival_time);
  [[nodiscard]] FeedbackRequest select_data_feedback(const ReportFlags& flags,
                                                     TimePoint arrival_time) const;
  bool handle_symbol(DatagramType type, ByteSpan plaintext, TimePoint arrival_time,
                     std::vector<ReceivedPacket>& packets);
  TimePoint update_state(TimePoint now);
  /// The caller transmits the result.
  ByteSpan write_report(bool allows_delayed_feedback, TimePoint now);
  void send_report(bool allows_delayed_feedback, TimePoint now);
  /// Whether a data datagram may carry the next report.
  [[nodiscard]] bool can_embed_report() const;
  /// How much longer than `feedback_interval` the neighbor may hold a report.
  [[nodiscard]] Duration get_extra_feedback_delay(TimePoint now) const;
  /// How much later than their recorded send time datagrams may leave.
  [[nodiscard]] Duration get_scheduling_margin() const;
  [[nodiscard]] TimePoint get_report_time() const;
  [[nodiscard]] TimePoint get_mtu_probe_time() const;

  const ChannelConfig& config_;
  ChannelCounters& counters_;
  bool accepts_embedded_reports_;
  KeySchedule receive_keys_;
  DelayEstimator delay_;
  QueueSample queue_sample_;
  DeliveryMeter delivery_;
  CapacityProbe capacity_probe_;
  double probed_capacity_bps_ = 0;
  bool is_withholding_traffic_ = false;
  SessionSender sender_;
  FailureDetector failure_detector_;
  ReportWriter report_writer_;
  ParityDecoder decoder_;
  PacketAssembler assembler_;
  /// See `Channel::advance_time`.
  LocalDelay local_delay_;
  /// How long datagrams wait unread at the neighbor, which the round trip excludes; 0 up to
  /// `overload::lag_delay`.
  Duration neighbor_backlog_{};
  Duration last_backlog_sample_{};
  TimePoint overload_end_ = TimePoint::min();
  TimePoint last_report_time_;
  TimePoint data_arrival_time_ = TimePoint::min();
  /// When the last `DelaySample` arrived.
  TimePoint sample_arrival_time_;
  ChannelUsage usage_;
  int probe_backoff_ = 1;
  /// Until then a recent packet with little slack keeps the neighbor's feedback prompt.
  TimePoint urgency_end_ = TimePoint::min();
  /// Until then reports may arrive that the neighbor has delayed.
  TimePoint delayed_feedback_end_ = TimePoint::min();
  /// An incoming sequence number was skipped since the last acknowledgement progress.
  bool has_incoming_loss_ = false;
  uint64_t acknowledged_end_ = 0;
  /// The flags of the last report in each direction.
  ReportFlags sent_flags_;
  ReportFlags received_flags_;
  /// The earliest timer, or the arrival of a report that has to be acted on.
  TimePoint timer_time_;
};

}  // namespace zephyr
