#pragma once

#include "base/edge_messages.h"
#include "storage/region_limit.h"
#include "storage/storage_config.h"
#include "topology/topology.h"
#include "wire/segment_format.h"

namespace zephyr {

/// How a publisher's session is recorded. It depends on no state of the storage.
struct RecordingMode {
  bool is_recorded = false;
  /// Segments will be acknowledged, which needs two regions.
  bool is_acknowledged = false;
  bool has_client_segments = false;

  /// The publisher learns when a segment has its only copy. Incomplete segments are stored too.
  [[nodiscard]] bool confirms_stored_segments() const {
    return has_client_segments && !is_acknowledged;
  }
};

namespace storage {

/// Later attempts reuse the index ranges under the next start nonce, which keeps the ids in order.
inline constexpr uint32_t attempts_per_nonce = UINT32_MAX / indexes_per_attempt + 1;

inline bool has_two_regions(const Topology& topology) {
  return std::ranges::any_of(topology.sites, [&](const SiteSpec& site) {
    return site.region != topology.sites.front().region;
  });
}

/// Returns the regions that both `config` and `options` allow. Fails if one of them is unknown, or
/// if they leave no room for the second copy.
Result<RegionLimit> select_region_limit(const StorageConfig& config, const Topology& topology,
                                        const PublishOptions& options);

inline RecordingMode select_recording_mode(const StorageConfig& config, const Topology& topology,
                                           const PublishOptions& options) {
  if (!options.record || !config.is_recording_enabled) {
    return {};
  }
  // A client keeps the segments that it chooses until they are acknowledged or confirmed.
  const bool is_acknowledged = has_two_regions(topology) && !is_single_region(options.regions);
  const bool has_client_segments =
      options.has_client_segments && (is_acknowledged || options.accepts_stored_segments);
  return {true, is_acknowledged, has_client_segments};
}

}  // namespace storage
}  // namespace zephyr
