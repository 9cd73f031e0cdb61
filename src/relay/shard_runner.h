#pragma once

#include <functional>
#include <mutex>
#include <utility>

#include "base/batch_queue.h"
#include "forwarding/shard.h"
#include "relay/backbone_socket.h"

namespace zephyr {

/// One shard with its sockets. A thread locks the runner while it calls anything but
/// `post_peer_addresses`.
class ShardRunner {
 public:
  /// `socket` is bound to the backbone address. `divert_datagram` takes the datagrams of the
  /// `SiteIdExchange`. `clock` must outlive the runner.
  ShardRunner(FileDescriptor socket, std::function<void(ByteSpan)> divert_datagram,
              const Clock& clock)
      : divert_datagram_(std::move(divert_datagram)), clock_(clock), socket_(std::move(socket)) {}

  void attach_shard(Shard& shard);

  /// A waiting thread precedes the next iteration of the one that holds the lock.
  void lock() {
    const std::lock_guard queue_lock(queue_mutex_);
    mutex_.lock();
  }
  void unlock() { mutex_.unlock(); }

  void post_peer_addresses(const PeerAddresses& peers);
  void apply_peer_addresses();
  DatagramSink& get_sink(LaneIndex lane) { return lane == 0 ? socket_ : socket_.get_lane_sink(); }

  /// Returns false if datagrams are left unread after `max_duration`.
  bool receive_datagrams(Duration max_duration, LoopMonitor& monitor);
  void exchange_messages();
  /// Does nothing unless the shard has work. The socket was empty at `poll_time`, unless
  /// `receive_datagrams` has been called since the last call.
  void advance_time(TimePoint poll_time, Duration smoothed_delay, TimePoint now);

  [[nodiscard]] TimePoint get_next_wakeup();
  /// Since the previous call.
  uint64_t take_small_flush_count() { return std::exchange(small_flush_count_, 0); }
  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }
  void collect_metrics(MetricsSink& sink) const;

 private:
  std::mutex queue_mutex_;
  std::mutex mutex_;
  Shard* shard_ = nullptr;
  const std::atomic<bool>* urgent_flag_ = nullptr;
  /// The shard's next wake-up; reset whenever the shard runs. An iteration thus reads no memory of
  /// an idle shard; see journal/idle-control-cost.md.
  std::optional<TimePoint> cached_wakeup_;
  /// Set from `receive_datagrams` until `advance_time`: every earlier datagram has been read.
  std::optional<TimePoint> read_time_;
  uint64_t small_flush_count_ = 0;
  BatchQueue<PeerAddresses> new_peers_;
  std::function<void(ByteSpan)> divert_datagram_;
  const Clock& clock_;
  BackboneSocket socket_;
};

}  // namespace zephyr
