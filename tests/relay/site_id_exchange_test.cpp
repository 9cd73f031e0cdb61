#include "relay/site_id_exchange.h"

#include <gmock/gmock.h>

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Topology create_topology(uint8_t second_id) {
  return {.sites = {{.id = SiteId{0}, .name = "sin", .nodes = {{"a:1"}}},
                    {.id = SiteId{second_id}, .name = "fra", .nodes = {{"b:1"}}}},
          .links = {{SiteId{0}, SiteId{second_id}, 100}}};
}

class TestNode final : DatagramSink {
 public:
  TestNode(const Topology& topology, std::string_view name, bool is_confirmed, uint8_t secret = 1)
      : exchange({.local_node = *topology.parse_node(name),
                  .cluster_secret = Bytes(32, secret),
                  .nonce = generate_random_uint64(),
                  .is_confirmed = is_confirmed,
                  .store_ids = [this](const SiteIds& ids) { stored_ids.push_back(ids); },
                  .adopt_ids = [this](const SiteIds& ids) { adopted_ids.push_back(ids); }},
                 topology, *this) {}

  void query_peer(TestNode& peer) {
    exchange.poll_peers(/*is_healthy=*/false);
    peer.exchange.handle_datagram(datagram);
    exchange.handle_datagram(peer.datagram);
  }

  Bytes datagram;
  std::vector<SiteIds> stored_ids;
  std::vector<SiteIds> adopted_ids;
  SiteIdExchange exchange;

 private:
  MutableByteSpan allocate_datagram(NodeId /*destination*/, size_t size) override {
    datagram.assign(size, 0);
    return datagram;
  }
};

TEST(SiteIdExchangeTest, ConfirmsEqualIdsAndAdoptsOthers) {
  const SiteIds ids = collect_site_ids(create_topology(2));
  TestNode peer(create_topology(2), "sin", true);
  TestNode agreeing_node(create_topology(2), "fra", false);
  agreeing_node.query_peer(peer);
  EXPECT_THAT(agreeing_node.stored_ids, ElementsAre(ids));
  EXPECT_THAT(agreeing_node.adopted_ids, IsEmpty());

  TestNode shifted_node(create_topology(1), "fra", false);
  shifted_node.query_peer(peer);
  EXPECT_THAT(shifted_node.stored_ids, IsEmpty());
  EXPECT_THAT(shifted_node.adopted_ids, ElementsAre(ids));
  EXPECT_FALSE(parse_datagram_header(shifted_node.datagram));
  EXPECT_FALSE(parse_datagram_header(peer.datagram));
}

TEST(SiteIdExchangeTest, OnlyConfirmedNodeOfTheSameDeploymentAnswers) {
  Topology renamed_topology = create_topology(2);
  renamed_topology.sites[0].name = "cgk";
  TestNode unconfirmed_peer(create_topology(2), "sin", false);
  TestNode foreign_peer(create_topology(2), "sin", true, 2);
  TestNode outdated_peer(renamed_topology, "cgk", true);
  TestNode node(create_topology(1), "fra", false);
  for (TestNode* peer : {&unconfirmed_peer, &foreign_peer, &outdated_peer}) {
    node.query_peer(*peer);
    EXPECT_THAT(peer->datagram, IsEmpty());
  }
}

TEST(SiteIdExchangeTest, IgnoresReplayedAndDamagedReplies) {
  TestNode peer(create_topology(2), "sin", true);
  TestNode node(create_topology(1), "fra", false);
  node.exchange.poll_peers(false);
  peer.exchange.handle_datagram(node.datagram);
  ASSERT_FALSE(peer.datagram.empty());
  for (size_t index = 0; index < peer.datagram.size(); ++index) {
    Bytes damaged = peer.datagram;
    damaged[index] ^= 1;
    node.exchange.handle_datagram(damaged);
    node.exchange.handle_datagram(std::span(peer.datagram).first(index));
  }
  EXPECT_THAT(node.adopted_ids, IsEmpty());
  TestNode later_node(create_topology(1), "fra", false);
  later_node.exchange.handle_datagram(peer.datagram);
  EXPECT_THAT(later_node.adopted_ids, IsEmpty());
}

}  // namespace
}  // namespace zephyr
