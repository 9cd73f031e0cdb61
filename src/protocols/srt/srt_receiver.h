#pragma once

#include <functional>

#include "protocols/srt/srt_acknowledger.h"
#include "protocols/srt/srt_config.h"
#include "protocols/srt/srt_decryptor.h"
#include "protocols/srt/srt_parity_decoder.h"
#include "protocols/srt/srt_receive_buffer.h"

namespace zephyr {

/// The receiving end of one SRT connection in live mode. Unlike libsrt, it does not delay every
/// packet by the latency, which would use up the frames' deadline; see journal/srt-ingest.md.
/// Sans-I/O.
class SrtReceiver {
 public:
  /// `run_timers` is due at this interval.
  static constexpr Duration timer_interval = 10ms;
  /// The connection is lost after this much silence.
  static constexpr Duration idle_timeout = 5s;

  enum class State : uint8_t { connected, shut_down, timed_out };

  using SendFunction = std::function<void(const SrtControlPacket&)>;

  /// Fails if `config` does not permit the parameters of `conclusion`.
  static std::expected<SrtReceiver, SrtRejection> create_receiver(const SrtHandshake& conclusion,
                                                                  const SrtConfig& config,
                                                                  SendFunction send_packet,
                                                                  TimePoint now);

  /// `now` is later than `arrival_time` if the packet has waited in the socket.
  void handle_packet(SrtPacket packet, TimePoint arrival_time, TimePoint now);
  /// For a packet that `handle_packet` does not get.
  void record_arrival(TimePoint time) { last_arrival_time_ = std::max(last_arrival_time_, time); }
  /// Every packet that arrived before `now` has been handled.
  void run_timers(TimePoint now);
  /// Once the connection has ended, no message waits for a missing packet.
  std::optional<SrtMessage> take_message(TimePoint now);
  /// Has no effect once the connection has ended.
  void send_shutdown(TimePoint now);

  [[nodiscard]] bool has_missing_packets() const {
    return buffer_.get_end_sequence() > buffer_.get_next_sequence();
  }
  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] Duration get_latency() const { return latency_; }
  [[nodiscard]] uint64_t get_lost_packet_count() const { return buffer_.get_lost_packet_count(); }

 private:
  SrtReceiver(uint32_t initial_sequence, Duration latency, SendFunction send_packet, TimePoint now);

  void handle_data(SrtDataPacket packet, TimePoint arrival_time, TimePoint now);
  void handle_control(const SrtControlPacket& packet, TimePoint arrival_time, TimePoint now);
  void buffer_packet(SrtDataPacket packet, TimePoint arrival_time, TimePoint now);
  /// See `SrtReceiveBuffer::take_due_requests`.
  void report_losses(TimePoint max_request_time, TimePoint now);
  void send_control(SrtControlPacket packet, TimePoint now);
  [[nodiscard]] int64_t unwrap_sequence(uint64_t sequence) const;

  Duration latency_;
  SendFunction send_packet_;
  SrtReceiveBuffer buffer_;
  SrtAcknowledger acknowledger_;
  std::optional<SrtParityDecoder> parity_decoder_;
  std::optional<SrtDecryptor> decryptor_;
  bool uses_retransmissions_ = true;
  State state_ = State::connected;
  TimePoint start_time_;
  TimePoint last_arrival_time_;
  TimePoint last_send_time_;
};

}  // namespace zephyr
