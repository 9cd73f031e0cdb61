#pragma once

#include <boost/container/deque.hpp>
#include <deque>
#include <optional>

#include "link/delivery_meter.h"
#include "link/loss_estimator.h"
#include "link/parity_encoder.h"
#include "link/path_mtu_discovery.h"
#include "link/report.h"
#include "link/symbol.h"

namespace zephyr {

/// Between the probes for an overdue acknowledgement.
inline constexpr Duration probe_interval = 3ms;

struct SentDatagram {
  SentDatagram(TimePoint time, size_t size) : send_time(time), wire_size(size) {}

  TimePoint send_time;
  uint32_t wire_size = 0;
  bool requests_report = true;
  bool is_received = false;
  bool is_mtu_probe = false;
  /// Declared lost because a later datagram arrived.
  bool is_overtaken = false;
  /// Set in a data datagram until it is acknowledged or declared lost.
  std::optional<Symbol> symbol;
  /// Set in a datagram of a block until it is acknowledged or declared lost.
  std::shared_ptr<BlockOutcome> block;
};

struct HistoryUpdate {
  /// The report acknowledges a newer datagram than any before, which is still in the history.
  bool is_progress = false;
  /// Set on progress.
  std::optional<DeliverySample> sample;
};

/// Tracks the transmitted datagrams by sequence number, decides which are lost, and collects the
/// symbols that need a retransmission.
class SendHistory {
 public:
  [[nodiscard]] uint64_t get_next_sequence() const { return first_sequence_ + datagrams_.size(); }

  /// Records the datagram with the next sequence number.
  SentDatagram& add_datagram(size_t wire_size, TimePoint now) {
    return datagrams_.emplace_back(now, wire_size);
  }

  /// `report.end_sequence` must not exceed `get_next_sequence()`.
  HistoryUpdate handle_report(const Report& report);

  /// Declares the datagrams lost that have been unacknowledged for `timeout`. A symbol with an
  /// earlier due time than `urgent_due_time` cannot wait for the end of a long silence.
  /// Returns when to call again.
  TimePoint detect_timeouts(Duration timeout, TimePoint urgent_due_time, TimePoint now);

  /// Accounts for a parity symbol of `block` that is not transmitted.
  void record_unsent_parity(BlockOutcome& block);

  /// The send time of the `ordinal`-th datagram, from 1, that follows the newest acknowledged one
  /// and requests a report; `never` if there are fewer. Datagrams within `probe_interval` count as
  /// one, since one report answers them.
  [[nodiscard]] TimePoint find_unanswered_request_time(size_t ordinal) const;

  /// The send time of the datagram after the newest acknowledged one, or `never`.
  [[nodiscard]] TimePoint get_oldest_unanswered_time() const;

  /// Oldest first. The caller removes the symbols that it retransmits or abandons.
  std::deque<Symbol>& get_lost_symbols(TrafficClass traffic_class) {
    return lost_symbols_[std::to_underlying(traffic_class)];
  }
  [[nodiscard]] bool has_lost_symbols(TrafficClass traffic_class) const {
    return !lost_symbols_[std::to_underlying(traffic_class)].empty();
  }
  [[nodiscard]] const LossEstimator& get_loss_estimator() const { return loss_estimator_; }
  PathMtuDiscovery& get_path_mtu() { return path_mtu_; }
  [[nodiscard]] const PathMtuDiscovery& get_path_mtu() const { return path_mtu_; }

 private:
  [[nodiscard]] size_t get_first_unanswered_index() const;
  void resolve_datagram(SentDatagram& datagram, bool is_received);
  void prefetch_packets(uint64_t first_sequence, uint64_t end_sequence) const;
  void update_block(BlockOutcome& block);
  void retire_oldest_datagram(bool is_outcome_known);

  /// `std::deque` would allocate a block for every four datagrams.
  boost::container::deque<SentDatagram, void,
                          boost::container::deque_options_t<boost::container::block_size<32>>>
      datagrams_;
  uint64_t first_sequence_ = 0;
  /// One more than the newest acknowledged sequence number.
  uint64_t acknowledged_end_ = 0;
  /// No earlier datagram can time out any more.
  uint64_t timeout_cursor_ = 0;
  /// Totals of the datagrams before `acknowledged_end_`.
  uint64_t sent_bytes_ = 0;
  uint64_t delivered_bytes_ = 0;
  /// How long an overtaken datagram may still arrive; grows when one does.
  Duration reordering_window_{};
  std::array<std::deque<Symbol>, 3> lost_symbols_;
  LossEstimator loss_estimator_;
  PathMtuDiscovery path_mtu_;
};

}  // namespace zephyr
