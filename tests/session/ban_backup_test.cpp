// The bans of a sole member outlast its disk.

#include <gmock/gmock.h>

#include "session/generation_floor.h"
#include "session/session_cluster.h"

namespace zephyr {
namespace {

class BanBackupTest : public testing::Test {
 protected:
  static constexpr size_t sole_member = 0;
  static constexpr size_t other_node = 1;
  static constexpr uint64_t ban_end_s = uint64_t{1} << 40;

  explicit BanBackupTest(size_t node_count = 2)
      : cluster_(node_count, 1, {.max_batch_size = 2, .max_page_bytes = 1}) {}

  void SetUp() override { ASSERT_TRUE(cluster_.run_until_ready()); }

  /// Bans `name`, lifts its ban with 0, or only reads. Returns the end of the ban at the reply.
  uint64_t moderate_stream(std::string_view name, std::optional<uint64_t> end_time_s = {}) {
    std::optional<Result<ModerationResult>> reply;
    cluster_.get_sessions(sole_member)
        .moderate_stream(
            {StreamName::parse(name).value(), end_time_s > 0, end_time_s},
            [&](const Result<ModerationResult>& result) { reply = result; },
            cluster_.get_node_time(sole_member));
    cluster_.run_until([&] { return reply.has_value(); });
    return reply.value().value().ban_end_time_s;
  }

  void replace_disk(size_t node, const MemoryKeyValueStore::Entries& entries = {}) {
    cluster_.stop_node(node);
    cluster_.get_disk(node).restore_snapshot(entries);
    cluster_.restart_node(node);
    ASSERT_TRUE(cluster_.run_until_ready());
  }

  SessionCluster cluster_;
};

class ThreeNodeBanBackupTest : public BanBackupTest {
 protected:
  ThreeNodeBanBackupTest() : BanBackupTest(3) {}
};

TEST_F(BanBackupTest, ReplyFollowsTheCopyOfABanAndOfItsLifting) {
  size_t copy_count = 0;
  cluster_.set_delay_function([&](size_t, size_t, const session_proto::Message& message) {
    const bool is_lost = message.has_ban_copy() && ++copy_count % 2 == 1;
    return is_lost ? std::nullopt : std::optional<Duration>(10ms);
  });
  moderate_stream("show", ban_end_s);
  replace_disk(sole_member);
  EXPECT_EQ(moderate_stream("show"), ban_end_s);
  const MemoryKeyValueStore::Entries backup = cluster_.get_disk(sole_member).get_snapshot();
  moderate_stream("show", 0);
  replace_disk(sole_member, backup);
  EXPECT_EQ(moderate_stream("show"), 0);
  cluster_.set_delay_function({});
}

TEST_F(BanBackupTest, BansOutlastEachDiskInTurn) {
  const std::array names{"a", "b", "c", "d", "e"};
  cluster_.stop_node(other_node);
  for (const char* name : names) {
    moderate_stream(name, ban_end_s);
  }
  for (const size_t node : {other_node, sole_member, other_node, sole_member}) {
    replace_disk(node);
    cluster_.run_for(1s);
  }
  for (const char* name : names) {
    EXPECT_EQ(moderate_stream(name), ban_end_s) << name;
  }
}

TEST_F(BanBackupTest, RestoreContinuesAfterAChangeOfTheCell) {
  moderate_stream("show", ban_end_s);
  cluster_.set_delay_function([](size_t, size_t, const session_proto::Message& message) {
    return message.state_request().is_ban_restore() ? std::nullopt : std::optional<Duration>(10ms);
  });
  cluster_.stop_node(sole_member);
  cluster_.get_disk(sole_member).restore_snapshot({});
  cluster_.restart_node(sole_member);
  ASSERT_FALSE(cluster_.run_until_ready());
  for (const size_t node : {sole_member, other_node}) {
    cluster_.reload_members(node, 2, {sole_member, other_node});
  }
  cluster_.set_delay_function({});
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_EQ(moderate_stream("show"), ban_end_s);
}

TEST_F(BanBackupTest, RestoreWaitsForANodeThatFailsAfterTheSurvey) {
  moderate_stream("show", ban_end_s);
  cluster_.stop_node(sole_member);
  cluster_.get_disk(sole_member).restore_snapshot({});
  cluster_.restart_node(sole_member);
  cluster_.run_for(300ms);
  cluster_.stop_node(other_node);
  cluster_.run_for(10s);
  cluster_.restart_node(other_node);
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_EQ(moderate_stream("show"), ban_end_s);
}

/// The restored bans have no epoch, in a cell that has deleted names.
class RestoredBanTest : public BanBackupTest {
 protected:
  RestoredBanTest() : BanBackupTest(5) {}

  void SetUp() override {
    BanBackupTest::SetUp();
    moderate_stream("show", ban_end_s);
    replace_disk(sole_member);
    cluster_.stop_node(sole_member);
    MemoryKeyValueStore& disk = cluster_.get_disk(sole_member);
    const std::string key(generation_floor_key);
    auto floor = parse_message<session_proto::FloorState>(disk.get_snapshot().at(key)).value();
    floor.set_deleted_generation(floor.floor());
    disk.apply_write({key, serialize_message(floor)});
    cluster_.restart_node(sole_member);
    ASSERT_TRUE(cluster_.run_until_ready());
    set_members({0, 2});
    set_members({0, 2, 3});
  }

  void set_members(const std::vector<size_t>& members) {
    ++cell_version_;
    for (size_t node = 0; node < 5; ++node) {
      cluster_.reload_members(node, cell_version_, members);
    }
    ASSERT_TRUE(cluster_.run_until_ready());
    cluster_.run_for(3s);
  }

  uint32_t cell_version_ = 1;
};

TEST_F(RestoredBanTest, OutlastsARollingRestart) {
  for (const size_t node : {0, 2, 3}) {
    cluster_.restart_node(node);
    ASSERT_TRUE(cluster_.run_until_ready());
  }
  EXPECT_EQ(moderate_stream("show"), ban_end_s);
}

TEST_F(RestoredBanTest, OutlastsARestartOfTheCell) {
  for (const size_t node : {0, 2, 3}) {
    cluster_.restart_node(node);
  }
  ASSERT_TRUE(cluster_.run_until_ready());
  EXPECT_EQ(moderate_stream("show"), ban_end_s);
}

TEST_F(RestoredBanTest, OutlastsAMoveOfTheCell) {
  set_members({2, 3, 4});
  set_members({3, 4});
  set_members({4});
  EXPECT_EQ(moderate_stream("show"), ban_end_s);
}

TEST_F(BanBackupTest, DeclarationOverridesANodeThatIsReachableButSilent) {
  cluster_.pause_node(other_node, 1h);
  cluster_.restart_node(sole_member, /*declared_incarnation=*/5);
  EXPECT_TRUE(cluster_.run_until_ready());
}

TEST_F(BanBackupTest, BanThatWaitsForItsCopyIsConfirmedOnceTheOtherNodeHasLeft) {
  cluster_.pause_node(other_node, 10s);
  bool is_confirmed = false;
  cluster_.get_sessions(sole_member)
      .moderate_stream(
          {StreamName::parse("show").value(), true, ban_end_s},
          [&](const Result<ModerationResult>& result) { is_confirmed = result.has_value(); },
          cluster_.get_node_time(sole_member));
  EXPECT_FALSE(cluster_.run_until([&] { return is_confirmed; }, 1s));
  cluster_.stop_node(other_node);
  EXPECT_TRUE(cluster_.run_until([&] { return is_confirmed; }, 100ms));
}

TEST_F(BanBackupTest, NodeWithAFullDiskDelaysOneRequestAndGetsTheBansLater) {
  cluster_.get_disk(other_node).set_full(true);
  EXPECT_EQ(moderate_stream("lifted", ban_end_s), ban_end_s);
  const TimePoint start_time = cluster_.get_time();
  EXPECT_EQ(moderate_stream("show", ban_end_s), ban_end_s);
  moderate_stream("lifted", 0);
  EXPECT_LT(cluster_.get_time() - start_time, 500ms);

  cluster_.run_for(5s);
  cluster_.get_disk(other_node).set_full(false);
  cluster_.run_for(1s);
  // The reply follows the copy again.
  cluster_.set_delay_function([](size_t, size_t, const session_proto::Message& message) {
    return std::optional<Duration>(message.has_ban_copy() ? 500ms : 10ms);
  });
  moderate_stream("later", ban_end_s);
  replace_disk(sole_member);
  EXPECT_EQ(moderate_stream("show"), ban_end_s);
  EXPECT_EQ(moderate_stream("later"), ban_end_s);
  EXPECT_EQ(moderate_stream("lifted"), 0);
}

TEST_F(BanBackupTest, NewBanIsCopiedBeforeTheEarlierOnes) {
  for (size_t index = 0; index < 100; ++index) {
    moderate_stream(std::to_string(index), ban_end_s);
  }
  cluster_.set_path_delay(100ms);
  cluster_.restart_node(other_node);
  const TimePoint start_time = cluster_.get_time();
  for (const char* name : {"a", "b", "c"}) {
    moderate_stream(name, ban_end_s);
  }
  // The earlier bans take 50 round trips, or 10 s.
  EXPECT_LT(cluster_.get_time() - start_time, 4s);
}

TEST_F(ThreeNodeBanBackupTest, EmptyDiskWithAnOldFileAsksTheNodeThatHasReplacedItsPeer) {
  const Topology topology = cluster_.get_topology(sole_member);
  const auto omit_site = [&](size_t node) {
    const auto site = static_cast<SiteId>(node);
    Topology& file = cluster_.get_topology(sole_member) = topology;
    std::erase_if(file.sites, [&](const SiteSpec& spec) { return spec.id == site; });
    std::erase_if(file.links,
                  [&](const LinkSpec& link) { return link.first == site || link.second == site; });
  };
  cluster_.stop_node(other_node);
  moderate_stream("show", ban_end_s);
  cluster_.run_for(3s);
  cluster_.stop_node(sole_member);
  cluster_.get_disk(sole_member).restore_snapshot({});
  omit_site(2);
  cluster_.restart_node(sole_member);
  cluster_.run_for(500ms);
  omit_site(other_node);
  cluster_.reload_members(sole_member, 1, {sole_member});
  cluster_.run_for(5s);
  EXPECT_EQ(moderate_stream("show"), ban_end_s);
}

TEST_F(ThreeNodeBanBackupTest, AnotherNodeReplacesOneWithAFullDisk) {
  moderate_stream("earlier", ban_end_s);
  cluster_.get_disk(other_node).set_full(true);
  moderate_stream("show", ban_end_s);
  cluster_.stop_node(sole_member);
  cluster_.get_disk(other_node).set_full(false);
  cluster_.restart_node(other_node);
  replace_disk(sole_member);
  EXPECT_EQ(moderate_stream("earlier"), ban_end_s);
  EXPECT_EQ(moderate_stream("show"), ban_end_s);
}

}  // namespace
}  // namespace zephyr
