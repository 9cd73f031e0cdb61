#pragma once

#include "storage/spool/spool_disk.h"
#include "storage/storage_context.h"

namespace zephyr::storage {

/// Deletes a stream's recovered recordings on every node. No catalog names them, so each node of
/// the topology has to confirm.
class RecoveredDeleter {
 public:
  using Callback = std::function<void(const Result<void>& result, TimePoint now)>;

  RecoveredDeleter(StorageContext& context, SpoolDisk& disk) : context_(context), disk_(disk) {}

  /// Includes generation 0, the publishers that were not accepted. `callback` runs once, after the
  /// function has returned. Its error names the nodes that have not confirmed.
  void delete_recordings(const StreamName& name, uint64_t last_generation, Callback callback,
                         TimePoint now);
  void handle_request(const Caller& caller, const pb::DeleteRecovered& request, TimePoint now);

 private:
  StorageContext& context_;
  SpoolDisk& disk_;
};

}  // namespace zephyr::storage
