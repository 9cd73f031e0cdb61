#pragma once

#include <deque>
#include <set>
#include <thread>

#include "forwarding/backbone.h"
#include "relay/shard_loop.h"
#include "relay/thread_count_controller.h"
#include "relay/thread_watchdog.h"

namespace zephyr {

/// The sockets and threads of a node's shards. While the load is light, the control thread runs
/// every shard. Call the functions from the control thread unless they say otherwise.
class ShardPool final : public ShardHost {
 public:
  struct Config {
    SocketAddress address;
    size_t shard_count = 1;
    Duration batch_interval{};
    /// See `RelayConfig`.
    bool has_dedicated_threads = false;
  };

  /// Binds `config.address` or throws. `clock` must outlive the pool.
  ShardPool(const Config& config, const Clock& clock);
  ~ShardPool() override;

  /// `backbone` has this pool as its host, and lives until `stop_threads`.
  void attach_backbone(const Backbone& backbone);
  void stop_threads();

  /// Only the control socket sends to `unlinked_peers`, so their channels stay down.
  void set_peer_addresses(PeerAddresses peers, const std::set<NodeId>& unlinked_peers = {});

  /// For the datagrams of the `DocumentExchange`, which belong to no shard.
  std::vector<Bytes> take_control_datagrams();
  [[nodiscard]] BackboneSocket& get_control_socket() { return *control_socket_; }

  [[nodiscard]] ShardLoop& get_control_loop() { return threads_.front().loop; }
  /// Adapts the number of threads to the load, and aborts the process if one hangs. Call it in each
  /// iteration, outside `ShardLoop::run_shards`.
  void supervise_threads(TimePoint now);
  /// Excludes the control thread's time so far from the next decision of `supervise_threads`.
  void restart_sample(TimePoint now);

  [[nodiscard]] LoopLoad get_worst_load() const;
  /// From any thread but the control thread, since it waits for each shard's iteration.
  void collect_metrics(MetricsSink& sink);

  DatagramSink& get_sink(ShardIndex shard, LaneIndex lane) override {
    return runners_[shard].get_sink(lane);
  }
  void wake_shard(ShardIndex shard) override;
  void wake_control() override { wake_thread(0); }
  void wake_storage() override { storage_waker_->wake_loop(); }
  /// Call it before the first iteration. `waker` must outlive `stop_threads`.
  void set_storage_waker(LoopWaker& waker) { storage_waker_ = &waker; }

  [[nodiscard]] bool has_shard_threads() const { return thread_count_ > 0; }

 private:
  struct Thread {
    Thread(Duration batch_interval, const Clock& clock) : loop(batch_interval, clock) {}

    ShardLoop loop;
    /// Started at its first use.
    std::thread thread;
    std::atomic<pid_t> id = 0;
    /// Of the control thread's samples.
    Duration cpu_time{};
    ThreadWatchdog watchdog;
  };

  void queue_control_datagram(ByteSpan datagram);
  void run_thread(size_t index);
  void wake_thread(size_t index);
  /// Aborts the process if thread `index` hangs.
  void check_thread(size_t index, ThreadWatchdog& watchdog, Duration used_time,
                    Duration interval) const;
  void watch_control_thread(const std::stop_token& stop_token) const;
  void set_thread_count(size_t count);
  [[nodiscard]] std::vector<ShardRunner*> list_runners(size_t index, size_t thread_count);

  const Clock& clock_;
  bool has_dedicated_threads_;
  LoopWaker* storage_waker_ = nullptr;
  const pthread_t control_thread_ = pthread_self();
  std::deque<ShardRunner> runners_;
  /// Only sends.
  std::optional<BackboneSocket> control_socket_;
  BatchQueue<Bytes> control_datagrams_;
  /// The control thread, and then one for each shard.
  std::deque<Thread> threads_;
  /// See `ThreadCountController::get_thread_count`.
  std::atomic<size_t> thread_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
  ThreadCountController controller_;
  TimePoint sample_time_;
  /// The control thread watches the shards' threads, and this one watches the control thread.
  std::jthread control_watchdog_;
};

}  // namespace zephyr
