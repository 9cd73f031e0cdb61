#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/stream_name.h"

namespace zephyr {

/// Admits one name for each `StreamId` to a node's ingest, which has one session for each id.
class IngestIdTable {
 public:
  /// Reserves the ids of all renditions of `name`, unless another name has one of them.
  bool try_reserve_ids(PublisherId publisher, const StreamName& name);
  /// Does nothing if `publisher` has no reservation.
  void release_ids(PublisherId publisher);

 private:
  struct Reservation {
    std::string name;
    size_t publisher_count = 0;
  };

  absl::flat_hash_map<StreamId, Reservation> reservations_;
  absl::flat_hash_map<PublisherId, StreamId> main_ids_;
};

}  // namespace zephyr
