// Deletions of single broadcasts, and of media outside the stores. See also retention_test.cpp.

#include "known_issue.h"
#include "storage/catalog/record_store.h"
#include "storage/deletion/recording_deleter.h"
#include "storage/retention_fixture.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using testing::SizeIs;

class DeletionTest : public RetentionTest {
 protected:
  DeletionTest() { start_cluster(); }

  Storage& get_ingest() { return *cluster->get_node(0).storage; }
  const MemorySpoolDisk::Snapshot& get_spool() { return cluster->get_node(0).spool.get_snapshot(); }

  /// Sends keyframes of 1 s each, so the edge cuts a segment after every second one.
  void send_frames(uint64_t generation, int frame_count) {
    const PublisherId publisher{generation};
    get_ingest().start_recording(publisher, name, {generation, 7}, {});
    for (int count = 0; count < frame_count; ++count) {
      get_ingest().record_frame(
          {.publisher = publisher, .media = make_keyframe(media_time += 1s, 1000, 0)},
          cluster->now);
      cluster->run_for(300ms);
    }
  }

  /// Returns the id of its only segment.
  SegmentId record_broadcast(uint64_t generation) {
    send_frames(generation, 2);
    get_ingest().stop_recording(PublisherId{generation}, cluster->now);
    cluster->run_for(1s);
    return {name.get_id(), generation, 7, 0};
  }

  std::vector<std::string> delete_broadcast(uint64_t generation) {
    const RecordingsDeleted result = delete_recordings(2, generation, generation).value();
    EXPECT_EQ(result.last_generation, generation);
    return result.pending_nodes;
  }

  RecordingsDeleted run_deletion(DeleteRecordings request) {
    std::optional<RecordingsDeleted> result;
    request.name = name;
    request.callback = [&](const Result<RecordingsDeleted>& value) { result = value.value(); };
    cluster->get_node(2).storage->delete_recordings(std::move(request), cluster->now);
    while (!result) {
      cluster->run_for(100ms);
    }
    return *result;
  }

  void set_stores_full(bool is_full) {
    for (size_t site = 0; site < cluster->get_site_count(); ++site) {
      cluster->get_node(site).disk.set_full(is_full);
    }
    cluster->announce_change();
  }

  Duration media_time{};
};

TEST_F(DeletionTest, DeletesOneBroadcastAndKeepsThePositionsOfTheOthers) {
  const std::array ids{record_broadcast(1), record_broadcast(2), record_broadcast(3)};
  ASSERT_TRUE(cluster->fetch_segment(1, name, ids[1]));
  ASSERT_THAT(list_ids(), SizeIs(3));
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_THAT(delete_broadcast(2), IsEmpty());
  }
  EXPECT_THAT(cluster->find_holders(ids[1]), IsEmpty());
  EXPECT_FALSE(cluster->fetch_segment(1, name, ids[1]));
  EXPECT_THAT(list_ids(), ElementsAre(ids[0], ids[2]));
  const SegmentsListed listing = cluster->request_listing(1, {.name = name});
  EXPECT_THAT(listing.broadcasts, SizeIs(2));
  EXPECT_EQ(listing.timeline.at(1).state, SegmentState::deleted);
  EXPECT_EQ(listing.timeline.at(2).position, 2);
  EXPECT_TRUE(listing.is_finished);
}

TEST_F(DeletionTest, RequestBeyondTheLastBroadcastSparesLaterOnes) {
  EXPECT_EQ(delete_recordings(2).value().last_generation, 0);
  record_broadcast(1);
  EXPECT_EQ(delete_recordings(2, 3, 3).value().last_generation, 0);
  EXPECT_EQ(delete_recordings(2, 100).value().last_generation, 1);
  const SegmentId id = record_broadcast(3);
  EXPECT_EQ(delete_recordings(2, 1).value().last_generation, 1);
  EXPECT_THAT(list_ids(), ElementsAre(id));
}

TEST_F(DeletionTest, DeletesARunningBroadcastThatOnlyTheJournalHas) {
  send_frames(1, 1);
  ASSERT_THAT(get_spool().journal, SizeIs(1));
  EXPECT_EQ(delete_recordings(2).value().last_generation, 1);
  EXPECT_THAT(get_spool().journal, IsEmpty());
  send_frames(1, 5);
  EXPECT_THAT(get_spool().journal, IsEmpty());
  EXPECT_THAT(cluster->get_node(0).disk.get_snapshot(), IsEmpty());
  EXPECT_THAT(list_ids(), IsEmpty());
}

TEST_F(DeletionTest, ErasesSpooledSegmentsWithoutCountingALoss) {
  set_stores_full(true);
  const std::array ids{record_broadcast(1), record_broadcast(2)};
  ASSERT_THAT(get_spool().files, SizeIs(2));
  EXPECT_THAT(delete_broadcast(1), IsEmpty());
  EXPECT_THAT(get_spool().files, ElementsAre(Key(SpoolKey{ids[1]})));
  set_stores_full(false);
  cluster->run_for(5s);
  EXPECT_THAT(cluster->find_holders(ids[0]), IsEmpty());
  EXPECT_THAT(list_ids(), ElementsAre(ids[1]));
  EXPECT_EQ(get_ingest().get_status().lost_segment_count, 0);
  EXPECT_THAT(cluster->outcomes[SegmentOutcome::lost], IsEmpty());
}

TEST_F(DeletionTest, CopyInTransitDoesNotAppearAfterTheConfirmation) {
  record_broadcast(1);
  cluster->filter = [](size_t source, size_t destination) -> std::optional<Duration> {
    return source == 0 && destination / 3 == 1 ? 2s : 0s;
  };
  const SegmentId id = record_broadcast(2);
  ASSERT_THAT(cluster->find_holders(id), ElementsAre(0));
  ASSERT_THAT(delete_broadcast(2), IsEmpty());
  for (int step = 0; step < 50; ++step) {
    ASSERT_THAT(cluster->find_holders(id), IsEmpty());
    cluster->run_for(100ms);
  }
}

TEST_F(DeletionTest, AbsentNodeIsPendingAndErasesItsMediaWhenItReturns) {
  const std::array ids{record_broadcast(1), record_broadcast(2)};
  cluster->kill_node(0);
  cluster->get_node(0).spool.restore_snapshot({.recovered_segments = {{ids[0], {}}, {ids[1], {}}},
                                               .recovered_names = {{name.get_id(), name}}});
  EXPECT_THAT(delete_broadcast(2), SizeIs(1));
  cluster->start_node(0);
  cluster->run_for(10s);
  EXPECT_THAT(cluster->find_holders(ids[1]), IsEmpty());
  EXPECT_THAT(get_spool().recovered_segments, ElementsAre(Key(ids[0])));
}

TEST_F(DeletionTest, KnownIssuePendingEdgeServesNoDeletedSegment) {
  const SegmentId id = record_broadcast(1);
  ASSERT_TRUE(cluster->fetch_segment(0, name, id));
  cluster->set_isolated(0, true);
  ASSERT_THAT(delete_broadcast(1), SizeIs(1));
  const bool is_served = cluster->fetch_segment(0, name, id).has_value();
  expect_known_issue([&] { EXPECT_FALSE(is_served); });
  cluster->run_for(30s);
  EXPECT_FALSE(cluster->fetch_segment(0, name, id));
}

TEST_F(DeletionTest, NodeWithAnOutdatedTopologyConfirmsNoErasure) {
  record_broadcast(1);
  cluster->get_node(2).topology = cluster->topology;
  ++cluster->topology.version;
  cluster->announce_change();
  EXPECT_THAT(delete_broadcast(1), SizeIs(cluster->get_site_count() - 1));
  cluster->get_node(2).topology.reset();
  cluster->announce_change();
  EXPECT_THAT(delete_broadcast(1), IsEmpty());
}

/// Node 1 is restored with a recovered recording of each broadcast, after a trim of all of them.
class TrimmedDeletionTest : public DeletionTest {
 protected:
  TrimmedDeletionTest() {
    start_cluster({.retention_age = 20s});
    ids = {record_broadcast(1), record_broadcast(2), record_broadcast(3)};
    backup = create_backup(1);
  }

  void trim_and_restore() {
    record_broadcast(1000);
    cluster->run_for(30s);
    restore_node();
  }

  void restore_node() {
    restore_backup(1, backup);
    cluster->get_node(1).spool.restore_snapshot(
        {.recovered_segments = {{ids[0], {}}, {ids[1], {}}, {ids[2], {}}},
         .recovered_names = {{name.get_id(), name}}});
    cluster->start_node(1);
    cluster->run_for(10s);
  }

  std::array<SegmentId, 3> ids;
  Backup backup;
};

TEST_F(TrimmedDeletionTest, RestoredNodeErasesTheRecoveredRecordingsOfAllDeletedBroadcasts) {
  ASSERT_THAT(delete_recordings(2, 2).value().pending_nodes, IsEmpty());
  trim_and_restore();
  EXPECT_THAT(cluster->get_node(1).spool.get_snapshot().recovered_segments,
              ElementsAre(Key(ids[2])));
}

TEST_F(TrimmedDeletionTest, RestoredNodeErasesTheRecoveredRecordingOfOneDeletedBroadcast) {
  ASSERT_THAT(delete_broadcast(2), IsEmpty());
  trim_and_restore();
  EXPECT_THAT(cluster->get_node(1).spool.get_snapshot().recovered_segments,
              ElementsAre(Key(ids[0]), Key(ids[2])));
}

TEST_F(TrimmedDeletionTest, RestoredNodeErasesTheRecoveredRecordingAfterManyLaterDeletions) {
  ASSERT_THAT(delete_broadcast(2), IsEmpty());
  for (uint64_t generation = 4; generation < 400; generation += 2) {
    run_deletion({.first_generation = generation,
                  .last_generation = generation,
                  .issued_generation = generation});
  }
  trim_and_restore();
  EXPECT_THAT(cluster->get_node(1).spool.get_snapshot().recovered_segments,
              ElementsAre(Key(ids[0]), Key(ids[2])));
}

TEST_F(TrimmedDeletionTest, MembersThatHaveLostTheirDisksRegainATrimmedDeletion) {
  ASSERT_THAT(delete_broadcast(2), IsEmpty());
  record_broadcast(4);
  cluster->run_for(30s);
  for (const size_t site : {6, 7, 8}) {
    cluster->wipe_node(site);
    cluster->run_for(5s);
  }
  restore_node();
  EXPECT_THAT(cluster->get_node(1).spool.get_snapshot().recovered_segments,
              ElementsAre(Key(ids[0]), Key(ids[2])));
}

TEST_F(TrimmedDeletionTest, KnownIssueRemembersADeletionThatRelease040HasTrimmed) {
  ASSERT_THAT(delete_broadcast(2), IsEmpty());
  record_broadcast(4);
  cluster->run_for(30s);
  // A trim of that release leaves only its points.
  for (const size_t site : {6, 7, 8}) {
    cluster->get_node(site).catalog.run_transaction([&](storage::WriteBuffer& buffer) {
      storage::RecordStore records(buffer, 0s);
      const storage::RecordKey key = storage::get_record_key(name);
      const storage::CatalogHead head = records.find_summary(key).value().head;
      records.erase_record(key);
      records.merge_record(
          key, {{.trim_point = head.trim_point, .compaction_point = head.compaction_point}});
    });
  }
  restore_node();
  expect_known_issue([&] {
    EXPECT_FALSE(cluster->get_node(1).spool.get_snapshot().recovered_segments.contains(ids[1]));
  });
}

/// The tables of trim points and of fences are full after this many further streams.
void add_later_deletions(MemoryKeyValueStore& metadata, const std::string& key_prefix) {
  constexpr size_t stream_count = 65'536;
  storage::TrimPointCache cache(metadata, stream_count, key_prefix);
  for (size_t index = 0; index < stream_count - 1; ++index) {
    const StreamName other_name = make_stream_name(fmt::format("r1.other{}", index));
    cache.record_deletions(other_name, storage::create_deletions(other_name.get_id(), 0, 1));
  }
  metadata.complete_operations({});
}

class FullDeletionTableTest : public DeletionTest {
 protected:
  /// Makes the entries of `name` exceed the limits.
  void delete_last_stream() {
    const StreamName first_name = std::exchange(name, make_stream_name("r2.last"));
    record_broadcast(9);
    EXPECT_THAT(delete_broadcast(9), IsEmpty());
    name = first_name;
    cluster->run_for(11s);
  }
};

TEST_F(FullDeletionTableTest, OldestTrimPointOutlastsARestoreOfAllOtherNodes) {
  const std::array ids{record_broadcast(1), record_broadcast(2)};
  const size_t remote_site = cluster->find_holders(ids[1]).back();
  const Backup member_backup = create_backup(6);
  const Backup holder_backup = create_backup(remote_site);
  ASSERT_THAT(delete_broadcast(2), IsEmpty());
  cluster->kill_node(0);
  add_later_deletions(cluster->get_node(0).metadata, "storage/1/trim_point/");
  cluster->start_node(0);
  cluster->run_for(1s);
  delete_last_stream();
  EXPECT_FALSE(create_backup(0).metadata.contains("storage/1/trim_point/" + name.get_text()));
  restore_backup(remote_site, holder_backup);
  restore_members(member_backup);
  cluster->start_node(remote_site);
  cluster->run_for(5s);
  EXPECT_THAT(list_ids(), ElementsAre(ids[0]));
  EXPECT_THAT(cluster->find_holders(ids[1]), IsEmpty());
}

TEST_F(FullDeletionTableTest, FenceOfARunningBroadcastStays) {
  record_broadcast(1);
  ASSERT_THAT(delete_broadcast(1), IsEmpty());
  cluster->kill_node(0);
  add_later_deletions(cluster->get_node(0).metadata, "storage/1/deletion_fence/");
  cluster->start_node(0);
  const PublisherId publisher{1};
  get_ingest().start_recording(publisher, name, {1, 7, 1}, {});
  cluster->run_for(1s);
  delete_last_stream();
  const double written_bytes = cluster->get_metric(0, "storage_written_bytes_total");
  send_frames(1, 5);
  EXPECT_EQ(cluster->get_metric(0, "storage_written_bytes_total"), written_bytes);
  EXPECT_FALSE(create_backup(0).metadata.contains("storage/1/deletion_fence/r1.other0"));
}

TEST_F(DeletionTest, OneHolderKeepsADeletedBroadcastThatAllOthersHaveRestored) {
  const std::array ids{record_broadcast(1), record_broadcast(2)};
  const size_t remote_site = cluster->find_holders(ids[1]).back();
  const Backup member_backup = create_backup(6);
  const Backup holder_backup = create_backup(0);
  ASSERT_THAT(delete_broadcast(2), IsEmpty());
  restart_node(remote_site, {});
  restart_node(1, {});
  restore_members(member_backup);
  restore_backup(0, holder_backup);
  cluster->start_node(0);
  EXPECT_THAT(list_ids(), ElementsAre(ids[0]));
  cluster->run_for(5s);
  EXPECT_THAT(cluster->find_holders(ids[1]), IsEmpty());
  cluster->wipe_node(remote_site);
  EXPECT_THAT(list_ids(), ElementsAre(ids[0]));
}

TEST_F(DeletionTest, CoversABroadcastThatOnlyAnAbsentEdgeHas) {
  // The generation 2 stands for a stop that follows the broadcast.
  for (const auto& [first_generation, issued_generation] :
       {std::pair{0U, 1U}, {0, 2}, {1, 1}, {1, 2}}) {
    start_cluster();
    cluster->set_isolated(0, true);
    send_frames(1, 1);
    cluster->kill_node(0);
    const RecordingsDeleted first =
        run_deletion({.first_generation = first_generation,
                      .last_generation = first_generation == 0 ? UINT64_MAX : 1,
                      .issued_generation = issued_generation});
    EXPECT_GE(first.last_generation, 1);
    EXPECT_THAT(first.pending_nodes, SizeIs(1));
    cluster->get_node(0).is_isolated = false;
    cluster->start_node(0);
    for (int step = 0; step < 100; ++step) {
      cluster->run_for(20ms);
      ASSERT_THAT(cluster->find_holders({name.get_id(), 1, 7, 0}), IsEmpty());
    }
    EXPECT_THAT(list_ids(), IsEmpty());
    EXPECT_THAT(get_spool().journal, IsEmpty());
  }
}

TEST_F(DeletionTest, StopsAtAGenerationThatMayHaveStartedAfterTheRequest) {
  const std::array ids{record_broadcast(1), record_broadcast(2)};
  EXPECT_EQ(run_deletion({.issued_generation = 1, .max_generation = 1}).unconfirmed_generation, 2);
  EXPECT_THAT(list_ids(), testing::Contains(ids[1]));
  // Only a node has it.
  cluster->get_node(0).spool.restore_snapshot({.recovered_segments = {{{name.get_id(), 3}, {}}},
                                               .recovered_names = {{name.get_id(), name}}});
  EXPECT_EQ(run_deletion({.issued_generation = 2, .max_generation = 2}).unconfirmed_generation, 3);
  EXPECT_THAT(get_spool().recovered_segments, SizeIs(1));
}

TEST_F(DeletionTest, RestOfADeletedBroadcastReachesNoDiskAfterRestarts) {
  for (const bool loses_disks : {false, true}) {
    start_cluster();
    send_frames(1, 3);
    ASSERT_THAT(delete_recordings(2).value().pending_nodes, IsEmpty());
    for (size_t site = 0; site < cluster->get_site_count(); ++site) {
      loses_disks ? cluster->wipe_node(site) : restart_node(site, {});
      cluster->run_for(3s);
    }
    get_ingest().start_recording(PublisherId{1}, name, {1, 7, 2}, {});
    for (int step = 0; step < 200; ++step) {
      if (step % 20 == 0) {
        get_ingest().record_frame(
            {.publisher = PublisherId{1}, .media = make_keyframe(media_time += 1s, 1000, 0)},
            cluster->now);
      }
      cluster->run_for(10ms);
      // A node without its disk must first ask the catalog.
      ASSERT_TRUE(get_spool().journal.empty() || (loses_disks && step < 100)) << step;
      for (size_t site = 0; site < cluster->get_site_count(); ++site) {
        ASSERT_THAT(cluster->get_node(site).disk.get_snapshot(), IsEmpty()) << site;
      }
    }
  }
}

TEST_F(DeletionTest, StoreThatTheRestoredCatalogDoesNotNameKeepsTheDeletion) {
  for (const uint64_t first_generation : {0, 1}) {
    start_cluster();
    const SegmentId id = record_broadcast(1);
    const std::vector<size_t> holders = cluster->find_holders(id);
    std::map<size_t, Backup> backups;
    for (const size_t site :
         {holders[0], holders[1], member_sites[0], member_sites[1], member_sites[2]}) {
      backups[site] = create_backup(site);
    }
    cluster->kill_node(holders[1]);
    cluster->run_for(40s);
    ASSERT_THAT(cluster->find_holders(id), SizeIs(3));
    ASSERT_TRUE(delete_recordings(2, 1, first_generation));
    for (const auto& [site, backup] : backups) {
      restore_backup(site, backup);
    }
    for (const auto& [site, backup] : backups) {
      cluster->start_node(site);
    }
    cluster->run_for(10s);
    EXPECT_THAT(list_ids(0), IsEmpty());
    EXPECT_THAT(cluster->find_holders(id), IsEmpty());
  }
}

TEST_F(DeletionTest, DeletedSegmentsOfAnAbsentHolderAreNotUnreachable) {
  const SegmentId id = record_broadcast(1);
  const std::vector<size_t> holders = cluster->find_holders(id);
  ASSERT_THAT(delete_broadcast(1), IsEmpty());
  for (const size_t site : holders) {
    cluster->kill_node(site);
  }
  cluster->run_for(10s);
  EXPECT_EQ(cluster->get_node(member_sites[0]).storage->get_status().unreachable_segment_count, 0);
}

TEST(TrimStepTest, RemovesABoundedNumberOfPositions) {
  const StreamId stream{5};
  const storage::SegmentOrder order{.runs = {{.first = {stream, 1, 7, 0}, .count = 60},
                                             {.first = {stream, 2, 7, 5}, .count = 90}}};
  const SegmentId point{stream, 3};
  EXPECT_EQ(storage::select_trim_step(order, {}, point, 100), (SegmentId{stream, 2, 7, 45}));
  EXPECT_EQ(storage::select_trim_step(order, {}, point, 150), point);
  EXPECT_EQ(storage::select_trim_step(order, {}, {stream, 2}, 100), (SegmentId{stream, 2}));
  // The order of a member that has missed the previous step.
  EXPECT_EQ(storage::select_trim_step(order, {stream, 2, 7, 45}, point, 100), point);
}

}  // namespace
}  // namespace zephyr
