#include "routing/node_assessment.h"

#include <gtest/gtest.h>

#include "base/loop_monitor.h"
#include "routing/overload_controller.h"

namespace zephyr {
namespace {

using enum NodeCapability;

/// The health of a node whose core has run and waited for these shares of 2 s, with late input.
NodeHealth measure_lagging_health(double running_ratio, double waiting_ratio) {
  TimePoint now{1h};
  LoopMonitor monitor(now);
  const RouterConfig config;
  const PriorityHistogram histogram;
  OverloadController controller(config, histogram);
  SchedulerTimes times;
  for (const TimePoint end_time = now + 2s; now < end_time;) {
    now += LoopMonitor::sample_interval;
    times.running += from_seconds(running_ratio * to_seconds(LoopMonitor::sample_interval));
    times.waiting += from_seconds(waiting_ratio * to_seconds(LoopMonitor::sample_interval));
    monitor.record_input(now - 100ms, now);
    monitor.take_sample(times, now);
    controller.record_load({.core = monitor.get_load()}, {}, now);
  }
  return controller.get_health();
}

class NodeAssessmentTest : public testing::Test {
 protected:
  /// Returns why the node lacks `capability` after `duration` with the current observations.
  std::optional<NodeFault> find_fault_after(NodeCapability capability, Duration duration = {}) {
    capabilities.apply_assessment(assess_node(node), now);
    now += duration;
    capabilities.apply_assessment(assess_node(node), now);
    return capabilities.find_fault(capability);
  }

  NodeObservations node{.has_configured_link = true,
                        .links = {.has_unsuspected_channel = true, .responsive_round_trip = 100ms}};
  NodeCapabilities capabilities;
  TimePoint now{10s};
};

TEST_F(NodeAssessmentTest, HealthyNodeHasNoRestriction) {
  EXPECT_EQ(assess_node(node), NodeAssessment{});
}

TEST_F(NodeAssessmentTest, StalledHostMovesItsClientsOnceItsSiteFindsItSlow) {
  node.health = {.lag_percent = 12, .core_load_percent = 30, .has_recent_lag = true};
  EXPECT_EQ(find_fault_after(keep_clients, 10s), std::nullopt);
  node.is_slow = true;
  EXPECT_EQ(find_fault_after(keep_clients), NodeFault::stalled_host);
  EXPECT_FALSE(capabilities.has_capability(accept_clients));
  EXPECT_TRUE(capabilities.has_capability(belong_to_site));
  node.health.has_recent_lag = false;
  EXPECT_EQ(find_fault_after(keep_clients), std::nullopt);
}

TEST_F(NodeAssessmentTest, NodeThatItsHostSaturatesMovesItsClients) {
  node.health = {.lag_percent = 50, .core_load_percent = 95, .has_recent_lag = true};
  node.is_slow = true;
  EXPECT_EQ(find_fault_after(keep_clients), NodeFault::stalled_host);
}

TEST_F(NodeAssessmentTest, BusyNodeKeepsItsClients) {
  node.health = {
      .lag_percent = 50, .core_load_percent = 95, .has_recent_lag = true, .is_busy = true};
  node.is_slow = true;
  EXPECT_EQ(find_fault_after(keep_clients, 10s), std::nullopt);
}

TEST_F(NodeAssessmentTest, OnlyItsOwnWorkMakesASaturatedNodeKeepItsClients) {
  node.is_slow = true;
  node.health = measure_lagging_health(0.95, 0);
  ASSERT_NEAR(node.health.core_load_percent, 95, 1);
  EXPECT_EQ(find_fault_after(keep_clients, 10s), std::nullopt);
  node.health = measure_lagging_health(0.3, 0.65);
  ASSERT_NEAR(node.health.core_load_percent, 95, 1);
  EXPECT_EQ(find_fault_after(keep_clients), NodeFault::stalled_host);
}

TEST_F(NodeAssessmentTest, InterruptionRestartsTheConfirmationPeriod) {
  node.link_fault = {.cause = NodeFault::link_queue};
  EXPECT_EQ(find_fault_after(keep_clients, 1900ms), std::nullopt);
  EXPECT_EQ(capabilities.get_next_wakeup(), now + 100ms);
  node.link_fault.reset();
  EXPECT_EQ(find_fault_after(keep_clients), std::nullopt);
  node.link_fault = {.cause = NodeFault::link_queue};
  EXPECT_EQ(find_fault_after(keep_clients, 1900ms), std::nullopt);
  EXPECT_EQ(find_fault_after(keep_clients, 100ms), NodeFault::link_queue);
  EXPECT_EQ(capabilities.get_next_wakeup(), never);
}

TEST_F(NodeAssessmentTest, LocalLinkFaultShortensTheConfirmation) {
  node.link_fault = {.cause = NodeFault::link_queue};
  EXPECT_EQ(find_fault_after(keep_clients, 500ms), std::nullopt);
  node.link_fault = {.cause = NodeFault::link_queue, .is_local = true};
  EXPECT_EQ(find_fault_after(keep_clients, 250ms), NodeFault::link_queue);
}

TEST_F(NodeAssessmentTest, MinorityFloodsOnceALinkHasOutlastedTheLoss) {
  node.majority_loss_age = 299ms;
  EXPECT_EQ(find_fault_after(flood_advertisement), NodeFault::unconfirmed_minority);
  node.majority_loss_age = 300ms;
  EXPECT_EQ(find_fault_after(flood_advertisement), std::nullopt);
  node.reaches_site_majority = false;
  node.links = {};
  EXPECT_EQ(find_fault_after(flood_advertisement), NodeFault::cut_off);
}

TEST_F(NodeAssessmentTest, NodeBehindAGatewayKeepsButAcceptsNoClients) {
  node.have_all_links_failed = node.can_reach_gateway = true;
  EXPECT_EQ(find_fault_after(accept_clients), NodeFault::failed_links);
  EXPECT_EQ(find_fault_after(keep_clients, 10s), std::nullopt);
}

}  // namespace
}  // namespace zephyr
