#include "testbed/cluster_layout.h"

#include <gmock/gmock.h>

namespace zephyr {
namespace {

using testing::ElementsAre;

constexpr SiteId hub{0};
constexpr SiteId spoke{1};

class ClusterLayoutTest : public testing::Test {
 protected:
  Scenario scenario{.sites = {{.name = "hub", .node_count = 3}, {.name = "spoke"}}};
};

TEST_F(ClusterLayoutTest, DividesSiteAmongHosts) {
  const std::vector<HostSpec> hosts = parse_host_list({"a", "b"}, scenario);
  EXPECT_THAT(hosts[0].nodes, ElementsAre(NodeId{hub, 0}, NodeId{spoke, 0}));
  EXPECT_THAT(hosts[1].nodes, ElementsAre(NodeId{hub, 1}, NodeId{hub, 2}));
}

TEST_F(ClusterLayoutTest, AssignsNamedNodes) {
  const std::vector<HostSpec> hosts = parse_host_list({"a=hub/1+spoke", "b"}, scenario);
  EXPECT_THAT(hosts[0].nodes, ElementsAre(NodeId{hub, 1}, NodeId{spoke, 0}));
  EXPECT_THAT(hosts[1].nodes, ElementsAre(NodeId{hub, 0}, NodeId{hub, 2}));
}

TEST_F(ClusterLayoutTest, SeparatesNodesOfHubSites) {
  const Scenario large = load_scenario(ZEPHYR_SOURCE_DIR "/scenarios/scale-1000.toml");
  const auto is_hub_node = [&](NodeId node) {
    return std::ranges::count_if(large.links, [&](const ScenarioLink& link) {
             return link.first == node.site || link.second == node.site;
           }) > 10;
  };
  for (const HostSpec& host : parse_host_list(std::vector<std::string>(250, "host"), large)) {
    EXPECT_EQ(host.nodes.size(), 4);
    EXPECT_LE(std::ranges::count_if(host.nodes, is_hub_node), 1);
  }
}

TEST_F(ClusterLayoutTest, GivesEveryMachineTheSameAddresses) {
  const ClusterLayout first = make_multi_host_layout(scenario, {{"a=spoke", "b"}, 0});
  const ClusterLayout second = make_multi_host_layout(scenario, {{"a=spoke", "b"}, 1});
  EXPECT_THAT(first.local_nodes, ElementsAre(NodeId{spoke, 0}));
  EXPECT_EQ(second.get_local_sites(), SiteSet{hub});
  EXPECT_EQ(first.make_topology(scenario).sites, second.make_topology(scenario).sites);
  EXPECT_EQ(first.nodes.at({hub, 0}).get_address(PortRole::backbone), "b:8008");
  EXPECT_EQ(first.nodes.at({hub, 0}).get_admin_url(), "http://127.0.0.1:8012");
}

TEST_F(ClusterLayoutTest, GivesEachClientToOneClientHostInEqualParts) {
  constexpr uint32_t client_count = 3000;
  std::vector<int> host_counts(client_count);
  for (size_t index = 0; index < 4; ++index) {
    const ClusterLayout layout =
        make_multi_host_layout(scenario, {{"a", "b", "c", "d"}, index, 8000, 3});
    EXPECT_EQ(layout.local_nodes.size(), index < 3 ? 0 : 4);
    int local_count = 0;
    for (uint32_t id = 0; id < client_count; ++id) {
      const bool is_local = layout.has_client({id % 2 == 0 ? hub : spoke}, id, false, {hub, spoke});
      local_count += is_local ? 1 : 0;
      host_counts[id] += is_local ? 1 : 0;
    }
    EXPECT_NEAR(local_count, index < 3 ? 1000 : 0, index < 3 ? 80 : 0);
  }
  EXPECT_THAT(host_counts, testing::Each(1));
}

TEST_F(ClusterLayoutTest, RejectsInvalidHostOptions) {
  const std::pair<HostOptions, std::string> cases[] = {
      {{{"a=hub"}}, R"(site "spoke" to no host)"},
      {{{"a=hub", "b=hub"}}, R"(repeated site "hub")"},
      {{{"a=hub", "b=hub/1"}}, R"(repeated node "hub/1")"},
      {{{"a=rim"}}, R"(unknown site "rim")"},
      {{{"a:80"}}, "without a port"},
      {{{"a=hub", "b", "c"}}, "only 1 nodes remain"},
      {{{"a", "b"}, 2}, "--host-index is 2"},
      {{{"a", "b"}, 0, 8000, 2}, "--client-hosts is 2"},
      {{{"a=hub", "b"}, 0, 8000, 1}, "one of the 1 --client-hosts"},
      {{{"a"}, 0, 65'520}, "too few ports"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { make_multi_host_layout(scenario, test_case.first); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(test_case.second)));
  }
}

}  // namespace
}  // namespace zephyr
