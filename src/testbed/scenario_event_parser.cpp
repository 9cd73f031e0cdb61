#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "testbed/scenario_keys.h"
#include "topology/topology_file.h"

namespace zephyr {
namespace {

/// In the order of `EventType`.
const std::vector<std::string_view> event_type_names{
    "set_link",     "fail_link",  "restore_link",     "partition",     "heal",
    "kill_site",    "kill_node",  "pause_site",       "pause_node",    "restart_site",
    "restart_node", "skew_clock", "switch_publisher", "stall_viewers", "replay"};

class EventReader {
 public:
  EventReader(TomlTable& table, const Scenario& scenario)
      : table_(table), scenario_(scenario), topology_(scenario.make_topology()) {}

  ScenarioEvent read_keys() {
    event_.description = table_.get_string("type");
    event_.type = static_cast<EventType>(*table_.find_choice("type", event_type_names));
    if (event_.type <= EventType::restore_link) {
      read_link_event();
    } else if (event_.type <= EventType::heal) {
      read_partition_event();
    } else if (!event_.is_workload_event()) {
      read_node_event();
    } else {
      read_workload_event();
    }
    table_.reject_unknown_keys();
    return std::move(event_);
  }

 private:
  /// Adds the direction of every link from `sources` to `destinations`, and its reverse unless the
  /// event has `one_way = true`.
  void add_directions(const SiteSet& sources, const SiteSet& destinations) {
    const bool is_one_way = table_.find_bool("one_way").value_or(false);
    for (DirectionIndex direction = 0; direction < scenario_.get_direction_count(); ++direction) {
      if (sources.contains(scenario_.get_source_site(direction)) &&
          destinations.contains(scenario_.get_destination_site(direction))) {
        event_.directions.push_back(direction);
        if (!is_one_way) {
          event_.directions.push_back(direction ^ 1);
        }
      }
    }
  }

  void read_link_event() {
    const std::vector<std::string> names = table_.get_strings("sites");
    if (names.size() != 2) {
      table_.throw_key_error("sites", "must name the two sites of a link");
    }
    add_directions({resolve_site_name(table_, "sites", names[0], topology_).id},
                   {resolve_site_name(table_, "sites", names[1], topology_).id});
    if (event_.directions.empty()) {
      table_.throw_key_error("sites", fmt::format("names {} and {}, which no [[links]] table joins",
                                                  names[0], names[1]));
    }
    event_.description +=
        fmt::format(" {}{}{}", names[0], event_.directions.size() == 1 ? "->" : "-", names[1]);
    if (event_.type == EventType::set_link) {
      event_.link_settings = read_link_settings(table_);
      if (event_.link_settings.empty()) {
        table_.reject_unknown_keys();
        table_.throw_key_error("type", "is set_link, which needs a link key such as loss_percent");
      }
      for (const LinkSetting& setting : event_.link_settings) {
        const auto* key = std::ranges::find(link_keys, setting.field, &LinkKey::field);
        event_.description += fmt::format(" {}={}", key->name, setting.value);
      }
    }
  }

  void read_partition_event() {
    const toml::node* node = table_.find_node("sides");
    const toml::array* lists = node == nullptr ? nullptr : node->as_array();
    const auto is_name_list = [](const toml::node& list) {
      return list.is_array() && list.as_array()->is_homogeneous(toml::node_type::string);
    };
    if (lists == nullptr || lists->size() != 2 || !std::ranges::all_of(*lists, is_name_list)) {
      table_.throw_key_error("sides", R"(must be two lists of sites, such as [["sin"], ["fra"]])");
    }
    std::array<SiteSet, 2> sides;
    for (size_t index = 0; index < sides.size(); ++index) {
      for (const toml::node& name : *lists->get(index)->as_array()) {
        sides[index].insert(resolve_site_name(table_, "sides", **name.as_string(), topology_).id);
      }
    }
    if (const SiteSet overlap = sides[0] & sides[1]; !overlap.empty()) {
      table_.throw_key_error("sides", fmt::format(R"(has site "{}" on both sides)",
                                                  scenario_.get_site(*overlap.begin()).name));
    }
    add_directions(sides[0], sides[1]);
    event_.description += fmt::format(" of {} and {} sites", sides[0].size(), sides[1].size());
  }

  void read_node_event() {
    const SiteSpec& site = resolve_site_name(table_, "site", table_.get_string("site"), topology_);
    const EventType type = event_.type;
    if (type == EventType::kill_node || type == EventType::pause_node ||
        type == EventType::restart_node) {
      const int64_t index = table_.get_integer("node", 0, std::ssize(site.nodes) - 1);
      event_.nodes.push_back({site.id, static_cast<NodeIndex>(index)});
      event_.description += " " + topology_.format_node(event_.nodes.front());
    } else {
      event_.nodes = site.list_nodes();
      event_.description += " " + site.name;
    }
    if (event_.is_pause_event()) {
      read_duration();
    } else if (event_.is_restart_event()) {
      const std::vector<std::string_view> disk_names{"kept", "empty", "stale"};
      const size_t choice = table_.find_choice("disk", disk_names).value_or(0);
      event_.disk = static_cast<DiskState>(choice);
      event_.description += fmt::format(" disk={}", disk_names[choice]);
      event_.is_graceful = table_.find_bool("graceful").value_or(false);
      event_.description += event_.is_graceful ? " graceful" : "";
    } else if (type == EventType::skew_clock) {
      constexpr double max_offset_ms = 1e12;
      event_.offset_ms = table_.get_number("offset_ms", -max_offset_ms, max_offset_ms);
      event_.description += fmt::format(" offset_ms={}", event_.offset_ms);
    }
  }

  void read_workload_event() {
    event_.group_index = read_group_index(table_, scenario_);
    const PublisherGroup& group = scenario_.publishers[event_.group_index];
    event_.description += " group=" + group.name;
    if (event_.type == EventType::switch_publisher) {
      event_.count = table_.find_integer("count", 1, group.count).value_or(group.count);
      event_.sites = read_site_list(table_, "to_sites", topology_);
      event_.spread = find_duration(table_, "spread_s").value_or(Duration::zero());
      event_.old_session =
          static_cast<OldSession>(table_.find_choice("old_session", {"sending", "silent", "closed"})
                                      .value_or(std::to_underlying(OldSession::closed)));
    } else if (event_.type == EventType::stall_viewers) {
      event_.count = table_.get_integer("count", 1, max_client_count);
      read_duration();
    } else {
      event_.sites = read_site_list(table_, "from_sites", topology_);
    }
  }

  void read_duration() {
    const double duration_s = table_.get_number("duration_s", 0, max_scenario_duration_s);
    event_.duration = from_seconds(duration_s);
    event_.description += fmt::format(" duration_s={}", duration_s);
  }

  TomlTable& table_;
  const Scenario& scenario_;
  Topology topology_;
  ScenarioEvent event_;
};

}  // namespace

ScenarioEvent read_event(TomlTable& table, const Scenario& scenario) {
  return EventReader(table, scenario).read_keys();
}

ScenarioEvent parse_json_event(std::string_view json_text, const Scenario& scenario) {
  const auto object = nlohmann::json::parse(json_text, nullptr, false);
  if (!object.is_object()) {
    throw_error(R"(the event is not a JSON object; expected one such as {})",
                R"({"type": "fail_link", "sites": ["sin", "fra"]})");
  }
  // The JSON text of a string, number, boolean or array is also a TOML value.
  toml::table document;
  for (const auto& [key, value] : object.items()) {
    try {
      toml::parse("value = " + value.dump())["value"].visit(
          [&document, &name = key](auto& node) { document.insert(name, node); });
    } catch (const toml::parse_error&) {
      throw_error("event key {} is {}; expected a string, number, boolean or array",
                  nlohmann::json(key).dump(), value.dump());
    }
  }
  TomlTable table(document, "event");
  return read_event(table, scenario);
}

}  // namespace zephyr
