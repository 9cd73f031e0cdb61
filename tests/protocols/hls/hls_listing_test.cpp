#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "edge/loopback_core.h"
#include "protocols/client_listeners.h"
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

std::vector<SegmentInfo> make_segments(uint32_t count) {
  std::vector<SegmentInfo> segments;
  for (uint32_t index = 0; index < count; ++index) {
    const TrackInfo video{2s * index, 2'000'000, 0, Codec::h264, KeyframePosition::first};
    segments.push_back({.id = {stream, 1, 2, index}, .media_info = MediaInfo{{.video = video}}});
  }
  return segments;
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

  /// Returns the query of the URL that players reload.
  std::string request_redirect() {
    const std::string response = read_response(request_playlist());
    const size_t offset = response.find('?');
    return response.substr(offset, response.find('\r', offset) - offset);
  }

  boost::asio::io_context io_context_;
  LoopbackCore core_{{.max_replay_bytes = size_t{8} << 20}};
  uint16_t port_ = 0;
};

TEST_F(HlsListingTest, RepeatsLongListingWithMemoryForItsSize) {
  core_.set_segments(make_segments(10'000));
  EXPECT_THAT(read_response(request_playlist()), StartsWith("HTTP/1.0 200"));
  const std::vector<ListSegments> commands = core_.get_commands<ListSegments>();
  ASSERT_EQ(commands.size(), 2);
  EXPECT_LT(commands[0].max_segment_count, 10'000);
  EXPECT_EQ(commands[1].max_segment_count, 10'000);
}

TEST_F(HlsListingTest, FailsWhileSegmentIsUnavailableAndStatesItsLossAfterward) {
  SegmentsListed listing{.segments = make_segments(3),
                         .missing_segments = {{stream, 2, 2, 0}},
                         .unavailability = Error{"a store did not answer"}};
  core_.set_listing(listing);
  EXPECT_THAT(read_response(request_playlist()), StartsWith("HTTP/1.0 503"));
  EXPECT_THAT(read_response(request_playlist("?generation=1")),
              AllOf(StartsWith("HTTP/1.0 200"), Not(HasSubstr("Lost"))));
  listing.unavailability.reset();
  core_.set_listing(listing);
  EXPECT_THAT(read_response(request_playlist()),
              AllOf(StartsWith("HTTP/1.0 200"), HasSubstr("Zephyr-Lost-Segments: 1\r\n")));
  EXPECT_THAT(read_response(request_playlist("?generation=2")), StartsWith("HTTP/1.0 410"));
}

TEST_F(HlsListingTest, OnlyACompleteListingShowsThatASegmentDoesNotExist) {
  const SegmentId id{stream, 2, 2, 1};
  const std::string url = format_segment_id(id) + ".ts";
  core_.set_segment_bytes(id, make_error("no reachable store has the segment"));
  core_.set_listing({.segments = make_segments(3)});
  EXPECT_THAT(read_response(request_file(url)), StartsWith("HTTP/1.0 404"));
  core_.set_listing({.segments = make_segments(3), .is_partial = true});
  EXPECT_THAT(read_response(request_file(url)), StartsWith("HTTP/1.0 503"));
  core_.set_listing({.segments = make_segments(3), .unavailability = Error{"a store is down"}});
  EXPECT_THAT(read_response(request_file(url)), StartsWith("HTTP/1.0 503"));
}

TEST_F(HlsListingTest, AcceptsAnIncompleteVersionOnlyOfASegmentThatWasListedAsIncomplete) {
  std::vector<SegmentInfo> segments = make_segments(2);
  segments[1].is_incomplete = true;
  segments[1].is_generation_finished = true;
  core_.set_segments(segments);
  const std::string playlist = read_response(request_playlist());
  for (const SegmentInfo& segment : segments) {
    core_.set_segment_bytes(segment.id, SharedBytes(Bytes(1)));
    const size_t offset = playlist.find(format_segment_id(segment.id) + ".m4s");
    read_response(request_file(playlist.substr(offset, playlist.find('\n', offset) - offset)));
    EXPECT_EQ(core_.get_commands<FetchSegment>().at(segment.id.index).accepts_incomplete,
              segment.is_incomplete);
  }
}

TEST_F(HlsListingTest, PlaylistRunsWhileEverySegmentOfALaterBroadcastIsWithheld) {
  std::vector<SegmentInfo> segments = make_segments(4);
  for (SegmentInfo& segment : segments) {
    segment.is_stream_recording = true;
    segment.is_generation_finished = segment.id.index < 3;
  }
  segments.back().id.generation = 2;
  segments.back().is_incomplete = true;
  core_.set_segments(segments);
  EXPECT_THAT(read_response(request_playlist()), Not(HasSubstr("#EXT-X-ENDLIST")));
  EXPECT_THAT(read_response(request_playlist("?generation=1")), HasSubstr("#EXT-X-ENDLIST"));
  segments[2].is_generation_finished = false;
  core_.set_segments(segments);
  EXPECT_THAT(read_response(request_playlist("?generation=1")), Not(HasSubstr("#EXT-X-ENDLIST")));
}

TEST_F(HlsListingTest, StatesPartialListing) {
  core_.set_listing({.segments = make_segments(3)});
  EXPECT_THAT(read_response(request_playlist()), Not(HasSubstr("Partial")));
  core_.set_listing({.segments = make_segments(3), .is_partial = true});
  EXPECT_THAT(read_response(request_playlist()),
              AllOf(StartsWith("HTTP/1.0 200"), HasSubstr("Zephyr-Partial-Listing: true\r\n")));
}

TEST_F(HlsListingTest, PinnedPlaylistOmitsLateSegment) {
  // The longer playlist is planned in the background.
  for (const uint32_t count : {10U, 1100U}) {
    std::vector<SegmentInfo> segments = make_segments(count);
    for (SegmentInfo& segment : segments) {
      segment.is_stream_recording = true;
    }
    core_.set_segments({segments.begin(), segments.end() - 6});
    const std::string query = request_redirect();
    const auto read_body = [&] {
      const std::string response = read_response(request_playlist(query));
      return response.substr(response.find("#EXTM3U"));
    };
    std::vector first_segments(segments.begin(), segments.end() - 1);
    first_segments.erase(first_segments.end() - 3);
    core_.set_segments(first_segments);
    const std::string first_body = read_body();
    EXPECT_THAT(first_body, HasSubstr("#EXT-X-DISCONTINUITY\n"));
    core_.set_segments(segments);
    EXPECT_THAT(read_body(), StartsWith(first_body + "#EXTINF"));
  }
}

TEST_F(HlsListingTest, AwaitedUploadRemovesNoServedEntry) {
  std::vector<SegmentInfo> segments = make_segments(12);
  for (SegmentInfo& segment : segments) {
    segment.is_stream_recording = true;
  }
  segments.erase(segments.begin() + 4);
  core_.set_segments({segments.begin(), segments.begin() + 3});
  const std::string query = request_redirect();
  core_.set_segments({segments.begin(), segments.end() - 2});
  const std::string response = read_response(request_playlist(query));
  for (SegmentInfo& segment : std::span(segments).subspan(4)) {
    segment.is_incomplete = segment.follows_awaited_upload = true;
  }
  core_.set_segments(segments);
  EXPECT_THAT(read_response(request_playlist(query)),
              testing::EndsWith(response.substr(response.find("#EXTM3U"))));
}

TEST_F(HlsListingTest, ReadsTheCheckpointAgainBeforeReplacingAPin) {
  std::vector<SegmentInfo> segments = make_segments(12);
  segments[2].is_stream_recording = segments.back().is_stream_recording = true;
  core_.set_segments({segments.begin(), segments.begin() + 3});
  const std::string query = request_redirect();
  core_.set_segments(segments);
  read_response(request_playlist(query));
  core_.set_segments({segments.begin() + 5, segments.end()});
  core_.omit_next_playlist_state();
  EXPECT_THAT(read_response(request_playlist(query)), HasSubstr("MEDIA-SEQUENCE:6\n"));
}

TEST_F(HlsListingTest, RunningPlaylistKeepsItsFormatIfMediaInfoAppearsOrDisappears) {
  std::vector<SegmentInfo> segments = make_segments(4);
  segments.back().is_stream_recording = true;
  std::vector<SegmentInfo> older_segments = segments;
  older_segments.front().media_info.reset();
  core_.set_segments(older_segments);
  const std::string stored_query = request_redirect();
  core_.set_segments(segments);
  EXPECT_THAT(read_response(request_playlist(stored_query)), HasSubstr("-0.ts\n"));
  const std::string pinned_query = request_redirect();
  core_.set_segments(older_segments);
  EXPECT_THAT(read_response(request_playlist(pinned_query)), StartsWith("HTTP/1.0 503"));
}

TEST_F(HlsListingTest, LaterBroadcastKeepsOnlyPlaylistOfAllGenerationsOpen) {
  std::vector<SegmentInfo> segments = make_segments(3);
  for (SegmentInfo& segment : segments) {
    segment.is_stream_recording = true;
    segment.is_generation_finished = true;
  }
  core_.set_segments(segments);
  EXPECT_THAT(read_response(request_playlist()), HasSubstr("index.m3u8?pin="));
  EXPECT_THAT(read_response(request_playlist("?generation=1")), HasSubstr("#EXT-X-ENDLIST"));
}

}  // namespace
}  // namespace zephyr
