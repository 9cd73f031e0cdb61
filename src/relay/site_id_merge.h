#pragma once

#include <set>

#include "base/error.h"
#include "topology/site_id_file.h"

namespace zephyr {

/// A node's stored site ids, and which of them it uses.
struct NodeSiteIds {
  SiteIdRecord record;
  /// The sites of the node's topology.
  std::set<std::string> site_names;
};

/// Returns the record that `local` must store after learning that of `peer`. It gains every id that
/// contradicts none of its own, and a stored id in use changes only if it is provisional and the
/// peer's is not. The error names a site on whose id the two nodes cannot agree.
Result<SiteIdRecord> merge_site_ids(const NodeSiteIds& local, const NodeSiteIds& peer);

/// Adds `ids` to `record`, in place of the reservations of the same ids for other sites.
void add_site_ids(SiteIdRecord& record, const SiteIds& ids);

}  // namespace zephyr
