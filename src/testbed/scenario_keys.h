#pragma once

#include <array>

#include "base/toml_table.h"
#include "testbed/scenario.h"

/// Readers for the values that several tables of a scenario file share. They throw errors that
/// name the file, the line and the key.
namespace zephyr {

/// `SentFrame::send_time_us` holds 76 hours.
inline constexpr double max_scenario_duration_s = 72 * 3600;
inline constexpr int64_t max_client_count = 10'000'000;

struct LinkKey {
  std::string_view name;
  double LinkConditions::* field;
  double minimum;
  double maximum;
};

inline constexpr std::array link_keys{
    LinkKey{"delay_ms", &LinkConditions::delay_ms, 0, 10'000},
    LinkKey{"jitter_ms", &LinkConditions::jitter_ms, 0, 10'000},
    LinkKey{"reorder_percent", &LinkConditions::reorder_percent, 0, 100},
    LinkKey{"loss_percent", &LinkConditions::loss_percent, 0, 100},
    LinkKey{"loss_burst_packets", &LinkConditions::loss_burst_packets, 1, 1e6},
    LinkKey{"loss_burst_ms", &LinkConditions::loss_burst_ms, 0, 1e6},
    LinkKey{"capacity_mbps", &LinkConditions::capacity_mbps, 0.1, 1e8},
};

/// Returns the keys of `link_keys` that `table` has.
std::vector<LinkSetting> read_link_settings(TomlTable& table);

std::optional<Duration> find_duration(TomlTable& table, std::string_view key,
                                      double maximum_s = max_scenario_duration_s);

/// Reads a non-empty array of site names; an absent key means all sites.
std::vector<SiteId> read_site_list(TomlTable& table, std::string_view key,
                                   const Topology& topology);

/// Reads the name of a publisher group, and returns an index into `scenario.publishers`.
size_t read_group_index(TomlTable& table, const Scenario& scenario, std::string_view key = "group");

/// Reads every key of an event except `at_s`, and rejects unknown keys.
ScenarioEvent read_event(TomlTable& table, const Scenario& scenario);

}  // namespace zephyr
