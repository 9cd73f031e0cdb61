#include "relay/site_id_exchange.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <deque>

#include "base/file_io.h"

namespace zephyr {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

/// Nodes of one site each, linked in a mesh. They assign ids as the daemon does.
class SiteIdExchangeTest : public testing::Test {
 protected:
  struct Node final : DatagramSink {
    MutableByteSpan allocate_datagram(NodeId destination, size_t size) override {
      return outgoing.emplace_back(topology.find_site(destination.site)->name, Bytes(size)).second;
    }

    std::string site_names;
    Topology topology;
    SiteIdRecord record;
    uint8_t secret = 1;
    SiteIdExchange::NodeState state{.is_healthy = true, .reaches_every_site = true};
    std::optional<SiteIdExchange> exchange;
    bool needs_restart = false;
    int restart_count = 0;
    int store_count = 0;
    std::deque<std::pair<std::string, Bytes>> outgoing;
  };

  /// `site_names` are separated by spaces, and have no `id` keys.
  static Topology read_topology(std::string_view site_names, const SiteIds& known_ids) {
    std::string text;
    for (const absl::string_view name : absl::StrSplit(std::string(site_names), ' ')) {
      text += fmt::format(
          "[[sites]]\nname = '{0}'\nregion = 'r'\nlatitude = 0\nlongitude = 0\n"
          "nodes = [{{backbone_address = '{0}:1'}}]\n",
          std::string(name));
    }
    const std::string path = fmt::format("{}/{}-site-ids.toml", testing::TempDir(), getpid());
    write_file_atomically(path, text);
    const absl::Cleanup remover = [&] { std::filesystem::remove(path); };
    Topology topology = read_topology_file(path, known_ids);
    for (const SiteSpec& first : topology.sites) {
      for (const SiteSpec& second : topology.sites) {
        if (first.id < second.id) {
          topology.links.push_back({first.id, second.id, 100});
        }
      }
    }
    return topology;
  }

  void start_node(const std::string& name, const std::string& site_names) {
    Node& node = nodes[name];
    node.site_names = site_names;
    node.topology = read_topology(site_names, node.record.ids);
    node.exchange.emplace(SiteIdExchange::Config{.local_node = *node.topology.parse_node(name),
                                                 .cluster_secret = Bytes(32, node.secret),
                                                 .nonce = ++boot_count,
                                                 .stored_record = node.record,
                                                 .store_ids =
                                                     [&node](const SiteIdRecord& record) {
                                                       node.record = record;
                                                       ++node.store_count;
                                                     },
                                                 .adopt_ids =
                                                     [&node](const SiteIdRecord& record) {
                                                       node.record = record;
                                                       node.needs_restart = true;
                                                     },
                                                 .report_conflicts = [] {}},
                          node.topology, node);
  }

  void start_deployment(const std::string& site_names) {
    for (const absl::string_view name : absl::StrSplit(site_names, ' ')) {
      start_node(std::string(name), site_names);
    }
    run_polls(20);
  }

  /// A node whose ids are wrong gets no link.
  void start_unhealthy_node(const std::string& name, const std::string& site_names) {
    nodes[name].state = {};
    start_node(name, site_names);
  }

  void reload_node(const std::string& name, const std::string& site_names) {
    Node& node = nodes.at(name);
    node.site_names = site_names;
    node.topology = read_topology(site_names, node.exchange->collect_known_ids());
    node.exchange->set_topology(node.topology);
  }

  void run_polls(int poll_count) {
    for (int index = 0; index < poll_count; ++index) {
      for (auto& [name, node] : nodes) {
        if (std::exchange(node.needs_restart, false)) {
          ++node.restart_count;
          start_node(name, node.site_names);
        }
        if (node.exchange) {
          node.exchange->poll_peers(node.state);
        }
      }
      for (auto& [name, node] : nodes) {
        for (const auto& [destination, datagram] : std::exchange(node.outgoing, {})) {
          EXPECT_LE(datagram.size(), 1200);
          EXPECT_FALSE(parse_datagram_header(datagram));
          if (const auto peer = nodes.find(destination);
              peer != nodes.end() && peer->second.exchange) {
            peer->second.exchange->handle_datagram(datagram);
          }
        }
      }
    }
  }

  /// Every running node uses `expected_ids`, and refuses no peer.
  void expect_ids(const std::map<std::string, int>& expected_ids) {
    for (const auto& [name, node] : nodes) {
      if (node.exchange) {
        for (const auto& [site, id] : expected_ids) {
          EXPECT_EQ(std::to_underlying(node.topology.find_site(site)->id), id)
              << site << " at " << name;
        }
        EXPECT_THAT(node.exchange->get_conflicting_peers(), IsEmpty()) << name;
      }
    }
  }

  std::map<std::string, Node> nodes;
  uint64_t boot_count = 0;
};

TEST_F(SiteIdExchangeTest, NodeWithAnEmptyDirectoryAdoptsTheIdsOfItsPeers) {
  start_deployment("sin cgk fra");
  nodes.erase("cgk");
  nodes.erase("fra");
  reload_node("sin", "sin fra");
  start_unhealthy_node("fra", "sin fra");
  run_polls(5);
  expect_ids({{"sin", 0}, {"fra", 2}});
  EXPECT_EQ(nodes.at("fra").record, nodes.at("sin").record);
}

TEST_F(SiteIdExchangeTest, StoresEqualIdsOnceAndRestartsOnlyForOthers) {
  for (const uint8_t id : {1, 2}) {
    nodes.clear();
    const SiteIdRecord record{{{"sin", SiteId{0}}, {"fra", SiteId{id}}}, /*is_provisional=*/false};
    nodes["sin"].record = record;
    start_node("sin", "sin fra");
    start_unhealthy_node("fra", "sin fra");
    run_polls(10);
    const Node& node = nodes.at("fra");
    EXPECT_EQ(node.record, record);
    EXPECT_EQ(node.store_count, id == 1 ? 1 : 0);
    EXPECT_EQ(node.restart_count, id == 1 ? 0 : 1);
  }
}

TEST_F(SiteIdExchangeTest, NodeWithoutStoredIdsPassesNoneOn) {
  start_unhealthy_node("sin", "sin fra");
  start_unhealthy_node("fra", "fra sin");
  run_polls(20);
  for (const auto& [name, node] : nodes) {
    EXPECT_THAT(node.record.ids, IsEmpty()) << name;
    EXPECT_EQ(node.restart_count, 0) << name;
  }
}

TEST_F(SiteIdExchangeTest, AnswersNoNodeOfAnotherDeploymentOrTopology) {
  nodes["sin"].record = {.ids = {{"sin", SiteId{0}}, {"fra", SiteId{2}}}, .is_provisional = false};
  start_node("sin", "sin fra");
  nodes["fra"].secret = 2;
  for (const std::string name : {"fra", "cgk"}) {
    start_unhealthy_node(name, "sin " + name);
    nodes.at(name).exchange->poll_peers({});
    ASSERT_THAT(nodes.at(name).outgoing, SizeIs(1));
    nodes.at("sin").exchange->handle_datagram(nodes.at(name).outgoing.back().second);
    EXPECT_THAT(nodes.at("sin").outgoing, IsEmpty()) << name;
  }
}

TEST_F(SiteIdExchangeTest, SitesThatJoinAtAFullStopAdoptTheStoredIds) {
  for (const bool do_new_sites_start_first : {false, true}) {
    nodes.clear();
    start_deployment("sin fra");
    nodes.at("sin").exchange.reset();
    nodes.at("fra").exchange.reset();
    for (const std::string name : {"iad", "ord"}) {
      // The new region has a quorum of its own.
      nodes[name].state = {.is_healthy = true};
      start_node(name, "iad ord sin fra");
    }
    run_polls(do_new_sites_start_first ? 50 : 0);
    for (const std::string name : {"sin", "fra"}) {
      nodes.at(name).state = {.is_healthy = true};
      start_node(name, "iad ord sin fra");
    }
    run_polls(30);
    expect_ids({{"sin", 0}, {"fra", 1}, {"iad", 2}, {"ord", 3}});
    EXPECT_EQ(nodes.at("sin").restart_count + nodes.at("fra").restart_count, 0);
  }
}

TEST_F(SiteIdExchangeTest, NodeThatMissesAReloadAssignsTheSameIds) {
  start_deployment("sin cgk");
  reload_node("sin", "sin cgk lon");
  run_polls(3);
  reload_node("sin", "sin cgk bkk lon");
  reload_node("cgk", "sin cgk bkk lon");
  expect_ids({{"lon", 2}, {"bkk", 3}});
}

TEST_F(SiteIdExchangeTest, NodeThatWasDownDuringAReloadAssignsTheSameIds) {
  start_deployment("sin cgk");
  nodes.at("cgk").exchange.reset();
  reload_node("sin", "sin cgk lon");
  reload_node("sin", "sin cgk bkk lon");
  run_polls(3);
  start_node("cgk", "sin cgk bkk lon");
  run_polls(20);
  expect_ids({{"lon", 2}, {"bkk", 3}});
}

TEST_F(SiteIdExchangeTest, ReturningSiteKeepsItsId) {
  start_deployment("sin lon ams");
  nodes.at("lon").exchange.reset();
  nodes.at("ams").exchange.reset();
  reload_node("sin", "sin");
  reload_node("sin", "sin ams");
  start_node("ams", "sin ams");
  run_polls(20);
  expect_ids({{"sin", 0}, {"ams", 2}});
}

TEST_F(SiteIdExchangeTest, NodesWithContradictingStoredIdsKeepThemAndRefuseEachOther) {
  start_deployment("sin cgk lon bkk");
  const SiteIdRecord record = nodes.at("sin").record;
  std::swap(nodes.at("cgk").record.ids.at("lon"), nodes.at("cgk").record.ids.at("bkk"));
  const SiteIdRecord swapped_record = nodes.at("cgk").record;
  start_node("cgk", "sin cgk lon bkk");
  run_polls(20);
  EXPECT_THAT(nodes.at("cgk").exchange->get_conflicting_peers(), SizeIs(3));
  EXPECT_THAT(nodes.at("sin").exchange->get_conflicting_peers(), SizeIs(1));
  EXPECT_EQ(nodes.at("cgk").record, swapped_record);
  EXPECT_EQ(nodes.at("sin").record, record);

  nodes.erase("cgk");
  start_unhealthy_node("cgk", "sin cgk lon bkk");
  run_polls(5);
  expect_ids({{"lon", 2}, {"bkk", 3}});
}

TEST_F(SiteIdExchangeTest, TransfersTheLargestRecord) {
  SiteIdRecord& record = nodes["sin"].record;
  record = {.ids = {{"sin", SiteId{254}}, {"fra", SiteId{253}}}, .is_provisional = false};
  for (uint8_t id = 0; id < 253; ++id) {
    record.ids[fmt::format("{:032}", id)] = SiteId{id};
  }
  start_node("sin", "sin fra");
  start_unhealthy_node("fra", "sin fra");
  run_polls(5);
  EXPECT_EQ(nodes.at("fra").record, record);
}

TEST_F(SiteIdExchangeTest, IgnoresForeignReplayedAndDamagedReplies) {
  nodes["sin"].record = {.ids = {{"sin", SiteId{0}}, {"fra", SiteId{2}}}, .is_provisional = false};
  start_node("sin", "sin fra");
  nodes["fra"].secret = 2;
  start_unhealthy_node("fra", "sin fra");
  run_polls(10);
  Node& node = nodes.at("fra");
  EXPECT_THAT(node.record.ids, IsEmpty());

  node.secret = 1;
  start_unhealthy_node("fra", "sin fra");
  node.exchange->poll_peers({});
  nodes.at("sin").exchange->handle_datagram(node.outgoing.back().second);
  const Bytes reply = nodes.at("sin").outgoing.back().second;
  EXPECT_FALSE(parse_datagram_header(reply));
  for (size_t index = 0; index < reply.size(); ++index) {
    Bytes damaged = reply;
    damaged[index] ^= 1;
    node.exchange->handle_datagram(damaged);
    node.exchange->handle_datagram(std::span(reply).first(index));
  }
  EXPECT_THAT(node.record.ids, IsEmpty());
  node.exchange->handle_datagram(reply);
  EXPECT_THAT(node.record.ids, SizeIs(2));

  node.record = {};
  start_unhealthy_node("fra", "sin fra");
  node.exchange->handle_datagram(reply);
  EXPECT_THAT(node.record.ids, IsEmpty());
}

}  // namespace
}  // namespace zephyr
