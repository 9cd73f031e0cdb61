#pragma once

#include <absl/functional/function_ref.h>

#include "base/path_estimate.h"
#include "last_mile/congestion_controller.h"
#include "last_mile/ring_queue.h"
#include "last_mile/send_queue.h"

namespace zephyr::last_mile {

using PacketSink = absl::FunctionRef<void(ByteSpan packet)>;

struct SenderCounters {
  uint64_t sent_packets = 0;
  uint64_t retransmitted_packets = 0;
  uint64_t parity_packets = 0;
  uint64_t lost_packets = 0;
};

/// Sends messages in order under congestion control. A lost symbol is retransmitted while that is
/// in time, and the symbols that are still unacknowledged at their last useful send time get
/// parity.
class MediaSender {
 public:
  /// While media flows, the receiver gets a packet at least this often.
  static constexpr Duration keepalive_interval = 50ms;
  /// The same after a packet that announces it.
  static constexpr Duration long_keepalive_interval = 100ms;
  /// Media counts as flowing for this long after the last frame.
  static constexpr Duration keepalive_duration = 1s;

  MediaSender(Duration initial_round_trip, DropHandler handle_drop)
      : queue_(std::move(handle_drop)), controller_(initial_round_trip) {}

  void add_message(OutgoingMessage&& message, TimePoint now);
  /// Sends a short run of padding at `bits_per_second`, if that exceeds the estimate.
  void probe_rate(double bits_per_second);
  /// Sends about `byte_count` bytes well above the estimated rate, while no message waits.
  void add_padding(size_t byte_count);
  /// While `is_long`, source packets announce `long_keepalive_interval`, so that the next messages
  /// may wait that long without a keepalive in between. The receiver must know the flag.
  void set_long_interval(bool is_long) { uses_long_interval_ = is_long; }
  /// The packets in flight are lost, and the path is another one. A reliable path needs no parity.
  void reset_path(bool is_reliable);

  /// Takes another session's `get_measured_capacity` for the same link, if it is below the
  /// estimate.
  void adopt_capacity(double bytes_per_second, TimePoint now) {
    if (bytes_per_second < controller_.capacity.get_bytes_per_second()) {
      controller_.capacity.set_measured_rate(bytes_per_second, now);
    }
  }
  /// In bytes per second. Empty while the estimate is only a lower bound or the initial guess.
  [[nodiscard]] std::optional<double> get_measured_capacity() const {
    const CapacityEstimator& capacity = controller_.capacity;
    return capacity.is_near_measurement() ? std::optional(capacity.get_bytes_per_second())
                                          : std::nullopt;
  }

  /// Returns false if `feedback` names packets that were not sent.
  [[nodiscard]] bool handle_feedback(const Feedback& feedback, TimePoint now);
  /// Sends what is due, and returns when to call again unless a message or feedback comes first.
  TimePoint send_packets(PacketSink send_packet, TimePoint now);

  /// These start loading the state that `send_packets` and `handle_feedback` use outside this
  /// object.
  void prefetch_for_sending() const;
  void prefetch_for_feedback() const;

  [[nodiscard]] PathEstimate estimate_path(TimePoint now) const;
  [[nodiscard]] Duration get_round_trip() const { return controller_.delays.get_min_round_trip(); }
  [[nodiscard]] Duration get_standing_delay() const {
    return controller_.delays.get_standing_delay();
  }
  [[nodiscard]] bool is_rate_guessed() const { return controller_.capacity.is_guess(); }
  /// Since when packets have been in flight without any feedback; `never` if none is in flight.
  [[nodiscard]] TimePoint get_unanswered_time() const { return unanswered_time_; }
  [[nodiscard]] const SendQueue& get_queue() const { return queue_; }
  [[nodiscard]] const SenderCounters& get_counters() const { return counters_; }

 private:
  enum class SymbolState : uint8_t {
    in_flight,
    covered_by_parity,
    lost,
    /// Lost, and too late for a retransmission. Parity may have recovered it.
    late,
    done
  };

  /// The sessions of an edge do not fit its cache, so this and `SentPacket` are small: their
  /// numbers are the low 32 bits, which suffice as the index of a `RingQueue`.
  struct Symbol {
    /// The earliest of its messages.
    TimePoint deadline = never;
    SymbolContent content;
    /// The last packet that can supply the symbol, as its source or as parity.
    uint32_t last_packet_number = 0;
    SymbolState state = SymbolState::in_flight;
  };

  enum class PacketState : uint8_t { unreported, missing, lost, received };

  struct SentPacket {
    TimePoint send_time;
    std::chrono::duration<int32_t, std::micro> predicted_delay{};
    /// The symbols that depend on the packet: its own, or for the last parity packet of a block,
    /// those that the block may span.
    uint32_t first_symbol_id = 0;
    uint8_t symbol_count = 0;
    PacketState state = PacketState::unreported;
    uint16_t size = 0;
    PacketType type = PacketType::padding;
  };

  // The processing of feedback.
  void record_deliveries(const Feedback& feedback, TimePoint now);
  /// Passes the packets from `first_number` up to `end_number`, which have left together and
  /// arrived together, to the estimators as one sample. Returns their queue delay.
  Duration record_arrival(uint64_t first_number, uint64_t end_number, TimePoint arrival_time,
                          TimePoint now);
  void detect_losses(const Feedback& feedback);
  void resolve_packet(uint64_t number, PacketState state);
  void drop_late_messages();
  void discard_resolved_state(uint64_t first_reported_number);

  // The transmission.
  /// Returns the lane of the next retransmission, new symbol or padding, if there is one.
  std::optional<Lane> select_lane(TimePoint now);
  void send_next_packets(Lane lane, PacketSink send_packet, TimePoint now);
  /// Sends the symbols that start in the next message of `lane`, as far as `controller_` permits.
  void send_new_symbols(Lane lane, PacketSink send_packet, TimePoint now);
  void send_retransmission(uint32_t symbol_id, PacketSink send_packet, TimePoint now);
  void write_source_header(PacketWriter& writer, uint32_t symbol_id) const;
  void mark_in_flight(Symbol& symbol);
  void send_padding(size_t byte_count, PacketSink send_packet, TimePoint now);
  /// The caller then calls `record_sends`.
  void transmit_packet(const PacketWriter& writer, PacketType type, uint32_t first_symbol_id,
                       uint8_t symbol_count, PacketSink send_packet, TimePoint now);
  /// Charges the packets from `first_number` on to `controller_`, and predicts their delays.
  void record_sends(uint64_t first_number, TimePoint now);
  /// Sends the parity that is due, and returns when more is.
  TimePoint send_due_parity(PacketSink send_packet, TimePoint now);
  void send_parity_block(std::span<const uint64_t> symbol_ids, PacketSink send_packet,
                         TimePoint now);
  [[nodiscard]] TimePoint get_keepalive_time(TimePoint now) const;

  Symbol* find_symbol(uint32_t id);
  /// True if `symbol` has a part of an unfinished message whose deadline is from `arrival_time` on.
  [[nodiscard]] bool is_useful(const Symbol& symbol, TimePoint arrival_time) const;

  SendQueue queue_;
  CongestionController controller_;
  RingQueue<Symbol> symbols_;
  RingQueue<SentPacket> packets_;
  /// In the order of their detection.
  RingQueue<uint32_t> lost_symbol_ids_;

  /// On the receiver's clock.
  TimePoint feedback_time_ = TimePoint::min();
  /// How much longer than its successors a packet may take without counting as lost.
  Duration reordering_window_{};
  TimePoint unanswered_time_ = never;
  TimePoint last_send_time_;

  TimePoint keepalive_end_time_ = TimePoint::min();
  /// In packets.
  double parity_budget_ = 32;
  /// The share of packets that are retransmissions or parity.
  Ewma repair_ratio_;
  size_t probe_bytes_ = 0;
  /// See `MessageTraits`; from the latest frame.
  bool is_overloaded_ = false;
  bool is_path_reliable_ = false;
  bool has_late_symbols_ = false;
  bool uses_long_interval_ = false;
  /// By the last packet.
  bool is_long_interval_announced_ = false;
  SenderCounters counters_;
};

}  // namespace zephyr::last_mile
