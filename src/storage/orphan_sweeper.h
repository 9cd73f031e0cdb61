#pragma once

#include "storage/catalog/catalog_replica.h"
#include "storage/catalog/record_scans.h"
#include "storage/trimmer.h"

namespace zephyr::storage {

/// On a member of the catalog, trims the expired extents that no reachable store has, and that no
/// `Evictor` therefore trims.
class OrphanSweeper {
 public:
  OrphanSweeper(StorageContext& context, CatalogReplica& replica, Trimmer& trimmer, TimePoint now);

 private:
  /// The inventory requests for the first extent of a stream.
  struct Probe {
    TrimRequest request;
    /// The reachable ones.
    HolderSet holders;
    size_t pending_count = 0;
    bool may_have_copy = false;
  };

  void schedule_sweep(TimePoint time);
  void sweep_streams(TimePoint now);
  void probe_batch(const ExtentBatch& batch, TimePoint now);
  /// Does nothing unless the policies of its holders allow a trim of `extent`.
  void probe_if_expired(const ScannedExtent& extent, TimePoint now);
  void probe_holders(Probe extent, TimePoint now);
  void trim_extent(const Probe& probe, TimePoint now);
  void finish_probe(const StreamName& name, TrimResult result, TimePoint now);

  StorageContext& context_;
  CatalogReplica& replica_;
  Trimmer& trimmer_;
  /// Where the current pass continues.
  ScanCursor cursor_;
  std::optional<TimerQueue::TimerId> timer_;
  size_t probe_count_ = 0;
  bool is_scanning_ = false;
};

}  // namespace zephyr::storage
