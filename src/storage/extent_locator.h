#pragma once

#include "storage/index_client.h"

namespace zephyr::storage {

/// Without a quorum, any node may be a holder.
using Locations = std::shared_ptr<const ExtentLookup>;

/// Looks streams up in the index for this node's replay requests. A lookup costs as much as the
/// stream is long, so concurrent requests share it.
class ExtentLocator {
 public:
  using Callback = std::function<void(const Locations& locations, TimePoint now)>;

  explicit ExtentLocator(StorageContext& context) : context_(context) {}

  /// Runs `callback` after this call, with the result of a lookup that started no earlier.
  void look_up_locations(const StreamName& name, Callback callback, TimePoint now);
  /// Returns a recent lookup that had a quorum, or null.
  [[nodiscard]] Locations find_cached_locations(StreamId stream) const;

  [[nodiscard]] uint64_t get_missing_quorum_count() const { return missing_quorum_count_; }

 private:
  struct StreamLookups {
    size_t active_count = 0;
    /// These share the next lookup.
    std::vector<Callback> waiting_callbacks;
  };

  void start_lookup(const StreamName& name, TimePoint now);
  void cache_locations(StreamId stream, const Locations& locations, TimePoint now);

  StorageContext& context_;
  /// The streams with an active lookup.
  absl::btree_map<StreamId, StreamLookups> lookups_;
  absl::btree_map<StreamId, Locations> cache_;
  uint64_t missing_quorum_count_ = 0;
};

}  // namespace zephyr::storage
