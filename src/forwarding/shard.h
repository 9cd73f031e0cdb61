#pragma once

#include <atomic>
#include <memory>

#include "base/loop_load.h"
#include "base/metrics.h"
#include "forwarding/backbone_config.h"
#include "forwarding/lane.h"

namespace zephyr {

struct ChannelIdentity;
struct ShardExchange;

/// The part of a node's data path that one thread runs at a time: some of its lanes, the transit
/// of what they receive, and the egress of some of its streams. Sans-I/O.
///
/// In each iteration the driver passes in the pending datagrams, and calls `advance_time` if it has
/// passed in any or `get_next_wakeup` is due. A thread that runs several shards saves their packets
/// an iteration by calling `exchange_messages` in between.
class Shard {
 public:
  /// The neighbor and lane of `identity` are ignored. `config` and `exchange` outlive the shard.
  Shard(ShardIndex index, const BackboneConfig& config, const ChannelIdentity& identity,
        ShardExchange& exchange, TimePoint now);
  ~Shard();

  /// `arrival_time` is the kernel's receive timestamp. A datagram of another shard is passed on;
  /// invalid ones are counted and ignored.
  void handle_datagram(ByteSpan datagram, TimePoint arrival_time, TimePoint now);

  /// Handles the messages from the node's other parts, and posts its own.
  void exchange_messages(TimePoint now);
  /// `exchange_messages` has work.
  [[nodiscard]] bool has_messages() const;
  /// Set while the mailbox has an urgent message. Nothing else changes `get_next_wakeup` between
  /// calls that run the shard.
  [[nodiscard]] const std::atomic<bool>& get_urgent_flag() const;

  /// The same, and it alone emits datagrams. The datagrams of the last `local_delay.backlog_age`
  /// may be unread, so that a shard that was descheduled does not suspect its neighbors.
  void advance_time(TimePoint now, LocalDelay local_delay = {});
  /// In the past while there are messages to handle or datagrams to emit.
  [[nodiscard]] TimePoint get_next_wakeup() const;

  /// See `LaneTable::get_small_flush_count`.
  [[nodiscard]] uint64_t get_small_flush_count() const;
  /// The shards and the control part report metrics of the same names, which add up.
  void collect_metrics(MetricsSink& sink) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zephyr
