#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "base/batch_queue.h"
#include "forwarding/copy_budget.h"
#include "forwarding/shard_host.h"
#include "forwarding/shard_messages.h"
#include "routing/route_snapshot.h"

namespace zephyr {

/// The queue of one receiver, for any number of senders. It keeps each sender's order.
template <typename Message>
class Mailbox {
 public:
  /// Moves `messages` in. Those that are not urgent wait until the receiver runs for another
  /// reason. Returns true if the receiver needs a notification.
  bool push_all(std::vector<Message>& messages, bool is_urgent) {
    queue_.push_all(messages);
    return is_urgent && !is_urgent_.exchange(true);
  }

  /// `output` is empty.
  void pop_all(std::vector<Message>& output) {
    if (is_urgent()) {
      is_urgent_ = false;
    }
    queue_.pop_all(output);
  }

  [[nodiscard]] bool is_urgent() const { return is_urgent_; }
  [[nodiscard]] const std::atomic<bool>& get_urgent_flag() const { return is_urgent_; }
  [[nodiscard]] size_t get_size() const { return queue_.get_size(); }

 private:
  BatchQueue<Message> queue_;
  std::atomic<bool> is_urgent_ = false;
};

/// The latest routes, from the control part to the shards. Thread-safe.
class RoutePublisher {
 public:
  using Snapshot = std::shared_ptr<const RouteSnapshot>;

  void publish_routes(const RouteSnapshot& routes) {
    Snapshot snapshot = std::make_shared<const RouteSnapshot>(routes);
    const std::lock_guard lock(mutex_);
    snapshot_.swap(snapshot);
    address_ = snapshot_.get();
  }

  [[nodiscard]] bool is_latest(const Snapshot& snapshot) const {
    return snapshot.get() == address_;
  }

  [[nodiscard]] Snapshot get_latest() const {
    const std::lock_guard lock(mutex_);
    return snapshot_;
  }

 private:
  mutable std::mutex mutex_;
  Snapshot snapshot_;
  std::atomic<const RouteSnapshot*> address_ = nullptr;
};

/// All the state that the threads of a backbone share.
struct ShardExchange {
  ShardExchange(size_t shard_count, ShardHost& shard_host, const RouteSnapshot& first_routes)
      : host(shard_host), shard_mailboxes(shard_count) {
    routes.publish_routes(first_routes);
  }

  ShardHost& host;
  std::deque<Mailbox<ShardMessage>> shard_mailboxes;
  Mailbox<ControlMessage> control_mailbox;
  Mailbox<StoragePortMessage> storage_mailbox;
  RoutePublisher routes;
  CopyBudget copy_budget;
};

}  // namespace zephyr
