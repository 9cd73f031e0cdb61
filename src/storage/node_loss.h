#pragma once

#include "storage/storage_context.h"

namespace zephyr::storage {

/// `node` has been unreachable for `replacement_delay`. It can return, so this must decide nothing
/// that cannot be corrected.
inline bool is_node_lost(const StorageContext& context, NodeId node, TimePoint now) {
  return context.peers.find_absence(node, now) >= context.config.replacement_delay;
}

}  // namespace zephyr::storage
