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

TEST_F(HlsListingTest, StaleOrderEndsNoPlaylistThatALaterBroadcastCanContinue) {
  std::vector<TimelineEntry> timeline = make_timeline(8);
  for (TimelineEntry& entry : std::span(timeline).subspan(4)) {
    entry.info.id.generation = 2;
  }
  core_.set_listing(create_listing(timeline, /*is_running=*/true));
  const std::string query = request_redirect();
  const std::string later_query = request_redirect("?generation=2");
  const std::string complete_body = read_body(query);
  timeline.resize(4);
  SegmentsListed listing = create_listing(timeline);
  listing.is_order_stale = true;
  core_.set_listing(listing);
  const std::string body = read_body(query);
  EXPECT_THAT(body, HasSubstr("-3.m4s"));
  EXPECT_THAT(complete_body, StartsWith(body));
  EXPECT_THAT(read_response(request_playlist(later_query)), StartsWith("HTTP/1.0 503"));
  EXPECT_THAT(read_body(query + "&generation=1"), HasSubstr("#EXT-X-ENDLIST"));
  EXPECT_THAT(read_body(""), HasSubstr("#EXT-X-ENDLIST"));
}

TEST_F(HlsListingTest, StaleOrderServesNoPlaylistThatHasSortedFurtherPositions) {
  std::vector<TimelineEntry> timeline = make_timeline(6);
  std::swap(timeline[1].info, timeline[5].info);
  timeline[5].is_late = true;
  core_.set_listing(create_listing(timeline, /*is_running=*/true));
  const std::string query = request_redirect();
  timeline.pop_back();
  SegmentsListed listing = create_listing(timeline, /*is_running=*/true);
  listing.is_order_stale = true;
  core_.set_listing(listing);
  EXPECT_THAT(read_response(request_playlist(query)), StartsWith("HTTP/1.0 503"));
}

TEST_F(HlsListingTest, StaleOrderIsMarkedAndProvesNoAbsence) {
  std::vector<TimelineEntry> timeline = make_timeline(8);
  core_.set_listing(create_listing(timeline, /*is_running=*/true));
  const std::string query = request_redirect();
  const std::string clip_query = request_redirect("?start=10");
  EXPECT_THAT(read_response(request_playlist(query)), Not(HasSubstr("Partial")));
  timeline.resize(3);
  SegmentsListed listing = create_listing(timeline, /*is_running=*/true);
  listing.is_order_stale = true;
  core_.set_listing(listing);
  EXPECT_THAT(read_response(request_playlist(query)),
              AllOf(StartsWith("HTTP/1.0 200"), HasSubstr("Zephyr-Partial-Listing")));
  EXPECT_THAT(read_response(request_playlist(clip_query)), StartsWith("HTTP/1.0 503"));
  core_.set_listing({.is_partial = true});
  EXPECT_THAT(read_response(request_playlist(query + "&partial=1")), StartsWith("HTTP/1.0 503"));
}

TEST_F(HlsListingTest, FinishedPlaylistNeedsNoCommittedOrder) {
  SegmentsListed listing = create_listing(make_timeline(4));
  listing.is_order_provisional = true;
  listing.unavailability = Error{"the catalog could not commit the order"};
  core_.set_listing(listing);
  EXPECT_THAT(read_response(request_playlist()),
              AllOf(StartsWith("HTTP/1.0 200"), Not(HasSubstr("Partial"))));
  listing.is_finished = false;
  core_.set_listing(listing);
  EXPECT_THAT(read_response(request_playlist()), StartsWith("HTTP/1.0 503"));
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
  // Only a reloaded playlist that a later broadcast continues has a late part.
  core_.set_listing(create_listing(make_timeline(2), /*is_running=*/true));
  const std::string query = request_redirect();
  timeline.push_back(timeline[0]);
  timeline[2].position = 2;
  timeline[2].info.id.generation = 2;
  core_.set_listing(create_listing(timeline));
  core_.set_segment_bytes(late_id, encode_keyframe_segment(late_id));
  core_.set_segment_bytes(first_id, make_error("unreachable"));
  const std::string url = find_url(read_body(query), format_segment_id(late_id) + ".m4s");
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
    advance_replay_cursor(listing.trim_cursor, std::span(timeline).first(5), {},
                          {stream, UINT64_MAX});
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
  advance_replay_cursor(listing.trim_cursor, std::span(timeline).first(6), {},
                        {stream, UINT64_MAX});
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

/// The timeline with `indexes` at its positions. A negative one is a gap, and those from position
/// `first_late_position` on are late.
std::vector<TimelineEntry> arrange_timeline(const std::vector<int>& indexes,
                                            uint64_t first_late_position) {
  const std::vector<TimelineEntry> entries = make_timeline(20);
  std::vector<TimelineEntry> timeline;
  for (const int index : indexes) {
    TimelineEntry entry = entries.at(std::abs(index));
    if (index < 0) {
      entry = {.state = SegmentState::lost, .info = {entry.info.id}};
    }
    entry.position = timeline.size();
    entry.is_late = entry.position >= first_late_position;
    timeline.push_back(entry);
  }
  return timeline;
}

TEST_F(HlsListingTest, NewRequestsGetAMisorderedRecordingInOrder) {
  for (const TimelineEntry& entry : make_timeline(8)) {
    core_.set_segment_bytes(entry.info.id, encode_keyframe_segment(entry.info.id));
  }
  const auto read_responses = [&](const SegmentsListed& listing) {
    core_.set_listing(listing);
    return std::array{read_response(request_playlist()),
                      read_response(request_file("recording.mp4"))};
  };
  const auto expected = read_responses(create_listing(make_timeline(8)));
  ASSERT_THAT(expected, testing::Each(StartsWith("HTTP/1.0 200")));
  // As release 0.4.0 has committed it.
  SegmentsListed listing = create_listing(arrange_timeline({0, -1, 2, 6, 1, 3, 7, 4, 5}, 3));
  EXPECT_EQ(read_responses(listing), expected);
  listing.waiting_entries = {listing.timeline.back()};
  listing.timeline.pop_back();
  EXPECT_EQ(read_responses(listing), expected);
}

TEST_F(HlsListingTest, EachReloadedPlaylistKeepsItsOrderAndItsNumbersAfterATrim) {
  std::vector<TimelineEntry> timeline = arrange_timeline({0, -1, 2, 5, 1, 3, 4, 6, 7, 8, 9}, 3);
  for (TimelineEntry& entry : std::span(timeline).subspan(7)) {
    entry.is_late = false;
    entry.info.id.generation = 2;
  }
  std::vector<std::string> queries;
  for (const int count : {3, 5, 9}) {
    core_.set_listing(create_listing({timeline.begin(), timeline.begin() + count}, true));
    queries.push_back(request_redirect());
  }
  SegmentsListed listing = create_listing(timeline, /*is_running=*/true);
  core_.set_listing(listing);
  const std::array playlists{read_body(queries[0]), read_body(queries[1]), read_body(queries[2])};
  EXPECT_THAT(playlists[0], testing::ContainsRegex("-1.m4s.gap=1.*-5.m4s.*-1.m4s.*-3.m4s"));
  EXPECT_THAT(playlists[2],
              AllOf(testing::ContainsRegex("-1.m4s.*-3.m4s.*-5.m4s"), Not(HasSubstr("GAP"))));
  const auto count_entries = [](const std::string& playlist) {
    const size_t offset = playlist.find("MEDIA-SEQUENCE:") + std::strlen("MEDIA-SEQUENCE:");
    return std::stoul(playlist.substr(offset)) + std::ranges::count(playlist, '?') -
           (playlist.contains("EXT-X-MAP") ? 1 : 0);
  };
  for (const SegmentId& point :
       {SegmentId{stream, 1, 2, 2}, {stream, 1, 2, 4}, {stream, 2, 2, 7}}) {
    advance_replay_cursor(listing.trim_cursor, listing.timeline, listing.trim_point, point);
    listing.trim_point = point;
    listing.timeline.erase(listing.timeline.begin(),
                           std::ranges::find_if(listing.timeline, [&](const TimelineEntry& entry) {
                             return entry.info.id >= point;
                           }));
    core_.set_listing(listing);
    for (size_t index = 0; index < queries.size(); ++index) {
      const std::string playlist = read_body(queries[index]);
      EXPECT_THAT(playlists[index], testing::EndsWith(playlist.substr(playlist.find("#EXTINF"))));
      EXPECT_EQ(count_entries(playlist), count_entries(playlists[index])) << index;
    }
  }
}

TEST_F(HlsListingTest, ResumptionContinuesOnlyThePlaylistsThatHaveNotEnded) {
  std::vector<TimelineEntry> timeline = arrange_timeline({0, -1, 2, 1, 3, 4, 5}, 3);
  timeline[5].is_late = timeline[6].is_late = false;
  SegmentsListed listing = create_listing({timeline.begin(), timeline.begin() + 3}, true);
  core_.set_listing(listing);
  const std::string first_query = request_redirect();
  listing.is_finished = true;
  listing.broadcasts[0] = {.generation = 1, .is_finished = true, .is_awaiting_seal = true};
  core_.set_listing(listing);
  EXPECT_THAT(read_body(""), HasSubstr("ENDLIST"));
  EXPECT_THAT(read_body(first_query), Not(HasSubstr("ENDLIST")));
  listing.broadcasts[0].is_awaiting_seal = false;
  core_.set_listing(listing);
  const std::string ended_playlist = read_body(first_query);
  EXPECT_THAT(ended_playlist, HasSubstr("ENDLIST"));

  listing.is_finished = false;
  listing.broadcasts[0] = {.generation = 1, .is_resuming = true};
  core_.set_listing(listing);
  const std::string second_query = request_redirect();
  EXPECT_EQ(read_body(first_query), ended_playlist);
  const std::string waiting_playlist = read_body(second_query);
  EXPECT_THAT(waiting_playlist, Not(HasSubstr("ENDLIST")));
  // The session lapses before its first segment.
  listing.is_finished = true;
  listing.broadcasts[0] = {.generation = 1, .is_finished = true};
  core_.set_listing(listing);
  EXPECT_EQ(read_body(second_query), waiting_playlist);
  listing.broadcasts[0].end_time = 1s;
  core_.set_listing(listing);
  EXPECT_THAT(read_body(second_query), HasSubstr("ENDLIST"));
  core_.set_listing(create_listing(timeline, /*is_running=*/true));
  EXPECT_EQ(read_body(first_query), ended_playlist);
  EXPECT_THAT(read_body(second_query), AllOf(HasSubstr("-4.m4s"), Not(HasSubstr("ENDLIST"))));
  EXPECT_THAT(read_body(request_redirect()),
              AllOf(HasSubstr("-4.m4s"), Not(HasSubstr("#EXT-X-DISCONTINUITY\n"))));
}

TEST_F(HlsListingTest, UrlOfAResumingBroadcastEndsAtTheSealOfThatResumption) {
  SegmentsListed listing = create_listing(make_timeline(3), /*is_running=*/true);
  listing.broadcasts[0] = {.generation = 1, .is_resuming = true, .sealed_resumption = 2};
  core_.set_listing(listing);
  const std::string query = request_redirect();
  listing.is_finished = true;
  listing.broadcasts[0] = {.generation = 1, .is_finished = true, .sealed_resumption = 2};
  core_.set_listing(listing);
  EXPECT_THAT(read_body(query), AllOf(HasSubstr("#EXTINF"), Not(HasSubstr("ENDLIST"))));
  listing.broadcasts[0].sealed_resumption = 3;
  core_.set_listing(listing);
  EXPECT_THAT(read_body(query), HasSubstr("ENDLIST"));
}

TEST_F(HlsListingTest, NextBroadcastRemovesNoEntryOfAnEndedPlaylist) {
  core_.set_listing(create_listing(make_timeline(3), /*is_running=*/true));
  const std::string query = request_redirect();
  SegmentsListed listing = create_listing(make_timeline(3));
  core_.set_listing(listing);
  const std::string ended_playlist = read_body(query);
  listing.is_finished = false;
  core_.set_listing(listing);
  EXPECT_EQ(read_body(query) + "#EXT-X-ENDLIST\n", ended_playlist);
  EXPECT_EQ(read_body(request_redirect()), read_body(query));
}

TEST_F(HlsListingTest, DeletionOfTheLastBroadcastKeepsItsLastEntryAsAGap) {
  std::vector<TimelineEntry> timeline = make_timeline(4);
  for (TimelineEntry& entry : std::span(timeline).subspan(2)) {
    entry.info.id.generation = 2;
  }
  SegmentsListed listing = create_listing(timeline);
  listing.broadcasts = {{.generation = 1, .is_finished = true},
                        {.generation = 2, .is_finished = true},
                        {.generation = 3}};
  listing.is_finished = false;
  core_.set_listing(listing);
  const std::string query = request_redirect();
  ASSERT_THAT(read_body(query), HasSubstr("-3.m4s"));
  listing.broadcasts.erase(listing.broadcasts.begin() + 1);
  listing.segments->resize(2);
  for (TimelineEntry& entry : std::span(listing.timeline).subspan(2)) {
    entry.state = SegmentState::deleted;
  }
  core_.set_listing(listing);
  EXPECT_THAT(read_body(query),
              AllOf(HasSubstr("-3.m4s"), HasSubstr("#EXT-X-GAP"), Not(HasSubstr("ENDLIST"))));
}

TEST_F(HlsListingTest, TrimMovesNoClipOfASelectedBroadcast) {
  std::vector<TimelineEntry> timeline = make_timeline(20);
  for (TimelineEntry& entry : std::span(timeline).subspan(3)) {
    entry.info.id.generation = 2;
  }
  const std::string query = "?generation=2&start=14&end=18";
  core_.set_listing(create_listing(timeline));
  const std::string expected = read_body(query);
  for (const int count : {2, 3, 4, 9}) {
    SegmentsListed listing = create_listing({timeline.begin() + count, timeline.end()});
    advance_replay_cursor(listing.trim_cursor, timeline, {}, timeline[count].info.id);
    core_.set_listing(listing);
    EXPECT_EQ(read_body(query), expected) << count;
  }
}

TEST_F(HlsListingTest, SegmentsThatExpireDuringAListingAreNoLoss) {
  std::vector<TimelineEntry> timeline = make_timeline(4);
  for (TimelineEntry& entry : timeline) {
    core_.set_segment_bytes(entry.info.id, encode_keyframe_segment(entry.info.id));
    entry.state = entry.position < 2 ? SegmentState::deleted : entry.state;
  }
  core_.set_listing(create_listing(timeline));
  EXPECT_THAT(read_response(request_file("recording.mp4")), StartsWith("HTTP/1.0 200"));
  EXPECT_THAT(read_body(""), AllOf(HasSubstr("MEDIA-SEQUENCE:2\n"), Not(HasSubstr("GAP"))));
}

TEST_F(HlsListingTest, ErrorsAreNotCachedAndPagesCanReadTheLossHeaders) {
  std::vector<TimelineEntry> timeline = make_timeline(1);
  timeline[0].state = SegmentState::lost;
  core_.set_listing(create_listing(timeline));
  core_.set_segment_bytes(timeline[0].info.id, make_error("lost"));
  for (const std::string& url : {std::string("index.m3u8"), std::string("recording.mp4"),
                                 format_segment_id(timeline[0].info.id) + ".ts"}) {
    EXPECT_THAT(read_response(request_file(url)),
                AllOf(StartsWith("HTTP/1.0 410"), HasSubstr("Cache-Control: no-"),
                      HasSubstr("Access-Control-Expose-Headers: *\r\n")));
  }
}

TEST_F(HlsListingTest, RefusesInvalidFormatAndIgnoresUnknownParameters) {
  core_.set_listing(create_listing(make_timeline(3), /*is_running=*/true));
  EXPECT_THAT(read_response(request_playlist("?format_pin=mp4")), StartsWith("HTTP/1.0 400"));
  EXPECT_EQ(request_redirect("?pin=1-0000000000000002-0,1-0000000000000002-1,2000000,1,0,0,1,0"),
            request_redirect());
}

}  // namespace
}  // namespace zephyr
