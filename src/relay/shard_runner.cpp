#include "relay/shard_runner.h"

#include "configuration/document_exchange.h"

namespace zephyr {

void ShardRunner::attach_shard(Shard& shard) {
  shard_ = &shard;
  urgent_flag_ = &shard.get_urgent_flag();
}

void ShardRunner::post_peer_addresses(const PeerAddresses& peers) {
  std::vector<PeerAddresses> batch{peers};
  new_peers_.push_all(batch);
}

void ShardRunner::apply_peer_addresses() {
  std::vector<PeerAddresses> batch;
  new_peers_.pop_all(batch);
  if (!batch.empty()) {
    socket_.set_peer_addresses(batch.back());
  }
}

bool ShardRunner::receive_datagrams(Duration max_duration, LoopMonitor& monitor) {
  const auto handle_datagram = [this](ByteSpan datagram, TimePoint arrival_time, TimePoint now) {
    if (DocumentExchange::is_exchange_datagram(datagram)) [[unlikely]] {
      divert_datagram_(datagram);
    } else {
      shard_->handle_datagram(datagram, arrival_time, now);
    }
  };
  const std::unique_lock lock = lock_shard();
  apply_peer_addresses();
  const auto [now, backlog_age] =
      socket_.receive_datagrams(handle_datagram, max_duration, monitor, clock_);
  read_time_ = now - backlog_age;
  shard_->exchange_messages(now);
  next_wakeup_.store(TimePoint::min(), std::memory_order_relaxed);
  return backlog_age == 0us;
}

void ShardRunner::exchange_messages() {
  if (get_next_wakeup() != TimePoint::min()) {
    return;
  }
  const std::unique_lock lock = lock_shard();
  if (shard_->has_messages()) {
    shard_->exchange_messages(clock_.get_time());
    next_wakeup_.store(read_time_ ? TimePoint::min() : shard_->get_next_wakeup(),
                       std::memory_order_relaxed);
  }
}

uint64_t ShardRunner::advance_time(TimePoint poll_time, Duration smoothed_delay, TimePoint now) {
  if (get_next_wakeup() > now) {
    return 0;
  }
  const std::unique_lock lock = lock_shard();
  apply_peer_addresses();
  now = clock_.get_time();
  const uint64_t previous_flush_count = shard_->get_small_flush_count();
  shard_->advance_time(
      now, {now - std::exchange(read_time_, std::nullopt).value_or(poll_time), smoothed_delay});
  socket_.flush_datagrams();
  next_wakeup_.store(shard_->get_next_wakeup(), std::memory_order_relaxed);
  return shard_->get_small_flush_count() - previous_flush_count;
}

std::unique_lock<std::mutex> ShardRunner::lock_shard() {
  const std::lock_guard queue_lock(queue_mutex_);
  return std::unique_lock(mutex_);
}

void ShardRunner::collect_metrics(MetricsSink& sink) {
  const std::unique_lock lock = lock_shard();
  shard_->collect_metrics(sink);
  socket_.collect_metrics(sink);
}

}  // namespace zephyr
