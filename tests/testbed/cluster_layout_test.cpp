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
  const auto is_hub_node = [&](NodeId node) { return large.get_site(node.site).node_count > 30; };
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

TEST_F(ClusterLayoutTest, RejectsInvalidHostOptions) {
  const std::pair<HostOptions, std::string> cases[] = {
      {{{"a=hub"}}, R"(site "spoke" to no host)"},
      {{{"a=hub", "b=hub"}}, R"(repeated site "hub")"},
      {{{"a=hub", "b=hub/1"}}, R"(repeated node "hub/1")"},
      {{{"a=rim"}}, R"(unknown site "rim")"},
      {{{"a:80"}}, "without a port"},
      {{{"a=hub", "b", "c"}}, "only 1 nodes remain"},
      {{{"a", "b"}, 2}, "--host-index is 2"},
      {{{"a"}, 0, 65'520}, "too few ports"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { make_multi_host_layout(scenario, test_case.first); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(test_case.second)));
  }
}

}  // namespace
}  // namespace zephyr
