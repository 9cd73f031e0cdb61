// The failure scenarios in the simulator, at a twentieth of their bit rates and capacities.

#include <gtest/gtest.h>

#include "relay/simulated_workload.h"

namespace zephyr {
namespace {

constexpr double load_divisor = 20;

class FailureScenarioTest : public testing::TestWithParam<std::string> {};

TEST_P(FailureScenarioTest, DeliversFramesOnTimeWithoutLongStalls) {
  Scenario scenario = load_scenario(ZEPHYR_SOURCE_DIR "/scenarios/" + GetParam() + ".toml");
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
  SimulatedWorkload workload({.step_interval = 1ms}, scenario);
  workload.run_until(scenario.duration);
  EXPECT_GT(workload.get_counts().on_time_count, 1'000'000);
  EXPECT_GE(workload.get_counts().get_on_time_ratio(), 0.999);
  EXPECT_LT(workload.get_max_stall(), 1s);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, FailureScenarioTest,
                         testing::Values("gray-failures", "transit-failure"));

}  // namespace
}  // namespace zephyr
