#pragma once

#include "forwarding/lane.h"

namespace zephyr {

/// What the driver of a backbone provides to its shards.
class ShardHost {
 public:
  virtual ~ShardHost() = default;

  /// Called by `shard`, which alone uses the sink.
  virtual DatagramSink& get_sink(ShardIndex shard, LaneIndex lane) = 0;

  /// Called from any thread when a message has made `get_next_wakeup` due.
  virtual void wake_shard(ShardIndex /*shard*/) {}
  virtual void wake_control() {}
  virtual void wake_storage() {}
};

}  // namespace zephyr
