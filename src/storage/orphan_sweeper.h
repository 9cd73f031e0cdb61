#pragma once

#include "storage/catalog/catalog_replica.h"
#include "storage/trimmer.h"

namespace zephyr::storage {

/// On a member of the catalog, trims the expired extents that no reachable store has, and that no
/// `Evictor` therefore trims.
class OrphanSweeper {
 public:
  OrphanSweeper(StorageContext& context, const CatalogReplica& replica, Trimmer& trimmer,
                TimePoint now);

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
  /// Empty unless the policies of its holders allow a trim of the first extent of `record`.
  [[nodiscard]] std::optional<Probe> find_expired_extent(const StreamName& name,
                                                         const CatalogRecord& record,
                                                         Duration age_offset) const;
  void probe_holders(Probe extent, TimePoint now);
  void trim_extent(const Probe& probe, TimePoint now);
  void finish_probe(const StreamName& name, TrimResult result, TimePoint now);

  StorageContext& context_;
  const CatalogReplica& replica_;
  Trimmer& trimmer_;
  /// Where the current pass continues.
  StreamId next_stream_{};
  std::optional<TimerQueue::TimerId> timer_;
  size_t probe_count_ = 0;
};

}  // namespace zephyr::storage
