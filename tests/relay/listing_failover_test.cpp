// The playlists of running broadcasts stay available while one member of their shard is down.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

/// Sites `a`, `b` and `c` form every cell.
constexpr std::string_view distant_member_network = R"(
name = "distant-members"
duration_s = 200
sites = [
  {name = "a", region = "west", latitude = 0, longitude = 0},
  {name = "b", region = "west", latitude = 0, longitude = 1},
  {name = "c", region = "west", latitude = 0, longitude = 2},
  {name = "d", region = "east", latitude = 0, longitude = 60},
  {name = "e", region = "east", latitude = 0, longitude = 61},
]
links = [
  {sites = ["a", "b"], delay_ms = 35, capacity_mbps = 1000},
  {sites = ["b", "c"], delay_ms = 65, capacity_mbps = 1000},
  {sites = ["a", "c"], delay_ms = 50, capacity_mbps = 1000},
  {sites = ["d", "a"], delay_ms = 40, capacity_mbps = 1000},
  {sites = ["d", "b"], delay_ms = 60, capacity_mbps = 1000},
  {sites = ["e", "c"], delay_ms = 35, capacity_mbps = 1000},
  {sites = ["e", "b"], delay_ms = 45, capacity_mbps = 1000},
]
publishers = [{group = "s", count = 4, sites = ["d"], bitrate_kbps = 20}]
)";

class ListingFailoverTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr uint32_t stream_count = 4;

  static Scenario create_scenario() {
    Scenario scenario = parse_scenario(distant_member_network, "distant-members");
    scenario.seed = GetParam();
    return scenario;
  }

  static SimulationConfig create_config() {
    Topology topology = create_scenario().make_topology();
    const std::vector<NodeId> members{{SiteId{0}, 0}, {SiteId{1}, 0}, {SiteId{2}, 0}};
    topology.cells = {{.region = "east", .members = members},
                      {.region = "west", .members = members}};
    return {.step_interval = 2ms, .initial_topology = topology};
  }

  /// Lists each stream about ten times a second, at all nodes but `excluded_node` in turn.
  void request_listings(Duration duration, NodeId excluded_node) {
    Simulation& simulation = workload_.get_simulation();
    for (; duration > 0s; duration -= 20ms) {
      const NodeId node{static_cast<SiteId>(++step_count_ % 5), 0};
      if (node != excluded_node) {
        simulation.submit_command(
            node, ListSegments{RequestId{++request_count_},
                               workload_.get_stream_name(step_count_ % stream_count)});
      }
      simulation.run_for(20ms);
    }
  }

  SimulatedWorkload workload_{create_config(), create_scenario()};
  uint32_t step_count_ = 0;
  uint64_t request_count_ = 0;
};

TEST_P(ListingFailoverTest, NoListingFailsWhileOneMemberRestarts) {
  spdlog::set_level(spdlog::level::off);
  Simulation& simulation = workload_.get_simulation();
  workload_.run_until(6s);
  uint64_t listing_count = 0;
  workload_.set_event_observer([&](const CoreEvent& event) {
    if (const auto* listing = std::get_if<SegmentsListed>(&event)) {
      ++listing_count;
      EXPECT_EQ(listing->segments ? listing->unavailability.value_or(Error()).message
                                  : listing->segments.error().message,
                "")
          << to_seconds(simulation.get_time());
    }
  });
  std::mt19937_64 random(GetParam());
  for (const uint8_t site : {0, 1, 0, 2, 0}) {
    const NodeId member{SiteId{site}, 0};
    // The member's own requests are answered before its kill.
    request_listings(4s + random() % 100 * 20ms, member);
    simulation.kill_node(member);
    request_listings(random() % 250 * 20ms, member);
    simulation.restart_node(member);
    request_listings(6s, member);
  }
  simulation.run_for(15s);
  EXPECT_EQ(listing_count, request_count_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ListingFailoverTest, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace zephyr
