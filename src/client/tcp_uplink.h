#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "client/delivery_rate_estimator.h"
#include "client/edge_clock.h"
#include "client/uplink.h"

namespace zephyr {

/// An `Uplink` on a stream that cannot recall written bytes. Frames wait in a queue, where they can
/// still be dropped, and the stream gets only a little more than one round trip of data.
class TcpUplink final : public Uplink {
 public:
  TcpUplink(ByteStream& stream, const EdgeClock& clock, ByteStreamListener& drop_listener)
      : stream_(stream), clock_(clock), drop_listener_(drop_listener) {}

  void send_frame(UplinkFrame frame, TimePoint now) override;
  size_t request_backfill_allowance(TimePoint now) override;
  [[nodiscard]] PathEstimate estimate_path(TimePoint now) const override;
  void probe_rate(double bits_per_second, TimePoint now) override;
  [[nodiscard]] bool has_queued_frames(ChannelId channel) const override;
  void remove_channel(ChannelId channel) override;
  void advance_time(TimePoint now) override;

 private:
  struct Entry {
    UplinkFrame frame;
    size_t size_bytes = 0;
  };

  struct Channel {
    bool is_waiting_for_keyframe = false;
  };

  void flush_queue(TimePoint now);
  [[nodiscard]] bool must_drop(const Entry& entry, bool is_window_open, TimePoint now) const;
  void write_frame(UplinkFrame& frame);
  void drop_frame(const UplinkFrame& frame);
  void send_padding(TimePoint now);

  /// For backfill or padding.
  [[nodiscard]] size_t get_filler_allowance(TimePoint now) const;
  [[nodiscard]] uint64_t get_undelivered_bytes() const;
  /// The bytes that may be written before the network's queue reaches `queue_delay`, or fewer
  /// during a drain.
  [[nodiscard]] size_t get_free_window(Duration queue_delay, TimePoint now) const;
  /// As `estimate_path`, for a message that has `queued_bytes` of `queue_` ahead of it.
  [[nodiscard]] PathEstimate estimate_path_behind(size_t queued_bytes, TimePoint now) const;

  ByteStream& stream_;
  const EdgeClock& clock_;
  ByteStreamListener& drop_listener_;
  DeliveryRateEstimator estimator_;
  /// In publish order. Bounded, because an entry leaves at its deadline at the latest.
  std::deque<Entry> queue_;
  size_t queued_bytes_ = 0;
  absl::flat_hash_map<ChannelId, Channel> channels_;
  /// Reported by `advance_time`, so that `send_frame` calls no listener.
  std::vector<MessageTraits> dropped_frames_;
  uint64_t delivered_bytes_ = 0;
  double probe_bytes_per_second_ = 0;
  TimePoint probe_end_time_;
  TimePoint next_restart_time_;
};

}  // namespace zephyr
