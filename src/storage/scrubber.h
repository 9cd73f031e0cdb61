#pragma once

#include "storage/segment_store.h"

namespace zephyr::storage {

/// Rereads every local segment periodically, so that the store finds the corrupt ones.
class Scrubber {
 public:
  Scrubber(StorageContext& context, SegmentStore& store, TimePoint now);

 private:
  /// Verifies the first segment at or after `first`, then continues at the configured rate.
  void scrub_segment(const SegmentId& first, TimePoint now);

  StorageContext& context_;
  SegmentStore& store_;
};

}  // namespace zephyr::storage
