#pragma once

#include <map>

#include "storage/catalog/catalog_client.h"
#include "storage/catalog/catalog_codec.h"

namespace zephyr::storage {

/// The boots of members that have caught up recently. A member that votes, loses its disk and
/// catches up before the other voters get the same change would leave that change on no quorum. So
/// every vote names these boots, and the writer discards the votes of those members' other boots.
class RecentBoots {
 public:
  /// Outlasts every merge that began before the boot. The margin covers clock drift.
  static constexpr Duration lifetime = vote_timeout + 500ms;

  void add_boot(NodeId node, BootId boot_id, TimePoint expiry_time) {
    TimePoint& time = expiry_times_.try_emplace({node, boot_id}, expiry_time).first->second;
    time = std::max(time, expiry_time);
  }

  /// Adds the boots that another member knows, which this one may have forgotten in a restart.
  void read_boots(const catalog_pb::Response& response, TimePoint now) {
    for (const catalog_pb::Boot& boot : response.recent_boots()) {
      add_boot(unpack_node_id(boot.node()), BootId{boot.id()},
               now + std::min<Duration>(Duration(boot.lifetime_us()), lifetime));
    }
  }

  /// Writes the boots of `members`. Those of other nodes revoke no vote in their shards.
  void write_boots(const HolderSet& members, catalog_pb::Response& response, TimePoint now) {
    std::erase_if(expiry_times_, [&](const auto& entry) { return entry.second <= now; });
    for (const auto& [key, expiry_time] : expiry_times_) {
      if (!members.contains(key.first)) {
        continue;
      }
      catalog_pb::Boot& boot = *response.add_recent_boots();
      boot.set_node(pack_node_id(key.first));
      boot.set_id(std::to_underlying(key.second));
      boot.set_lifetime_us((expiry_time - now).count());
    }
  }

 private:
  std::map<std::pair<NodeId, BootId>, TimePoint> expiry_times_;
};

}  // namespace zephyr::storage
