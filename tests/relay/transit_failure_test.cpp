// The failure of a transit site whose best detour has little capacity.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "known_issue.h"
#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

/// 40 streams of 500 kbit/s cross `hub`. The next path has `detour_mbps`, and the third is idle.
Scenario create_transit_scenario(int detour_mbps) {
  return parse_scenario(fmt::format(R"(
name = "transit"
duration_s = 20
sites = [
  {{name = "src", region = "r", latitude = 0, longitude = 0}},
  {{name = "alt", region = "r", latitude = 0, longitude = 1}},
  {{name = "far", region = "r", latitude = 1, longitude = 0}},
  {{name = "hub", region = "r", latitude = 50, longitude = 0}},
  {{name = "dst", region = "r", latitude = 60, longitude = 0}},
]
links = [
  {{sites = ["src", "hub"], delay_ms = 40, capacity_mbps = 1000}},
  {{sites = ["hub", "dst"], delay_ms = 20, capacity_mbps = 1000}},
  {{sites = ["src", "alt"], delay_ms = 5, capacity_mbps = 1000}},
  {{sites = ["alt", "dst"], delay_ms = 70, capacity_mbps = {}}},
  {{sites = ["src", "far"], delay_ms = 5, capacity_mbps = 1000}},
  {{sites = ["far", "dst"], delay_ms = 90, capacity_mbps = 1000}},
]
publishers = [{{group = "s", count = 40, sites = ["src"], bitrate_kbps = 500, ramp_s = 2, record = false}}]
viewers = [{{group = "s", count = 400, sites = ["dst"], zipf_exponent = 0, start_s = 2, ramp_s = 0.2}}]
)",
                                    detour_mbps),
                        "transit");
}

uint64_t count_frames_missed_at_transit_failure(int detour_mbps) {
  SimulatedWorkload workload({.step_interval = 1ms}, create_transit_scenario(detour_mbps));
  workload.run_until(6s);
  const uint64_t initial_count = workload.get_counts().missed_count;
  workload.apply_event(
      parse_json_event(R"({"type": "kill_site", "site": "hub"})", workload.get_scenario()));
  workload.run_until(9s);
  return workload.get_counts().missed_count - initial_count;
}

TEST(TransitFailureTest, LosesNoFrameBesideAnIdlePath) {
  ASSERT_EQ(count_frames_missed_at_transit_failure(1000), 0);
  EXPECT_EQ(count_frames_missed_at_transit_failure(5), 0);
}

/// Returns the viewer-frames that the other nodes of a site miss when `failed_node_count` die.
uint64_t count_frames_missed_at_node_failure(NodeIndex failed_node_count, uint64_t seed = 1) {
  Scenario scenario = parse_scenario(R"(
duration_s = 20
sites = [{name = "src", region = "r", latitude = 0, longitude = 0},
         {name = "dst", region = "r", latitude = 0, longitude = 1, nodes = 7}]
links = [{sites = ["src", "dst"], delay_ms = 20, capacity_mbps = 1000}]
publishers = [{group = "s", count = 100, sites = ["src"], bitrate_kbps = 100, ramp_s = 1, record = false}]
viewers = [{group = "s", count = 400, sites = ["dst"], zipf_exponent = 0, start_s = 1, ramp_s = 0.2}]
)",
                                     "node-failure");
  scenario.seed = seed;
  SimulatedWorkload workload({.step_interval = 1ms}, scenario);
  workload.run_until(4s);
  const uint64_t initial_count = workload.get_counts().missed_count;
  for (NodeIndex index = 1; index <= failed_node_count; ++index) {
    workload.exclude_node({SiteId{1}, index});
    workload.get_simulation().kill_node({SiteId{1}, index});
  }
  workload.run_until(6s);
  return workload.get_counts().missed_count - initial_count;
}

TEST(OwnerFailureTest, LosesNoFrameIfAnOwnerAndItsSuccessorFail) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    for (const NodeIndex failed_node_count : {1, 2, 3}) {
      EXPECT_EQ(count_frames_missed_at_node_failure(failed_node_count, seed), 0)
          << int{failed_node_count} << " nodes, seed " << seed;
    }
  }
}

TEST(OwnerFailureTest, KnownIssueLosesNoFrameIfAnOwnerAndAllItsSuccessorsFail) {
  const uint64_t missed_count = count_frames_missed_at_node_failure(5);
  expect_known_issue([&] { EXPECT_EQ(missed_count, 0); });
}

/// Returns false if the streams have left the slow link before its capacity was estimated.
bool run_degradation_and_recovery(uint64_t seed, double jitter_ms = 0) {
  Scenario scenario = create_transit_scenario(1000);
  scenario.links[0].conditions.jitter_ms = jitter_ms;
  scenario.seed = seed;
  scenario.publishers[0].count = 2;
  scenario.publishers[0].min_bitrate_kbps = scenario.publishers[0].max_bitrate_kbps = 4000;
  SimulatedWorkload workload({.step_interval = 1ms}, scenario);
  const SiteId source = *scenario.find_site("src");
  const SiteId hub = *scenario.find_site("hub");
  const auto set_capacity = [&](int capacity_mbps) {
    workload.apply_event(parse_json_event(
        fmt::format(R"({{"type": "set_link", "sites": ["src", "hub"], "capacity_mbps": {}}})",
                    capacity_mbps),
        scenario));
  };
  const Router& router =
      workload.get_simulation().find_core({source, 0})->get_backbone().get_router();
  workload.run_until(6s);
  set_capacity(3);
  workload.run_until(12s);
  const bool was_degraded = router.find_degraded_capacity_bps(hub).has_value();
  set_capacity(1000);
  workload.run_until(24s);
  EXPECT_EQ(router.find_degraded_capacity_bps(hub), std::nullopt) << "seed " << seed;
  return was_degraded;
}

TEST(TransitFailureTest, DegradedLinkThatFitsNoStreamNoticesItsRecovery) {
  int degraded_count = 0;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    degraded_count += run_degradation_and_recovery(seed) ? 1 : 0;
  }
  EXPECT_GE(degraded_count, 3);
}

TEST(TransitFailureTest, IdleLinkNoticesItsRecoveryAlthoughJitterHidesPacketTrains) {
  int degraded_count = 0;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    degraded_count += run_degradation_and_recovery(seed, /*jitter_ms=*/25) ? 1 : 0;
  }
  EXPECT_GE(degraded_count, 1);
}

}  // namespace
}  // namespace zephyr
