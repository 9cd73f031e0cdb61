#include "configuration/change_planner.h"

#include <gmock/gmock.h>

#include "configuration/change_description.h"
#include "configuration/configuration_codec.h"
#include "topology/cell_map.h"

namespace zephyr {
namespace {

using testing::ElementsAre;

/// Each pair is a site's name and its region.
Topology create_topology(const std::vector<std::pair<std::string, std::string>>& sites) {
  Topology topology;
  for (const auto& [name, region] : sites) {
    const size_t index = topology.sites.size();
    topology.sites.push_back({static_cast<SiteId>(index),
                              name,
                              region,
                              0,
                              static_cast<double>(index),
                              {{name + ".test:7400"}}});
  }
  return topology;
}

const Configuration two_regions = create_configuration(
    create_topology(
        {{"a", "west"}, {"b", "west"}, {"c", "west"}, {"d", "east"}, {"e", "east"}, {"f", "east"}}),
    1);

TEST(ResolveTargetTest, KeepsTheIdsAndCellsOfAFileInAnotherOrder) {
  Topology file = two_regions.topology;
  file.cells.clear();
  std::swap(file.sites[0].id, file.sites[5].id);
  std::ranges::reverse(file.sites);
  EXPECT_TRUE(has_same_content(resolve_target(two_regions, file).value(), two_regions.target));
}

TEST(ResolveTargetTest, MovesTheCellOfARemovedRegionToTheNearestOne) {
  Configuration next = two_regions;
  next.target =
      resolve_target(two_regions, create_topology({{"a", "west"}, {"b", "west"}, {"c", "west"}}))
          .value();
  EXPECT_THAT(describe_steps(two_regions.topology, next),
              ElementsAre("cell east: add a/0", "cell east: add b/0, remove d/0",
                          "cell east: add c/0, remove e/0", "cell east: remove f/0",
                          testing::StartsWith("repair copies")));
}

TEST(ResolveTargetTest, AddsTheCellOfANewRegionAsNoHashTarget) {
  Topology file = two_regions.topology;
  file.cells.clear();
  file.sites.push_back({SiteId{6}, "g", "arctic", 80, 0, {{"g.test:7400"}}});
  const Topology target = resolve_target(two_regions, file).value();
  EXPECT_EQ(CellMap(target).get_region_digest(), CellMap(two_regions.target).get_region_digest());
  EXPECT_THAT(describe_differences(two_regions.target, target),
              ElementsAre(testing::StartsWith("add cell arctic: "), "add node g/0: g.test:7400",
                          "add site g: id 6, region arctic, at 80, 0"));
}

TEST(SelectVotersTest, SpreadsThemOverTheRegions) {
  std::vector<std::string> labels;
  labels.reserve(two_regions.voters.size());
  for (const Voter& voter : two_regions.voters) {
    labels.push_back(two_regions.topology.format_node(voter.node));
  }
  EXPECT_THAT(labels, ElementsAre("a/0", "d/0", "b/0", "e/0", "c/0"));
}

TEST(ConfigurationCodecTest, KeepsEveryFieldAndRejectsDanglingIds) {
  Configuration configuration = two_regions;
  configuration.topology.sites[0].is_drained = true;
  configuration.topology.links = {{SiteId{0}, SiteId{1}, 10, true}};
  configuration.topology.cells[0].phase = CellPhase::rebuilding;
  configuration.topology.cells[0].term = 2;
  configuration.topology.cells[1].is_hash_target = false;
  configuration.is_forced = true;
  configuration.has_assumed_site_ids = true;
  configuration.renamed_regions = {{"orient", "east"}};
  configuration.voters[0].boot_id = BootId{7};
  configuration.recovering_members = {{"east", {SiteId{3}, 0}}};
  EXPECT_EQ(decode_configuration(encode_configuration(configuration)).value(), configuration);
  configuration.topology.sites.pop_back();
  EXPECT_FALSE(decode_configuration(encode_configuration(configuration)));
}

}  // namespace
}  // namespace zephyr
