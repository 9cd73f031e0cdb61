#include "relay/site_id_merge.h"

#include <algorithm>

namespace zephyr {
namespace {

Result<SiteIdRecord> unite_site_ids(const NodeSiteIds& local, const NodeSiteIds& peer) {
  SiteIdRecord merged{local.record.ids, local.record.is_provisional && peer.record.is_provisional};
  for (const auto& [name, id] : peer.record.ids) {
    const auto same_name = merged.ids.find(name);
    const auto same_id = std::ranges::find(merged.ids, id, &SiteIds::value_type::second);
    if (same_name == same_id) {
      merged.ids[name] = id;
    } else if (!local.site_names.contains(name) || !peer.site_names.contains(name)) {
      continue;  // A reservation binds no other node.
    } else if (same_name != merged.ids.end()) {
      return make_error(R"(site "{}" has id {} there and id {} here)", name, std::to_underlying(id),
                        std::to_underlying(same_name->second));
    } else if (local.site_names.contains(same_id->first)) {
      return make_error(R"(id {} is site "{}" there and site "{}" here)", std::to_underlying(id),
                        name, same_id->first);
    } else {
      add_site_ids(merged, {{name, id}});
    }
  }
  return merged;
}

}  // namespace

Result<SiteIdRecord> merge_site_ids(const NodeSiteIds& local, const NodeSiteIds& peer) {
  Result<SiteIdRecord> merged = unite_site_ids(local, peer);
  if (!merged && local.record.is_provisional && !peer.record.is_provisional) {
    return peer.record;
  }
  return merged;
}

void add_site_ids(SiteIdRecord& record, const SiteIds& ids) {
  for (const SiteIds::value_type& site : ids) {
    std::erase_if(record.ids, [&](const auto& entry) { return entry.second == site.second; });
    record.ids[site.first] = site.second;
  }
}

}  // namespace zephyr
