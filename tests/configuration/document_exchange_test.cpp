#include "configuration/document_exchange.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <random>

namespace zephyr {
namespace {

/// One of two linked nodes, which sees the other in the overlay only with `peer_status`.
class ExchangeNode final : public NetworkView, public DatagramSink {
 public:
  ExchangeNode(uint8_t site, std::string_view secret)
      : node_{SiteId{site}, 0},
        exchange_(
            {.cluster_secret = to_bytes(to_byte_span(secret)),
             .handle_document = [this](Bytes document,
                                       TimePoint) { documents.push_back(std::move(document)); }},
            *this, *this) {}

  NodeId get_local_node() const override { return node_; }
  const Topology& get_topology() const override { return topology_; }
  uint64_t get_version() const override { return 0; }
  std::optional<NodeStatus> find_node_status(NodeId) const override { return peer_status; }
  std::span<const NodeIndex> get_live_nodes(SiteId) const override { return {}; }
  std::optional<NodeId> find_stream_owner(SiteId, StreamId) const override { return {}; }
  std::optional<Duration> find_path_delay(SiteId) const override { return {}; }
  std::optional<Duration> find_base_link_delay(SiteId, SiteId) const override { return {}; }
  MutableByteSpan allocate_datagram(NodeId, size_t size) override {
    return sent_datagrams.emplace_back(size);
  }

  DocumentExchange& get_exchange() { return exchange_; }
  void set_document(uint64_t version, Bytes document, uint64_t deployment_id = 1) {
    exchange_.set_document({deployment_id, {.version = version}}, std::move(document));
  }

  void remove_peer() {
    topology_.links.clear();
    std::erase_if(topology_.sites, [&](const SiteSpec& site) { return site.id != node_.site; });
  }

  void rename_site(uint8_t site) { topology_.sites[site].name = "renamed"; }

  std::optional<NodeStatus> peer_status;
  std::vector<Bytes> sent_datagrams;
  std::vector<Bytes> documents;

 private:
  /// The names have the greatest length.
  Topology topology_{.sites = {{.id = SiteId{0}, .name = std::string(32, 'a'), .nodes = {{}}},
                               {.id = SiteId{1}, .name = std::string(32, 'b'), .nodes = {{}}}},
                     .links = {{SiteId{0}, SiteId{1}}}};
  NodeId node_;
  DocumentExchange exchange_;
};

class DocumentExchangeTest : public testing::Test {
 protected:
  DocumentExchangeTest() { spdlog::set_level(spdlog::level::off); }

  /// `receiver` polls every 200 ms. Returns the datagrams that `server_` has sent.
  std::vector<Bytes> run_exchange(ExchangeNode& receiver, Duration duration,
                                  uint64_t loss_percent = 0) {
    std::vector<Bytes> server_datagrams;
    const auto deliver_datagrams = [&](ExchangeNode& source, ExchangeNode& destination) {
      for (const Bytes& datagram : std::exchange(source.sent_datagrams, {})) {
        if (random_() % 100 >= loss_percent) {
          destination.get_exchange().handle_datagram(datagram, now_);
        }
      }
    };
    for (Duration time{}; time < duration; time += 50ms, now_ += 50ms) {
      if (time % 200ms == 0ms) {
        receiver.get_exchange().poll_peers(now_);
      }
      deliver_datagrams(receiver, server_);
      std::ranges::copy(server_.sent_datagrams, std::back_inserter(server_datagrams));
      deliver_datagrams(server_, receiver);
    }
    return server_datagrams;
  }

  Bytes create_document(size_t size) {
    Bytes document(size);
    std::ranges::generate(document, [&] { return static_cast<uint8_t>(random_()); });
    return document;
  }

  std::mt19937_64 random_{1};
  TimePoint now_;
  ExchangeNode server_{0, "secret"};
  ExchangeNode receiver_{1, "secret"};
};

TEST_F(DocumentExchangeTest, AnyVersion1ReplacesOneWithAssumedSiteIds) {
  const Bytes document = create_document(100);
  server_.set_document(1, document);
  receiver_.get_exchange().set_document(
      {.deployment_id = 1, .topology = {.cells = {{.version = 3}}}, .has_assumed_site_ids = true},
      create_document(100));
  run_exchange(receiver_, 1s);
  EXPECT_EQ(receiver_.documents, std::vector<Bytes>{document});
  EXPECT_TRUE(server_.documents.empty());
}

TEST_F(DocumentExchangeTest, TransfersTheLargestDocumentInSmallDatagramsUnderLoss) {
  const Bytes document = create_document(max_document_bytes);
  server_.set_document(UINT64_MAX, document);
  for (const Bytes& datagram : run_exchange(receiver_, 10s, /*loss_percent=*/20)) {
    ASSERT_LE(datagram.size(), 1200);
  }
  EXPECT_EQ(receiver_.documents, std::vector<Bytes>{document});
}

TEST_F(DocumentExchangeTest, IgnoresANodeWithAnotherSecret) {
  server_.set_document(2, create_document(100));
  ExchangeNode stranger(1, "other secret");
  EXPECT_TRUE(run_exchange(stranger, 1s).empty());
  for (const Bytes& datagram : run_exchange(receiver_, 1s)) {
    stranger.get_exchange().handle_datagram(datagram, now_);
  }
  EXPECT_TRUE(stranger.sent_datagrams.empty());
  EXPECT_TRUE(stranger.documents.empty());
}

TEST_F(DocumentExchangeTest, RejectsEveryChangedOrTruncatedDatagram) {
  server_.set_document(2, create_document(100));
  ExchangeNode other(1, "secret");
  size_t invalid_count = 0;
  for (const Bytes& datagram : run_exchange(receiver_, 150ms)) {
    for (size_t index = 0; index < datagram.size(); ++index) {
      Bytes changed = datagram;
      changed[index] ^= 1;
      other.get_exchange().handle_datagram(changed, now_);
      other.get_exchange().handle_datagram(ByteSpan(datagram).first(index), now_);
      invalid_count += 2;
    }
  }
  ASSERT_EQ(receiver_.documents.size(), 1);
  EXPECT_EQ(other.get_exchange().get_invalid_datagram_count(), invalid_count);
  EXPECT_TRUE(other.sent_datagrams.empty());
  EXPECT_TRUE(other.documents.empty());
}

TEST_F(DocumentExchangeTest, ReplayedDatagramsBringNoOlderDocumentBack) {
  server_.set_document(2, create_document(100));
  const std::vector<Bytes> datagrams = run_exchange(receiver_, 150ms);
  ExchangeNode newer(1, "secret");
  newer.set_document(3, create_document(100));
  for (const Bytes& datagram : datagrams) {
    newer.get_exchange().handle_datagram(datagram, now_);
    receiver_.get_exchange().handle_datagram(datagram, now_);
  }
  EXPECT_TRUE(newer.documents.empty());
  EXPECT_EQ(receiver_.documents.size(), 1);
}

TEST_F(DocumentExchangeTest, PushesOnlyANewerDocumentToANodeWhoseTopologyLacksTheSender) {
  const auto push_document = [&](uint64_t version, uint64_t deployment_id) {
    const Bytes document = create_document(15'500);
    server_.set_document(version, document, deployment_id);
    for (const TimePoint end = now_ + 10s; now_ < end; now_ += 200ms) {
      server_.get_exchange().poll_peers(now_);
      for (const Bytes& datagram : std::exchange(server_.sent_datagrams, {})) {
        if (random_() % 100 >= 20) {
          receiver_.get_exchange().handle_datagram(datagram, now_);
        }
      }
    }
    return document;
  };
  receiver_.remove_peer();
  receiver_.set_document(3, create_document(100));
  push_document(2, /*deployment_id=*/1);
  push_document(9, /*deployment_id=*/2);
  const Bytes document = push_document(4, /*deployment_id=*/1);
  EXPECT_EQ(receiver_.documents, std::vector<Bytes>{document});
  EXPECT_TRUE(receiver_.sent_datagrams.empty());
}

TEST_F(DocumentExchangeTest, LivePeerGetsTheVersionThatRenamesEitherSite) {
  for (const uint8_t renamed_site : {0, 1}) {
    ExchangeNode server(0, "secret");
    ExchangeNode receiver(1, "secret");
    const Bytes document = create_document(15'500);
    server.rename_site(renamed_site);
    server.set_document(2, document);
    server.peer_status = {.configuration_version = 1};
    receiver.set_document(1, create_document(100));
    receiver.peer_status = {.configuration_version = 2};
    for (const TimePoint end = now_ + 2s; now_ < end; now_ += 200ms) {
      for (const auto& [source, destination] :
           {std::pair(&server, &receiver), std::pair(&receiver, &server)}) {
        source->get_exchange().poll_peers(now_);
        for (const Bytes& datagram : std::exchange(source->sent_datagrams, {})) {
          destination->get_exchange().handle_datagram(datagram, now_);
        }
      }
    }
    EXPECT_EQ(receiver.documents, std::vector<Bytes>{document}) << int{renamed_site};
  }
}

TEST_F(DocumentExchangeTest, TakesNoDocumentOfAnotherDeployment) {
  server_.set_document(9, create_document(100), /*deployment_id=*/2);
  receiver_.set_document(1, create_document(100));
  run_exchange(receiver_, 1s);
  EXPECT_TRUE(receiver_.documents.empty());
  EXPECT_EQ(receiver_.get_exchange().get_foreign_peers(), std::set{server_.get_local_node()});
  server_.set_document(1, create_document(100));
  run_exchange(receiver_, 1s);
  EXPECT_TRUE(receiver_.get_exchange().get_foreign_peers().empty());
}

}  // namespace
}  // namespace zephyr
