#pragma once

#include <functional>
#include <vector>

#include "base/error.h"
#include "base/stream_name.h"

namespace zephyr {

struct RecordingsDeleted {
  /// The highest deleted generation; 0 if the stream has had none in the requested range.
  uint64_t last_generation = 0;
  /// The nodes that have not confirmed that their disks hold nothing of those broadcasts.
  std::vector<std::string> pending_nodes;
  /// If not 0, the request has stopped at this generation; see `DeleteRecordings::max_generation`.
  uint64_t unconfirmed_generation = 0;
};

/// Deletes whole broadcasts, running ones included, whatever the retention policies.
struct DeleteRecordings {
  StreamName name;
  /// Either 0, or `last_generation`.
  uint64_t first_generation = 0;
  uint64_t last_generation = UINT64_MAX;
  /// Runs once, on the storage thread. After an error the deletion may still take effect.
  std::function<void(const Result<RecordingsDeleted>&)> callback;
  /// The registrars' last generation, or 0. Every later broadcast has a higher one, so the deletion
  /// can cover it even if only an absent node or the publisher has its media.
  uint64_t issued_generation = 0;
  /// A higher generation may have started after the request. If the catalog or a node has one in
  /// the requested range, the request stops, and reports it as `unconfirmed_generation`.
  uint64_t max_generation = UINT64_MAX;
};

}  // namespace zephyr
