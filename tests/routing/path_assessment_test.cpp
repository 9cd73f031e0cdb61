#include "routing/path_assessment.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

/// The local site 0 and sites 1 and 2 form a triangle of 10 ms. Site 3 is 100 ms behind both.
class PathAssessmentTest : public testing::Test {
 protected:
  static constexpr float capacity_bps = 100e6;

  PathAssessmentTest() {
    Topology topology;
    for (int index = 0; index < 4; ++index) {
      topology.sites.push_back({.id = static_cast<SiteId>(index)});
    }
    for (const auto& [first, second] : {std::pair(0, 1), {0, 2}, {1, 2}, {1, 3}, {2, 3}}) {
      topology.links.push_back({.first = static_cast<SiteId>(first),
                                .second = static_cast<SiteId>(second),
                                .capacity_mbps = capacity_bps / 1e6});
      const Duration delay = second == 3 ? 100ms : 10ms;
      get_link(first, second) = get_link(second, first) = {
          .is_up = true, .delay = delay, .base_delay = delay, .capacity_bps = capacity_bps};
    }
    graph.set_topology(topology);
    for (const int neighbor : {1, 2}) {
      observations.links.push_back({static_cast<SiteId>(neighbor), {}});
      set_queue(neighbor, 0ms, 0ms);
    }
    assess_for(1s);
  }

  AdvertisedLink& get_link(int from, int to) {
    return advertisements.get_or_insert(static_cast<SiteId>(from)).links[static_cast<SiteId>(to)];
  }

  ChannelReport& get_channel(int neighbor) { return observations.links.at(neighbor - 1).channel; }

  void set_queue(int neighbor, Duration outgoing, Duration incoming) {
    get_channel(neighbor) = {.is_up = true,
                             .delay = 10ms + outgoing,
                             .round_trip = 20ms + outgoing + incoming,
                             .queue_delay = outgoing + incoming,
                             .base_round_trip = 20ms};
  }

  void set_all_queues(Duration outgoing, Duration incoming) {
    set_queue(1, outgoing, incoming);
    set_queue(2, outgoing, incoming);
  }

  /// Returns the last verdict.
  std::optional<LinkFault> assess_for(Duration duration) {
    graph.apply_advertisements(advertisements, get_all_sites(), now);
    std::optional<LinkFault> fault;
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += 50ms;
      fault = assessor.assess_paths(observations, now);
    }
    return fault;
  }

  RouterConfig config;
  AdvertisementMap advertisements;
  NetworkGraph graph{config, SiteId{0}};
  PathAssessor assessor{graph};
  PathAssessor::Observations observations;
  TimePoint now{10s};
};

TEST_F(PathAssessmentTest, EveryQueueThatMakesAFarSiteLateIsAFault) {
  for (Duration queue_delay = 0ms; queue_delay <= 2s; queue_delay += 20ms) {
    set_all_queues(0ms, queue_delay);
    EXPECT_EQ(assess_for(200ms).has_value(), 110ms + queue_delay > 350ms) << queue_delay;
  }
}

TEST_F(PathAssessmentTest, QueueOnOneLinkIsNoFault) {
  set_queue(1, 1s, 1s);
  EXPECT_FALSE(assess_for(200ms));
}

TEST_F(PathAssessmentTest, QueueAtAFarSiteIsNoFault) {
  get_link(3, 1).delay = get_link(3, 2).delay = 1s;
  EXPECT_FALSE(assess_for(200ms));
}

TEST_F(PathAssessmentTest, GrowingQueueIsAFaultBeforeFramesAreLate) {
  for (const Duration queue_delay : {40ms, 80ms, 120ms}) {
    set_all_queues(queue_delay, 0ms);
    EXPECT_FALSE(assess_for(50ms));
  }
  set_all_queues(160ms, 0ms);
  EXPECT_TRUE(assess_for(50ms));
  EXPECT_FALSE(assess_for(200ms));
}

TEST_F(PathAssessmentTest, OneWayQueuesToSeveralSitesAreLocal) {
  set_all_queues(250ms, 250ms);
  EXPECT_FALSE(assess_for(200ms).value().is_local);
  set_all_queues(500ms, 0ms);
  EXPECT_TRUE(assess_for(200ms).value().is_local);
}

TEST_F(PathAssessmentTest, TwoWayQueueIsLocalOnceANeighborAdvertisesItForOneLink) {
  set_all_queues(250ms, 250ms);
  get_link(1, 0).delay = 60ms;
  EXPECT_TRUE(assess_for(200ms).value().is_local);
}

TEST_F(PathAssessmentTest, HostQueueIsAFaultOnlyIfANeighborAdvertisesIt) {
  observations.has_host_queue = true;
  set_all_queues(0ms, 500ms);
  EXPECT_FALSE(assess_for(3s));
  get_link(1, 0).delay = 300ms;
  EXPECT_TRUE(assess_for(50ms));
}

TEST_F(PathAssessmentTest, QueueOfTheWholeNetworkIsNoFault) {
  set_all_queues(250ms, 250ms);
  for (const GraphEdge& edge : graph.get_edges()) {
    get_link(std::to_underlying(edge.from), std::to_underlying(edge.to)).delay += 250ms;
  }
  EXPECT_FALSE(assess_for(200ms));
}

TEST_F(PathAssessmentTest, OnlyAHostsQueueCountsInBothDirections) {
  set_all_queues(150ms, 150ms);
  EXPECT_FALSE(assess_for(200ms));
  observations.is_only_node = true;
  EXPECT_TRUE(assess_for(200ms));
}

TEST_F(PathAssessmentTest, FaultEndsOnceFramesAreInTime) {
  observations.is_delayed = true;
  set_all_queues(0ms, 200ms);
  EXPECT_FALSE(assess_for(200ms));
}

TEST_F(PathAssessmentTest, FaultEndsWithTheRiseOfTheBaseDelayUnlessALinkAloneIsLate) {
  observations.is_delayed = true;
  for (const Duration delay : {250ms, 400ms}) {
    set_all_queues(delay, delay);
    ASSERT_TRUE(assess_for(200ms));
    for (const int neighbor : {1, 2}) {
      ChannelReport& channel = get_channel(neighbor);
      channel.base_round_trip += std::exchange(channel.queue_delay, 0ms);
    }
    EXPECT_EQ(assess_for(200ms).has_value(), delay == 400ms);
  }
}

TEST_F(PathAssessmentTest, EveryLossThatRepairCannotCoverIsAFault) {
  for (int percent = 0; percent <= 100; percent += 10) {
    get_channel(1).incoming_loss_ratio = get_channel(2).incoming_loss_ratio = percent / 100.0;
    EXPECT_EQ(assess_for(200ms).has_value(), percent >= 60) << percent;
  }
  EXPECT_EQ(assess_for(50ms).value().cause, NodeFault::link_loss);
}

TEST_F(PathAssessmentTest, NoiseOfARepairableLossIsNoFault) {
  for (const int neighbor : {1, 2}) {
    get_channel(neighbor) = {.is_up = true,
                             .delay = 30ms,
                             .round_trip = 60ms,
                             .base_round_trip = 60ms,
                             .incoming_loss_ratio = 0.38};
  }
  EXPECT_FALSE(assess_for(200ms));
}

TEST_F(PathAssessmentTest, OverloadIsAFaultOnlyOnLinksThatHaveLostCapacity) {
  for (const int neighbor : {1, 2}) {
    get_link(0, neighbor).load_bps = 1.2F * capacity_bps;
    get_link(0, neighbor).shed_level = 1;
  }
  EXPECT_FALSE(assess_for(200ms));
  get_link(0, 1).capacity_bps = get_link(0, 2).capacity_bps = capacity_bps / 10;
  EXPECT_EQ(assess_for(200ms).value().cause, NodeFault::link_capacity);

  observations.is_delayed = true;
  for (const int neighbor : {1, 2}) {
    get_link(0, neighbor).load_bps = get_link(0, neighbor).shed_level = 0;
  }
  EXPECT_TRUE(assess_for(10s));
}

}  // namespace
}  // namespace zephyr
