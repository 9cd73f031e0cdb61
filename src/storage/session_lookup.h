#pragma once

#include "base/stream_name.h"
#include "storage/storage_context.h"

namespace zephyr::storage {

struct SessionLookup {
  /// The generation of the session that runs or can resume, or 0.
  uint64_t live_generation = 0;
  /// If false, any generation may be running.
  bool has_quorum = false;
};

/// Asks the registrars of the stream's cell. `callback` runs once, after the function has returned.
void look_up_session(StorageContext& context, const StreamName& name,
                     std::function<void(const SessionLookup&, TimePoint)> callback, TimePoint now);

/// Answers such a request with what the local registrar knows.
void answer_session_lookup(StorageContext& context, const Caller& caller,
                           const pb::ScanExtents& request, std::optional<uint64_t> live_generation,
                           TimePoint now);

}  // namespace zephyr::storage
