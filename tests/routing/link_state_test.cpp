#include <gmock/gmock.h>

#include "known_issue.h"
#include "routing/advertisement.h"
#include "routing/router_network.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

std::vector<NodeIndex> list_live_nodes(RouterNetwork& network, NodeId observer, int site) {
  const std::span<const NodeIndex> nodes =
      network.get_router(observer).get_live_nodes(to_site(site));
  return {nodes.begin(), nodes.end()};
}

RouterNetwork make_chain() {
  return {{3, 2, 1}, {{0, 1, 40ms}, {1, 2, 20ms}}};
}

TEST(LinkStateTest, EveryNodeLearnsNodesAndDelays) {
  RouterNetwork network = make_chain();
  for (const NodeId node : {to_node(0, 2), to_node(1, 1), to_node(2)}) {
    EXPECT_THAT(list_live_nodes(network, node, 0), ElementsAre(0, 1, 2));
    EXPECT_THAT(list_live_nodes(network, node, 2), ElementsAre(0));
    EXPECT_EQ(network.get_router(node).find_base_link_delay(to_site(1), to_site(0)), 40ms);
  }
  EXPECT_EQ(network.get_router(to_node(0, 1)).find_path_delay(to_site(2)), 60ms);
  EXPECT_EQ(network.get_router(to_node(0)).find_base_link_delay(to_site(0), to_site(2)),
            std::nullopt);
}

/// Site 0 has four nodes. The first `failed_node_count` lose their channels to site 1, and after
/// `suspicion_delay` the others suspect theirs. Returns whether the link is then still in use.
bool is_link_up_after_suspicion(int failed_node_count, Duration suspicion_delay) {
  RouterNetwork network({4, 2}, {{0, 1}});
  const TimePoint suspicion_time = network.now + suspicion_delay;
  network.modify_channel_report = [&](NodeId node, NodeId peer, ChannelReport& report) {
    if (node.site == to_site(0) && peer.site == to_site(1)) {
      report.is_up = node.index >= failed_node_count;
      report.is_suspect = report.is_up && network.now >= suspicion_time;
    }
  };
  network.run_for(suspicion_delay + 200ms);
  return network.get_router(to_node(0, 3)).find_path_delay(to_site(1)).has_value();
}

TEST(LinkStateTest, FailureAtHalfOfTheSiteConfirmsTheSuspicionsOfTheOtherNodes) {
  EXPECT_FALSE(is_link_up_after_suspicion(2, 0ms));
  EXPECT_FALSE(is_link_up_after_suspicion(3, 300ms));
}

TEST(LinkStateTest, FailureAtFewNodesOrLongAgoConfirmsNoSuspicion) {
  EXPECT_TRUE(is_link_up_after_suspicion(1, 0ms));
  EXPECT_TRUE(is_link_up_after_suspicion(3, 5s));
}

TEST(LinkStateTest, RestoresProtocolVersionsThatAnOlderRelayHasRemoved) {
  RouterNetwork network = make_chain();
  const auto find_version = [&](NodeId observer) {
    return network.get_router(observer).find_protocol_version(to_node(2));
  };
  EXPECT_EQ(find_version(to_node(0)), ProtocolVersion::current);
  const BootId first_boot = network.get_router(to_node(0)).find_node_status(to_node(2))->boot_id;
  // Site 1 receives an advertisement of site 2, and floods it to site 0.
  const auto advertise = [&](uint64_t sequence, BootId boot_id, bool has_version) {
    proto::link_state::Update update;
    update.set_version(1);
    to_proto({.site = to_site(2),
              .stamp = {sequence, BootId{UINT64_MAX}},
              .nodes = {{0, {.boot_id = boot_id}}},
              .links = {{to_site(1), {.is_up = true}}},
              .configured_node_count = 1},
             update.add_advertisements());
    if (!has_version) {
      update.mutable_advertisements(0)
          ->mutable_nodes(0)
          ->mutable_status()
          ->clear_protocol_version();
    }
    network.get_router(to_node(1))
        .handle_message(to_node(2), Service::link_state, serialize_message(update), network.now);
    network.run_for(50ms);
  };
  network.pause_node(to_node(2), 1s);
  advertise(1000, first_boot, false);
  EXPECT_EQ(find_version(to_node(0)), ProtocolVersion::current);
  advertise(1001, BootId{77}, false);
  EXPECT_EQ(find_version(to_node(0)), ProtocolVersion::release_0_3_1);
  advertise(1001, BootId{77}, true);
  EXPECT_EQ(find_version(to_node(0)), ProtocolVersion::current);
}

TEST(LinkStateTest, OneSiteDeploymentOwnsEveryStream) {
  RouterNetwork network({1}, {});
  EXPECT_EQ(network.get_router(to_node(0)).find_stream_owner(to_site(0), StreamId{7}), to_node(0));
  EXPECT_EQ(format_tree(network.get_router(to_node(0)).get_planner().find_path(to_site(0), 0)),
            "0*");
}

TEST(LinkStateTest, FailureMakesSitesUnreachableUntilRestored) {
  RouterNetwork network = make_chain();
  network.get_direction(2, 1).is_failed = true;
  network.run_for(300ms);
  EXPECT_THAT(list_live_nodes(network, to_node(0), 2), IsEmpty());
  EXPECT_EQ(network.get_router(to_node(0)).find_node_status(to_node(2)), std::nullopt);
  network.get_direction(2, 1).is_failed = false;
  network.run_for(200ms);
  EXPECT_EQ(network.get_router(to_node(0)).find_path_delay(to_site(2)), 60ms);
}

TEST(LinkStateTest, SiteIsAdvertisedWhenOnlyABypassedNodeOutlivesAllOthers) {
  RouterNetwork network({2, 1}, {{0, 1}});
  network.get_router(to_node(0)).set_local_status({.is_draining = true}, network.now);
  network.run_for(1s);
  network.kill_node(to_node(0, 1));
  network.kill_node(to_node(1));
  network.run_for(3s);
  network.start_node(to_node(0, 1));
  network.start_node(to_node(1));
  network.run_for(2s);
  for (const NodeId node : {to_node(0), to_node(0, 1), to_node(1)}) {
    EXPECT_THAT(list_live_nodes(network, node, 0), ElementsAre(0, 1));
  }
}

TEST(LinkStateTest, SuccessorAdvertisesWhenAnyNodeDies) {
  for (int index = 0; index < 3; ++index) {
    RouterNetwork network = make_chain();
    network.kill_node(to_node(0, index));
    network.run_for(330ms);
    EXPECT_THAT(list_live_nodes(network, to_node(2), 0),
                testing::AllOf(testing::SizeIs(2), testing::Not(testing::Contains(index))));
  }
}

TEST(LinkStateTest, PausedOrRestartedNodeNeverRemovesOtherNodes) {
  for (const bool restarts : {false, true}) {
    RouterNetwork network = make_chain();
    if (restarts) {
      network.start_node(to_node(0, 0));
    } else {
      network.pause_node(to_node(0, 0), 2s);
    }
    for (int step = 0; step < 400; ++step) {
      network.run_for(10ms);
      ASSERT_THAT(list_live_nodes(network, to_node(2), 0), testing::IsSupersetOf({1, 2}));
    }
    EXPECT_THAT(list_live_nodes(network, to_node(2), 0), ElementsAre(0, 1, 2));
  }
}

TEST(LinkStateTest, RestartedSiteOverridesItsOldAdvertisement) {
  RouterNetwork network = make_chain();
  network.run_for(60s);
  const BootId old_boot_id = network.get_router(to_node(0)).find_node_status(to_node(2))->boot_id;
  network.kill_node(to_node(2));
  network.run_for(1s);
  network.start_node(to_node(2));
  network.run_for(300ms);
  const std::optional<NodeStatus> status =
      network.get_router(to_node(0)).find_node_status(to_node(2));
  ASSERT_TRUE(status);
  EXPECT_NE(status->boot_id, old_boot_id);
}

TEST(LinkStateTest, EdgeLoadSpreadsWithoutRaisingTheVersion) {
  RouterNetwork network = make_chain();
  const Router& observer = network.get_router(to_node(2));
  const uint64_t version = observer.get_version();
  network.get_router(to_node(0, 2)).set_local_status({.edge_load_percent = 50}, network.now);
  network.run_for(400ms);
  EXPECT_EQ(observer.find_node_status(to_node(0, 2))->edge_load_percent, 50);
  EXPECT_EQ(observer.get_version(), version);
  network.get_router(to_node(0, 2)).set_local_status({.is_store_writable = true}, network.now);
  network.run_for(150ms);
  EXPECT_TRUE(observer.find_node_status(to_node(0, 2))->is_store_writable);
  EXPECT_GT(observer.get_version(), version);
}

TEST(LinkStateTest, DigestsRepairLostFloods) {
  RouterNetwork network = make_chain();
  network.drops_messages = true;
  network.get_router(to_node(2)).set_local_status({.is_store_writable = true}, network.now);
  network.run_for(100ms);
  network.drops_messages = false;
  EXPECT_FALSE(network.get_router(to_node(0)).find_node_status(to_node(2))->is_store_writable);
  network.run_for(2s);
  EXPECT_TRUE(network.get_router(to_node(0)).find_node_status(to_node(2))->is_store_writable);
}

TEST(LinkStateTest, IdleFloodingOfNinetySitesIsSmall) {
  std::vector<TestLink> links;
  for (int site = 0; site < 90; ++site) {
    links.push_back({site, (site + 1) % 90});
    links.push_back({site, (site + 9) % 90});
  }
  RouterNetwork network(std::vector(90, 1), links);
  network.inter_site_message_bytes = 0;
  network.run_for(10s);
  EXPECT_THAT(list_live_nodes(network, to_node(0), 49), ElementsAre(0));
  EXPECT_LT(8.0 * network.inter_site_message_bytes / 10 / (2 * links.size()), 20e3);
}

TEST(LinkStateTest, TopologyReloadMovesStreamsOffARemovedLink) {
  RouterNetwork network({1, 1, 1}, {{0, 1}, {1, 2}, {0, 2}});
  network.add_streams(1, to_node(0), {to_site(2)}, 1e6);
  network.run_for(200ms);
  EXPECT_EQ(format_tree(network.streams[0].placement.tree), "0(2*)");
  network.topology.links.pop_back();
  network.get_router(to_node(0)).set_topology(network.topology, network.now);
  network.run_for(100ms);
  EXPECT_EQ(format_tree(network.streams[0].placement.tree), "0(1(2*))");
}

TEST(LinkStateTest, IgnoresMalformedMessages) {
  RouterNetwork network = make_chain();
  Router& router = network.get_router(to_node(0));
  const uint64_t graph_version = router.get_routes().get_graph().get_version();
  proto::link_state::Update update;
  update.set_version(1);
  const Advertisement advertisement{.site = to_site(1),
                                    .stamp = {.sequence = 1000},
                                    .nodes = {{0, {}}},
                                    .links = {{to_site(0), {.load_bps = NAN}}}};
  to_proto(advertisement, update.add_advertisements());
  router.handle_message(to_node(1), Service::link_state, serialize_message(update), network.now);
  update.mutable_advertisements(0)->clear_links();
  update.set_version(2);
  router.handle_message(to_node(1), Service::link_state, serialize_message(update), network.now);
  router.handle_message(to_node(1), Service::link_state, Bytes(9, 0xff), network.now);
  router.handle_message(to_node(0, 1), Service::site, Bytes(9, 0xff), network.now);
  EXPECT_EQ(router.get_routes().get_graph().get_version(), graph_version);
}

/// Returns whether site 1 takes the directory's entries from site 0, whose links have a long queue.
bool is_delayed_root_avoided(ProtocolVersion version_of_site_3) {
  RouterNetwork network({1, 1, 1, 1}, {{0, 1}, {0, 2}, {1, 2}, {1, 3}, {2, 3}});
  // A node keeps its version until it restarts.
  network.kill_node(to_node(3));
  network.start_node(to_node(3));
  network.get_router(to_node(3))
      .set_local_status({.protocol_version = version_of_site_3}, network.now);
  network.modify_channel_report = [](NodeId node, NodeId peer, ChannelReport& report) {
    if (node == to_node(0) || peer == to_node(0)) {
      report.base_round_trip = report.min_round_trip;
      report.queue_delay = 2400ms;
      report.round_trip = report.base_round_trip + report.queue_delay;
      report.delay = report.round_trip / 2;
    }
  };
  network.run_for(5s);
  return network.get_router(to_node(1)).is_avoided_by_directory(to_node(0));
}

TEST(LinkStateTest, KnownIssueAvoidsADelayedDirectoryRootDuringAnUpgrade) {
  ASSERT_TRUE(is_delayed_root_avoided(ProtocolVersion::current));
  const bool is_avoided = is_delayed_root_avoided(ProtocolVersion::release_0_4);
  expect_known_issue([&] { EXPECT_TRUE(is_avoided); });
}

}  // namespace
}  // namespace zephyr
