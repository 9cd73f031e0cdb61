#pragma once

#include "forwarding/backbone_config.h"
#include "forwarding/neighbor_table.h"
#include "forwarding/path_code_planner.h"
#include "forwarding/shard_outbox.h"

namespace zephyr {

/// What one shard, or the control part, knows of the node and the overlay, and how it reaches the
/// others.
struct ForwardingContext {
  /// The references must outlive the context.
  ForwardingContext(const BackboneConfig& backbone_config, ShardExchange& shard_exchange)
      : config(backbone_config), exchange(shard_exchange) {}

  const BackboneConfig& config;
  ShardExchange& exchange;
  RouteView routes{exchange.routes};
  const NodeId local_node = routes->get_local_node();
  NeighborTable neighbors{routes};
  PathCodePlanner code_planner{config, routes};
  ShardOutbox outbox{exchange, config.shards.max_mailbox_size};
};

}  // namespace zephyr
