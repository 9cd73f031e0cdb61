#include "storage/recording_mode.h"

#include <fmt/format.h>

#include <set>

namespace zephyr::storage {

Result<RegionLimit> select_region_limit(const StorageConfig& config, const Topology& topology,
                                        const PublishOptions& options) {
  if (!options.record || !config.is_recording_enabled ||
      (config.regions.empty() && options.regions.empty())) {
    return RegionLimit();
  }
  std::set<std::string> regions;
  for (const SiteSpec& site : topology.sites) {
    regions.insert(site.region);
  }
  const std::set<std::string> defined_regions = regions;
  for (const auto& [source, names] :
       {std::pair{"record.regions of this edge", &config.regions},
        {R"(the token's "record_regions" claim)", &options.regions}}) {
    std::set<std::string> allowed_regions;
    for (const std::string& name : *names) {
      if (!defined_regions.contains(
              *allowed_regions.emplace(topology.resolve_region(name)).first)) {
        return make_error(R"({} names the unknown region "{}"; defined regions: {})", source, name,
                          fmt::join(defined_regions, ", "));
      }
    }
    std::erase_if(regions, [&](const std::string& region) {
      return !names->empty() && !allowed_regions.contains(region);
    });
  }
  const auto site_count = std::ranges::count_if(
      topology.sites, [&](const SiteSpec& site) { return regions.contains(site.region); });
  if (site_count < 2 && has_two_regions(topology)) {
    return make_error(
        R"(a recording needs two sites, and the regions that the token's "record_regions" claim )"
        "and record.regions allow have {}: [{}]",
        site_count, fmt::join(regions, ", "));
  }
  return RegionLimit(regions.begin(), regions.end());
}

}  // namespace zephyr::storage
