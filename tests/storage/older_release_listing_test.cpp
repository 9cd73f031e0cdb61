// Listings while nodes run release 0.3.1, whose ingest nodes acknowledge without the catalog.

#include "storage/listing_fixture.h"

namespace zephyr {
namespace {

class OlderReleaseListingTest : public ListingTest {
 protected:
  /// Stores a segment in two regions, of which the catalog gets no entry.
  void SetUp() override {
    record_segment(0, 0);
    cluster.edit_envelope = [this](proto::storage::Envelope& envelope) {
      if (drops_commits && envelope.request().catalog().has_merge()) {
        envelope.clear_version();
      } else if (envelope.response().has_catalog()) {
        envelope.mutable_response()->mutable_catalog()->set_has_older_release(true);
      } else if (envelope.has_response() && omits_checksums) {
        envelope.mutable_response()->clear_segment_checksums();
        for (auto& segment : *envelope.mutable_response()->mutable_segments()) {
          segment.clear_checksum();
        }
      }
    };
    id = cluster.upload_segment(0, name, 1, 100);
    cluster.run_for(1s);
    ASSERT_EQ(cluster.count_regions(id), 2);
    cluster.kill_node(0);
  }

  void expect_listed_segment() {
    const std::vector<SegmentInfo> segments = cluster.list_segments(1, name).value();
    ASSERT_EQ(segments.size(), 2);
    EXPECT_EQ(segments.back().id, id);
    EXPECT_TRUE(cluster.fetch_segment(1, name, id));
  }

  SegmentId id;
  bool drops_commits = true;
  bool omits_checksums = false;
};

TEST_F(OlderReleaseListingTest, ListsACopyWhoseCommitFails) {
  expect_listed_segment();
}

TEST_F(OlderReleaseListingTest, ListsACopyWhoseStoreGivesNoChecksum) {
  drops_commits = false;
  omits_checksums = true;
  expect_listed_segment();
}

}  // namespace
}  // namespace zephyr
