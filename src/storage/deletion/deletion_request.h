#pragma once

#include <functional>
#include <vector>

#include "base/error.h"
#include "base/stream_name.h"

namespace zephyr {

struct RecordingsDeleted {
  /// Of the newest deleted broadcast; 0 if the stream has had none in the requested range.
  uint64_t last_generation = 0;
  /// The nodes that have not confirmed that their disks hold nothing of those broadcasts.
  std::vector<std::string> pending_nodes;
};

/// Deletes whole broadcasts, running ones included, whatever the retention policies.
struct DeleteRecordings {
  StreamName name;
  /// Either 0, or `last_generation`.
  uint64_t first_generation = 0;
  uint64_t last_generation = UINT64_MAX;
  /// Runs once, on the storage thread. After an error the deletion may still take effect.
  std::function<void(const Result<RecordingsDeleted>&)> callback;
};

}  // namespace zephyr
