#include "storage/retention_fixture.h"
#include "storage/trim_point_cache.h"
#include "storage/uptime_clock.h"

// A copy is erased only below a committed trim point, or after other stores have replaced it.
namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(RetentionTest, DeletesNothingByAgeUntilTheCatalogHasAQuorum) {
  start_cluster({.retention_age = 10s});
  const SegmentId id = record_segment(0, 0);
  set_members_isolated(true);
  cluster->run_for(100s);
  const std::vector<size_t> holders = cluster->find_holders(id);
  ASSERT_EQ(holders.size(), 2);
  EXPECT_EQ(cluster->get_metric(0, "storage_overdue_extents"), 1);
  for (const size_t site : holders) {
    restart_node(site, {.retention_age = 10s});
  }
  EXPECT_EQ(cluster->find_holders(id), holders);
  set_members_isolated(false);
  cluster->run_for(40s);
  EXPECT_THAT(cluster->find_holders(id), IsEmpty());
  EXPECT_THAT(list_ids(), IsEmpty());
  EXPECT_EQ(cluster->get_metric(0, "storage_overdue_extents"), 0);
}

TEST_F(RetentionTest, StoreAtItsQuotaRefusesWritesUntilItCanTrim) {
  start_cluster({.retention_bytes = 25'000});
  const std::array ids{record_segment(0, 0), record_segment(0, 128)};
  for (size_t site = 1; site < cluster->get_site_count(); ++site) {
    cluster->set_full(site, true);
  }
  set_members_isolated(true);
  const SegmentId last_id = cluster->upload_segment(0, name, 256, 10'000);
  cluster->run_for(10s);
  ASSERT_FALSE(is_writable(0));
  const SegmentId refused_id = cluster->upload_segment(0, name, 384, 10'000);
  cluster->run_for(60s);
  EXPECT_THAT(cluster->find_holders(refused_id), IsEmpty());
  EXPECT_EQ(cluster->count_regions(ids[0]), 2);
  set_members_isolated(false);
  cluster->run_for(20s);
  EXPECT_TRUE(is_writable(0));
  EXPECT_THAT(list_ids(), ElementsAre(last_id, refused_id));
  EXPECT_THAT(cluster->find_holders(ids[1]), IsEmpty());
}

TEST_F(RetentionTest, SizeLimitDeletesNothingThatAHolderWithoutALimitKeeps) {
  start_cluster({}, /*region_count=*/3, /*sites_per_region=*/1);
  cluster->ignores_skipped_indexes = true;
  cluster->set_full(2, true);
  restart_node(0, {.retention_bytes = 25'000});
  const std::array ids{record_segment(0, 0), record_segment(0, 128), record_segment(0, 256)};
  cluster->run_for(10s);
  EXPECT_FALSE(is_writable(0));
  // The policy of the absent holder is on disk.
  cluster->kill_node(1);
  restart_node(0, {.retention_bytes = 25'000});
  cluster->run_for(60s);
  EXPECT_FALSE(is_writable(0));
  cluster->start_node(1);
  cluster->run_for(10s);
  EXPECT_THAT(list_ids(), testing::ElementsAreArray(ids));
  EXPECT_THAT(cluster->find_holders(ids[0]), ElementsAre(0, 1));
  cluster->set_full(2, false);
  cluster->run_for(10s);
  EXPECT_TRUE(is_writable(0));
  EXPECT_THAT(cluster->find_holders(ids[0]), ElementsAre(1, 2));
  EXPECT_TRUE(cluster->check_replay(0, name));
}

TEST_F(RetentionTest, SizeLimitDeletesNoEarlierSegmentOfAStoreWithoutALimit) {
  start_cluster({}, /*region_count=*/1, /*sites_per_region=*/3);
  restart_node(1, {.retention_bytes = 1});
  const SegmentId first_id = record_segment(0, 0);
  cluster->set_full(0, true);
  cluster->set_full(2, true);
  const SegmentId id = record_segment(1, 1);
  cluster->run_for(10s);
  EXPECT_FALSE(is_writable(1));
  cluster->set_full(2, false);
  cluster->run_for(10s);
  EXPECT_THAT(cluster->find_holders(id), ElementsAre(2));
  EXPECT_THAT(list_ids(), ElementsAre(first_id, id));
}

TEST_F(RetentionTest, HolderWithTheShorterAgeKeepsItsCopyIfNoStoreCanReplaceIt) {
  start_cluster({.retention_age = 200s}, /*region_count=*/2, /*sites_per_region=*/1);
  restart_node(0, {.retention_age = 10s});
  const SegmentId id = record_segment(0, 0);
  cluster->run_for(195s);
  EXPECT_THAT(cluster->find_holders(id), ElementsAre(0, 1));
  EXPECT_TRUE(is_writable(0));
  cluster->run_for(10s);
  EXPECT_THAT(cluster->find_holders(id), IsEmpty());
  EXPECT_THAT(list_ids(), IsEmpty());
}

TEST_F(RetentionTest, HolderWithTheShorterAgeDeletesNothingWhileTheOtherIsDown) {
  start_cluster();
  restart_node(0, {.retention_age = 10s});
  const SegmentId id = record_segment(0, 0);
  const size_t remote_site = cluster->find_holders(id).back();
  cluster->kill_node(remote_site);
  for (size_t site = 1; site < cluster->get_site_count(); ++site) {
    cluster->set_full(site, true);
  }
  cluster->run_for(100s);
  EXPECT_THAT(cluster->find_holders(id), ElementsAre(0, remote_site));
  EXPECT_TRUE(cluster->check_replay(1, name));
}

TEST_F(RetentionTest, MovedExtentIsInTwoRegionsAndListedAtEveryMoment) {
  start_cluster();
  cluster->ignores_skipped_indexes = true;
  const SegmentId id = record_segment(0, 0);
  const std::vector<size_t> holders = cluster->find_holders(id);
  const SegmentId moved_id = record_segment(0, 128);
  cluster->kill_node(0);
  cluster->get_node(0).config = {.retention_bytes = 15'000};
  cluster->start_node(0);
  cluster->run_for(10s);
  ASSERT_FALSE(cluster->get_node(0).disk.has_intact_segment(id));
  // Both holders give up `moved_id` at the same time, and the holders of `id` prevent a trim.
  for (const size_t site : holders) {
    cluster->kill_node(site);
    cluster->get_node(site).config = {.retention_bytes = 1};
    cluster->start_node(site);
  }
  for (const TimePoint end_time = cluster->now + 15s; cluster->now < end_time;) {
    ASSERT_GE(cluster->count_regions(id), 2);
    ASSERT_GE(cluster->count_regions(moved_id), 2);
    ASSERT_THAT(list_ids(8), ElementsAre(id, moved_id));
    cluster->run_for(5ms);
  }
  for (const size_t site : holders) {
    EXPECT_THAT(cluster->get_node(site).disk.get_snapshot(), IsEmpty());
  }
}

TEST_F(RetentionTest, StatesNoLossAtAnyMomentOfATrim) {
  start_cluster({.retention_age = 10s});
  const SegmentId id = record_segment(0, 0);
  cluster->run_for(7s);
  cluster->filter = [](size_t source, size_t destination) -> std::optional<Duration> {
    return source != 1 && destination >= member_sites[0] ? 500ms : 0ms;
  };
  for (const TimePoint end_time = cluster->now + 10s; cluster->now < end_time;) {
    ASSERT_THAT(cluster->request_listing(1, {.name = name}).missing_segments, IsEmpty());
  }
  EXPECT_THAT(cluster->find_holders(id), IsEmpty());
}

TEST_F(RetentionTest, TrimPointThatReachesOneMemberBringsNoSegmentBack) {
  start_cluster({.retention_age = 10s});
  const SegmentId id = record_segment(0, 0);
  const std::vector<size_t> holders = cluster->find_holders(id);
  bool is_trim_point_sent = false;
  cluster->edit_envelope = [&](proto::storage::Envelope& envelope) {
    is_trim_point_sent |= envelope.request().catalog().merge().has_trim_point();
  };
  size_t silent_member = member_sites[2];
  cluster->filter = [&](size_t source, size_t destination) -> std::optional<Duration> {
    const bool is_dropped = source == 1 ? destination == silent_member
                                        : is_trim_point_sent && destination > member_sites[0];
    return is_dropped ? std::nullopt : std::optional<Duration>(0ms);
  };
  while (!is_trim_point_sent) {
    cluster->run_for(100ms);
  }
  cluster->run_for(100ms);
  ASSERT_THAT(list_ids(), IsEmpty());
  silent_member = member_sites[0];
  EXPECT_THAT(list_ids(), IsEmpty());
  EXPECT_EQ(cluster->find_holders(id), holders);
}

TEST_F(RetentionTest, TrimsWhileOneHolderIsDownAndErasesItsCopyOnItsReturn) {
  start_cluster({.retention_age = 20s});
  const SegmentId id = record_segment(0, 0);
  const size_t remote_site = cluster->find_holders(id).back();
  cluster->kill_node(remote_site);
  cluster->run_for(15s);
  const SegmentId next_id = record_segment(0, 128);
  cluster->run_for(7s);
  EXPECT_THAT(cluster->find_holders(id), ElementsAre(remote_site));
  cluster->start_node(remote_site);
  EXPECT_THAT(list_ids(remote_site), ElementsAre(next_id));
  cluster->run_for(4s);
  EXPECT_THAT(cluster->find_holders(id), IsEmpty());
}

TEST_F(RetentionTest, ReplacedHolderKeepsItsPolicyUntilItLeavesTheTopology) {
  start_cluster();
  const SegmentId id = record_segment(0, 0);
  const size_t lost_site = cluster->find_holders(id).back();
  cluster->kill_node(lost_site);
  cluster->run_for(40s);
  for (size_t site = 0; site < cluster->get_site_count(); ++site) {
    if (site != lost_site) {
      restart_node(site, {.retention_age = 100s, .verification_interval = 30s});
    }
  }
  cluster->run_for(200s);
  EXPECT_TRUE(cluster->check_replay(1, name));
  cluster->topology.sites.at(lost_site).nodes.clear();
  cluster->announce_change();
  cluster->run_for(40s);
  EXPECT_THAT(cluster->find_holders(id), ElementsAre(lost_site));
  EXPECT_THAT(list_ids(), IsEmpty());
}

TEST_F(RetentionTest, FormerHoldersDeleteNothingWhileTheArchiveIsDown) {
  start_cluster({.retention_age = 0s}, /*region_count=*/3, /*sites_per_region=*/1);
  restart_node(0, {.retention_age = 8s});
  restart_node(1, {.retention_age = 16s});
  const SegmentId id = record_segment(0, 0);
  cluster->run_for(55s);
  ASSERT_THAT(cluster->find_holders(id), ElementsAre(1, 2));
  cluster->kill_node(2);
  cluster->run_for(5min);
  cluster->start_node(2);
  cluster->run_for(15s);
  EXPECT_TRUE(cluster->check_replay(0, name));
}

TEST_F(RetentionTest, PolicyOfAHolderThatTheLocalTopologyLacksApplies) {
  start_cluster();
  const SegmentId id = record_segment(0, 0);
  cluster->get_node(0).topology = cluster->topology;
  cluster->get_node(0).topology->sites.at(cluster->find_holders(id).back()).nodes.clear();
  for (size_t site = 1; site < cluster->get_site_count(); ++site) {
    cluster->set_full(site, true);
  }
  restart_node(0, {.retention_age = 10s});
  cluster->run_for(60s);
  EXPECT_TRUE(cluster->check_replay(1, name));
}

/// Sites 0 and 2 have a size limit, and each shares its region with a store that has none.
class MixedSizeLimitTest : public RetentionTest {
 protected:
  /// Both holders of the result are full, and exceed their limit from their next start on.
  SegmentId record_at_limited_stores(
      Duration replacement_delay = StorageConfig().replacement_delay) {
    start_cluster({}, /*region_count=*/2, /*sites_per_region=*/2);
    cluster->set_full(3, true);
    const SegmentId id = record_segment(0, 0);
    cluster->set_full(3, false);
    EXPECT_THAT(cluster->find_holders(id), ElementsAre(0, 2));
    restart_node(0, {.retention_bytes = 15'000, .replacement_delay = replacement_delay});
    restart_node(2, {.retention_bytes = 15'000, .replacement_delay = replacement_delay});
    return id;
  }

  void exceed_limits() {
    for (const size_t site : {0, 2}) {
      cluster->upload_segment(site, make_stream_name(fmt::format("new{}", site)), 0, 10'000);
    }
    cluster->run_for(60s);
  }
};

TEST_F(MixedSizeLimitTest, StoresThatAreFullTogetherMoveTheirCopies) {
  const SegmentId id = record_at_limited_stores();
  exceed_limits();
  EXPECT_THAT(cluster->find_holders(id), ElementsAre(1, 3));
  EXPECT_TRUE(cluster->check_replay(0, name));
  EXPECT_TRUE(is_writable(0) && is_writable(2));
}

TEST_F(MixedSizeLimitTest, FullStoreWaitsForAnAbsentStoreWithoutALimit) {
  const SegmentId id = record_at_limited_stores(/*replacement_delay=*/90s);
  cluster->kill_node(3);
  cluster->set_full(1, true);
  exceed_limits();
  EXPECT_TRUE(is_writable(0) && is_writable(2));
  cluster->start_node(3);
  cluster->set_full(1, false);
  cluster->run_for(20s);
  EXPECT_THAT(cluster->find_holders(id), ElementsAre(1, 3));
  EXPECT_TRUE(cluster->check_replay(0, name));
  EXPECT_TRUE(is_writable(0) && is_writable(2));
}

TEST_F(MixedSizeLimitTest, DeadOrFullStoreWithoutALimitStopsNoWrites) {
  const SegmentId id = record_at_limited_stores();
  cluster->kill_node(3);
  cluster->set_full(1, true);
  exceed_limits();
  EXPECT_THAT(cluster->find_holders(id), IsEmpty());
  EXPECT_TRUE(is_writable(0) && is_writable(2));
}

TEST_F(RetentionTest, FullStoreDeletesNothingThatARestartingHolderAndAnotherStoreCanKeep) {
  start_cluster({.retention_bytes = 1'000'000}, /*region_count=*/3, /*sites_per_region=*/1);
  cluster->set_full(2, true);
  const SegmentId id = record_segment(0, 0);
  cluster->set_full(2, false);
  restart_node(0, {.retention_bytes = 15'000});
  cluster->kill_node(1);
  cluster->upload_segment(0, make_stream_name("other"), 0, 10'000);
  cluster->run_for(20s);
  EXPECT_TRUE(is_writable(0));
  cluster->start_node(1);
  cluster->run_for(20s);
  EXPECT_THAT(cluster->find_holders(id), ElementsAre(1, 2));
  EXPECT_TRUE(cluster->check_replay(0, name));
}

TEST_F(RetentionTest, StoreWithAShorterAgeTakesTheSecondCopyIfNoOtherCan) {
  start_cluster({.retention_age = 300s}, /*region_count=*/2, /*sites_per_region=*/1);
  restart_node(1, {.retention_age = 10s});
  const SegmentId id = record_segment(0, 0);
  cluster->run_for(60s);
  cluster->wipe_node(1);
  cluster->run_for(200s);
  EXPECT_THAT(cluster->find_holders(id), ElementsAre(0, 1));
  EXPECT_EQ(cluster->get_metric(0, "storage_unrepairable_segments"), 0);
  cluster->run_for(50s);
  EXPECT_THAT(cluster->find_holders(id), IsEmpty());
}

TEST_F(RetentionTest, JournalThatIsRestoredLateDelaysNoLaterBroadcast) {
  start_cluster({.retention_age = 30s});
  for (const size_t site : {0, 1}) {
    Storage& storage = *cluster->get_node(site).storage;
    storage.start_recording({}, name, {site + 1, 7}, {});
    storage.record_frame({.media = make_keyframe(0s, 100, 0)}, cluster->now);
    cluster->run_for(1s);
    site == 0 ? cluster->kill_node(0) : storage.stop_recording({}, cluster->now);
  }
  cluster->run_for(23s);
  cluster->start_node(0);
  cluster->run_for(5s);
  ASSERT_EQ(list_ids().size(), 2);
  cluster->run_for(6s);
  EXPECT_THAT(list_ids(), IsEmpty());
}

TEST_F(RetentionTest, MembersTrimARecordingWhoseHoldersAreLost) {
  start_cluster({.retention_age = 100s});
  const std::array ids{record_segment(0, 0), record_segment(0, 128)};
  for (const size_t site : cluster->find_holders(ids[0])) {
    cluster->kill_node(site);
  }
  cluster->run_for(90s);
  EXPECT_EQ(cluster->get_metric(8, "storage_unreachable_segments"), 2);
  cluster->run_for(30s);
  EXPECT_THAT(list_ids(), IsEmpty());
  EXPECT_EQ(cluster->get_metric(8, "storage_catalog_entries"), 0);
  EXPECT_EQ(cluster->get_metric(8, "storage_unreachable_segments"), 0);
}

TEST_F(RetentionTest, MembersWithAShortAgeTrimNothingThatTheHoldersKeep) {
  start_cluster({.retention_age = 0s});
  for (const size_t site : member_sites) {
    restart_node(site, {.retention_age = 5s});
  }
  const SegmentId id = record_segment(0, 0);
  const std::vector<size_t> holders = cluster->find_holders(id);
  cluster->run_for(100s);
  for (const size_t site : holders) {
    cluster->kill_node(site);
  }
  cluster->run_for(100s);
  cluster->start_node(0);
  EXPECT_TRUE(cluster->check_replay(1, name));
}

TEST_F(RetentionTest, AbsentHolderWithAnUnknownPolicyKeepsRecordingsAsLongAsTheMembers) {
  start_cluster({.retention_age = 0s}, /*region_count=*/1, /*sites_per_region=*/6);
  const SegmentId id = record_segment(5, 0);
  cluster->kill_node(5);
  for (size_t site = 0; site < 5; ++site) {
    Backup backup = create_backup(site);
    std::erase_if(backup.metadata,
                  [](const auto& entry) { return entry.first.contains("retention_policy"); });
    backup.metadata["storage/2/uptime"] = *storage::encode_duration("", 100h).value;
    restore_backup(site, backup);
    cluster->start_node(site);
    cluster->run_for(5s);
  }
  cluster->start_node(5);
  cluster->run_for(5s);
  EXPECT_THAT(list_ids(), ElementsAre(id));
}

TEST_F(RetentionTest, StatesLossAfterAnotherHolderHasDeletedItsPartOfTheExtent) {
  start_cluster({}, /*region_count=*/1, /*sites_per_region=*/6);
  cluster->ignores_skipped_indexes = true;
  restart_node(3, {.retention_age = 20s});
  record_segment(3, 0);
  const SegmentId id = record_segment(4, 1);
  record_segment(5, 128);
  cluster->run_for(40s);
  ASSERT_EQ(list_ids(0).size(), 2);
  cluster->kill_node(4);
  EXPECT_THAT(cluster->request_listing(0, {.name = name}).missing_segments, ElementsAre(id));
}

TEST_F(RetentionTest, StatesNoLossIfTheIngestNodeIsRestoredWithTheMembers) {
  // With the longer age, the restored members' own clocks never reach it in this test.
  for (const Duration retention_age : {10s, 200s}) {
    start_cluster({.retention_age = retention_age});
    record_segment(0, 0);
    cluster->run_for(4s);
    const Backup backup = create_backup(6);
    const Backup ingest_backup{create_backup(0).metadata};
    cluster->run_for(retention_age + 50s);
    restore_backup(0, ingest_backup);
    restore_members(backup);
    cluster->start_node(0);
    EXPECT_THAT(cluster->request_listing(1, {.name = name}).missing_segments, IsEmpty());
  }
}

TEST_F(RetentionTest, StepOfEveryWallClockDeletesNothing) {
  Duration wall_offset = 10'000h;
  const StorageConfig config{.retention_age = 1h, .get_wall_time = [&](TimePoint now) {
                               return WallTime(now.time_since_epoch() + wall_offset);
                             }};
  start_cluster(config);
  const SegmentId id = record_segment(0, 0);
  for (const Duration step : {1000h, -3000h, 5000h}) {
    wall_offset += step;
    cluster->run_for(10s);
    for (size_t site = 0; site < cluster->get_site_count(); ++site) {
      restart_node(site, config);
    }
    cluster->run_for(130s);
    ASSERT_EQ(cluster->count_regions(id), 2);
    ASSERT_TRUE(cluster->check_replay(1, name));
  }
}

TEST_F(RetentionTest, DeletionOnRequestErasesEveryCopyWhateverThePolicies) {
  start_cluster({.retention_age = 0s});
  const std::array ids{record_segment(0, 0), record_segment(1, 128)};
  ASSERT_TRUE(delete_recordings(2, /*last_generation=*/0));
  EXPECT_THAT(list_ids(), testing::ElementsAreArray(ids));
  ASSERT_TRUE(delete_recordings(2));
  EXPECT_THAT(list_ids(), IsEmpty());
  for (const SegmentId& id : ids) {
    EXPECT_THAT(cluster->find_holders(id), IsEmpty());
  }
  // The rest of the running broadcast is not recorded.
  const SegmentId next_id = cluster->upload_segment(1, name, 129, 1000);
  cluster->run_for(1s);
  EXPECT_THAT(cluster->find_holders(next_id), IsEmpty());
  EXPECT_THAT(list_ids(), IsEmpty());
}

TEST_F(RetentionTest, DeletionOnRequestSucceedsOnlyOnceEveryNodeHasDeletedItsRecoveredRecordings) {
  start_cluster();
  record_segment(0, 0);
  const SegmentId later_id{name.get_id(), 2};
  const std::array<size_t, 2> sites = {2, 5};
  for (const size_t site : sites) {
    cluster->get_node(site).spool.restore_snapshot(
        {.recovered_segments = {
             {{name.get_id(), 0}, {}}, {{name.get_id(), 1}, {}}, {later_id, {}}}});
  }
  cluster->kill_node(5);
  EXPECT_THAT(delete_recordings(2, /*last_generation=*/1).value().pending_nodes,
              ElementsAre(cluster->topology.format_node(StorageCluster::get_node_id(5))));
  EXPECT_THAT(list_ids(), IsEmpty());
  cluster->start_node(5);
  EXPECT_THAT(delete_recordings(2, /*last_generation=*/1).value().pending_nodes, IsEmpty());
  for (const size_t site : sites) {
    EXPECT_THAT(cluster->get_node(site).spool.get_snapshot().recovered_segments,
                ElementsAre(testing::Key(later_id)));
  }
}

TEST_F(RetentionTest, DeletionOnRequestFailsWithoutAQuorum) {
  start_cluster();
  const SegmentId id = record_segment(0, 0);
  set_members_isolated(true);
  const auto result = delete_recordings(0);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("no quorum"));
  set_members_isolated(false);
  cluster->run_for(10s);
  EXPECT_EQ(cluster->count_regions(id), 2);
  EXPECT_THAT(list_ids(), ElementsAre(id));
}

TEST_F(RetentionTest, RestoredHoldersAndMemberBringNoDeletedSegmentBack) {
  start_cluster();
  const SegmentId id = record_segment(0, 0);
  std::map<size_t, Backup> backups;
  for (const size_t site : {size_t{0}, cluster->find_holders(id).back(), member_sites[0]}) {
    backups[site] = create_backup(site);
  }
  ASSERT_TRUE(delete_recordings(2));
  for (const auto& [site, backup] : backups) {
    restore_backup(site, backup);
    cluster->start_node(site);
  }
  for (const auto& [site, backup] : backups) {
    EXPECT_THAT(list_ids(site), IsEmpty());
    EXPECT_FALSE(cluster->fetch_segment(site, name, id));
  }
  cluster->run_for(5s);
  EXPECT_THAT(cluster->find_holders(id), IsEmpty());
}

TEST_F(RetentionTest, OneHolderKeepsADeletionThatEveryMemberAndTheOtherHolderHaveLost) {
  start_cluster();
  const SegmentId id = record_segment(0, 0);
  const size_t remote_site = cluster->find_holders(id).back();
  const Backup member_backup = create_backup(6);
  const Backup holder_backup = create_backup(0);
  ASSERT_TRUE(delete_recordings(2));
  restart_node(remote_site, {});
  restore_members(member_backup);
  EXPECT_THAT(list_ids(), IsEmpty());
  restore_backup(0, holder_backup);
  cluster->start_node(0);
  EXPECT_THAT(list_ids(), IsEmpty());
  cluster->run_for(5s);
  EXPECT_THAT(cluster->find_holders(id), IsEmpty());
  cluster->wipe_node(0);
  cluster->wipe_node(remote_site);
  EXPECT_THAT(list_ids(), IsEmpty());
}

TEST_F(RetentionTest, ListingThatHasReadTheCatalogBeforeATrimStatesNoLoss) {
  start_cluster();
  const SegmentId id = record_segment(0, 0);
  cluster->filter = [](size_t source, size_t destination) -> std::optional<Duration> {
    return source == 1 && destination < member_sites[0] ? 2s : 0s;
  };
  cluster->get_node(1).storage->list_segments({.name = name}, cluster->now);
  cluster->run_for(500ms);
  // The request ends only after the delayed confirmation of site 1.
  bool is_deleted = false;
  cluster->get_node(2).storage->delete_recordings(
      {.name = name, .callback = [&](const auto& result) { is_deleted = result.has_value(); }},
      cluster->now);
  cluster->run_for(1200ms);
  ASSERT_THAT(cluster->find_holders(id), IsEmpty());
  ASSERT_FALSE(cluster->get_node(1).listing);
  cluster->run_for(2s);
  EXPECT_TRUE(is_deleted);
  EXPECT_THAT(cluster->get_node(1).listing.value().missing_segments, IsEmpty());
}

TEST_F(RetentionTest, ListingThatHasReadTheCatalogBeforeAMoveStatesNoLoss) {
  start_cluster({}, /*region_count=*/1, /*sites_per_region=*/7);
  restart_node(6, {.retention_bytes = 15'000});
  const SegmentId id = record_segment(6, 0);
  cluster->filter = [](size_t source, size_t destination) -> std::optional<Duration> {
    return source == 0 && destination == 6 ? 2500ms : 0s;
  };
  cluster->get_node(0).storage->list_segments({.name = name}, cluster->now);
  cluster->run_for(100ms);
  cluster->upload_segment(6, make_stream_name("other"), 0, 10'000);
  cluster->run_for(2s);
  ASSERT_FALSE(cluster->get_node(6).disk.has_intact_segment(id));
  ASSERT_FALSE(cluster->get_node(0).listing);
  cluster->run_for(5s);
  const SegmentsListed& listing = cluster->get_node(0).listing.value();
  EXPECT_THAT(listing.missing_segments, IsEmpty());
  EXPECT_EQ(listing.segments.value().size(), 1);
}

TEST(TrimPointCacheTest, KeepsTheHighestPointsOfTheLastTrimmedStreamsOnDisk) {
  MemoryKeyValueStore metadata;
  for (const auto& [text, index] :
       {std::pair{"first", 5U}, {"second", 1}, {"first", 3}, {"third", 2}}) {
    const StreamName name = make_stream_name(text);
    storage::TrimPointCache cache(metadata, 2);
    cache.record_deletions(name, {{name.get_id(), 1, 7, index}, {index + 1}});
    cache.erase_entries(cache.list_excess_entries(SIZE_MAX));
    metadata.complete_operations({});
  }
  const storage::TrimPointCache cache(metadata, 2);
  EXPECT_EQ(cache.find_deletions("first")->trim_point.index, 5);
  EXPECT_THAT(cache.find_deletions("first")->generations, ElementsAre(4, 6));
  EXPECT_FALSE(cache.find_deletions("second"));
  EXPECT_EQ(cache.find_deletions("third")->trim_point.index, 2);
  EXPECT_EQ(metadata.get_snapshot().size(), 2);
}

TEST_F(RetentionTest, SalvagedSegmentOutsideTheCatalogIsNotServedCopiedOrTrimmed) {
  start_cluster({.retention_bytes = 25'000});
  const SegmentId id = record_segment(0, 0);
  Backup backup = create_backup(0);
  MemorySegmentDisk::Entry forged = backup.segments.begin()->second;
  forged.record.id.generation = 1000;
  forged.bytes = make_segment(forged.record.id, 10'000, /*seed=*/5);
  forged.record.size_bytes = forged.bytes.size();
  forged.record.checksum = read_segment_checksum(forged.bytes.get_span());
  forged.record.recorded_uptime = unknown_uptime;
  forged.record.recording_time = 1s;
  forged.record.is_salvaged = true;
  backup.segments[DiskLocation{1}] = forged;
  restore_backup(0, backup);
  cluster->start_node(0);
  cluster->run_for(60s);
  EXPECT_THAT(cluster->find_holders(forged.record.id), ElementsAre(0));
  EXPECT_THAT(list_ids(0), ElementsAre(id));
  EXPECT_FALSE(cluster->fetch_segment(0, name, forged.record.id));
  const SegmentId next_id = record_segment(0, 128);
  cluster->run_for(5s);
  EXPECT_THAT(cluster->find_holders(forged.record.id), IsEmpty());
  EXPECT_THAT(list_ids(), ElementsAre(id, next_id));
}

TEST_F(RetentionTest, RecordsOfAnOlderReleaseKeepTheirAgeAcrossCrashesDuringTheUpgrade) {
  const std::string obsolete_key = "storage/1/tombstone/first";
  for (const Duration first_boot_duration : {0ms, 5ms, 2'010ms, 2'050ms}) {
    start_cluster({.retention_age = 200s}, /*region_count=*/3, /*sites_per_region=*/1);
    const SegmentId id = record_segment(0, 0);
    cluster->run_for(120s);
    for (size_t site = 0; site < cluster->get_site_count(); ++site) {
      Backup backup = create_backup(site);
      backup.metadata = {{"storage/2/uptime", backup.metadata.at("storage/2/uptime")},
                         {obsolete_key, Bytes(1)}};
      for (auto& [location, entry] : backup.segments) {
        entry.record.recording_time.reset();
      }
      restore_backup(site, backup);
    }
    for (const Duration duration : {first_boot_duration, Duration(70s)}) {
      for (size_t site = 0; site < cluster->get_site_count(); ++site) {
        cluster->kill_node(site);
        cluster->start_node(site);
      }
      cluster->run_for(duration);
    }
    EXPECT_TRUE(cluster->check_replay(2, name));
    EXPECT_FALSE(create_backup(0).metadata.contains(obsolete_key));
    cluster->run_for(20s);
    EXPECT_THAT(cluster->find_holders(id), IsEmpty());
    EXPECT_THAT(list_ids(), IsEmpty());
  }
}

TEST_F(RetentionTest, TrimsTheOnlyCopyAlthoughItIsCorrupt) {
  start_cluster({.retention_age = 60s}, /*region_count=*/1, /*sites_per_region=*/1);
  const SegmentId id = record_segment(0, 0);
  ASSERT_TRUE(cluster->get_node(0).disk.corrupt_segment(id));
  cluster->run_for(50s);
  EXPECT_EQ(cluster->get_metric(0, "storage_suspect_segments"), 1);
  cluster->run_for(15s);
  EXPECT_THAT(cluster->get_node(0).disk.get_snapshot(), IsEmpty());
  EXPECT_THAT(list_ids(0), IsEmpty());
}

}  // namespace
}  // namespace zephyr
