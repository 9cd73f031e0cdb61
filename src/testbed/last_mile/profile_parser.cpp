#include "testbed/last_mile/profile_parser.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>

#include "testbed/scenario_keys.h"

namespace zephyr {
namespace {

constexpr double min_rate_mbps = 0.01;
constexpr double max_rate_mbps = 1e5;
/// A link's subnet has room for this many further addresses.
constexpr size_t max_address_change_count = 250;

struct ConditionKey {
  std::string_view name;
  double LastMileConditions::* field;
  double minimum;
  double maximum;
};

/// A later key overrides an earlier one with the same field.
constexpr auto condition_keys = std::to_array<ConditionKey>({
    {"round_trip_ms", &LastMileConditions::round_trip_ms, 0, 10'000},
    {"jitter_ms", &LastMileConditions::jitter_ms, 0, 10'000},
    {"reorder_percent", &LastMileConditions::reorder_percent, 0, 100},
    {"loss_percent", &LastMileConditions::loss_percent, 0, 100},
    {"loss_burst_packets", &LastMileConditions::loss_burst_packets, 1, 1e6},
    {"loss_burst_ms", &LastMileConditions::loss_burst_ms, 0, 1e6},
    {"rate_mbps", &LastMileConditions::downlink_mbps, min_rate_mbps, max_rate_mbps},
    {"rate_mbps", &LastMileConditions::uplink_mbps, min_rate_mbps, max_rate_mbps},
    {"downlink_mbps", &LastMileConditions::downlink_mbps, min_rate_mbps, max_rate_mbps},
    {"uplink_mbps", &LastMileConditions::uplink_mbps, min_rate_mbps, max_rate_mbps},
    {"queue_ms", &LastMileConditions::queue_ms, 1, 10'000},
});

void read_conditions(TomlTable& table, LastMileConditions& conditions) {
  for (const ConditionKey& key : condition_keys) {
    conditions.*key.field =
        table.find_number(key.name, key.minimum, key.maximum).value_or(conditions.*key.field);
  }
  conditions.blocks_udp = table.find_bool("block_udp").value_or(conditions.blocks_udp);
}

void read_changes(TomlTable& profile_table, LastMileProfile& profile) {
  LastMileChange change{.conditions = profile.conditions};
  for (TomlTable& table : profile_table.get_tables("changes")) {
    change.time =
        from_seconds(table.get_number("at_s", to_seconds(change.time), max_scenario_duration_s));
    read_conditions(table, change.conditions);
    profile.changes.push_back(change);
    if (table.find_bool("new_address").value_or(false)) {
      profile.address_change_times.push_back(change.time);
    }
    if (profile.address_change_times.size() > max_address_change_count) {
      table.throw_key_error("new_address", fmt::format("exceeds the limit of {} address changes",
                                                       max_address_change_count));
    }
    table.reject_unknown_keys();
  }
}

void read_stalls(TomlTable& table, LastMileProfile& profile) {
  profile.stall_interval = table.find_number("stall_interval_s", 0.01, max_scenario_duration_s)
                               .transform(from_seconds)
                               .value_or(profile.stall_interval);
  profile.stall_duration = table.find_number("stall_ms", 0, 60'000)
                               .transform(from_milliseconds)
                               .value_or(profile.stall_duration);
  if (profile.stall_duration >= profile.stall_interval) {
    table.throw_key_error("stall_ms", fmt::format("is {}, not less than stall_interval_s = {}",
                                                  to_milliseconds(profile.stall_duration),
                                                  to_seconds(profile.stall_interval)));
  }
}

}  // namespace

std::optional<size_t> find_profile_index(TomlTable& table, std::string_view key,
                                         const std::vector<LastMileProfile>& profiles) {
  const std::optional<std::string> name = table.find_string(key);
  if (!name) {
    return std::nullopt;
  }
  const auto profile = std::ranges::find(profiles, *name, &LastMileProfile::name);
  if (profile == profiles.end()) {
    std::vector<std::string> names;
    std::ranges::transform(profiles, std::back_inserter(names), &LastMileProfile::name);
    table.throw_key_error(key,
                          fmt::format(R"(names unknown profile "{}"; defined profiles: {})",
                                      absl::Utf8SafeCHexEscape(*name), fmt::join(names, ", ")));
  }
  return profile - profiles.begin();
}

LastMileProfile read_profile(TomlTable& table, const std::vector<LastMileProfile>& profiles) {
  LastMileProfile profile;
  if (const std::optional<size_t> index = find_profile_index(table, "base", profiles)) {
    profile = profiles[*index];
    if (!profile.changes.empty()) {
      table.throw_key_error("base", "names a profile with changes; name one without");
    }
  }
  read_conditions(table, profile.conditions);
  read_stalls(table, profile);
  read_changes(table, profile);
  table.reject_unknown_keys();
  return profile;
}

}  // namespace zephyr
