#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <mutex>
#include <optional>

#include "base/edge_messages.h"
#include "base/token_bucket.h"
#include "media/display_orientation.h"

namespace zephyr {

/// The debts of streams' `IngestBudget`s, which a reconnect must not cancel. Thread-safe.
class IngestDebtTable {
 public:
  void store_debt(StreamId stream, Duration debt, TimePoint now);
  [[nodiscard]] Duration get_debt(StreamId stream, TimePoint now) const;

 private:
  mutable std::mutex mutex_;
  /// When each debt has fallen to 0.
  absl::flat_hash_map<StreamId, TimePoint> refill_times_;
};

/// Keeps what one publisher costs in time, memory and disk in proportion to the bytes it sends.
///
/// Each frame and each segment has a fixed overhead, and repeats the decoder configuration records.
/// Overhead beyond the input's size is a debt, which falls at `overhead_bytes_per_second`. Repeated
/// records must also stay below `max_record_amplification` times the input. Sans-I/O.
class IngestBudget {
 public:
  /// The queue entries and headers of one frame.
  static constexpr int64_t frame_overhead_bytes = 256;
  /// The index entries, events and padding of one stored segment.
  static constexpr int64_t segment_overhead_bytes = 8 << 10;
  /// Over 15,000 empty frames per second; 240 fps with 2.5 ms Opus packets are 640.
  static constexpr int64_t overhead_bytes_per_second = 4'000'000;
  /// With more debt, a transport with flow control pauses its input.
  static constexpr Duration max_unpaused_debt = 2s;
  /// Leaves room for one read of the smallest frames beyond `max_unpaused_debt`.
  static constexpr Duration max_debt = 16s;
  static constexpr int64_t max_record_amplification = 64;

  /// `debts` outlives this object.
  IngestBudget(IngestDebtTable& debts, StreamId stream) : debts_(debts), stream_(stream) {}

  /// Takes over the debt of the stream's earlier publishers.
  void inherit_debt(TimePoint now);

  /// `input_bytes` is what the publisher has sent for the frame. `segment` is set if the publisher
  /// chooses the boundaries. After an error, which is temporary if a slower retry can succeed, the
  /// publisher must be closed.
  Result<void> charge_frame(const MediaFrame& frame, size_t input_bytes,
                            const std::optional<SegmentPosition>& segment, TimePoint now);
  /// The same for input with `overhead_bytes` and without records.
  Result<void> charge_overhead(int64_t overhead_bytes, size_t input_bytes, TimePoint now);

  /// Until this time, the transport should read nothing.
  [[nodiscard]] TimePoint get_resume_time() const {
    return bucket_.get_ready_time(max_unpaused_debt);
  }

 private:
  /// Covers 32 repetitions of the largest record.
  static constexpr int64_t initial_record_credit_bytes = 2 << 20;

  /// Predicts `Segmenter`, without knowing its configuration.
  bool starts_segment(const MediaFrame& frame, const std::optional<SegmentPosition>& segment);

  IngestDebtTable& debts_;
  StreamId stream_;
  TokenBucket bucket_;
  /// When the debt that `debts_` has is paid.
  TimePoint stored_refill_time_ = TimePoint::min();
  int64_t record_credit_bytes_ = initial_record_credit_bytes;
  /// The size of the latest records.
  int64_t record_bytes_ = 0;

  std::optional<uint32_t> segment_index_;
  std::shared_ptr<const CodecConfiguration> configuration_;
  DisplayOrientation orientation_;
  /// By track: the last decode time, and the sum of its forward steps in the current segment.
  std::array<Duration, 2> decode_times_{};
  std::array<Duration, 2> elapsed_times_{};
};

}  // namespace zephyr
