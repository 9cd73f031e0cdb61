// The failure scenarios in the simulator, at a twentieth of their bit rates and capacities.

#include <gtest/gtest.h>

#include "known_issue.h"
#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

constexpr double load_divisor = 20;

Scenario load_scaled_scenario(const std::string& name) {
  Scenario scenario = load_scenario(ZEPHYR_SOURCE_DIR "/scenarios/" + name + ".toml");
  for (PublisherGroup& group : scenario.publishers) {
    group.count /= 10;
    group.min_bitrate_kbps /= load_divisor / 10;
    group.max_bitrate_kbps /= load_divisor / 10;
  }
  for (ScenarioEvent& event : scenario.events) {
    for (LinkSetting& setting : event.link_settings) {
      setting.value /= setting.field == &LinkConditions::capacity_mbps ? load_divisor : 1;
    }
  }
  for (ScenarioLink& link : scenario.links) {
    link.conditions.capacity_mbps /= load_divisor;
  }
  return scenario;
}

class FailureScenarioTest : public testing::TestWithParam<std::string> {};

TEST_P(FailureScenarioTest, DeliversFramesOnTimeWithoutLongStalls) {
  const Scenario scenario = load_scaled_scenario(GetParam());
  SimulatedWorkload workload({.step_interval = 1ms}, scenario);
  workload.run_until(scenario.duration);
  EXPECT_GT(workload.get_counts().on_time_count, 1'000'000);
  EXPECT_GE(workload.get_counts().get_on_time_ratio(), 0.999);
  EXPECT_LT(workload.get_max_stall(), 1s);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, FailureScenarioTest,
                         testing::Values("gray-failures", "transit-failure"));

TEST(TransitFailureScenarioTest, KnownIssueLosesNoFrameIfTheDetoursAreBusy) {
  uint64_t missed_count = 0;
  for (const uint64_t seed : {5, 8, 11}) {
    Scenario scenario = load_scaled_scenario("transit-failure");
    scenario.seed = seed;
    scenario.events.clear();
    SimulatedWorkload workload({.step_interval = 1ms}, scenario);
    workload.run_until(13s);
    const uint64_t initial_count = workload.get_counts().missed_count;
    workload.apply_event(parse_json_event(R"({"type": "kill_site", "site": "fra"})", scenario));
    workload.run_until(15s);
    missed_count += workload.get_counts().missed_count - initial_count;
  }
  expect_known_issue([&] { EXPECT_EQ(missed_count, 0); });
}

TEST(GrayFailureScenarioTest, StallsUnderOneSecondAfterShortTransitPause) {
  Scenario scenario = load_scaled_scenario("gray-failures");
  scenario.seed = 2;
  SimulatedWorkload workload({.step_interval = 1ms}, scenario);
  // The transit relay pauses for 300 ms at 69 s, and the next fault is at 75 s.
  workload.run_until(69s);
  ASSERT_LT(workload.get_max_stall(), 1s);
  workload.run_until(75s);
  EXPECT_LT(to_milliseconds(workload.get_max_stall()), 1000);
}

}  // namespace
}  // namespace zephyr
