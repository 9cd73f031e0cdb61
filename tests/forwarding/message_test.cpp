#include <gtest/gtest.h>

#include "forwarding/test_overlay.h"

namespace zephyr {
namespace {

const std::vector<TestLink> triangle_links = {
    {0, 1, {.delay_ms = 10}}, {1, 2, {.delay_ms = 10}}, {0, 2, {.delay_ms = 40}}};

void send_test_message(TestOverlay& overlay, NodeId source, NodeId destination, size_t size,
                       const SendOptions& options = {}) {
  overlay.get_backbone(source).send_message(destination, Service::session,
                                            make_test_bytes(size, size), options,
                                            overlay.get_node_time(source));
}

TEST(MessageTest, DeliversEverySizeToEveryKindOfDestination) {
  const LinkConditions lossy{.delay_ms = 20, .loss_percent = 3};
  TestOverlay overlay({2, 1, 6}, {{0, 1, lossy}, {1, 2, lossy}});
  for (const NodeId destination : {make_node(0), make_node(0, 1), make_node(1), make_node(2, 5)}) {
    for (const size_t size : {size_t{0}, size_t{1}, size_t{8000}, max_message_bytes}) {
      const size_t earlier_count = overlay.get_messages(destination).size();
      send_test_message(overlay, make_node(0), destination, size,
                        {.traffic_class = TrafficClass::storage});
      EXPECT_EQ(overlay.get_messages(destination).size(), earlier_count);
      overlay.run_for(600ms);

      ASSERT_EQ(overlay.get_messages(destination).size(), earlier_count + 1);
      const TestMessage& message = overlay.get_messages(destination).back();
      EXPECT_EQ(message.source, make_node(0));
      EXPECT_EQ(message.service, Service::session);
      EXPECT_TRUE(message.payload == make_test_bytes(size, size));
    }
  }
}

TEST(MessageTest, TwoPathsDeliverOnce) {
  TestOverlay overlay({1, 1, 1}, triangle_links);
  send_test_message(overlay, make_node(0), make_node(2), 20'000, {.use_two_paths = true});
  overlay.run_for(500ms);
  EXPECT_EQ(overlay.get_messages(make_node(2)).size(), 1);
}

TEST(MessageTest, TwoPathsHideAFailureAndOnePathIsRepaired) {
  TestOverlay overlay({1, 1, 1}, triangle_links);
  overlay.set_link_failed(0, 1, true);
  send_test_message(overlay, make_node(0), make_node(2), 1, {.use_two_paths = true});
  send_test_message(overlay, make_node(0), make_node(2), 2);
  overlay.run_for(45ms);
  EXPECT_EQ(overlay.get_messages(make_node(2)).size(), 1);
  overlay.run_for(200ms);
  EXPECT_EQ(overlay.get_messages(make_node(2)).size(), 2);
}

Duration measure_storage_delivery_time(double direct_link_mbps) {
  TestOverlay overlay({1, 1, 1}, {{0, 1, {.delay_ms = 20}},
                                  {1, 2, {.delay_ms = 20}},
                                  {0, 2, {.delay_ms = 10, .capacity_mbps = direct_link_mbps}}});
  const TimePoint start_time = overlay.get_time();
  send_test_message(overlay, make_node(0), make_node(2), max_message_bytes,
                    {.traffic_class = TrafficClass::storage});
  overlay.run_for(1s);
  const std::vector<TestMessage>& messages = overlay.get_messages(make_node(2));
  return messages.empty() ? Duration::max() : messages.front().time - start_time;
}

TEST(MessageTest, StorageLeavesTheBestPathOnlyIfItHasLittleSpareCapacity) {
  EXPECT_LT(measure_storage_delivery_time(200), 40ms);
  EXPECT_LT(measure_storage_delivery_time(4), 100ms);
}

/// Sends 200 storage messages at 200 Mbit/s beside an idle path of 1,000 Mbit/s.
size_t count_delivered_storage_messages(double direct_link_mbps) {
  TestOverlay overlay({1, 1, 1}, {{0, 1, {.delay_ms = 20, .capacity_mbps = 1000}},
                                  {1, 2, {.delay_ms = 20, .capacity_mbps = 1000}},
                                  {0, 2, {.delay_ms = 10, .capacity_mbps = direct_link_mbps}}});
  for (int index = 0; index < 200; ++index) {
    send_test_message(overlay, make_node(0), make_node(2), 250'000,
                      {.traffic_class = TrafficClass::storage});
    overlay.run_for(10ms);
  }
  overlay.run_for(500ms);
  return overlay.get_messages(make_node(2)).size();
}

TEST(MessageTest, StorageLeavesTheBestPathIfItsDemandExceedsTheCapacity) {
  EXPECT_EQ(count_delivered_storage_messages(4), 200);
  EXPECT_EQ(count_delivered_storage_messages(120), 200);
}

TEST(MessageTest, StorageKeepsTheBestPathForBurstsThatFitItOnAverage) {
  TestOverlay overlay({1, 1, 1}, {{0, 1, {.delay_ms = 20, .capacity_mbps = 1000}},
                                  {1, 2, {.delay_ms = 20, .capacity_mbps = 1000}},
                                  {0, 2, {.delay_ms = 10, .capacity_mbps = 100}}});
  for (size_t burst = 0; burst < 3; ++burst) {
    for (int index = 0; index < 24; ++index) {
      send_test_message(overlay, make_node(0), make_node(2), 250'000,
                        {.traffic_class = TrafficClass::storage});
      overlay.run_for(2ms);
    }
    overlay.run_for(252ms);
    // The direct link carries at most 15 messages in 300 ms.
    EXPECT_LE(overlay.get_messages(make_node(2)).size(), 24 * burst + 15);
    overlay.run_for(1700ms);
    EXPECT_EQ(overlay.get_messages(make_node(2)).size(), 24 * (burst + 1));
  }
}

TEST(MessageTest, StorageLeavesALinkThatSeveralSendersExceedTogether) {
  TestOverlay overlay({1, 1, 1, 1}, {{0, 1, {.delay_ms = 20, .capacity_mbps = 1000}},
                                     {1, 2, {.delay_ms = 20, .capacity_mbps = 1000}},
                                     {0, 2, {.delay_ms = 10, .capacity_mbps = 120}},
                                     {3, 0, {.delay_ms = 5, .capacity_mbps = 1000}}});
  // 91 Mbit/s from each sender.
  for (int index = 0; index < 100; ++index) {
    for (const NodeId source : {make_node(0), make_node(3)}) {
      send_test_message(overlay, source, make_node(2), 250'000,
                        {.traffic_class = TrafficClass::storage});
    }
    overlay.run_for(22ms);
  }
  overlay.run_for(500ms);
  EXPECT_EQ(overlay.get_messages(make_node(2)).size(), 200);
}

TEST(MessageTest, StorageOfSeveralSendersAlsoTakesASlightlyNarrowerPath) {
  TestOverlay overlay({1, 1, 1, 1}, {{0, 1, {.delay_ms = 20, .capacity_mbps = 45}},
                                     {1, 2, {.delay_ms = 20, .capacity_mbps = 45}},
                                     {0, 2, {.delay_ms = 10, .capacity_mbps = 50}},
                                     {3, 0, {.delay_ms = 5, .capacity_mbps = 1000}}});
  // 29 Mbit/s from each sender.
  for (int index = 0; index < 400; ++index) {
    for (const NodeId source : {make_node(0), make_node(3)}) {
      send_test_message(overlay, source, make_node(2), 61'000,
                        {.traffic_class = TrafficClass::storage});
    }
    overlay.run_for(17ms);
  }
  overlay.run_for(1s);
  EXPECT_EQ(overlay.get_messages(make_node(2)).size(), 800);
}

TEST(MessageTest, StorageKeepsAFullLinkBesideANarrowPath) {
  TestOverlay overlay({1, 1, 1}, {{0, 1, {.delay_ms = 20, .capacity_mbps = 15}},
                                  {1, 2, {.delay_ms = 20, .capacity_mbps = 15}},
                                  {0, 2, {.delay_ms = 10, .capacity_mbps = 100}}});
  // 500 ms of backlog, and then 70 Mbit/s.
  for (int index = 0; index < 700; ++index) {
    send_test_message(overlay, make_node(0), make_node(2), 61'000,
                      {.traffic_class = TrafficClass::storage});
    overlay.run_for(index < 100 ? 1ms : 7ms);
  }
  overlay.run_for(1s);
  EXPECT_EQ(overlay.get_messages(make_node(2)).size(), 700);
}

TEST(MessageTest, CountsAMessageWithoutARoute) {
  TestOverlay overlay({1, 1, 1}, {{0, 1, {.delay_ms = 10}}});
  const double before = overlay.read_metric(make_node(0), "forwarding_dropped_packets_total");
  send_test_message(overlay, make_node(0), make_node(2), 1);
  send_test_message(overlay, make_node(0), make_node(200), 1);
  send_test_message(overlay, make_node(0), make_node(0, 9), 1);
  EXPECT_EQ(overlay.read_metric(make_node(0), "forwarding_dropped_packets_total"), before + 3);
}

TEST(MessageTest, IgnoresDatagramsFromNoNeighbor) {
  TestOverlay overlay({1, 1, 1}, {{0, 1, {.delay_ms = 10}}});
  Backbone& backbone = overlay.get_backbone(make_node(0));
  const TimePoint now = overlay.get_node_time(make_node(0));
  Bytes datagram(64);
  backbone.get_shard(0).handle_datagram(datagram, now, now);
  write_datagram_header({.sender = make_node(2)}, datagram);
  backbone.get_shard(0).handle_datagram(datagram, now, now);
  EXPECT_EQ(overlay.read_metric(make_node(0), "foreign_datagrams_total"), 2);
  EXPECT_EQ(overlay.read_metric(make_node(0), "channels"), 1);
}

TEST(MessageTest, UsesALinkAgainAfterTheTopologyRemovedAndRestoredIt) {
  TestOverlay overlay({1, 1}, {{0, 1, {.delay_ms = 10}}});
  Backbone& backbone = overlay.get_backbone(make_node(0));
  const Topology linked = backbone.get_network_view().get_topology();
  backbone.set_topology({.sites = linked.sites}, overlay.get_node_time(make_node(0)));
  overlay.run_for(500ms);
  EXPECT_EQ(overlay.read_metric(make_node(0), "channels"), 0);

  backbone.set_topology(linked, overlay.get_node_time(make_node(0)));
  overlay.run_for(3s);
  send_test_message(overlay, make_node(0), make_node(1), 1);
  overlay.run_for(100ms);
  EXPECT_EQ(overlay.get_messages(make_node(1)).size(), 1);
}

}  // namespace
}  // namespace zephyr
