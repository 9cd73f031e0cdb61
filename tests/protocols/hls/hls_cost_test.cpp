#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "base/thread_cpu_time.h"
#include "edge/loopback_core.h"
#include "media/libav_codec.h"
#include "protocols/client_listeners.h"
#include "protocols/hls/hls_transport_stream.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

using boost::asio::ip::tcp;
using testing::HasSubstr;
using testing::StartsWith;

const SegmentId first_id{StreamName::parse("show")->get_id(), 1, 2, 0};
const std::string segment_path = "/replay/show/" + format_segment_id(first_id);

MediaFrame make_frame(Track track, CodecConfiguration configuration, Bytes payload) {
  return {.track = track,
          .is_keyframe = true,
          .configuration = std::make_shared<const CodecConfiguration>(std::move(configuration)),
          .payload = SharedBytes(std::move(payload))};
}

/// Returns a segment of `frame_count` AAC frames, 20 ms apart.
SharedBytes encode_audio_segment(const SegmentId& id, size_t frame_count, size_t payload_bytes) {
  SegmentBuilder builder;
  MediaFrame frame =
      make_frame(Track::audio, {.audio_codec = Codec::aac, .audio_record = {0x11, 0x90}},
                 Bytes(payload_bytes, 1));
  for (size_t index = 0; index < frame_count; ++index) {
    EXPECT_TRUE(builder.try_add_frame(frame));
    frame.configuration = nullptr;
    frame.decode_time += 20ms;
  }
  return builder.encode_segment(id);
}

Duration measure_cpu_time(const std::function<void()>& function) {
  const Duration start_time = read_thread_cpu_time(pthread_self());
  function();
  return read_thread_cpu_time(pthread_self()) - start_time;
}

class HlsRequestCostTest : public testing::Test {
 protected:
  static constexpr size_t max_replay_bytes = size_t{32} << 20;

  HlsRequestCostTest() {
    HttpRouter router;
    router.add_route(HttpMethod::get, "/cpu", [](HttpExchange& exchange, const auto& /*captures*/) {
      exchange.send_response(make_text_response(
          HttpStatus::ok, std::to_string(read_thread_cpu_time(pthread_self()).count())));
    });
    port_ = add_client_listeners(core_.get_server(), {.http = {"127.0.0.1:0"}}, std::move(router))
                .http.plain;
    core_.start_threads();
  }

  tcp::socket send_request(const std::string& target, const std::string& method = "GET") {
    tcp::socket socket(io_context_);
    socket.connect({boost::asio::ip::address_v4::loopback(), port_});
    boost::asio::write(socket, boost::asio::buffer(method + " " + target + " HTTP/1.0\r\n\r\n"));
    return socket;
  }

  static std::string read_response(tcp::socket socket) {
    std::string response;
    boost::system::error_code error;
    boost::asio::read(socket, boost::asio::dynamic_buffer(response), error);
    return response;
  }

  Duration read_worker_time() {
    const std::string response = read_response(send_request("/cpu"));
    return Duration(std::stoll(response.substr(response.rfind('\n'))));
  }

  boost::asio::io_context io_context_;
  LoopbackCore core_{{.max_replay_bytes = max_replay_bytes}};
  uint16_t port_ = 0;
};

TEST_F(HlsRequestCostTest, ConvertsSegmentOutsideWorker) {
  const SharedBytes bytes = encode_audio_segment(first_id, max_segment_frame_count, 100);
  core_.set_segment_bytes(first_id, bytes);
  const Duration conversion_time = measure_cpu_time([&] {
    const auto tracks =
        build_hls_tracks({first_id}, parse_stored_segments({{first_id, bytes}}).value(), false);
    EXPECT_TRUE(mux_transport_stream(interleave_for_transport_stream(tracks.value())));
  });
  const Duration initial_time = read_worker_time();
  EXPECT_THAT(read_response(send_request(segment_path + ".ts", "HEAD")),
              StartsWith("HTTP/1.0 200"));
  EXPECT_LT(read_worker_time() - initial_time, conversion_time / 2);
}

TEST_F(HlsRequestCostTest, CountsFillerAgainstMemoryLimit) {
  SegmentBuilder builder;
  ASSERT_TRUE(builder.try_add_frame(make_frame(Track::video, {Codec::av1}, Bytes(50'000))));
  core_.set_segment_bytes(first_id, builder.encode_segment(first_id));
  // The keyframe is repeated for 60 s, so the limit has no room for three responses.
  const std::string target = segment_path + ".m4s?start=0&video=0,60000000";
  const std::string expected = read_response(send_request(target));
  ASSERT_GT(expected.size(), max_replay_bytes / 3);
  constexpr size_t request_count = 4;
  std::vector<tcp::socket> sockets;
  sockets.reserve(request_count);
  while (sockets.size() < request_count) {
    sockets.push_back(send_request(target));
  }
  const auto has_response = [](const tcp::socket& socket) { return socket.available() > 0; };
  // A request that lacks memory fetches its segment again when its turn comes.
  while (!sockets.empty()) {
    ASSERT_TRUE(wait_until([&] { return std::ranges::any_of(sockets, has_response); }));
    std::this_thread::sleep_for(200ms);
    EXPECT_LE(std::ranges::count_if(sockets, has_response) * expected.size(), max_replay_bytes);
    const auto socket = std::ranges::find_if(sockets, has_response);
    EXPECT_THAT(read_response(std::move(*socket)).substr(0, 100), expected.substr(0, 100));
    sockets.erase(socket);
  }
}

TEST(HlsConversionCostTest, LimitsFrameCountOfJoinedSegments) {
  const SharedBytes bytes = encode_audio_segment(first_id, max_segment_frame_count, 1);
  StoredSegments segments;
  for (uint32_t index = 0; index <= max_hls_frame_count / max_segment_frame_count; ++index) {
    segments[{.index = index}] = bytes;
  }
  EXPECT_THAT(parse_stored_segments(segments).error().message,
              HasSubstr("65536 frames; the limit"));
}

TEST(HlsConversionCostTest, ComparesSharedRecordOnce) {
  const auto measure_conversion = [](size_t record_bytes) {
    CodecConfiguration configuration{.audio_codec = Codec::aac, .audio_record = {0x11, 0x90}};
    configuration.audio_record.resize(record_bytes);
    const StoredFrames frames = {
        {first_id, std::vector(20'000, make_frame(Track::audio, configuration, {1}))}};
    const HlsSegmentPlan plan{first_id, {0s}, {.audio = TrackPlan{0s, 30s, first_id}}};
    return measure_cpu_time([&] {
      EXPECT_FALSE(
          interleave_for_transport_stream(build_hls_tracks(plan, frames, true).value()).empty());
    });
  };
  EXPECT_LT(measure_conversion(size_t{1} << 20), 10 * measure_conversion(2) + 50ms);
}

TEST(HlsConversionCostTest, LimitsRepeatedRecords) {
  std::vector frames = {make_frame(Track::video, {Codec::h264, Bytes(size_t{64} << 10)}, {1})};
  for (int index = 0; index < 2000; ++index) {
    frames.push_back(make_frame(
        Track::audio, {.audio_codec = Codec::aac, .audio_record = Bytes(2, index % 2)}, {1}));
  }
  const auto tracks = build_hls_tracks({first_id}, {{first_id, frames}}, false);
  ASSERT_FALSE(tracks);
  EXPECT_THAT(tracks.error().message, HasSubstr("records exceed 67108864 bytes"));
}

MediaFrame make_repetitive_keyframe(Codec codec, const Bytes& record, const Bytes& unit,
                                    int count) {
  Bytes payload;
  for (int index = 0; index < count; ++index) {
    ByteWriter(payload).write_bytes(unit);
  }
  return make_frame(Track::video, {codec, record}, std::move(payload));
}

const Bytes empty_avc_record = {1, 0x42, 0, 0x1f, 0xff, 0xe0, 0};

TEST(HevcRecordTest, DeclaredUnitCountDoesNotEnlargeTransportStream) {
  // One array that declares 65,535 video parameter sets, and ends.
  Bytes record(26, 1);
  std::ranges::copy(std::array<uint8_t, 5>{3, 1, 32, 0xff, 0xff}, record.begin() + 21);
  const MediaFrame keyframe =
      make_repetitive_keyframe(Codec::hevc, record, {0, 0, 0, 3, 0x26, 1, 0x80}, 1);
  EXPECT_LT(mux_transport_stream({&keyframe, 1}).value().size(), 2000);
}

TEST(LibavCodecTest, LogsNothingForInvalidParameterSets) {
  testing::internal::CaptureStderr();
  parse_picture_size(
      make_repetitive_keyframe(Codec::h264, empty_avc_record, {0, 0, 0, 3, 0x68, 0, 0x80}, 10));
  EXPECT_EQ(testing::internal::GetCapturedStderr(), "");
}

TEST(LibavCodecTest, ParsesBoundedNumberOfUnits) {
  const auto measure_parser = [](int count) {
    const MediaFrame keyframe =
        make_repetitive_keyframe(Codec::h264, empty_avc_record, {0, 0, 0, 2, 0x68, 0xce}, count);
    return measure_cpu_time([&] { parse_picture_size(keyframe); });
  };
  EXPECT_LT(measure_parser(1'000'000), 10 * measure_parser(500) + 50ms);
}

}  // namespace
}  // namespace zephyr
