#pragma once

#include "storage/storage_context.h"

namespace zephyr::storage {

/// What the nodes of a broadcast have beyond its catalog entries.
struct RecordingState {
  /// A node has a session, a pending segment or an uncommitted copy of the broadcast.
  bool is_recording = false;
  /// They have not answered, so they may have any of those.
  HolderSet silent_nodes;
};

/// Asks the nodes of the broadcast `generation`, whose entries `record` has. `callback` may run
/// before the function returns.
void query_recording_state(StorageContext& context, const StreamName& name, uint64_t generation,
                           CatalogRecord record,
                           std::function<void(const RecordingState&, TimePoint)> callback,
                           TimePoint now);

}  // namespace zephyr::storage
