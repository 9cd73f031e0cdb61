#include "storage/obsolete_metadata.h"

#include <array>

namespace zephyr::storage {
namespace {

constexpr std::array obsolete_prefixes{"storage/1/edge_playlist/",
                                       "storage/1/evicted_extent/",
                                       "storage/1/eviction_horizon",
                                       "storage/1/member_playlist/",
                                       "storage/1/node_id",
                                       "storage/1/refill",
                                       "storage/1/released_holders/",
                                       "storage/1/released_tombstone/",
                                       "storage/1/repair_reports",
                                       "storage/1/running_broadcast/",
                                       "storage/1/size_limit",
                                       "storage/1/tombstone/",
                                       "storage/1/uptime",
                                       "storage/2/rollback_uptime"};
/// Other commits wait for one of these.
constexpr size_t max_commit_write_count = 8192;

}  // namespace

void erase_obsolete_metadata(KeyValueStore& metadata) {
  std::vector<std::vector<KeyValueWrite>> commits;
  for (const std::string_view prefix : obsolete_prefixes) {
    metadata.scan_prefix(prefix, [&](std::string_view key, ByteSpan) {
      if (commits.empty() || commits.back().size() == max_commit_write_count) {
        commits.emplace_back();
      }
      commits.back().push_back({std::string(key), std::nullopt});
    });
  }
  for (std::vector<KeyValueWrite>& writes : commits) {
    metadata.commit_writes(std::move(writes), [](const Result<void>&, TimePoint) {});
  }
}

}  // namespace zephyr::storage
