#include "relay/admin/segment_list_responder.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "relay/admin/recordings_api.h"

namespace zephyr {
namespace {

using nlohmann::json;

class SegmentListResponderTest : public testing::Test {
 protected:
  /// Lists one stream and answers the listing with `event`.
  AdminResponse fetch_response(SegmentsListed event, bool allows_partial = false) {
    const auto promise = std::make_shared<std::promise<AdminResponse>>();
    responder.handle_request(
        name,
        [promise, caller = std::this_thread::get_id()](AdminResponse response) {
          EXPECT_NE(std::this_thread::get_id(), caller);
          promise->set_value(std::move(response));
        },
        {}, allows_partial);
    EXPECT_EQ(commands.back().allows_partial, allows_partial);
    event.request = commands.back().request;
    responder.handle_listing(std::move(event));
    return promise->get_future().get();
  }

  StreamName name = StreamName::parse("show").value();
  std::vector<ListSegments> commands;
  SegmentListResponder responder{RequestId{1}, [this](const ListSegments& command, TimePoint) {
                                   commands.push_back(command);
                                 }};
};

TEST_F(SegmentListResponderTest, FormatsEachKindOfSegmentOnAnotherThread) {
  const AdminResponse response =
      fetch_response({.segments = std::vector<SegmentInfo>{{{{}, 1, 10, 0}, 2s, 30, true},
                                                           {{{}, 1, 10, 1}, 2s, 40, true},
                                                           {{{}, 1, 10, 3}, 1s, 50}},
                      .missing_segments = {{{}, 1, 10, 2}}});
  EXPECT_EQ(response.status, 200);
  EXPECT_EQ(json::parse(response.body), json::parse(R"({
    "segments": [
      {"generation": 1, "start_nonce": "000000000000000a", "index": 0, "duration_ms": 2000, "size_bytes": 30},
      {"generation": 1, "start_nonce": "000000000000000a", "index": 1, "duration_ms": 2000, "size_bytes": 40}],
    "single_region_segments": [
      {"generation": 1, "start_nonce": "000000000000000a", "index": 3, "duration_ms": 1000, "size_bytes": 50}],
    "lost_segments": [{"generation": 1, "start_nonce": "000000000000000a", "index": 2}]})"));
}

TEST_F(SegmentListResponderTest, StatesPartialListing) {
  EXPECT_EQ(json::parse(fetch_response({.is_partial = true}).body).at("is_partial"), true);
}

TEST_F(SegmentListResponderTest, FailsWhileSegmentIsUnavailable) {
  EXPECT_EQ(fetch_response({.missing_segments = {{}}, .unavailability = Error{"retry"}}).status,
            503);
}

TEST_F(SegmentListResponderTest, PartialListingOmitsUnavailableSegment) {
  const AdminResponse response = fetch_response(
      {.missing_segments = {{}}, .unavailability = Error{"retry"}}, /*allows_partial=*/true);
  EXPECT_EQ(json::parse(response.body).at("is_partial"), true);
}

TEST_F(SegmentListResponderTest, ReadsLongListsOneAtATimeBesideShortOnes) {
  for (int count = 0; count < 3; ++count) {
    responder.handle_request(name, [](const AdminResponse&) {}, {});
  }
  for (const ListSegments& command : std::exchange(commands, {})) {
    responder.handle_listing(
        {.request = command.request, .required_segment_count = command.max_segment_count + 1});
  }
  ASSERT_EQ(commands.size(), 1);
  EXPECT_EQ(commands.front().max_segment_count, SIZE_MAX);
  EXPECT_EQ(fetch_response({}).status, 200);
  responder.handle_listing({commands.front().request});
  ASSERT_EQ(commands.size(), 3);
  EXPECT_EQ(commands.back().max_segment_count, SIZE_MAX);
}

TEST(BroadcastListTest, OmitsARunningBroadcastWithoutASegment) {
  const SegmentsListed listing{.segments = std::vector<SegmentInfo>{{.id = {.generation = 1}}},
                               .broadcasts = {{.generation = 1}, {.generation = 2}}};
  const auto body = nlohmann::json::parse(describe_broadcasts(listing, /*is_partial=*/false).body);
  ASSERT_EQ(body.at("broadcasts").size(), 1);
  EXPECT_EQ(body.at("broadcasts").at(0).at("generation"), 1);
}

}  // namespace
}  // namespace zephyr
