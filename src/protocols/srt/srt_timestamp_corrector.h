#pragma once

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "protocols/ingest_time_estimator.h"
#include "protocols/srt/srt_fec_matrix.h"

namespace zephyr {

/// Rewrites one caller's timestamps, so that libsrt releases a packet that met no queue exactly the
/// latency after its arrival, and schedules no packet before its arrival. Sans-I/O; times are in
/// microseconds.
///
/// libsrt derives its schedule from the arrival of the handshake, and its drift tracer corrects a
/// queue on that path only by half. This class replaces the tracer.
class SrtTimestampCorrector {
 public:
  SrtTimestampCorrector() = default;
  SrtTimestampCorrector(uint32_t handshake_timestamp, int64_t handshake_read_time);

  /// `filter_config` is the negotiated `SRTO_PACKETFILTER`, such as `fec,cols:10,rows:5`.
  void set_filter_config(std::string_view filter_config);

  /// True until `set_filter_config` has shown that the caller sends none.
  [[nodiscard]] bool expects_parity() const {
    return !has_filter_config_ || matrix_.column_count > 0;
  }

  /// `latency` is the negotiated `SRTO_RCVLATENCY`.
  void set_latency(Duration latency) { latency_ = latency; }

  /// `read_socket_delay` returns how long the packet has waited in the UDP socket, if that is
  /// known. It is called only for a packet whose scheduled release has passed.
  uint32_t correct_data_timestamp(
      uint32_t sequence, uint32_t timestamp, int64_t read_time,
      const std::function<std::optional<Duration>()>& read_socket_delay = {});
  /// What the last `correct_data_timestamp` has added to schedule its packet at its arrival.
  [[nodiscard]] Duration get_postponement() const { return postponement_; }
  [[nodiscard]] uint32_t correct_control_timestamp(uint32_t timestamp) const {
    return timestamp - correction_;
  }
  /// The timestamp of a packet that is read at `read_time` and met no queue.
  [[nodiscard]] uint32_t get_undelayed_timestamp(int64_t read_time) const {
    return static_cast<uint32_t>(read_time - origin_time_);
  }
  /// A parity packet's timestamp is the XOR of those in its row or column, which ends at
  /// `last_sequence`. Empty if these are unknown; libsrt must then not get the packet.
  std::optional<uint32_t> compute_parity_timestamp(uint32_t last_sequence, bool is_row,
                                                   int64_t read_time);

 private:
  /// Consecutive data packets.
  struct Window {
    uint32_t start_timestamp = 0;
    int64_t start_read_time = 0;
    /// The correction that its fastest packet needs.
    uint32_t correction = 0;
  };

  void update_correction(uint32_t timestamp, int64_t read_time);
  /// Gives `timestamp` to the packets up to `sequence` that have none, lost ones included. Returns
  /// the number of newer packets.
  uint32_t assign_timestamps(uint32_t sequence, uint32_t timestamp);

  /// When libsrt expects the timestamp 0.
  int64_t origin_time_ = 0;
  /// Modulo 2^32, as timestamps are.
  uint32_t correction_ = 0;
  std::optional<Window> window_;
  /// Of the newest data packet, as sent.
  uint32_t last_timestamp_ = 0;
  int64_t last_read_time_ = 0;

  Duration latency_ = Duration::max();
  Duration postponement_{};
  IngestTimeEstimator ingest_time_estimator_;

  bool has_filter_config_ = false;
  /// Both are 0 without FEC.
  SrtFecMatrix matrix_;
  /// A ring by sequence number; empty before the first packet.
  std::vector<uint32_t> recent_timestamps_;
  uint32_t last_sequence_ = 0;
};

}  // namespace zephyr
