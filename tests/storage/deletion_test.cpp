// Deletions of single broadcasts, and of media outside the stores. See also retention_test.cpp.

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

}  // namespace
}  // namespace zephyr
