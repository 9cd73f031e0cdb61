#pragma once

#include <functional>
#include <mutex>
#include <utility>

#include "base/batch_queue.h"
#include "forwarding/shard.h"
#include "relay/backbone_socket.h"

namespace zephyr {

/// One shard with its sockets. Thread-safe, since two threads can run it while it moves from one
/// to the other.
class ShardRunner {
 public:
  /// `socket` is bound to the backbone address. `divert_datagram` takes the datagrams of the
  /// `SiteIdExchange`. `clock` must outlive the runner.
  ShardRunner(FileDescriptor socket, std::function<void(ByteSpan)> divert_datagram,
              const Clock& clock)
      : divert_datagram_(std::move(divert_datagram)), clock_(clock), socket_(std::move(socket)) {}

  void attach_shard(Shard& shard);

  void post_peer_addresses(const PeerAddresses& peers);
  DatagramSink& get_sink(LaneIndex lane) { return lane == 0 ? socket_ : socket_.get_lane_sink(); }

  /// Returns false if datagrams are left unread after `max_duration`.
  bool receive_datagrams(Duration max_duration, LoopMonitor& monitor);
  void exchange_messages();
  /// Does nothing unless the shard has work. The socket was empty at `poll_time`, unless
  /// `receive_datagrams` has been called since the last call. Returns the increase of
  /// `Shard::get_small_flush_count`.
  uint64_t advance_time(TimePoint poll_time, Duration smoothed_delay, TimePoint now);

  [[nodiscard]] TimePoint get_next_wakeup() const {
    return *urgent_flag_ ? TimePoint::min() : next_wakeup_.load(std::memory_order_relaxed);
  }
  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }
  void collect_metrics(MetricsSink& sink);

 private:
  /// A waiting thread precedes the next call of the one that holds the lock.
  std::unique_lock<std::mutex> lock_shard();
  void apply_peer_addresses();

  const std::atomic<bool>* urgent_flag_ = nullptr;
  /// As of the end of `advance_time`, and in the past from the shard's next input. An iteration
  /// thus neither locks an idle shard nor reads its memory; see journal/wake-up-cost.md.
  std::atomic<TimePoint> next_wakeup_ = TimePoint::min();
  std::mutex queue_mutex_;
  std::mutex mutex_;
  Shard* shard_ = nullptr;
  /// Set from `receive_datagrams` until `advance_time`: every earlier datagram has been read.
  std::optional<TimePoint> read_time_;
  BatchQueue<PeerAddresses> new_peers_;
  std::function<void(ByteSpan)> divert_datagram_;
  const Clock& clock_;
  BackboneSocket socket_;
};

}  // namespace zephyr
