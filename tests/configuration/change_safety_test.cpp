// An accepted change loses nothing, splits nothing, and can be completed or reverted.

#include <gmock/gmock.h>

#include "configuration/change_planner.h"
#include "configuration/local_configuration.h"
#include "topology/catalog_placement.h"
#include "topology/cell_map.h"

namespace zephyr {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

NodeId get_first_node(size_t site) {
  return {static_cast<SiteId>(site), 0};
}

/// Adds a site with a link to site 0.
void add_site(Topology& topology, size_t id, const std::string& region, size_t node_count = 1) {
  SiteSpec site{static_cast<SiteId>(id), fmt::format("s{}", id), region, 0,
                static_cast<double>(id)};
  for (size_t index = 0; index < node_count; ++index) {
    site.nodes.push_back({fmt::format("s{}-{}.test:7400", id, index)});
  }
  if (id != 0) {
    topology.links.push_back({SiteId{0}, site.id, 100});
  }
  topology.sites.push_back(std::move(site));
}

void remove_site(Topology& topology, size_t id) {
  const auto site = static_cast<SiteId>(id);
  std::erase_if(topology.sites, [&](const SiteSpec& spec) { return spec.id == site; });
  std::erase_if(topology.links,
                [&](const LinkSpec& link) { return link.first == site || link.second == site; });
}

/// The view of site 0, in which every running node has applied the current version and caught up.
class ChangeSafetyTest : public testing::Test, protected NetworkView {
 protected:
  /// Sites 0 to 3 are in the east, whose cell is 0 to 2. Sites 4 to 6 are in the west.
  ChangeSafetyTest() { found_deployment({"east", "east", "east", "east", "west", "west", "west"}); }

  void found_deployment(const std::vector<std::string>& regions) {
    Topology topology;
    for (const std::string& region : regions) {
      add_site(topology, topology.sites.size(), region);
    }
    current_ = create_configuration(topology, 1);
    file_ = topology;
  }

  /// Commits `file_`. Returns the error message, or "".
  std::string commit_file(bool is_forced = false) {
    const Result<Configuration> next =
        start_change(current_, resolve_target(current_, file_).value(), is_forced, *this);
    current_ = next.value_or(current_);
    return next ? "" : next.error().message;
  }

  /// Commits steps until none is possible. Returns the descriptions of those that remain.
  std::vector<std::string> commit_steps() {
    while (const auto next = plan_next_step(current_, *this, /*have_leases_expired=*/true)) {
      current_ = *next;
    }
    return describe_pending_steps(current_, *this);
  }

  [[nodiscard]] bool has_site(size_t id) const {
    return current_.topology.find_node(get_first_node(id)) != nullptr;
  }

  [[nodiscard]] NodeId get_local_node() const override { return get_first_node(0); }
  [[nodiscard]] const Topology& get_topology() const override { return current_.topology; }
  [[nodiscard]] uint64_t get_version() const override { return 0; }
  [[nodiscard]] std::optional<NodeStatus> find_node_status(NodeId node) const override {
    if (stopped_nodes_.contains(node) || !current_.topology.find_node(node)) {
      return std::nullopt;
    }
    NodeStatus status = statuses_.contains(node) ? statuses_.at(node) : NodeStatus{};
    status.is_registrar_recovered = !has_stalled_recovery_;
    status.configuration_version = current_.topology.version;
    return status;
  }
  [[nodiscard]] std::span<const NodeIndex> get_live_nodes(SiteId) const override { return {}; }
  [[nodiscard]] std::optional<NodeId> find_stream_owner(SiteId, StreamId) const override {
    return std::nullopt;
  }
  [[nodiscard]] std::optional<Duration> find_path_delay(SiteId) const override { return 0ms; }
  [[nodiscard]] std::optional<Duration> find_base_link_delay(SiteId, SiteId) const override {
    return 0ms;
  }

  Configuration current_;
  Topology file_;
  std::set<NodeId> stopped_nodes_;
  std::map<NodeId, NodeStatus> statuses_;
  bool has_stalled_recovery_ = false;
};

class ThirdSiteTest : public ChangeSafetyTest {
 protected:
  void SetUp() override {
    found_deployment({"east", "west"});
    add_site(file_, 2, "west");
    stopped_nodes_ = {get_first_node(2)};
    ASSERT_EQ(commit_file(), "");
    ASSERT_THAT(commit_steps(), Contains(HasSubstr("waits until s2/0 is running")));
  }

  /// Starts site 2, and commits the step to two members.
  void grow_cells() {
    stopped_nodes_.clear();
    while (current_.topology.cells.at(1).members.size() == 1) {
      current_ = plan_next_step(current_, *this, /*have_leases_expired=*/true).value();
    }
  }
};

TEST_F(ThirdSiteTest, GrowsNoCellToTwoMembersBeforeTheThirdRuns) {
  for (const CellSpec& cell : current_.topology.cells) {
    EXPECT_EQ(cell.members.size(), 1) << cell.region;
  }
}

TEST_F(ThirdSiteTest, ForceRebuildsACellOfARemovedMemberAndItsUnrecoveredNewcomer) {
  grow_cells();
  stopped_nodes_ = {get_first_node(1)};
  has_stalled_recovery_ = true;
  remove_site(file_, 1);
  ASSERT_EQ(commit_file(/*is_forced=*/true), "");
  EXPECT_EQ(current_.topology.cells.at(1).phase, CellPhase::rebuilding);
  has_stalled_recovery_ = false;
  EXPECT_THAT(commit_steps(), IsEmpty());
}

TEST_F(ThirdSiteTest, NewcomerThatHasVotedIsAMemberWhileTheNextStepWaits) {
  grow_cells();
  stopped_nodes_ = {get_first_node(2)};
  commit_steps();
  EXPECT_FALSE(current_.recovering_members.contains({"east", get_first_node(1)}));
}

TEST_F(ChangeSafetyTest, RefusesAnotherSiteUnderAKnownIdButAcceptsARename) {
  stopped_nodes_ = {get_first_node(3)};
  file_.sites[3].name = "other";
  file_.sites[3].nodes[0].backbone_address = "other.test:7400";
  EXPECT_THAT(commit_file(), HasSubstr(R"(site "other" has id 3, which is that of site "s3")"));
  EXPECT_THAT(commit_file(/*is_forced=*/true), HasSubstr("has id 3"));
  file_.sites[3].nodes = current_.topology.sites[3].nodes;
  EXPECT_EQ(commit_file(), "");
}

TEST_F(ChangeSafetyTest, RemovesAStoppedNodeOnlyIfAReadQuorumOfEachShardHasCounted) {
  remove_site(file_, 3);
  stopped_nodes_ = {get_first_node(3), get_first_node(4), get_first_node(5)};
  EXPECT_THAT(commit_file(), HasSubstr(R"(cell "west" has too few running members)"));
  stopped_nodes_.erase(get_first_node(5));
  statuses_[get_first_node(5)].lacks_catalog_records = true;
  EXPECT_THAT(commit_file(), HasSubstr(R"(cell "west" has too few running members)"));
  statuses_.clear();
  EXPECT_EQ(commit_file(), "");
}

TEST_F(ChangeSafetyTest, RemovesNoStoreWhileANodeRunsAnEarlierRelease) {
  remove_site(file_, 3);
  statuses_[get_first_node(5)].protocol_version = ProtocolVersion::release_0_4;
  EXPECT_THAT(commit_file(), HasSubstr("s5/0 runs release 0.4.0"));
  stopped_nodes_ = {get_first_node(3)};
  EXPECT_THAT(commit_file(), HasSubstr("s5/0 runs release 0.4.0"));
  statuses_.clear();
  ASSERT_EQ(commit_file(), "");
  // A rollback during the change.
  statuses_[get_first_node(5)].protocol_version = ProtocolVersion::release_0_4;
  commit_steps();
  EXPECT_TRUE(has_site(3));
  statuses_.clear();
  commit_steps();
  EXPECT_FALSE(has_site(3));
}

TEST_F(ChangeSafetyTest, ReplacesANodeWithLastCopiesByOneOfItsRegionOnceThatHasThem) {
  statuses_[get_first_node(3)].is_repair_pending = true;
  remove_site(file_, 3);
  add_site(file_, 7, "west");
  EXPECT_THAT(commit_file(), HasSubstr("s3/0 has segments without a copy"));
  add_site(file_, 8, "east");
  ASSERT_EQ(commit_file(), "");
  commit_steps();
  EXPECT_TRUE(has_site(3));
  statuses_.clear();
  EXPECT_THAT(commit_steps(), IsEmpty());
  EXPECT_FALSE(has_site(3));
}

TEST_F(ChangeSafetyTest, RefusesTheIdOfASiteThatIsStillLeaving) {
  remove_site(file_, 3);
  ASSERT_EQ(commit_file(), "");
  add_site(file_, 3, "east");
  file_.sites.back().name = "other";
  file_.sites.back().nodes[0].backbone_address = "other.test:7400";
  EXPECT_THAT(commit_file(), HasSubstr("has id 3"));
}

TEST_F(ChangeSafetyTest, ChangesTheBackboneAddressOfAStoppedNodeOnly) {
  file_.sites[1].nodes[0].backbone_address = "other.test:7400";
  EXPECT_THAT(commit_file(), HasSubstr("s1/0 runs at s1-0.test:7400"));
  stopped_nodes_ = {get_first_node(1)};
  EXPECT_EQ(commit_file(), "");
}

TEST_F(ChangeSafetyTest, KeepsARunningNodeUntilItHasHandedOverItsSegments) {
  remove_site(file_, 3);
  ASSERT_EQ(commit_file(), "");
  statuses_[get_first_node(3)].is_repair_pending = true;
  EXPECT_THAT(commit_steps(),
              Contains(HasSubstr("s3/0 has publishers, or segments without a copy")));
  EXPECT_TRUE(has_site(3));
  statuses_.clear();
  EXPECT_THAT(commit_steps(), IsEmpty());
  EXPECT_FALSE(has_site(3));
}

TEST_F(ChangeSafetyTest, KeepsANodeThatStopsWithALastCopyUntilTheChangeIsForced) {
  remove_site(file_, 6);
  ASSERT_EQ(commit_file(), "");
  stopped_nodes_ = {get_first_node(6)};
  statuses_[get_first_node(1)].has_unreachable_segments = true;
  EXPECT_THAT(commit_steps(), Contains(HasSubstr("some segments have no reachable copy")));
  EXPECT_TRUE(has_site(6));
  ASSERT_EQ(commit_file(/*is_forced=*/true), "");
  EXPECT_FALSE(has_site(6));
}

TEST_F(ChangeSafetyTest, ForcedRemovalOfARegistrarWithALastCopyCompletes) {
  stopped_nodes_ = {get_first_node(6)};
  statuses_[get_first_node(1)].has_unreachable_segments = true;
  remove_site(file_, 6);
  ASSERT_EQ(commit_file(/*is_forced=*/true), "");
  EXPECT_THAT(commit_steps(), IsEmpty());
  EXPECT_FALSE(has_site(6));
}

TEST_F(ChangeSafetyTest, RefusesToRemoveAStoppedNodeWhileAShardCountsNothing) {
  stopped_nodes_ = {get_first_node(3), get_first_node(4), get_first_node(5), get_first_node(6)};
  file_.cells = {{.region = "east", .members = {get_first_node(0)}}};
  remove_site(file_, 3);
  EXPECT_THAT(commit_file(), HasSubstr(R"(a catalog shard of the cell "west")"));
}

TEST_F(ChangeSafetyTest, KeepsARunningNodeWhileAnotherCopiesRecords) {
  remove_site(file_, 3);
  ASSERT_EQ(commit_file(), "");
  statuses_[get_first_node(1)].is_catalog_catching_up = true;
  EXPECT_THAT(commit_steps(), Contains(HasSubstr("s1/0 has caught up")));
  EXPECT_TRUE(has_site(3));
}

TEST_F(ChangeSafetyTest, AddedCellReplacesOneFirstMemberThatStopsBeforeItsStart) {
  add_site(file_, 7, "north");
  ASSERT_EQ(commit_file(), "");
  const std::vector<NodeId> members = current_.topology.cells.back().members;
  ASSERT_EQ(members.size(), 3);
  has_stalled_recovery_ = true;
  stopped_nodes_ = {members[2]};
  EXPECT_FALSE(plan_next_step(current_, *this, /*have_leases_expired=*/true, stopped_nodes_));
  commit_steps();
  const CellSpec cell = current_.topology.cells.back();
  EXPECT_THAT(cell.members, UnorderedElementsAre(members[0], members[1], get_first_node(7)));
  EXPECT_EQ(cell.phase, CellPhase::importing);
  stopped_nodes_.insert(members[1]);
  commit_steps();
  EXPECT_EQ(current_.topology.cells.back(), cell);
}

TEST_F(ChangeSafetyTest, RemovedNodeThatReachesNoPeerDoesNotAdviseForce) {
  remove_site(current_.target, 0);
  for (CellSpec& cell : current_.topology.cells) {
    cell.members = {get_first_node(1)};
  }
  current_.target.cells = current_.topology.cells;
  statuses_[get_first_node(0)].is_repair_pending = true;
  EXPECT_THAT(describe_pending_steps(current_, *this), Contains(HasSubstr("--force")));
  const std::vector<NodeId> remaining_nodes = current_.target.list_nodes();
  stopped_nodes_ = {remaining_nodes.begin(), remaining_nodes.end()};
  EXPECT_THAT(describe_pending_steps(current_, *this),
              UnorderedElementsAre(HasSubstr("the change removes this node")));
}

/// Site 1 of the eastern cell has grown to eight nodes, and is about to spread its replica.
class CatalogGrowthTest : public ChangeSafetyTest {
 protected:
  static constexpr NodeId successor{SiteId{1}, 7};

  void SetUp() override {
    for (size_t index = 1; index < 8; ++index) {
      file_.sites[1].nodes.push_back({fmt::format("s1-{}.test:7400", index)});
    }
    ASSERT_EQ(commit_file(), "");
  }

  void commit_step() {
    current_ = plan_next_step(current_, *this, /*have_leases_expired=*/true).value();
  }

  [[nodiscard]] std::vector<NodeId> list_last_shard_members() const {
    return place_catalog_shards(current_.topology, current_.topology.cells.at(0)).back();
  }
};

TEST_F(CatalogGrowthTest, PredecessorLeavesOnceItsSuccessorVotes) {
  commit_step();
  statuses_[successor].unrecovered_catalog_mask = 1;
  EXPECT_THAT(commit_steps(), Contains(HasSubstr("until s1/7 has caught up")));
  EXPECT_EQ(list_last_shard_members().size(), 4);
  statuses_.clear();
  stopped_nodes_ = {get_first_node(2)};
  EXPECT_THAT(commit_steps(), IsEmpty());
  EXPECT_THAT(list_last_shard_members(),
              UnorderedElementsAre(get_first_node(0), successor, get_first_node(2)));
}

TEST_F(CatalogGrowthTest, SuccessorThatStopsLeavesItsShard) {
  commit_step();
  stopped_nodes_ = {successor};
  EXPECT_THAT(commit_steps(), Contains(HasSubstr("until s1/7 is running")));
  EXPECT_EQ(list_last_shard_members(), current_.topology.cells.at(0).members);
}

TEST_F(CatalogGrowthTest, NoShardGetsAFourthMemberBesideAnEarlierRelease) {
  statuses_[get_first_node(5)].protocol_version = ProtocolVersion::release_0_4;
  commit_step();
  EXPECT_THAT(list_last_shard_members(),
              UnorderedElementsAre(get_first_node(0), successor, get_first_node(2)));
}

TEST_F(ChangeSafetyTest, CellStepWaitsForEveryNodeThatGetsACatalogShard) {
  add_site(file_, 7, "west", 8);
  remove_site(file_, 6);
  const NodeId late_node{SiteId{7}, 5};
  stopped_nodes_ = {late_node};
  ASSERT_EQ(commit_file(), "");
  EXPECT_THAT(commit_steps(), Contains(HasSubstr("waits until s7/5 is running")));
  EXPECT_TRUE(is_cell_member(current_.topology.cells[1], get_first_node(6)));
  stopped_nodes_.clear();
  EXPECT_THAT(commit_steps(), IsEmpty());
}

TEST_F(ChangeSafetyTest, RefusesATopologyThatDisconnectsSites) {
  file_.links.pop_back();
  EXPECT_THAT(commit_file(), HasSubstr(R"(no path between the sites "s0" and "s6")"));
  // The only path would lead through a site that may never start.
  add_site(file_, 7, "west");
  file_.links.push_back({SiteId{7}, SiteId{6}, 100});
  EXPECT_THAT(commit_file(), HasSubstr("only through sites that are not running"));
}

TEST_F(ChangeSafetyTest, KeepsATransitSiteUntilItsSuccessorRuns) {
  file_.links.back().first = SiteId{3};
  ASSERT_EQ(commit_file(), "");
  remove_site(file_, 3);
  add_site(file_, 7, "east");
  file_.links.push_back({SiteId{7}, SiteId{6}, 100});
  stopped_nodes_ = {get_first_node(7)};
  ASSERT_EQ(commit_file(), "");
  EXPECT_THAT(commit_steps(), Contains(HasSubstr(R"("s0" and "s6")")));
  EXPECT_TRUE(has_site(3));
  stopped_nodes_.clear();
  EXPECT_THAT(commit_steps(), IsEmpty());
}

TEST_F(ChangeSafetyTest, NodeUsesTheAddedLinksOfAFileThatAsksForAChange) {
  LocalConfiguration local;
  local.set_configuration(current_);
  file_.links.push_back({SiteId{5}, SiteId{6}, 100});
  local.set_file({.topology = file_, .version = 1, .digest = 1}, /*has_local_addresses=*/false);
  EXPECT_NE(local.build_topology().find_link(SiteId{5}, SiteId{6}), nullptr);
}

TEST_F(ChangeSafetyTest, AppliedFileChangesAnAddressAtANodeWithLocalAddresses) {
  LocalConfiguration local;
  local.set_configuration(current_);
  local.set_file({.topology = file_, .digest = 1}, /*has_local_addresses=*/true);
  file_.sites[1].nodes[0].backbone_address = "other.test:7400";
  const TopologyFile file{.topology = file_, .digest = 2};
  EXPECT_FALSE(local.resolve_own_file(file).value());
  EXPECT_TRUE(local.resolve_file(file, 1).value());
}

TEST_F(ChangeSafetyTest, RemembersTheFormerNamesOfARegionThatKeepsItsSites) {
  const auto move_sites = [&](size_t first_site, const std::string& region) {
    for (SiteSpec& site : std::span(file_.sites).subspan(first_site)) {
      site.region = region;
    }
    EXPECT_EQ(commit_file(), "");
    commit_steps();
    return current_.renamed_regions;
  };
  using Names = std::map<std::string, std::string>;
  EXPECT_EQ(move_sites(4, "second"), (Names{{"west", "second"}}));
  EXPECT_EQ(move_sites(4, "third"), (Names{{"west", "third"}, {"second", "third"}}));
  EXPECT_EQ(move_sites(4, "west"), (Names{{"second", "west"}, {"third", "west"}}));
  EXPECT_FALSE(move_sites(3, "larger").contains("west"));
}

TEST_F(ChangeSafetyTest, CellOfAnAddedRegionStartsOnRunningNodes) {
  add_site(file_, 7, "south");
  stopped_nodes_ = {get_first_node(7)};
  ASSERT_EQ(commit_file(), "");
  EXPECT_THAT(commit_steps(), Contains(HasSubstr("waits until s7/0 is running")));
  EXPECT_FALSE(is_cell_member(current_.topology.cells[2], get_first_node(7)));
  EXPECT_THAT(current_.recovering_members, IsEmpty());
  remove_site(file_, 7);
  ASSERT_EQ(commit_file(), "");
  EXPECT_THAT(commit_steps(), IsEmpty());
}

TEST_F(ChangeSafetyTest, ForceReplacesAMemberWithoutWhichANewCellCannotStart) {
  file_.sites[3].region = "south";
  ASSERT_EQ(commit_file(), "");
  ASSERT_TRUE(is_cell_member(current_.topology.cells[2], get_first_node(3)));
  stopped_nodes_ = {get_first_node(3)};
  has_stalled_recovery_ = true;
  remove_site(file_, 3);
  ASSERT_EQ(commit_file(/*is_forced=*/true), "");
  EXPECT_FALSE(is_cell_member(current_.topology.cells[2], get_first_node(3)));
  EXPECT_EQ(current_.topology.cells[2].phase, CellPhase::importing);
}

TEST_F(ChangeSafetyTest, ThirdSiteGrowsTheCellsThatTheFileDoesNotList) {
  found_deployment({"east", "west"});
  add_site(file_, 2, "west");
  file_.cells = {{.region = "west", .members = {get_first_node(1)}}};
  ASSERT_EQ(commit_file(), "");
  EXPECT_THAT(commit_steps(), IsEmpty());
  EXPECT_EQ(current_.topology.cells[0].members.size(), 3);
  EXPECT_EQ(current_.topology.cells[1].members.size(), 1);
}

TEST_F(ChangeSafetyTest, CellOfTwoGainsAMemberBeforeItLosesOne) {
  const CellSpec cell{.members = {get_first_node(0), get_first_node(1)}};
  const CellSpec target{.members = {get_first_node(1), get_first_node(2)}};
  EXPECT_THAT(select_cell_step(cell, target, /*do_all_members_vote=*/true).members,
              UnorderedElementsAre(get_first_node(0), get_first_node(1), get_first_node(2)));
}

}  // namespace
}  // namespace zephyr
