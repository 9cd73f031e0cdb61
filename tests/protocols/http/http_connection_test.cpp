#include "protocols/http/http_connection.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "base/thread_cpu_time.h"
#include "edge/loopback_core.h"
#include "edge/worker.h"
#include "protocols/client_listeners.h"
#include "protocols/flv/flv_test_tags.h"
#include "protocols/hls/hls_playlist.h"
#include "protocols/rtmp/rtmp_client.h"

namespace zephyr {
namespace {

using boost::asio::ip::tcp;
using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

void count_segments(HttpExchange& exchange, const std::vector<std::string>& captures) {
  exchange.retain_state(exchange.get_connection().get_worker().list_segments(
      &exchange.get_connection(), StreamName::parse(captures[0]).value(),
      [&exchange, name = captures[0]](const SegmentsListed& listing) {
        exchange.send_response(make_text_response(
            HttpStatus::ok, fmt::format("{} has {}", name, listing.segments->size())));
      }));
}

void report_cpu_time(HttpExchange& exchange, const std::vector<std::string>& /*captures*/) {
  exchange.send_response(make_text_response(
      HttpStatus::ok, std::to_string(read_thread_cpu_time(pthread_self()).count())));
}

void throw_from_route(HttpExchange& /*exchange*/, const std::vector<std::string>& /*captures*/) {
  throw std::length_error("thrown by the route");
}

void throw_from_callback(HttpExchange& exchange, const std::vector<std::string>& /*captures*/) {
  exchange.retain_state(exchange.get_connection().get_worker().list_segments(
      &exchange.get_connection(), StreamName::parse("show").value(),
      [&exchange](const SegmentsListed& listing) {
        if (listing.segments) {
          throw std::length_error("thrown by the callback");
        }
        exchange.send_response(
            make_text_response(HttpStatus::service_unavailable, listing.segments.error().message));
      }));
}

class HttpConnectionTest : public testing::Test {
 protected:
  HttpConnectionTest() {
    HttpRouter router;
    router.add_route(HttpMethod::get, "/count/*.txt", count_segments);
    router.add_route(HttpMethod::get, "/cpu", report_cpu_time);
    router.add_route(HttpMethod::get, "/throw", throw_from_route);
    router.add_route(HttpMethod::get, "/throw-later", throw_from_callback);
    ports_ = add_client_listeners(
        core_.get_server(), {.rtmp = {"127.0.0.1:0"}, .http = {"127.0.0.1:0"}}, std::move(router));
    core_.start_threads();
  }

  static Result<void> check_token(const StreamName& name, std::string_view token) {
    return name.get_text() != "private" || token == "valid" ? Result<void>()
                                                            : make_error("the token is invalid");
  }

  tcp::socket send_request(const std::string& request) {
    tcp::socket socket(io_context_);
    socket.connect({boost::asio::ip::address_v4::loopback(), ports_.http.plain});
    boost::asio::write(socket, boost::asio::buffer(request));
    return socket;
  }

  /// Returns everything up to the end of the connection.
  std::string fetch_response(const std::string& request) {
    tcp::socket socket = send_request(request);
    std::string response;
    boost::system::error_code error;
    boost::asio::read(socket, boost::asio::dynamic_buffer(response), error);
    return response;
  }

  boost::asio::io_context io_context_;
  LoopbackCore core_{
      {.max_held_input_bytes = 256 << 10,
       .authorize_publisher = check_token,
       .authorize_viewer = check_token,
       .find_alternate_edge = [] { return NodeSpec{.http_url = "http://other.invalid"}; }}};
  ClientListenerPorts ports_;
};

TEST_F(HttpConnectionTest, EvictsLargestHoldersOfInputBeyondTheirTotalLimit) {
  const auto count_evictions = [&] { return core_.get_metric("edge_evicted_connections_total"); };
  const std::string header = "GET /cpu HTTP/1.0\r\nContent-Length: 65536\r\n\r\n";
  tcp::socket small_client = send_request(header + std::string(20'000, 'a'));
  // The limit has room for five of these.
  std::vector<tcp::socket> large_clients;
  large_clients.reserve(8);
  for (int count = 0; count < 8; ++count) {
    large_clients.push_back(send_request(header + std::string(65'000, 'a')));
  }
  ASSERT_TRUE(wait_until([&] { return count_evictions() >= 3; }));
  boost::asio::write(small_client, boost::asio::buffer(std::string(45'536, 'a')));
  std::string response;
  boost::asio::read_until(small_client, boost::asio::dynamic_buffer(response), "\r\n");
  EXPECT_THAT(response, HasSubstr("200 OK"));

  large_clients.clear();
  ASSERT_TRUE(wait_until([&] { return core_.get_metric("edge_connections") <= 1; }));
  const double earlier_count = count_evictions();
  const Bytes command =
      serialize_rtmp_message({.type = RtmpMessageType::amf0_command}, Bytes(65'000));
  std::vector<RtmpClient> rtmp_clients;
  rtmp_clients.reserve(8);
  for (int count = 0; count < 8; ++count) {
    rtmp_clients.emplace_back(
        io_context_, *SocketAddress::resolve(fmt::format("127.0.0.1:{}", ports_.rtmp.plain)),
        "live");
    rtmp_clients.back().send_bytes(ByteSpan(command).first(command.size() - 1));
  }
  EXPECT_TRUE(wait_until([&] { return count_evictions() >= earlier_count + 3; }));
}

TEST_F(HttpConnectionTest, FormatsLongPlaylistOutsideWorker) {
  std::vector<SegmentInfo> segments(72h / 2s);
  for (uint32_t index = 0; index < segments.size(); ++index) {
    const TrackInfo video{2s * index, 2'000'000, 0, Codec::h264, KeyframePosition::first};
    segments[index] = {.id = {.index = index}, .media_info = MediaInfo{{.video = video}}};
  }
  core_.set_segments(segments);
  const std::vector<TimelineEntry> timeline = create_timeline(segments);
  const Duration start_time = read_thread_cpu_time(pthread_self());
  const std::string expected =
      format_hls_playlist({timeline}, {select_hls_format({timeline}, {}).value()});
  const Duration format_time = read_thread_cpu_time(pthread_self()) - start_time;
  const auto read_worker_time = [&] {
    const std::string response = fetch_response("GET /cpu HTTP/1.0\r\n\r\n");
    return Duration(std::stoll(response.substr(response.rfind('\n'))));
  };
  const Duration initial_time = read_worker_time();
  EXPECT_THAT(fetch_response("HEAD /replay/show/index.m3u8 HTTP/1.0\r\n\r\n"),
              HasSubstr(fmt::format("Content-Length: {}\r\n", expected.size())));
  const Duration worker_time = read_worker_time() - initial_time;
  RecordProperty("worker_time_us", std::to_string(worker_time.count()));
  RecordProperty("format_time_us", std::to_string(format_time.count()));
  EXPECT_LT(worker_time, format_time / 2);
  // A client that leaves cancels its job.
  send_request("GET /replay/show/index.m3u8 HTTP/1.0\r\n\r\n").close();
  EXPECT_TRUE(fetch_response("GET /replay/show/index.m3u8 HTTP/1.0\r\n\r\n").ends_with(expected));
}

TEST_F(HttpConnectionTest, AnswersPipelinedAsynchronousRequestsInOrder) {
  EXPECT_THAT(fetch_response("GET /count/a%2Db.txt?x=1 HTTP/1.1\r\n\r\n"
                             "GET /count/c.txt HTTP/1.1\r\nConnection: close\r\n\r\n"),
              AllOf(HasSubstr("\r\n\r\na-b has 2HTTP/1.1 200"), EndsWith("\r\n\r\nc has 2")));
}

TEST_F(HttpConnectionTest, CancelsRequestOfClosedConnection) {
  core_.set_paused(true);
  tcp::socket socket = send_request("GET /count/a.txt HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(wait_until([&] { return core_.get_metric("edge_received_bytes_total") > 0; }));
  socket.close();
  ASSERT_TRUE(wait_until([&] { return core_.get_server().get_connection_count() == 0; }));
  core_.set_paused(false);
  EXPECT_THAT(fetch_response("GET /count/b.txt HTTP/1.0\r\n\r\n"), EndsWith("b has 2"));
  ASSERT_EQ(core_.get_commands<CancelRequest>().size(), 1);
  EXPECT_EQ(core_.get_commands<CancelRequest>().front().request,
            core_.get_commands<ListSegments>().front().request);
}

TEST_F(HttpConnectionTest, AnswersEachKindOfRequestWithItsStatus) {
  const std::pair<std::string, std::string> cases[] = {
      {"GET /count/.txt HTTP/1.0", "404"},
      {"POST /live/a.flv HTTP/1.0", "405"},
      {"OPTIONS /live/a.flv HTTP/1.0", "204"},
      {"GET /live/%3Cb%3E.flv HTTP/1.0", "400"},
      {"GET /live/private.flv HTTP/1.0", "403"},
      {"HEAD /live/private.flv?token=valid HTTP/1.0", "200"},
      {"HEAD /live/private.flv HTTP/1.0\r\nAuthorization: Bearer valid", "200"},
      {"HEAD /live/private.flv HTTP/1.0\r\nAuthorization: bearer valid", "200"},
      {"not HTTP", "400"},
      {"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nX: " + std::string(70'000, 'a'),
       "400"},
      {"GET /" + std::string(20'000, 'a') + " HTTP/1.0", "400"},
  };
  for (const auto& [request, status] : cases) {
    const std::string response = fetch_response(request + "\r\n\r\n");
    EXPECT_THAT(response.substr(9), StartsWith(status)) << request.substr(0, 50);
    EXPECT_THAT(response, HasSubstr("Access-Control-Allow-Origin: *"));
  }
}

TEST_F(HttpConnectionTest, ExceptionEndsOnlyItsConnection) {
  EXPECT_EQ(fetch_response("GET /throw HTTP/1.1\r\n\r\n"), "");
  // The timer dispatches a pipelined request.
  EXPECT_THAT(fetch_response("GET /count/a.txt HTTP/1.1\r\n\r\nGET /throw HTTP/1.1\r\n\r\n"),
              testing::Not(HasSubstr("thrown")));
  EXPECT_EQ(core_.get_metric("edge_protocol_errors_total"), 2);
  EXPECT_THAT(fetch_response("GET /throw-later HTTP/1.0\r\n\r\n"),
              EndsWith("internal error: thrown by the callback"));
  EXPECT_THAT(fetch_response("GET /count/b.txt HTTP/1.0\r\n\r\n"), EndsWith("b has 2"));
}

TEST_F(HttpConnectionTest, RedirectsViewerOfDrainingEdge) {
  core_.get_server().start_drain();
  EXPECT_THAT(fetch_response("GET /live/a.flv?token=t HTTP/1.0\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.0 307"),
                    HasSubstr("Location: http://other.invalid/live/a.flv?token=t\r\n")));
}

TEST_F(HttpConnectionTest, StreamsAudioOnlyFlvToViewerThatArrivesEarly) {
  tcp::socket viewer = send_request("GET /live/a.flv HTTP/1.1\r\n\r\n");
  std::string header;
  boost::asio::read_until(viewer, boost::asio::dynamic_buffer(header), "\r\n\r\n");
  EXPECT_THAT(header, AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("video/x-flv")));
  ASSERT_TRUE(wait_until([&] { return core_.get_subscribed_worker_count("a") == 1; }));

  RtmpClient publisher(
      io_context_, SocketAddress::resolve(fmt::format("127.0.0.1:{}", ports_.rtmp.plain)).value(),
      "live");
  publisher.start_publishing("a");
  publisher.send_media(RtmpMessageType::audio, 0, aac_header_tag);
  publisher.send_media(RtmpMessageType::audio, 0x12345678, aac_frame_tag);
  const Bytes expected = parse_hex(
      "464c56 01 04 00000009 00000000"
      "12 000028 00000000 000000 02 000a 6f6e4d65746144617461"
      "03 000c 617564696f636f6465636964 00 4024000000000000 000009 00000033"
      "08 000004 345678 12 000000 af001210 0000000f"
      "08 000006 345678 12 000000 af0121001122 00000011");
  Bytes received(expected.size());
  boost::asio::read(viewer, boost::asio::buffer(received));
  EXPECT_EQ(received, expected);
}

}  // namespace
}  // namespace zephyr
