#include <gtest/gtest.h>

#include "storage/listing_fixture.h"
#include "storage/log_record.h"
#include "wire/segment_timeline.h"

namespace zephyr {
namespace {

class MediaInfoTest : public testing::Test {
 protected:
  StorageCluster cluster;
  StreamName name = make_stream_name("r2.show");
};

TEST_F(MediaInfoTest, ListingReadsSegmentsWhoseRecordsLackIt) {
  for (uint32_t index = 126; index < 131; ++index) {
    cluster.upload_segment(0, name, index);
  }
  cluster.run_for(1s);
  const std::vector<SegmentInfo> expected = cluster.list_segments(1, name).value();
  ASSERT_EQ(expected.size(), 5);
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.kill_node(site);
    MemorySegmentDisk::Entries entries = cluster.get_node(site).disk.get_snapshot();
    for (auto& [location, entry] : entries) {
      entry.record.media_info.reset();
    }
    cluster.get_node(site).disk.restore_snapshot(entries);
    // The release that wrote such records had no catalog.
    cluster.get_node(site).metadata.restore_snapshot({});
  }
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.start_node(site);
  }
  cluster.run_for(3s);
  for (const size_t site : cluster.find_holders(expected.front().id)) {
    cluster.get_node(site).is_disk_stalled = true;
  }
  EXPECT_FALSE(cluster.list_segments(1, name).value().at(4).media_info);

  cluster.get_node(0).is_disk_stalled = false;
  const std::vector<SegmentInfo> segments = cluster.list_segments(1, name).value();
  for (size_t index = 0; index < expected.size(); ++index) {
    ASSERT_TRUE(expected[index].media_info);
    EXPECT_EQ(segments.at(index).media_info, expected[index].media_info);
  }
}

TEST_F(MediaInfoTest, ListingTellsWhetherIngestNodeWithoutCopyStillRecords) {
  cluster.set_full(0, true);
  const SegmentId id = cluster.upload_segment(0, name, 0);
  cluster.run_for(1s);
  ASSERT_EQ(std::ranges::count(cluster.find_holders(id), 0), 0);
  EXPECT_TRUE(is_recording_running(cluster, 8, name));
  cluster.kill_node(0);
  EXPECT_FALSE(is_recording_running(cluster, 8, name));
}

TEST_F(MediaInfoTest, PendingWriteKeepsStreamRecordingOnlyUntilAnotherStoreHasTheSegment) {
  cluster.upload_segment(0, name, 0);
  cluster.run_for(1s);
  for (size_t site = 0; site < cluster.get_site_count(); ++site) {
    cluster.get_node(site).is_disk_stalled = true;
  }
  cluster.upload_segment(0, name, 1);
  cluster.get_node(0).storage->stop_recording(static_cast<PublisherId>(name.get_id()), cluster.now);
  cluster.run_for(100ms);
  EXPECT_TRUE(is_recording_running(cluster, 8, name));
  for (size_t site = 1; site < cluster.get_site_count(); ++site) {
    cluster.get_node(site).is_disk_stalled = false;
  }
  cluster.run_for(10s);
  EXPECT_FALSE(is_recording_running(cluster, 8, name));
  EXPECT_EQ(cluster.list_segments(8, name).value().size(), 2);
}

TEST(LogHeaderTest, HoldsMediaInfoBesideLongestName) {
  SegmentRecord record{.name = make_stream_name(std::string(StreamName::max_length, 'a'))};
  for (const auto& info : {std::optional(compute_media_info({make_keyframe(-1s, 10, 0)})), {}}) {
    record.media_info = info;
    EXPECT_EQ(storage::parse_log_header(storage::encode_log_header(record, 1), 1)->media_info,
              info);
  }
}

}  // namespace
}  // namespace zephyr
