#include "simulator/listing_checker.h"

#include <gmock/gmock.h>

#include "simulator/violates_promise.h"

namespace zephyr {
namespace {

constexpr Duration retention_age = 100s;

SegmentId get_id(uint32_t index) {
  return {StreamId{7}, 1, 0, index};
}

/// The segments have consecutive positions from `first_position` on.
SegmentsListed create_listing(const std::vector<uint32_t>& indexes, uint64_t first_position = 0,
                              bool is_finished = false) {
  SegmentsListed listing{.broadcasts = {{.generation = 1, .is_finished = is_finished}},
                         .is_finished = is_finished};
  for (const uint32_t index : indexes) {
    listing.segments->push_back({.id = get_id(index), .size_bytes = 10});
    listing.timeline.push_back({.position = first_position++, .info = listing.segments->back()});
  }
  return listing;
}

class ListingCheckerTest : public testing::Test {
 protected:
  auto make_check(const SegmentsListed& listing, Duration time, bool allows_missing = false) {
    return [=, this] { checker_.check_listing(listing, time, time + 1ms, allows_missing); };
  }

  ListingChecker checker_{retention_age};
};

TEST_F(ListingCheckerTest, RequiresEachEarlierAcknowledgementWithItsSize) {
  checker_.record_acknowledgement(get_id(0), 10, 0s, 2s);
  EXPECT_NO_THROW(make_check(create_listing({}), 1s)());
  EXPECT_THAT(make_check(create_listing({}), 3s), violates_promise("durability"));
  SegmentsListed listing = create_listing({});
  listing.missing_segments = {get_id(0)};
  EXPECT_THAT(make_check(listing, 3s), violates_promise("durability"));
  EXPECT_NO_THROW(make_check(listing, 3s, /*allows_missing=*/true)());
  checker_.record_acknowledgement(get_id(1), 11, 0s, 2s);
  EXPECT_THAT(make_check(create_listing({0, 1}), 3s), violates_promise("durability"));
}

TEST_F(ListingCheckerTest, RejectsAChangedOrWithdrawnPosition) {
  make_check(create_listing({0, 2}), 1s)();
  EXPECT_THAT(make_check(create_listing({0, 1, 2}), 2s), violates_promise("append_only"));
  EXPECT_THAT(make_check(create_listing({0}), 2s), violates_promise("append_only"));
  EXPECT_NO_THROW(make_check(create_listing({0}), 1s)()) << "a concurrent request";
  EXPECT_NO_THROW(make_check(create_listing({0, 2, 3}), 2s)());
}

TEST_F(ListingCheckerTest, AcceptsOnlyLateEntriesAfterASeal) {
  make_check(create_listing({0}, 0, /*is_finished=*/true), 1s)();
  EXPECT_THAT(make_check(create_listing({0}), 2s), violates_promise("seal"));
  SegmentsListed listing = create_listing({0, 1}, 0, /*is_finished=*/true);
  listing.timeline.back().is_late = true;
  EXPECT_NO_THROW(make_check(listing, 2s)());
  listing.timeline.push_back({.position = 2, .info = {.id = get_id(2)}});
  EXPECT_THAT(make_check(listing, 3s), violates_promise("seal"));
}

TEST_F(ListingCheckerTest, RejectsAFinishedListingWithoutThePositionOfAnAcknowledgedSegment) {
  checker_.record_acknowledgement(get_id(1), 10, 0s, 1s);
  SegmentsListed listing = create_listing({0, 1}, 0, /*is_finished=*/true);
  listing.timeline.pop_back();
  EXPECT_THAT(make_check(listing, 2s), violates_promise("seal"));
}

TEST_F(ListingCheckerTest, RejectsAnEarlyDeletionAndTheReturnOfADeletedSegment) {
  checker_.record_acknowledgement(get_id(0), 10, 0s, 1s);
  EXPECT_THAT(make_check(create_listing({1}, 1), 90s), violates_promise("durability"));
  make_check(create_listing({1}, 1), retention_age)();
  EXPECT_THAT(make_check(create_listing({0, 1}), retention_age + 1s),
              violates_promise("retention"));
}

TEST_F(ListingCheckerTest, RejectsTheReturnOfADeletedPosition) {
  make_check(create_listing({1}, 1), 1s)();
  EXPECT_THAT(make_check(create_listing({0, 1}), 2s), violates_promise("retention"));
}

}  // namespace
}  // namespace zephyr
