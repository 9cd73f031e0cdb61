#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "edge/loopback_core.h"
#include "protocols/client_listeners.h"
#include "wire/replay_cursor.h"
#include "wire/segment_format.h"

// How a playlist request uses a listing.
namespace zephyr {
namespace {

using boost::asio::ip::tcp;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

const StreamId stream = StreamName::parse("show")->get_id();

std::vector<TimelineEntry> make_timeline(uint32_t count) {
  std::vector<SegmentInfo> segments;
  for (uint32_t index = 0; index < count; ++index) {
    const TrackInfo video{2s * index, 2'000'000, 0, Codec::av1, KeyframePosition::first};
    segments.push_back({.id = {stream, 1, 2, index}, .media_info = MediaInfo{{.video = video}}});
  }
  return create_timeline(segments);
}

SharedBytes encode_keyframe_segment(const SegmentId& id) {
  SegmentBuilder builder;
  EXPECT_TRUE(builder.try_add_frame(
      {.is_keyframe = true,
       .configuration = std::make_shared<const CodecConfiguration>(CodecConfiguration{Codec::av1}),
       .payload = SharedBytes(Bytes(100))}));
  return builder.encode_segment(id);
}

/// Returns the first URL in `playlist` that starts with `prefix`.
std::string find_url(const std::string& playlist, const std::string& prefix) {
  const size_t offset = playlist.find(prefix);
  return playlist.substr(offset, playlist.find_first_of("\"\n", offset) - offset);
}

class HlsListingTest : public testing::Test {
 protected:
  HlsListingTest() {
    port_ = add_client_listeners(core_.get_server(), {.http = {"127.0.0.1:0"}}, {}).http.plain;
    core_.start_threads();
  }

  tcp::socket request_playlist(const std::string& query = "") {
    return request_file("index.m3u8" + query);
  }

  tcp::socket request_file(const std::string& url) {
    tcp::socket socket(io_context_);
    socket.connect({boost::asio::ip::address_v4::loopback(), port_});
    boost::asio::write(socket,
                       boost::asio::buffer("GET /replay/show/" + url + " HTTP/1.0\r\n\r\n"));
    return socket;
  }

  static std::string read_response(tcp::socket socket) {
    std::string response;
    boost::system::error_code error;
    boost::asio::read(socket, boost::asio::dynamic_buffer(response), error);
    return response;
  }

  std::string read_body(const std::string& query) {
    const std::string response = read_response(request_playlist(query));
    EXPECT_THAT(response, StartsWith("HTTP/1.0 200"));
    return response.substr(response.find("\r\n\r\n"));
  }

  /// Returns the query of the URL that players reload.
  std::string request_redirect(const std::string& query = "") {
    const std::string response = read_response(request_playlist(query));
    const size_t offset = response.find('?');
    return response.substr(offset, response.find('\r', offset) - offset);
  }

  boost::asio::io_context io_context_;
  LoopbackCore core_{{.max_replay_bytes = size_t{8} << 20}};
  uint16_t port_ = 0;
};

TEST_F(HlsListingTest, RepeatsLongListingWithMemoryForItsSize) {
  core_.set_listing(create_listing(make_timeline(10'000)));
  EXPECT_THAT(read_response(request_playlist()), StartsWith("HTTP/1.0 200"));
  const std::vector<ListSegments> commands = core_.get_commands<ListSegments>();
  ASSERT_EQ(commands.size(), 2);
  EXPECT_LT(commands[0].max_segment_count, 10'000);
  EXPECT_EQ(commands[1].max_segment_count, 10'000);
}

TEST_F(HlsListingTest, RedirectUrlOfOlderReleaseKeepsItsEntriesAfterTheEnd) {
  std::vector<TimelineEntry> timeline = make_timeline(4);
  timeline.back().info.id.generation = 2;
  core_.set_listing(create_listing(timeline));
  // Release 0.3.1 ends each broadcast but the last with the spacing.
  EXPECT_THAT(read_body("?pin=1"),
              AllOf(HasSubstr("#EXTINF:2.100,\n1-"), HasSubstr("#EXTINF:2.000,\n2-")));
}

TEST_F(HlsListingTest, FailsWhileSegmentIsUnavailableAndStatesItsLossAfterward) {
  std::vector<TimelineEntry> timeline = make_timeline(4);
  timeline.back().info.id.generation = 2;
  SegmentsListed listing = create_listing(timeline);
  listing.missing_segments = {listing.segments->back().id};
  listing.segments->pop_back();
  listing.unavailability = Error{"a store did not answer"};
  core_.set_listing(listing);
  EXPECT_THAT(read_response(request_playlist()), StartsWith("HTTP/1.0 503"));
  EXPECT_THAT(read_response(request_playlist("?generation=1")),
              AllOf(StartsWith("HTTP/1.0 200"), Not(HasSubstr("Lost"))));
  timeline.back().state = SegmentState::lost;
  core_.set_listing(create_listing(timeline));
  EXPECT_THAT(read_response(request_playlist()),
              AllOf(StartsWith("HTTP/1.0 200"), HasSubstr("Zephyr-Lost-Segments: 1\r\n"),
                    HasSubstr("#EXT-X-GAP\n#EXTINF:2.100,\n2-")));
  EXPECT_THAT(read_response(request_playlist("?generation=2")), StartsWith("HTTP/1.0 410"));
}

TEST_F(HlsListingTest, StoreOutagesRemoveNoEntryOfAReloadedPlaylist) {
  const SegmentsListed complete = create_listing(make_timeline(12), /*is_running=*/true);
  core_.set_listing(complete);
  const std::string query = request_redirect();
  const std::string expected = read_body(query);
  for (const auto& [first, end] : {std::pair(0, 6), {6, 12}, {0, 12}}) {
    SegmentsListed listing = complete;
    for (int index = first; index < end; ++index) {
      listing.missing_segments.push_back(listing.timeline[index].info.id);
    }
    listing.segments->erase(listing.segments->begin() + first, listing.segments->begin() + end);
    listing.unavailability = Error{"a store did not answer"};
    core_.set_listing(listing);
    EXPECT_EQ(read_body(query), expected) << first << " to " << end;
  }
}

TEST_F(HlsListingTest, EdgeWithoutQuorumServesNoPlaylist) {
  core_.set_listing(create_listing(make_timeline(4), /*is_running=*/true));
  const std::string query = request_redirect();
  core_.set_listing({.segments = make_error("the catalog has no quorum")});
  for (const std::string& request_query : {query, std::string()}) {
    EXPECT_THAT(read_response(request_playlist(request_query)),
                AllOf(StartsWith("HTTP/1.0 503"), HasSubstr("no quorum")));
    EXPECT_FALSE(core_.get_commands<ListSegments>().back().allows_partial);
  }
}

TEST_F(HlsListingTest, ServesNoOrderThatIsNotCommitted) {
  SegmentsListed listing = create_listing(make_timeline(4), /*is_running=*/true);
  core_.set_listing(listing);
  const std::string query = request_redirect();
  listing.is_order_provisional = true;
  listing.unavailability = Error{"the catalog could not commit the order"};
  core_.set_listing(listing);
  EXPECT_THAT(read_response(request_playlist(query)), StartsWith("HTTP/1.0 503"));
}

TEST_F(HlsListingTest, PartialParameterReachesEveryListingAndFetch) {
  SegmentsListed listing = create_listing(make_timeline(3), /*is_running=*/true);
  core_.set_listing(listing);
  const std::string query = request_redirect("?partial=1");
  EXPECT_THAT(read_response(request_playlist(query)), Not(HasSubstr("Zephyr-Partial")));
  listing.is_partial = true;
  core_.set_listing(listing);
  const std::string playlist = read_response(request_playlist(query));
  EXPECT_THAT(playlist, HasSubstr("Zephyr-Partial-Listing: true\r\n"));
  EXPECT_TRUE(core_.get_commands<ListSegments>().back().allows_partial);
  const SegmentId id = listing.timeline.front().info.id;
  core_.set_segment_bytes(id, encode_keyframe_segment(id));
  for (const std::string& prefix : {std::string("init.mp4"), format_segment_id(id) + ".m4s"}) {
    EXPECT_THAT(read_response(request_file(find_url(playlist, prefix))),
                StartsWith("HTTP/1.0 200"));
    EXPECT_TRUE(core_.get_commands<FetchSegment>().back().allows_partial);
  }
}

TEST_F(HlsListingTest, OnlyACompleteListingShowsThatASegmentDoesNotExist) {
  std::vector<TimelineEntry> timeline = make_timeline(4);
  const SegmentId id = timeline.back().info.id;
  const auto fetch_response = [&](const SegmentsListed& listing) {
    core_.set_listing(listing);
    return read_response(request_file(format_segment_id(id) + ".ts"));
  };
  core_.set_segment_bytes(id, make_error("no reachable store has the segment"));
  EXPECT_THAT(fetch_response(create_listing(timeline)), StartsWith("HTTP/1.0 503"));
  timeline.back().state = SegmentState::lost;
  EXPECT_THAT(fetch_response(create_listing(timeline)), StartsWith("HTTP/1.0 410"));
  SegmentsListed listing = create_listing(make_timeline(3));
  EXPECT_THAT(fetch_response(listing), StartsWith("HTTP/1.0 404"));
  listing.is_partial = true;
  EXPECT_THAT(fetch_response(listing), StartsWith("HTTP/1.0 503"));
  EXPECT_THAT(fetch_response({.segments = make_error("no quorum")}), StartsWith("HTTP/1.0 503"));
}

TEST_F(HlsListingTest, GapGetsNoSegmentThatArrivesLater) {
  std::vector<TimelineEntry> timeline = make_timeline(3);
  const SegmentId id = timeline[1].info.id;
  timeline[1] = {.state = SegmentState::lost, .info = {id}};
  core_.set_listing(create_listing(timeline));
  core_.set_segment_bytes(id, encode_keyframe_segment(id));
  EXPECT_THAT(read_response(request_file(find_url(read_body(""), format_segment_id(id)))),
              StartsWith("HTTP/1.0 410"));
}

TEST_F(HlsListingTest, UrlsOutlastTheirTrimmedOrLostSource) {
  std::vector<TimelineEntry> timeline = make_timeline(4);
  const auto get_id = [&](uint32_t index) { return SegmentId{stream, 1, 2, index}; };
  core_.set_segment_bytes(get_id(0), make_error("deleted"));
  core_.set_segment_bytes(get_id(1), make_error("lost"));
  for (const uint32_t index : {2, 3}) {
    core_.set_segment_bytes(get_id(index), encode_keyframe_segment(get_id(index)));
  }
  timeline[1].state = SegmentState::lost;
  core_.set_listing(create_listing({timeline.begin() + 1, timeline.end()}));
  for (const uint32_t index : {0, 1}) {
    const std::string source = format_segment_id(get_id(index));
    for (const std::string& url :
         {"init.mp4?video=" + source,
          fmt::format("{}.m4s?start=0&video=0,9000,{}&audio=0,9000,{}&references={},0",
                      format_segment_id(get_id(3)), source, source, index)}) {
      EXPECT_THAT(read_response(request_file(url)), StartsWith("HTTP/1.0 200")) << url;
    }
  }
}

TEST_F(HlsListingTest, LatePartFetchesTheStartOfItsGroupOfPicturesUntilThatIsTrimmed) {
  std::vector<TimelineEntry> timeline = make_timeline(2);
  timeline[1].is_late = true;
  timeline[1].info.media_info->video.keyframe_position = KeyframePosition::later;
  const SegmentId first_id = timeline[0].info.id;
  const SegmentId late_id = timeline[1].info.id;
  core_.set_listing(create_listing(timeline));
  core_.set_segment_bytes(late_id, encode_keyframe_segment(late_id));
  core_.set_segment_bytes(first_id, make_error("unreachable"));
  const std::string url = find_url(read_body(""), format_segment_id(late_id) + ".m4s");
  EXPECT_THAT(read_response(request_file(url)), StartsWith("HTTP/1.0 503"));

  core_.set_segment_bytes(first_id, encode_keyframe_segment(first_id));
  EXPECT_THAT(read_response(request_file(url)), StartsWith("HTTP/1.0 200"));
  core_.set_listing({.segments = make_error("no quorum")});
  EXPECT_THAT(read_response(request_file(url)), StartsWith("HTTP/1.0 503"));

  core_.set_segment_bytes(first_id, make_error("deleted"));
  core_.set_listing(create_listing({timeline[1]}));
  EXPECT_THAT(read_response(request_file(url)), StartsWith("HTTP/1.0 200"));
}

TEST_F(HlsListingTest, AcceptsAnIncompleteVersionOnlyOfASegmentThatWasListedAsIncomplete) {
  std::vector<TimelineEntry> timeline = make_timeline(2);
  timeline[1].state = SegmentState::truncated;
  core_.set_listing(create_listing(timeline));
  const std::string playlist = read_body("");
  for (const TimelineEntry& entry : timeline) {
    const SegmentId& id = entry.info.id;
    core_.set_segment_bytes(id, SharedBytes(Bytes(1)));
    read_response(request_file(find_url(playlist, format_segment_id(id) + ".m4s")));
    EXPECT_EQ(core_.get_commands<FetchSegment>().at(id.index).accepts_incomplete,
              entry.state == SegmentState::truncated);
  }
}

TEST_F(HlsListingTest, ReloadedPlaylistContinuesItsNumbersAfterATrim) {
  // The longer playlist is formatted in the background.
  for (const uint32_t count : {12U, 1100U}) {
    const std::vector<TimelineEntry> timeline = make_timeline(count);
    core_.set_listing(create_listing(make_timeline(3), /*is_running=*/true));
    const std::string query = request_redirect();
    SegmentsListed listing = create_listing({timeline.begin() + 5, timeline.end()}, true);
    for (const TimelineEntry& entry : std::span(timeline).first(5)) {
      advance_replay_cursor(listing.trim_cursor, entry);
    }
    core_.set_listing(listing);
    EXPECT_THAT(read_body(query), HasSubstr("MEDIA-SEQUENCE:5\n"));
    listing.trim_cursor = "\x7f";
    core_.set_listing(listing);
    EXPECT_THAT(read_response(request_playlist(query)), StartsWith("HTTP/1.0 503"));
  }
}

TEST_F(HlsListingTest, RunningPlaylistKeepsItsEntriesIfMediaInfoAppears) {
  std::vector<TimelineEntry> timeline = make_timeline(4);
  for (TimelineEntry& entry : timeline) {
    entry.info.media_info.value().video.codec = Codec::h264;
  }
  std::vector<TimelineEntry> older_timeline = timeline;
  older_timeline.front().info.media_info.reset();
  core_.set_listing(create_listing(older_timeline, /*is_running=*/true));
  const std::string query = request_redirect();
  const std::string expected = read_body(query);
  EXPECT_THAT(expected, HasSubstr("-0.ts\n"));
  core_.set_listing(create_listing(timeline, /*is_running=*/true));
  EXPECT_EQ(read_body(query), expected);
}

TEST_F(HlsListingTest, PlaylistOfStoredSegmentsContinuesItsNumbersAfterATrim) {
  std::vector<TimelineEntry> timeline = make_timeline(10);
  for (TimelineEntry& entry : timeline) {
    // With their `MediaInfo`, two stored segments make one entry.
    TrackInfo& video = entry.info.media_info.value().video;
    video.codec = Codec::h264;
    video.keyframe_position =
        entry.info.id.index % 2 == 0 ? KeyframePosition::first : KeyframePosition::none;
  }
  std::vector<TimelineEntry> older_timeline = timeline;
  older_timeline.front().info.media_info.reset();
  core_.set_listing(create_listing(older_timeline, /*is_running=*/true));
  const std::string query = request_redirect();
  const std::string before = read_body(query);
  SegmentsListed listing = create_listing({timeline.begin() + 6, timeline.end()}, true);
  for (const TimelineEntry& entry : std::span(timeline).first(6)) {
    advance_replay_cursor(listing.trim_cursor, entry);
  }
  core_.set_listing(listing);
  const std::string after = read_body(query);
  EXPECT_THAT(after, HasSubstr("MEDIA-SEQUENCE:6\n#EXT-X-DISCONTINUITY-SEQUENCE:0\n"));
  EXPECT_THAT(before, testing::EndsWith(after.substr(after.find("#EXTINF"))));
}

TEST_F(HlsListingTest, OnlyASealEndsAPlaylist) {
  SegmentsListed listing = create_listing(make_timeline(3), /*is_running=*/true);
  core_.set_listing(listing);
  const std::string query = request_redirect();
  const auto has_end = [&](const std::string& parameter) {
    core_.set_listing(listing);
    return read_body(query + parameter).contains("#EXT-X-ENDLIST");
  };
  EXPECT_FALSE(has_end("") || has_end("&generation=1"));
  // A later broadcast has no segment yet.
  listing.broadcasts.back().is_finished = true;
  EXPECT_FALSE(has_end(""));
  EXPECT_TRUE(has_end("&generation=1"));
  listing.is_finished = true;
  EXPECT_TRUE(has_end(""));
}

TEST_F(HlsListingTest, RefusesInvalidFormatAndIgnoresUnknownParameters) {
  core_.set_listing(create_listing(make_timeline(3), /*is_running=*/true));
  EXPECT_THAT(read_response(request_playlist("?format_pin=mp4")), StartsWith("HTTP/1.0 400"));
  EXPECT_EQ(request_redirect("?pin=1-0000000000000002-0,1-0000000000000002-1,2000000,1,0,0,1,0"),
            request_redirect());
}

}  // namespace
}  // namespace zephyr
