#include "testbed/scenario_keys.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>

#include "topology/topology_file.h"

namespace zephyr {

std::vector<LinkSetting> read_link_settings(TomlTable& table) {
  std::vector<LinkSetting> settings;
  for (const LinkKey& key : link_keys) {
    if (const std::optional<double> value = table.find_number(key.name, key.minimum, key.maximum)) {
      settings.push_back({key.field, *value});
    }
  }
  return settings;
}

std::optional<Duration> find_duration(TomlTable& table, std::string_view key, double maximum_s) {
  return table.find_number(key, 0, maximum_s).transform(from_seconds);
}

std::vector<SiteId> read_site_list(TomlTable& table, std::string_view key,
                                   const Topology& topology) {
  std::vector<SiteId> sites;
  if (const std::optional<std::vector<std::string>> names = table.find_strings(key)) {
    for (const std::string& name : *names) {
      sites.push_back(resolve_site_name(table, key, name, topology).id);
    }
  } else {
    std::ranges::transform(topology.sites, std::back_inserter(sites), &SiteSpec::id);
  }
  if (sites.empty()) {
    table.throw_key_error(key, "is empty; name a site, or omit the key to select all sites");
  }
  return sites;
}

size_t read_group_index(TomlTable& table, const Scenario& scenario, std::string_view key) {
  const std::string name = table.get_string(key);
  const auto group = std::ranges::find(scenario.publishers, name, &PublisherGroup::name);
  if (group == scenario.publishers.end()) {
    std::vector<std::string> names;
    std::ranges::transform(scenario.publishers, std::back_inserter(names), &PublisherGroup::name);
    table.throw_key_error(key,
                          fmt::format(R"(names unknown publisher group "{}"; defined groups: {})",
                                      absl::Utf8SafeCHexEscape(name), fmt::join(names, ", ")));
  }
  return group - scenario.publishers.begin();
}

}  // namespace zephyr
