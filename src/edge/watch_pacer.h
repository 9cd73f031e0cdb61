#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <functional>

#include "base/edge_messages.h"
#include "base/stream_map.h"
#include "base/token_bucket.h"

namespace zephyr {

inline bool has_publisher(StreamState state) {
  return state == StreamState::claimed || state == StreamState::live;
}

/// Paces a worker's commands for streams that have no known publisher, since any client can invent
/// names, and each one costs the control thread and the directory. A stream's commands are merged
/// while they wait. Sans-I/O.
class WatchPacer {
 public:
  /// The sustained rate of an edge; a new name takes the control thread about 10 us.
  static constexpr Duration watch_interval = 100us;
  /// The reserve beyond the first burst keeps bulk subscriptions at one worker from delaying
  /// players at another.
  static constexpr int bulk_burst_count = 1024;
  static constexpr int player_burst_count = 4096;

  /// `edge_budget` is shared by the workers.
  /// `has_player` says whether a player, as opposed to a bulk subscription, waits for a stream.
  WatchPacer(std::atomic<TokenBucket>& edge_budget,
             std::function<bool(const StreamName&)> has_player,
             std::function<void(EdgeCommand)> send_command);

  /// Sends a command of the `StreamTable`, now or from `send_due_commands`.
  void submit_command(EdgeCommand command);
  /// A stream that proves to have a publisher is not paced, and its first command is refunded.
  void handle_stream_state(const StreamName& name, StreamState state);

  void send_due_commands(TimePoint now);
  [[nodiscard]] bool has_queued_commands() const {
    return !player_queue_.empty() || !bulk_queue_.empty();
  }

 private:
  struct Watch : boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    explicit Watch(StreamName watched_name) : name(std::move(watched_name)) {}

    StreamName name;
    std::optional<SetViewerCount> queued_count;
    std::optional<FetchReferenceFrames> queued_fetch;
    bool has_queued_keyframe_request = false;
    bool is_in_player_queue = false;
    /// The core knows the stream.
    bool is_started = false;
    bool is_refundable = false;
    bool has_publisher = false;
  };

  using WatchQueue = boost::intrusive::list<Watch, boost::intrusive::constant_time_size<false>>;

  void submit_viewer_count(SetViewerCount command);
  void enqueue_watch(Watch& watch);
  void send_queued_commands(Watch& watch);
  void drain_queue(WatchQueue& queue, int burst_count, TimePoint now);
  /// Negative `count` refunds. Fails if the budget is more than `max_debt` from being full.
  bool try_charge_budget(int count, Duration max_debt, TimePoint now);

  std::atomic<TokenBucket>& edge_budget_;
  std::function<bool(const StreamName&)> has_player_;
  std::function<void(EdgeCommand)> send_command_;
  WatchQueue player_queue_;
  WatchQueue bulk_queue_;
  StreamMap<Watch, &Watch::name> watches_;
  int refund_count_ = 0;
};

}  // namespace zephyr
