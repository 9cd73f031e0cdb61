#include <gmock/gmock.h>

#include "storage/catalog/segment_order.h"
#include "storage/catalog/test_records.h"
#include "storage/listing_fixture.h"

namespace zephyr::storage {
namespace {

/// Writes to the members' disks what a proposer leaves there whose messages are late or lost.
class InterruptedProposalTest : public ListingTest {
 protected:
  static constexpr Ballot proposer_ballot{uint64_t{100} << 32};

  void run_transaction(size_t site, const std::function<void(RecordStore&)>& body) {
    cluster.get_node(site).catalog.run_transaction([&](WriteBuffer& buffer) {
      RecordStore records(buffer, 0s);
      body(records);
    });
  }

  void merge_record(std::span<const size_t> sites, const CatalogRecord& delta) {
    for (const size_t site : sites) {
      run_transaction(
          site, [&](RecordStore& records) { records.merge_record(get_record_key(name), delta); });
    }
  }

  /// The proposer has prepared the second id without seeing the entry that `entry_sites` have.
  void expect_stable_position(std::span<const size_t> entry_sites) {
    SegmentId id = record_segment(0, 0);
    ++id.index;
    CatalogRecord promise;
    promise.promises[id] = proposer_ballot;
    merge_record(std::span(member_sites).last(2), promise);
    CatalogRecord delta;
    CatalogEntry& entry = delta.entries[id] = make_typical_entry(id, {});
    merge_record(entry_sites, delta);
    const auto get_listed_size = [&] {
      return cluster.request_listing(6, {.name = name}).timeline.at(1).info.size_bytes;
    };
    const uint32_t size_bytes = entry.size_bytes;
    ASSERT_EQ(get_listed_size(), size_bytes);
    entry.ballot = proposer_ballot;
    ++entry.size_bytes;
    merge_record(member_sites, delta);
    EXPECT_EQ(get_listed_size(), size_bytes);
  }
};

TEST_F(InterruptedProposalTest, LateAcceptReplacesNoEntryThatAListingHasSpread) {
  expect_stable_position(std::span(member_sites).first(1));
}

TEST_F(InterruptedProposalTest, LateAcceptReplacesNoEntryThatArrivedAfterItsPromise) {
  expect_stable_position(member_sites);
}

TEST_F(InterruptedProposalTest, ListingWithoutACommitRestoresNoTrimmedSegment) {
  record_segment(0, 0);
  const SegmentId trim_point = record_segment(0, 1);
  ASSERT_THAT(cluster.list_segments(1, name).value(), testing::SizeIs(2));
  CatalogRecord delta;
  run_transaction(member_sites[0], [&](RecordStore& records) {
    delta.order = trim_order(read_whole_record(records, get_record_key(name)), trim_point);
  });
  delta.order_ballot = proposer_ballot;
  merge_record(std::span(member_sites).last(2), delta);
  ASSERT_THAT(cluster.list_segments(8, name).value(), testing::SizeIs(1));
  // The next read quorum disagrees about the order, and no proposal arrives.
  cluster.set_isolated(member_sites[2], true);
  cluster.edit_envelope = [](proto::storage::Envelope& envelope) {
    if (envelope.request().catalog().has_replace_order()) {
      envelope.mutable_request()->mutable_catalog()->clear_replace_order();
    }
  };
  const auto segments = cluster.list_segments(1, name);
  ASSERT_FALSE(segments);
  EXPECT_TRUE(segments.error().is_temporary);
  cluster.allows_partial = true;
  EXPECT_THAT(cluster.list_segments(1, name).value(), testing::SizeIs(1));
  cluster.allows_partial = false;
  cluster.edit_envelope = nullptr;
  EXPECT_THAT(cluster.list_segments(1, name).value(), testing::SizeIs(1));
}

}  // namespace
}  // namespace zephyr::storage
