#pragma once

#include <absl/functional/function_ref.h>

#include "link/capacity_probe.h"
#include "link/channel.h"
#include "link/delay_estimator.h"
#include "link/key_schedule.h"
#include "link/pacer.h"
#include "link/packet_queue.h"
#include "link/parity_encoder.h"
#include "link/send_history.h"
#include "link/storage_throttle.h"

namespace zephyr {

/// Transmits the datagrams of one session: chooses what is next, protects it, and encrypts it.
class SessionSender {
 public:
  struct Dependencies {
    const ChannelConfig& config;
    const ChannelIdentity& identity;
    DatagramSink& sink;
    PacketQueue& queue;
    ChannelCounters& counters;
    const DelayEstimator& delay;
  };

  /// Writes a report of at most `max_bytes` for a data datagram to carry, or returns an empty span.
  using ReportSource = absl::FunctionRef<ByteSpan(size_t max_bytes)>;

  SessionSender(const Dependencies& dependencies, KeySchedule keys, TimePoint now);

  /// Sends retransmissions, parity and new symbols as pacing allows.
  void send_symbols(const ChannelMeasurements& measurements, LinkConditionSample condition,
                    ReportSource write_report, TimePoint now);
  /// Lost symbols wait while this is false. Without any acknowledgement every datagram times out,
  /// although a stalled host still has it in its queue.
  void set_retransmitting(bool is_retransmitting) { is_retransmitting_ = is_retransmitting; }
  /// See `NodeHealth::has_host_queue`.
  void set_host_queue(bool has_host_queue) { has_host_queue_ = has_host_queue; }

  /// A report is not delayed by pacing.
  void send_report(ByteSpan report, bool requests_report, TimePoint now);

  /// Sends a datagram of `max_datagram_bytes` that the neighbor only acknowledges.
  void send_mtu_probe(TimePoint now);

  /// Sends as many such datagrams, of the path's size, as `probe` allows. Media that the pacing
  /// rate holds back replaces continuous padding.
  void send_padding(CapacityProbe& probe, TimePoint now);

  [[nodiscard]] bool is_queue_overloaded() const { return dependencies_.queue.is_overloaded(); }
  [[nodiscard]] TimePoint get_next_wakeup() const;
  [[nodiscard]] TimePoint get_next_send_time() const { return pacer_.get_next_send_time(); }
  [[nodiscard]] const LossModel& get_random_loss() const { return policy_.get_random_loss(); }
  /// When the last new symbol left.
  [[nodiscard]] TimePoint get_last_data_time() const { return last_data_time_; }
  SendHistory& get_history() { return history_; }
  [[nodiscard]] const SendHistory& get_history() const { return history_; }

 private:
  void update_storage_throttle(double capacity_bps, TimePoint now);
  /// Whether a queued packet, or a lost symbol, may be sent as soon as `pacer_` allows.
  [[nodiscard]] bool has_sendable_packet() const;
  [[nodiscard]] bool has_sendable_retransmission() const;
  /// Decides whether the queue is overloaded, and orders the lost media accordingly.
  void update_overload(const ChannelMeasurements& measurements, TimePoint now);
  bool send_next_symbol(ReportSource write_report, TimePoint now);
  bool send_next_parity(TimePoint now);
  bool retransmit_next_symbol(TrafficClass traffic_class, TimePoint now);
  void send_data(Symbol symbol, ByteSpan report, TimePoint now);

  /// How long the repair of a symbol that is sent now may take for it to arrive by `time`.
  [[nodiscard]] Duration get_slack(TimePoint time, TimePoint now) const;
  [[nodiscard]] bool needs_second_path(const Symbol& symbol, TimePoint now) const;
  std::optional<ProtectionRequest> request_protection(const Symbol& symbol, TimePoint now);

  /// `write_plaintext(uint8_t*, SentDatagram&)` fills the `plaintext_size` bytes and the record.
  template <typename Function>
  void send_datagram(DatagramType type, size_t plaintext_size, TimePoint now,
                     Function write_plaintext);

  Dependencies dependencies_;
  KeySchedule keys_;
  Pacer pacer_;
  StorageThrottle storage_throttle_;
  ParityPolicy policy_;
  ParityEncoder encoder_{policy_};
  SendHistory history_;
  TimePoint next_shedding_time_ = TimePoint::min();
  TimePoint last_data_time_ = TimePoint::min();
  bool is_retransmitting_ = true;
  bool has_host_queue_ = false;
};

}  // namespace zephyr
