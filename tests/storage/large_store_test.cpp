#include <gtest/gtest.h>

#include "storage/extent_scheduler.h"
#include "storage/storage_cluster.h"

// No event makes one iteration of the storage thread visit every extent.
namespace zephyr {
namespace {

constexpr uint32_t extent_count = 2500;

/// Sites 0 and 1 have the same segment in each of `extent_count` extents.
class LargeStoreTest : public testing::Test {
 protected:
  LargeStoreTest() {
    MemorySegmentDisk::Entries entries;
    for (uint32_t index = 0; index < extent_count; ++index) {
      const StreamName name = make_stream_name(fmt::format("r0.show{}", index / 16));
      const SegmentId id{name.get_id(), 1, 7, index % 16 * storage::segments_per_extent};
      const SharedBytes bytes = make_segment(id, 1);
      entries[DiskLocation{index}] = {
          {name, id, static_cast<uint32_t>(bytes.size()), read_segment_checksum(bytes.get_span())},
          bytes};
    }
    for (const size_t site : {0, 1}) {
      cluster.kill_node(site);
      cluster.get_node(site).disk.restore_snapshot(entries);
    }
  }

  StorageCluster cluster{{}, /*region_count=*/3, /*sites_per_region=*/1};
};

TEST_F(LargeStoreTest, CountsTheCopiesOfADepartedHolderInSlices) {
  cluster.start_node(0);
  cluster.start_node(1);
  cluster.run_for(30s);
  const Storage& storage = *cluster.get_node(0).storage;
  ASSERT_EQ(storage.get_status().single_region_segment_count, 0);
  cluster.kill_node(1);
  uint64_t count = 0;
  while (storage.get_status().is_counting_copies) {
    const uint64_t previous_count =
        std::exchange(count, storage.get_status().single_region_segment_count);
    ASSERT_LE(count - previous_count, extent_count / 4);
    cluster.run_for(5ms);
  }
  EXPECT_GT(count, 0);
  EXPECT_EQ(storage.get_status().single_region_segment_count, extent_count);
  cluster.run_for(90s);
  EXPECT_EQ(cluster.get_metric(2, "storage_stored_segments"), extent_count);
}

TEST_F(LargeStoreTest, ChangeDuringASweepReachesEveryExtent) {
  cluster.start_node(0);
  cluster.start_node(1);
  cluster.run_for(30s);
  cluster.kill_node(2);
  cluster.run_for(10ms);
  cluster.wipe_node(1);
  cluster.run_for(60s);
  EXPECT_EQ(cluster.get_metric(1, "storage_stored_segments"), extent_count);
}

TEST_F(LargeStoreTest, FindsEveryCopyOfAFailedDisk) {
  cluster.start_node(0);
  cluster.get_node(0).disk.simulate_media_failure();
  cluster.run_for(2500ms);
  EXPECT_EQ(cluster.get_metric(0, "storage_corrupt_segments_total"), extent_count);
}

TEST(ExtentSchedulerTest, StartsTasksThatFinishAtOnceInSlices) {
  storage::TimerQueue timers;
  uint32_t task_count = 0;
  storage::ExtentScheduler scheduler(timers, 16, [&](const storage::ExtentId& id, TimePoint) {
    ++task_count;
    scheduler.finish_task(id);
  });
  TimePoint now{1h};
  for (uint32_t index = 0; index < extent_count; ++index) {
    scheduler.schedule_task({{.generation = index}}, now);
  }
  timers.advance_time(now);
  EXPECT_LE(task_count, 100);
  for (const TimePoint end_time = now + 100ms; now < end_time;) {
    timers.advance_time(now += 1ms);
  }
  EXPECT_EQ(task_count, extent_count);
}

}  // namespace
}  // namespace zephyr
