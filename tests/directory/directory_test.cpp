#include <gmock/gmock.h>

#include <random>

#include "directory/directory_cluster.h"
#include "known_issue.h"
#include "metric_sum.h"

namespace zephyr {
namespace {

using testing::ElementsAre;

constexpr SiteId get_site(int index) {
  return static_cast<SiteId>(index);
}

/// Site 0 is the registrar; the links are 0-1, 1-2, 1-3, 0-4, 4-2 (slower) and 0-5.
class DirectoryTest : public testing::Test {
 public:
  DirectoryCluster cluster{
      6, 2, {{0, 1, 10ms}, {1, 2, 10ms}, {1, 3, 10ms}, {0, 4, 30ms}, {4, 2, 30ms}, {0, 5, 10ms}}};
  const StreamName& name = cluster.get_name();
  DirectoryNode& ingest = cluster.get_node(5);
};

TEST_F(DirectoryTest, DeliversEarlyViewersToTheIngestNode) {
  cluster.set_viewer_count(2, 0, 3);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_node(2).state, StreamState::unknown);
  cluster.publish_stream(5, 1);
  cluster.run_for(50ms);
  EXPECT_EQ(ingest.destinations, SiteSet{get_site(2)});
  EXPECT_EQ(ingest.audience, 3);
  EXPECT_EQ(cluster.get_node(2).state, StreamState::live);
}

TEST_F(DirectoryTest, StoresLocationOnlyAtWatchersAndNothingOffThePath) {
  cluster.publish_stream(5, 1);
  cluster.set_viewer_count(2, 0, 1);
  cluster.run_for(1s);
  const auto find_site_entry = [&](int site) {
    return cluster.get_owner(site).directory.find_entry(name, WatchLevel::site);
  };
  EXPECT_TRUE(find_site_entry(2)->has_location);
  EXPECT_EQ(find_site_entry(2)->record.ingest_node.site, get_site(5));
  EXPECT_EQ(find_site_entry(1)->record.state, StreamState::live);
  EXPECT_EQ(find_site_entry(1)->record.ingest_node, NodeId{});
  EXPECT_EQ(cluster.count_entries(3) + cluster.count_entries(4), 0);

  cluster.set_viewer_count(3, 1, 1);
  cluster.run_for(1s);
  EXPECT_EQ(find_site_entry(3)->record.ingest_node.site, get_site(5));
  EXPECT_FALSE(find_site_entry(1)->has_location);
}

TEST_F(DirectoryTest, CoalescesTheNodesOfASite) {
  cluster.publish_stream(5, 1);
  cluster.set_viewer_count(2, 0, 1);
  cluster.set_viewer_count(2, 1, 4);
  cluster.run_for(10s);
  EXPECT_THAT(cluster.get_owner(2).receivers, ElementsAre(0, 1));
  EXPECT_EQ(cluster.get_owner(1).directory.find_entry(name, WatchLevel::site)->watchers.size(), 1);
  EXPECT_EQ(ingest.audience, 5);
}

TEST_F(DirectoryTest, ChangeOfTheAudienceDoesNotWaitForRefreshes) {
  cluster.publish_stream(5, 1);
  for (const uint32_t viewer_count : {1, 2, 1, 3, 100, 112, 99}) {
    cluster.set_viewer_count(2, 1, viewer_count);
    cluster.run_for(2s);
    EXPECT_EQ(ingest.audience, viewer_count);
  }
}

TEST_F(DirectoryTest, ReleasesEverythingAfterTheLastViewer) {
  cluster.publish_stream(5, 1);
  cluster.set_viewer_count(2, 1, 1);
  cluster.run_for(1s);
  cluster.set_viewer_count(2, 1, 0);
  cluster.run_for(150ms);
  EXPECT_TRUE(cluster.get_node(2, 1).is_receiving);
  cluster.run_for(150ms);
  EXPECT_FALSE(cluster.get_node(2, 1).is_receiving);
  EXPECT_TRUE(ingest.destinations.empty());
  for (int site = 0; site < 6; ++site) {
    EXPECT_EQ(cluster.count_entries(site), 0) << site;
  }
}

TEST_F(DirectoryTest, LingersWhereViewersJoinOften) {
  cluster.publish_stream(5, 1);
  for (int count = 0; count < 4; ++count) {
    cluster.set_viewer_count(2, 1, 1);
    cluster.run_for(300ms);
    cluster.set_viewer_count(2, 1, 0);
    cluster.run_for(100ms);
  }
  cluster.run_for(1800ms);
  EXPECT_EQ(ingest.destinations, SiteSet{get_site(2)});
  cluster.run_for(300ms);
  EXPECT_TRUE(ingest.destinations.empty());
}

TEST_F(DirectoryTest, RemovesOneOfSeveralSitesAsSoonAsItsViewersHaveLeft) {
  cluster.publish_stream(5, 1);
  cluster.set_viewer_count(2, 0, 1);
  cluster.set_viewer_count(3, 0, 1);
  cluster.run_for(1s);
  cluster.set_viewer_count(3, 0, 0);
  cluster.run_for(300ms);
  EXPECT_EQ(ingest.destinations, SiteSet{get_site(2)});
}

TEST_F(DirectoryTest, KeepsAGraftingSiteUntilItsGraftEnds) {
  cluster.publish_stream(5, 1);
  cluster.set_viewer_count(1, 0, 1);
  cluster.run_for(5s);
  cluster.set_viewer_count(3, 0, 1);
  cluster.run_for(20ms);
  cluster.set_viewer_count(1, 0, 0);
  cluster.run_for(3s);
  EXPECT_EQ(ingest.destinations, (SiteSet{get_site(1), get_site(3)}));
  cluster.run_for(1200ms);
  EXPECT_EQ(ingest.destinations, SiteSet{get_site(3)});
}

TEST_F(DirectoryTest, PassesReferenceRequestsToTheNearestReceiver) {
  cluster.publish_stream(5, 1);
  const auto join_stream = [&](int site, NodeIndex index) {
    cluster.set_viewer_count(site, index, 1);
    cluster.request_reference_frames(site, index);
    cluster.run_for(50ms);
    return NodeId{get_site(site), index};
  };
  const NodeId first = join_stream(1, 0);
  const NodeId neighbor = join_stream(1, 1);
  const NodeId child = join_stream(3, 0);
  cluster.run_for(5s);
  EXPECT_THAT(ingest.reference_replies, ElementsAre(std::pair(NodeId{get_site(5)}, first)));
  EXPECT_THAT(cluster.get_owner(1).reference_replies,
              ElementsAre(std::pair(first, neighbor), std::pair(first, child)));
}

TEST_F(DirectoryTest, DropsReferenceRequestsForAStreamWithoutASession) {
  cluster.set_viewer_count(2, 0, 1);
  cluster.request_reference_frames(2, 0);
  cluster.run_for(1s);
  cluster.publish_stream(5, 1);
  cluster.run_for(1s);
  EXPECT_THAT(ingest.reference_replies, testing::IsEmpty());
}

TEST_F(DirectoryTest, KeepsTheDestinationWhenAPathSiteFails) {
  cluster.publish_stream(5, 1);
  cluster.set_viewer_count(2, 0, 1);
  cluster.run_for(1s);
  cluster.fail_site(1);
  cluster.run_for(60s);
  EXPECT_EQ(ingest.destination_change_count, 1);
  EXPECT_GT(cluster.count_entries(4), 0);
}

TEST_F(DirectoryTest, ExpiresTheWatchOfAFailedSite) {
  cluster.publish_stream(5, 1);
  cluster.set_viewer_count(3, 0, 1);
  cluster.run_for(1s);
  cluster.fail_site(3);
  cluster.run_for(30s);
  EXPECT_TRUE(ingest.destinations.empty());
}

TEST_F(DirectoryTest, TellsALaterWatcherOfAnInterruption) {
  cluster.publish_stream(5, 1);
  cluster.set_viewer_count(2, 0, 1);
  cluster.run_for(1s);
  cluster.end_interrupted_session();
  cluster.run_for(1s);
  cluster.set_viewer_count(3, 0, 1);
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.get_node(2).is_interrupted);
  EXPECT_TRUE(cluster.get_node(3).is_interrupted);
}

TEST_F(DirectoryTest, MovesDestinationsToANewSession) {
  cluster.publish_stream(5, 1);
  cluster.set_viewer_count(2, 0, 1);
  cluster.run_for(1s);
  cluster.publish_stream(4, 2);
  cluster.run_for(40ms);
  EXPECT_EQ(cluster.get_node(4).destinations, SiteSet{get_site(2)});
  cluster.run_for(8s);
  EXPECT_TRUE(ingest.destinations.empty());
}

TEST_F(DirectoryTest, GraftsOnceAtTheNearestReceivingSite) {
  cluster.publish_stream(5, 1);
  cluster.set_viewer_count(0, 0, 1);
  cluster.set_viewer_count(1, 0, 1);
  cluster.run_for(5s);
  cluster.set_viewer_count(3, 0, 1);
  cluster.run_for(500ms);
  EXPECT_EQ(cluster.get_owner(1).grafts, SiteSet{get_site(3)});
  EXPECT_TRUE(cluster.get_owner(0).grafts.empty());
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.get_owner(1).grafts.empty());
}

TEST_F(DirectoryTest, GraftsNoSiteThatOnlyChangesItsParent) {
  cluster.publish_stream(5, 1);
  for (const int site : {0, 2, 4}) {
    cluster.set_viewer_count(site, 0, 1);
  }
  cluster.run_for(5s);
  cluster.fail_site(1);
  cluster.run_for(500ms);
  EXPECT_TRUE(cluster.get_owner(4).grafts.empty());
  EXPECT_TRUE(cluster.get_owner(0).grafts.empty());
}

TEST_F(DirectoryTest, GraftsASiteWhoseParentFailsDuringItsJoin) {
  cluster.publish_stream(5, 1);
  cluster.set_viewer_count(4, 0, 1);
  cluster.run_for(5s);
  cluster.set_viewer_count(2, 0, 1);
  cluster.run_for(8ms);
  cluster.fail_site(1);
  cluster.run_for(500ms);
  EXPECT_EQ(cluster.get_owner(4).grafts, SiteSet{get_site(2)});
}

TEST_F(DirectoryTest, ConvergesOverALossyReorderingNetwork) {
  cluster.set_message_faults(0.3, 200ms);
  cluster.publish_stream(5, 1);
  for (const uint32_t viewer_count : {1, 0, 1, 0, 1}) {
    cluster.set_viewer_count(2, 0, viewer_count);
    cluster.set_viewer_count(3, 1, 1 - viewer_count);
    cluster.run_for(2100ms);
  }
  cluster.run_for(40s);
  EXPECT_EQ(ingest.destinations, SiteSet{get_site(2)});
  EXPECT_EQ(cluster.get_node(2).state, StreamState::live);
}

TEST_F(DirectoryTest, CountsAnExpeditedWatchAsHomeLoad) {
  cluster.publish_stream(5, 1);
  cluster.set_viewer_count(2, 0, 1);
  cluster.expedite_watch(2, 0);
  cluster.run_for(1s);
  EXPECT_THAT(cluster.get_node(0).directory.get_home_load().get_peaks(),
              ElementsAre(testing::Pair(name.get_id(), 1)));
}

TEST(DirectoryCelebrityTest, BoundsTheHomeLoadOfAStarOf90Sites) {
  std::vector<TestLink> links;
  for (int site = 1; site < 90; ++site) {
    links.push_back({0, site, 10ms + site * 100us});
  }
  DirectoryCluster cluster(90, 4, links);
  cluster.publish_stream(0, 1);
  for (int step = 0; step < 1000; ++step) {
    cluster.set_viewer_count(step % 90, step / 90 % 4, 1 + step);
    cluster.request_keyframe(step % 90, step / 90 % 4);
    cluster.run_for(4ms);
  }
  EXPECT_EQ(cluster.get_node(0).destinations.size(), 90);
  EXPECT_LE(cluster.get_owner(0).directory.get_home_load().get_peaks().begin()->second, 32);
  EXPECT_THAT(cluster.get_node(0).keyframe_request_count,
              testing::AllOf(testing::Ge(4), testing::Le(8)));
}

TEST(DirectoryRetryTest, RepeatsFewBatchesWhileNoneIsAcknowledged) {
  DirectoryCluster cluster(2, 1, {{0, 1, 10ms}});
  Directory& directory = cluster.get_node(1).directory;
  cluster.set_message_faults(1, 0ms);
  std::vector<StreamName> names;
  for (int index = 0; index < 2000; ++index) {
    names.push_back(*StreamName::parse(fmt::format("home.{}", index)));
    directory.set_viewer_count(names.back(), 1, TimePoint(100s) + index * 5ms);
    cluster.run_for(5ms);
  }
  EXPECT_LE(sum_metric(directory, "directory_batch_retries_total"), 500);

  cluster.set_message_faults(0, 0ms);
  cluster.run_for(6500ms);
  EXPECT_TRUE(std::ranges::all_of(names, [&](const StreamName& name) {
    return cluster.get_node(0).directory.find_entry(name, WatchLevel::root) != nullptr;
  }));
}

TEST(DirectoryScanTest, ChecksEveryParentAlthoughTheNetworkChangesBeforeEachStep) {
  DirectoryCluster cluster(2, 1, {{0, 1, 10ms}});
  Directory& directory = cluster.get_node(1).directory;
  std::vector<StreamName> names;
  for (int index = 0; index < 2000; ++index) {
    names.push_back(*StreamName::parse(fmt::format("home.{}", index)));
    directory.set_viewer_count(names.back(), 1, TimePoint(100s));
  }
  cluster.run_for(100ms);
  for (int step = 0; step < 10; ++step) {
    cluster.fail_site(0);
    cluster.run_for(1ms);
  }
  EXPECT_TRUE(std::ranges::none_of(names, [&](const StreamName& name) {
    return directory.find_entry(name, WatchLevel::node)->has_home_quorum;
  }));
}

/// `child_count` sites are linked to site 0, which is the registrar and the ingest site. Each of
/// them has three more sites below it.
DirectoryCluster create_two_level_cluster(int child_count) {
  std::vector<TestLink> links;
  for (int site = 1; site <= 4 * child_count; ++site) {
    links.push_back({site <= child_count ? 0 : 1 + site % child_count, site, 10ms});
  }
  return {1 + 4 * child_count, 1, links};
}

uint32_t get_home_load_peak(DirectoryCluster& cluster) {
  return cluster.get_node(0).directory.get_home_load().get_peaks().begin()->second;
}

TEST(DirectoryCelebrityTest, BoundsTheHomeLoadWhileViewersResumeAtEverySite) {
  for (int child_count = 1; child_count <= 8; ++child_count) {
    DirectoryCluster cluster = create_two_level_cluster(child_count);
    cluster.set_message_faults(0, 20ms);
    cluster.publish_stream(0, 1);
    for (int site = 1; site <= 4 * child_count; ++site) {
      cluster.set_viewer_count(site, 0, 1);
    }
    cluster.run_for(5s);
    for (int step = 0; step < 1000; ++step) {
      cluster.expedite_watch(1 + step % (4 * child_count), 0);
      cluster.request_keyframe(1 + step % (4 * child_count), 0);
      cluster.run_for(6ms);
    }
    EXPECT_LE(get_home_load_peak(cluster), 32) << child_count << " children";
  }
}

TEST(DirectoryCelebrityTest, KnownIssueBoundsTheHomeLoadWhenViewersResumeAtManyNewSites) {
  DirectoryCluster cluster = create_two_level_cluster(8);
  cluster.publish_stream(0, 1);
  for (int site = 1; site <= 32; ++site) {
    cluster.set_viewer_count(site, 0, 1);
    cluster.expedite_watch(site, 0);
  }
  cluster.run_for(1s);
  ASSERT_EQ(cluster.get_node(0).destinations.size(), 32);
  expect_known_issue([&] { EXPECT_LE(get_home_load_peak(cluster), 32); });
}

/// Sites 0, 1 and 9 form a path and have eight children each. Site 0 is the registrar, site 2 the
/// ingest site, and a viewer at site 17 exhausts the report budgets of the whole path.
class ExhaustedBudgetTest : public testing::Test {
 public:
  ExhaustedBudgetTest() {
    cluster.publish_stream(2, 1);
    cluster.set_viewer_count(17, 0, 1);
    for (int step = 0; step < 21; ++step) {
      cluster.request_keyframe(17, 0);
      cluster.run_for(100ms);
    }
  }

  static std::vector<TestLink> create_links() {
    std::vector<TestLink> links;
    for (int child = 1; child <= 8; ++child) {
      links.insert(links.end(), {{0, child, 5ms}, {1, 8 + child, 5ms}, {9, 16 + child, 5ms}});
    }
    return links;
  }

  DirectoryCluster cluster{25, 2, create_links()};
};

TEST_F(ExhaustedBudgetTest, ExpeditedWatchReachesIngestWithoutDelay) {
  cluster.set_viewer_count(18, 0, 1);
  cluster.expedite_watch(18, 0);
  cluster.run_for(60ms);
  EXPECT_TRUE(cluster.get_node(2).destinations.contains(get_site(18)));

  const int change_count = cluster.get_node(2).destination_change_count;
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_node(2).destination_change_count, change_count);
  EXPECT_EQ(cluster.get_node(0).directory.find_entry(cluster.get_name(), WatchLevel::standby),
            nullptr);
}

TEST_F(ExhaustedBudgetTest, ExpeditedWatchAvoidsUndetectedFailure) {
  cluster.fail_first_paths();
  cluster.set_viewer_count(18, 0, 1);
  cluster.expedite_watch(18, 0);
  cluster.run_for(60ms);
  EXPECT_TRUE(cluster.get_node(2).destinations.contains(get_site(18)));
}

TEST_F(ExhaustedBudgetTest, ExpeditedWatchIsRepeatedRegardlessOfRoundTrip) {
  cluster.set_message_faults(1, 0ms);
  cluster.set_viewer_count(18, 1, 1);
  cluster.expedite_watch(18, 1);
  cluster.run_for(50ms);
  cluster.set_message_faults(0, 0ms);
  cluster.run_for(110ms);
  EXPECT_TRUE(cluster.get_node(2).destinations.contains(get_site(18)));
}

TEST_F(ExhaustedBudgetTest, ExpeditedWatchRequestsKeyframeAtWatchingSite) {
  cluster.run_for(600ms);
  const int request_count = cluster.get_node(2).keyframe_request_count;
  cluster.expedite_watch(17, 0);
  cluster.run_for(60ms);
  EXPECT_EQ(cluster.get_node(2).keyframe_request_count, request_count + 1);
}

TEST_F(ExhaustedBudgetTest, NewSiteReachesChildOfRootWithinTransitInterval) {
  cluster.set_viewer_count(18, 0, 1);
  cluster.run_for(150ms);
  const WatchEntry* entry =
      cluster.get_owner(1).directory.find_entry(cluster.get_name(), WatchLevel::site);
  EXPECT_TRUE(entry->watchers.front().interest.sites.contains(get_site(18)));
}

TEST_F(ExhaustedBudgetTest, SitesThatReturnAfterTheirRemovalWaitForNoBudget) {
  const SiteSet& destinations = cluster.get_node(2).destinations;
  const auto run_until_destination = [&](int site, bool is_expected) {
    Duration elapsed{};
    for (; destinations.contains(get_site(site)) != is_expected && elapsed < 10s; elapsed += 10ms) {
      cluster.request_keyframe(17, 0);
      cluster.run_for(10ms);
    }
    return elapsed;
  };
  cluster.set_viewer_count(18, 0, 1);
  cluster.set_viewer_count(19, 0, 1);
  run_until_destination(19, true);
  for (int round = 0; round < 5; ++round) {
    cluster.set_viewer_count(18, 0, 0);
    cluster.set_viewer_count(19, 0, 0);
    ASSERT_LT(run_until_destination(18, false), 4s);
    ASSERT_LT(run_until_destination(19, false), 4s);
    for (const int site : {18, 19}) {
      cluster.set_viewer_count(site, 0, 1);
      EXPECT_LE(run_until_destination(site, true), 400ms) << "site " << site << ", round " << round;
    }
    cluster.run_for(300ms);
  }
}

TEST(DirectoryCelebrityTest, BoundsTheHomeLoadWhileSitesLeaveAndReturn) {
  for (int child_count = 1; child_count <= 8; ++child_count) {
    DirectoryCluster cluster = create_two_level_cluster(child_count);
    cluster.set_message_faults(0, 20ms);
    cluster.publish_stream(0, 1);
    for (int site = 1; site <= child_count; ++site) {
      cluster.set_viewer_count(site, 0, 1);
    }
    std::mt19937 random(child_count);
    for (int step = 0; step < 2000; ++step) {
      cluster.set_viewer_count(1 + child_count + random() % (3 * child_count), 0, random() % 2);
      cluster.run_for(200ms / child_count);
    }
    EXPECT_LE(get_home_load_peak(cluster), 32) << child_count << " children";
  }
}

TEST(TransitIntervalTest, AppliesToReportsSentBeforeLocationWasKnown) {
  DirectoryCluster cluster(25, 1, ExhaustedBudgetTest::create_links());
  cluster.publish_stream(2, 1);
  for (const int site : {17, 18, 19}) {
    cluster.set_viewer_count(site, 0, 1);
    cluster.run_for(5ms);
  }
  cluster.run_for(200ms);
  const WatchEntry* entry =
      cluster.get_owner(1).directory.find_entry(cluster.get_name(), WatchLevel::site);
  EXPECT_EQ(entry->watchers.front().interest.sites.size(), 3);
}

TEST(KeyframeRequestTest, WaitsAtIngestForLinkCapacity) {
  DirectoryCluster cluster(2, 1, {{0, 1, 10ms}});
  cluster.publish_stream(0, 1);
  cluster.get_node(0).admits_keyframes = false;
  cluster.set_viewer_count(1, 0, 1);
  cluster.run_for(1s);

  cluster.get_node(0).admits_keyframes = true;
  cluster.run_for(60ms);
  EXPECT_EQ(cluster.get_node(0).keyframe_request_count, 1);
}

TEST(KeyframeRequestTest, IsRepeatedAfterParentFails) {
  DirectoryCluster cluster(4, 1, {{0, 1, 10ms}, {1, 3, 10ms}, {0, 2, 30ms}, {2, 3, 30ms}});
  cluster.publish_stream(0, 1);
  cluster.set_viewer_count(3, 0, 1);
  cluster.run_for(3s);
  const int request_count = cluster.get_node(0).keyframe_request_count;

  cluster.request_keyframe(3, 0);
  cluster.run_for(5ms);
  cluster.fail_site(1);
  cluster.run_for(300ms);
  EXPECT_EQ(cluster.get_node(0).keyframe_request_count, request_count + 1);
}

/// Site 3 watches through site 1, and would use site 2 without it.
class FormerParentTest : public testing::Test {
 protected:
  FormerParentTest() {
    cluster.publish_stream(0, 1);
    cluster.set_viewer_count(3, 0, 1);
    cluster.run_for(1s);
  }

  DirectoryCluster cluster{4, 1, {{0, 1, 10ms}, {1, 3, 10ms}, {0, 2, 20ms}, {2, 3, 20ms}}};
};

TEST_F(FormerParentTest, IsUnwatchedIfAnotherFollowsAPeriodWithoutAParent) {
  ASSERT_EQ(cluster.count_entries(1), 1);
  cluster.fail_site(0);
  cluster.run_for(500ms);
  cluster.fail_site(1);
  cluster.restore_site(0);
  cluster.run_for(500ms);
  cluster.set_viewer_count(3, 0, 0);
  cluster.run_for(500ms);
  cluster.restore_site(1);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.count_entries(1), 0);
}

TEST_F(FormerParentTest, IsUnwatchedIfTheViewerLeavesDuringAPeriodWithoutAParent) {
  cluster.fail_site(0);
  cluster.run_for(100ms);
  cluster.set_viewer_count(3, 0, 0);
  cluster.run_for(500ms);
  cluster.restore_site(0);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.count_entries(1), 0);
}

TEST_F(FormerParentTest, IsUnwatchedWhenItReturnsAfterTheLinger) {
  cluster.fail_site(1);
  cluster.run_for(1s);
  cluster.set_viewer_count(3, 0, 0);
  cluster.run_for(4s);
  cluster.restore_site(1);
  cluster.run_for(2500ms);
  EXPECT_EQ(cluster.count_entries(1), 0);
}

TEST_F(FormerParentTest, KeepsTheWatchIfItBecomesTheParentAgain) {
  cluster.fail_site(0);
  cluster.run_for(500ms);
  cluster.restore_site(0);
  for (int step = 0; step < 50; ++step) {
    cluster.run_for(100ms);
    ASSERT_EQ(cluster.count_entries(1), 1);
  }
}

}  // namespace
}  // namespace zephyr
