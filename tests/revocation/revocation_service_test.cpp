#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "simulator/simulation.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Five sites of two nodes in a ring, with 175 ms between the most distant ones.
Scenario create_ring_scenario() {
  std::string text = "name = \"ring\"\nduration_s = 60\n";
  for (int index = 0; index < 5; ++index) {
    text += fmt::format(
        "[[sites]]\nname = \"s{0}\"\nregion = \"asia\"\nlatitude = {0}\nlongitude = 0\nnodes = 2\n"
        "[[links]]\nsites = [\"s{0}\", \"s{1}\"]\ndelay_ms = 87\njitter_ms = 1\n"
        "loss_percent = 1\ncapacity_mbps = 400\n",
        index, (index + 1) % 5);
  }
  return parse_scenario(text, "ring.toml");
}

class RevocationServiceTest : public testing::Test, SimulationListener {
 protected:
  static constexpr NodeId root{SiteId{0}, 0};
  static constexpr NodeId origin{SiteId{2}, 1};
  static constexpr NodeId distant_node{SiteId{4}, 1};
  static constexpr size_t max_count = 300;

  RevocationServiceTest() {
    spdlog::set_level(spdlog::level::off);
    simulation_.run_for(5s);
  }

  void revoke_token(NodeId node, size_t number, uint64_t expiry_s = Revocation::no_time_limit) {
    simulation_.run_core_task(node, [=, this](NodeCore& core, TimePoint now) {
      result_ = core.get_revocations().revoke_tokens(
          {.key = compute_token_key(std::to_string(number)), .expiry_s = expiry_s},
          [this](const RevocationOutcome& outcome) { outcome_ = outcome; }, now);
    });
  }

  [[nodiscard]] size_t count_revocations(NodeId node) const {
    return simulation_.find_core(node)->get_revocations().get_list().get_size();
  }

  void expect_count_everywhere(size_t expected) const {
    for (const NodeId node : scenario_.list_nodes()) {
      if (simulation_.find_core(node) != nullptr) {
        EXPECT_EQ(count_revocations(node), expected) << pack_node_id(node);
      }
    }
  }

  /// Returns the time until all `nodes` have caught up, none with fewer than `expected_count`.
  Duration await_catch_up(std::vector<NodeId> nodes, size_t expected_count) {
    Duration elapsed{};
    for (; !nodes.empty() && elapsed < 20s; elapsed += 2ms) {
      std::erase_if(nodes, [&](NodeId node) {
        const bool has_caught_up =
            simulation_.find_core(node)->get_revocations().get_list().is_complete();
        EXPECT_TRUE(!has_caught_up || count_revocations(node) == expected_count);
        return has_caught_up;
      });
      simulation_.run_for(2ms);
    }
    EXPECT_THAT(nodes, IsEmpty());
    return elapsed;
  }

  void set_site_isolated(SiteId site, bool is_isolated) {
    simulation_.set_node_isolated({site, 0}, is_isolated);
    simulation_.set_node_isolated({site, 1}, is_isolated);
  }

  void handle_core_event(NodeId node, const CoreEvent& event) override {
    if (const auto* revoked = std::get_if<TokensRevoked>(&event)) {
      announced_counts_[node] += revoked->keys.size();
    }
  }

  const Scenario scenario_ = create_ring_scenario();
  Simulation simulation_{
      {.node = {.revocation = {.max_revocation_count = max_count, .max_batch_size = 20}},
       .step_interval = 2ms},
      scenario_,
      1,
      *this};
  Result<void> result_;
  std::optional<RevocationOutcome> outcome_;
  std::map<NodeId, size_t> announced_counts_;
};

TEST_F(RevocationServiceTest, ReachesEveryWorkerOnceAndIgnoresARepetition) {
  for (const NodeId node : {origin, distant_node}) {
    revoke_token(node, 1);
    simulation_.run_for(1s);
    EXPECT_TRUE(outcome_.value().is_durable);
    EXPECT_THAT(std::exchange(outcome_, std::nullopt).value().pending_sites, IsEmpty());
    expect_count_everywhere(1);
    EXPECT_THAT(announced_counts_,
                testing::AllOf(testing::SizeIs(10), testing::Each(testing::Pair(testing::_, 1))));
  }
}

TEST_F(RevocationServiceTest, ArrivesWithinTwoSecondsAlthoughLeadersDie) {
  revoke_token(origin, 1);
  simulation_.run_for(2s);
  for (const SiteId site : {root.site, origin.site, distant_node.site}) {
    simulation_.kill_node({site, 0});
  }
  revoke_token(origin, 2);
  simulation_.run_for(2s);
  expect_count_everywhere(2);
}

TEST_F(RevocationServiceTest, ReachesAnIsolatedSiteAfterItsOriginHasDied) {
  set_site_isolated(distant_node.site, true);
  revoke_token(origin, 1);
  simulation_.run_for(3s);
  EXPECT_TRUE(outcome_.value().is_durable);
  EXPECT_THAT(outcome_.value().pending_sites, ElementsAre(distant_node.site));
  simulation_.kill_node(origin);
  set_site_isolated(distant_node.site, false);
  simulation_.run_for(10s);
  expect_count_everywhere(1);
}

TEST_F(RevocationServiceTest, SiteOfANodeThatIsCutOffFromItIsPending) {
  size_t count = 0;
  // Leaders and other nodes, in the site of the request and in another.
  for (const auto [request_node, isolated_node] :
       std::initializer_list<std::array<NodeId, 2>>{{origin, distant_node},
                                                    {origin, NodeId{distant_node.site, 0}},
                                                    {origin, NodeId{origin.site, 0}},
                                                    {root, NodeId{root.site, 1}}}) {
    // The request precedes or follows the site's detection of the fault.
    for (const Duration request_delay : {0s, 3s}) {
      SCOPED_TRACE(count);
      simulation_.set_node_isolated(isolated_node, true);
      simulation_.run_for(request_delay);
      revoke_token(request_node, ++count);
      simulation_.run_for(request_delay > 0s ? 1500ms : 2100ms);
      EXPECT_EQ(count_revocations(isolated_node), count - 1);
      EXPECT_TRUE(outcome_.value().is_durable);
      EXPECT_THAT(std::exchange(outcome_, std::nullopt).value().pending_sites,
                  testing::Contains(isolated_node.site));
      simulation_.set_node_isolated(isolated_node, false);
      simulation_.run_for(15s);
      expect_count_everywhere(count);
    }
  }
}

TEST_F(RevocationServiceTest, IsNotDurableAtAnIsolatedNodeButSpreadsLater) {
  simulation_.set_node_isolated(origin, true);
  revoke_token(origin, 1);
  simulation_.run_for(3s);
  EXPECT_FALSE(outcome_.value().is_durable);
  simulation_.set_node_isolated(origin, false);
  simulation_.run_for(10s);
  expect_count_everywhere(1);
}

TEST_F(RevocationServiceTest, SurvivesTheRestartOfEveryNodeWithOneDiskLeft) {
  for (size_t number = 0; number < max_count; ++number) {
    revoke_token(number % 2 == 0 ? origin : root, number);
  }
  simulation_.run_for(15s);
  for (const NodeId node : scenario_.list_nodes()) {
    simulation_.restart_node(node, node == distant_node ? DiskState::kept : DiskState::empty);
  }
  EXPECT_EQ(count_revocations(distant_node), max_count);
  simulation_.run_for(20s);
  expect_count_everywhere(max_count);
}

TEST_F(RevocationServiceTest, NodeWithAnEmptyDiskIsUnhealthyWhileItFetchesTheBacklog) {
  for (size_t number = 0; number < max_count; ++number) {
    revoke_token(origin, number);
  }
  simulation_.run_for(15s);
  simulation_.kill_node({distant_node.site, 0});
  simulation_.restart_node(distant_node, DiskState::empty);
  size_t partial_step_count = 0;
  for (int step = 0; step < 300; ++step) {
    simulation_.run_for(50ms);
    if (const size_t count = count_revocations(distant_node); count > 0 && count < max_count) {
      ++partial_step_count;
      ASSERT_FALSE(simulation_.find_core(distant_node)->is_healthy());
    }
  }
  EXPECT_GT(partial_step_count, 20);
  EXPECT_TRUE(simulation_.find_core(distant_node)->is_healthy());
  EXPECT_EQ(count_revocations(distant_node), max_count);
}

TEST_F(RevocationServiceTest, RestartedNodeCatchesUpOnlyWithEveryRevocation) {
  size_t count = 0;
  for (const DiskState disk : {DiskState::kept, DiskState::empty}) {
    for (const NodeId node : {root, distant_node, NodeId{distant_node.site, 0}}) {
      simulation_.kill_node(node);
      revoke_token(origin, ++count);
      revoke_token(origin, ++count);
      simulation_.run_for(3s);
      simulation_.restart_node(node, disk);
      EXPECT_LT(await_catch_up({node}, count), 4s);
      simulation_.run_for(10s);
    }
  }
}

TEST_F(RevocationServiceTest, NoNodeCatchesUpAfterAFullRestartWithoutTheLastDisk) {
  for (size_t number = 0; number < 30; ++number) {
    revoke_token(origin, number);
  }
  simulation_.run_for(5s);
  for (const NodeId node : scenario_.list_nodes()) {
    simulation_.restart_node(node, node == distant_node ? DiskState::kept : DiskState::empty);
  }
  await_catch_up(scenario_.list_nodes(), 30);
}

TEST_F(RevocationServiceTest, IsolatedNodeCatchesUpOnlyWhenItReturns) {
  simulation_.set_node_isolated(distant_node, true);
  revoke_token(origin, 1);
  simulation_.restart_node(distant_node, DiskState::empty);
  simulation_.run_for(30s);
  EXPECT_FALSE(simulation_.find_core(distant_node)->get_revocations().get_list().is_complete());
  simulation_.set_node_isolated(distant_node, false);
  await_catch_up({distant_node}, 1);
}

TEST_F(RevocationServiceTest, IncompleteNodeServesOtherTokensAfterFiveSeconds) {
  set_site_isolated(distant_node.site, true);
  simulation_.restart_node(distant_node);
  const RevocationService& service = simulation_.find_core(distant_node)->get_revocations();
  simulation_.run_for(4s);
  EXPECT_TRUE(service.is_catching_up());
  simulation_.run_for(2s);
  EXPECT_FALSE(service.is_catching_up());
  EXPECT_FALSE(service.get_list().is_complete());
}

TEST_F(RevocationServiceTest, SlowStartShortensNoWaitForOtherNodes) {
  simulation_.kill_node(root);
  revoke_token(origin, 1);
  simulation_.run_for(3s);
  simulation_.restart_node(root);
  simulation_.pause_node(root, 40s);
  simulation_.run_for(40s + 10ms);
  EXPECT_TRUE(simulation_.find_core(root)->get_revocations().is_catching_up());
  await_catch_up({root}, 1);
}

TEST_F(RevocationServiceTest, SlowStartShortensNoWaitOfTheCatalog) {
  simulation_.set_node_isolated(root, true);
  for (const Duration load_duration : {0s, 40s}) {
    simulation_.restart_node(root);
    simulation_.pause_node(root, load_duration);
    simulation_.run_for(load_duration + 500ms);
    EXPECT_FALSE(simulation_.find_core(root)->get_storage().is_recovered());
  }
}

TEST_F(RevocationServiceTest, FetchesWhatItsDatabaseLostWhileItRan) {
  revoke_token(origin, 1);
  simulation_.run_for(2s);
  KeyValueStore& store = simulation_.get_metadata_store(distant_node);
  std::vector<KeyValueWrite> writes{{std::string(metadata_loss_key), Bytes()}};
  store.scan_prefix("revocation/",
                    [&](std::string_view key, ByteSpan) { writes.push_back({std::string(key)}); });
  store.commit_writes(std::move(writes), [](const Result<void>&, TimePoint) {});
  revoke_token(origin, 2);
  simulation_.run_for(2s);
  for (int boot = 0; boot < 2; ++boot) {
    simulation_.restart_node(distant_node);
    simulation_.run_for(6s);
    const RevocationList& list = simulation_.find_core(distant_node)->get_revocations().get_list();
    EXPECT_TRUE(list.find_covering_revocation({.key = compute_token_key("1")}));
    EXPECT_TRUE(list.find_covering_revocation({.key = compute_token_key("2")}));
  }
}

TEST_F(RevocationServiceTest, RestoredDatabaseAddsNoRevocation) {
  revoke_token(origin, 1);
  simulation_.run_for(2s);
  simulation_.get_metadata_store(distant_node)
      .commit_writes({{std::string(metadata_loss_key), Bytes()}},
                     [](const Result<void>&, TimePoint) {});
  revoke_token(origin, 2);
  simulation_.run_for(2s);
  simulation_.restart_node(distant_node);
  simulation_.run_for(6s);
  expect_count_everywhere(2);
}

TEST(DeclaredRevocationLossTest, NodeServesWithItsOwnRevocations) {
  struct : SimulationListener {
    void handle_core_event(NodeId /*node*/, const CoreEvent& /*event*/) override {}
  } listener;
  SimulationConfig config{.step_interval = 2ms};
  config.node.revocation.is_loss_declared = true;
  Simulation simulation(config, create_ring_scenario(), 1, listener);
  simulation.set_node_isolated({}, true);
  simulation.run_for(4s);
  EXPECT_FALSE(simulation.find_core({})->get_revocations().get_list().is_complete());
  simulation.run_for(2s);
  EXPECT_TRUE(simulation.find_core({})->get_revocations().get_list().is_complete());
}

TEST_F(RevocationServiceTest, RefusesAtTheLimitUntilRevocationsExpire) {
  for (size_t number = 0; number <= max_count; ++number) {
    revoke_token(origin, number, number == 0 ? Revocation::no_time_limit : 30);
  }
  simulation_.run_until(25s);
  EXPECT_THAT(result_.error().message, testing::HasSubstr("limit of 300"));
  expect_count_everywhere(max_count);
  simulation_.run_until(31s);
  for (size_t number = 1000; number < 1020; ++number) {
    revoke_token(origin, number);
    simulation_.run_for(500ms);
    EXPECT_TRUE(result_);
  }
  simulation_.run_for(2s);
  expect_count_everywhere(21);
}

}  // namespace
}  // namespace zephyr
