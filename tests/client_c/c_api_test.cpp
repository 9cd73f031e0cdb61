#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>
#include <zephyr_client.h>

#include <atomic>
#include <future>
#include <span>
#include <thread>
#include <utility>

namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// The only edge is a bound socket that does not listen, so each attempt fails and calls back.
class CApiTest : public testing::Test {
 protected:
  void SetUp() override {
    sockaddr_in bound{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof bound;
    ASSERT_EQ(bind(descriptor, reinterpret_cast<sockaddr*>(&bound), size), 0);
    ASSERT_EQ(getsockname(descriptor, reinterpret_cast<sockaddr*>(&bound), &size), 0);
    const std::string address = "127.0.0.1:" + std::to_string(ntohs(bound.sin_port));
    const char* const pointer = address.c_str();
    edges = zephyr_create_edge_list(&pointer, 1, &error);
    ASSERT_NE(edges, nullptr) << error.message;
  }

  void TearDown() override {
    zephyr_destroy_client(client);
    zephyr_destroy_edge_list(edges);
    close(descriptor);
  }

  int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  ZephyrError error{};
  ZephyrClient* client = zephyr_create_client(nullptr, nullptr);
  ZephyrEdgeList* edges = nullptr;
};

TEST_F(CApiTest, NamesInvalidArguments) {
  const char* const address = "no-port";
  EXPECT_EQ(zephyr_create_edge_list(&address, 1, &error), nullptr);
  EXPECT_THAT(error.message, HasSubstr("no-port"));
  EXPECT_EQ(zephyr_create_edge_list(&address, 0, &error), nullptr);
  EXPECT_THAT(error.message, HasSubstr("address_count is 0"));

  const ZephyrClientConfig client_config{.ca_file = "missing.pem"};
  EXPECT_EQ(zephyr_create_client(&client_config, &error), nullptr);
  EXPECT_THAT(error.message, HasSubstr("missing.pem"));

  ZephyrViewerConfig config{};
  EXPECT_EQ(zephyr_create_viewer(client, edges, &config, &error), nullptr);
  EXPECT_STREQ(error.message, "stream is NULL");
  config.stream = "a/b";
  EXPECT_EQ(zephyr_create_viewer(client, edges, &config, &error), nullptr);
  EXPECT_THAT(error.message, HasSubstr("\"a/b\" is invalid"));
  config = {.stream = "show", .uses_fast_start = true};
  EXPECT_EQ(zephyr_create_viewer(client, edges, &config, &error), nullptr);
  EXPECT_THAT(error.message, HasSubstr("handle_decode_only_frame is NULL"));
  config.uses_fast_start = false;
  EXPECT_EQ(zephyr_prefetch_stream(client, edges, &config, ZEPHYR_PREFETCH_EDGE, &error), nullptr);
  EXPECT_THAT(error.message, HasSubstr("a prefetch needs handle_decode_only_frame"));
  EXPECT_EQ(zephyr_prefetch_stream(client, edges, &config, 0, &error), nullptr);
  EXPECT_THAT(error.message, HasSubstr("mode is 0"));
  EXPECT_FALSE(zephyr_start_watching(nullptr, &error));
  EXPECT_STREQ(error.message, "viewer is NULL");
  EXPECT_EQ(zephyr_create_replay_reader(client, nullptr, nullptr, nullptr), nullptr);
  EXPECT_FALSE(zephyr_is_replay_partial(nullptr));
  EXPECT_FALSE(zephyr_end_broadcast(nullptr, &error));
  EXPECT_STREQ(error.message, "publisher is NULL");
  zephyr_destroy_viewer(nullptr);
}

TEST_F(CApiTest, RefusesInvalidFrames) {
  const ZephyrPublisherConfig config{.stream = "show"};
  ZephyrPublisher* publisher = zephyr_create_publisher(client, edges, &config, &error);
  const ZephyrCodecConfiguration unknown_codec{.audio_codec = 99};
  const ZephyrMediaFrame invalid_rendition{.track = 3};
  const std::pair<ZephyrMediaFrame, const char*> cases[] = {
      {{.lower_renditions = &invalid_rendition, .lower_rendition_count = 1}, "track is 3"},
      {{.lower_renditions = &invalid_rendition, .lower_rendition_count = 3}, "count is 3"},
      {{.track = 2}, "track is 2"},
      {{.is_keyframe = true}, "every keyframe requires one"},
      {{.decode_time_us = INT64_MIN}, "decode_time_us is -"},
      {{.configuration = &unknown_codec}, "audio_codec is 99"},
      {{.payload = {nullptr, 1}}, "payload.data is NULL"},
      {{.payload = {nullptr, (8 << 20) + 1}}, "the limit is 8388608"}};
  for (const auto& [frame, expected_text] : cases) {
    EXPECT_FALSE(zephyr_send_frame(publisher, &frame, &error));
    EXPECT_THAT(error.message, HasSubstr(expected_text));
  }
  const ZephyrMediaFrame valid_frame{};
  EXPECT_TRUE(zephyr_send_frame(publisher, &valid_frame, &error));
  ZephyrPublisherStatus status{.state = ZEPHYR_PUBLISHER_LIVE};
  EXPECT_TRUE(zephyr_get_publisher_status(publisher, &status, &error));
  EXPECT_EQ(status.state, ZEPHYR_PUBLISHER_CONNECTING);
  zephyr_destroy_publisher(publisher);
}

TEST_F(CApiTest, ChecksSentMetadata) {
  const ZephyrPublisherConfig config{.stream = "show"};
  ZephyrPublisher* publisher = zephyr_create_publisher(client, edges, &config, &error);
  EXPECT_TRUE(zephyr_send_metadata(publisher, "score", {}, &error));
  EXPECT_FALSE(zephyr_send_metadata(publisher, "a b", {}, &error));
  EXPECT_THAT(error.message, HasSubstr("name must have"));
  EXPECT_FALSE(zephyr_send_metadata(publisher, "score", {nullptr, 4097}, &error));
  EXPECT_THAT(error.message, HasSubstr("the limit is 4096"));
  zephyr_destroy_publisher(publisher);
}

TEST_F(CApiTest, ReadsEachMetadataItemOnce) {
  using namespace std::string_view_literals;
  constexpr auto payload = "\0\0\0\x24\x06\x05\x20zephyr.metadata17 1 0 score Mjox\x80"sv;
  const ZephyrCodecConfiguration configuration{.video_codec = ZEPHYR_CODEC_H264};
  const ZephyrMediaFrame frame{
      .is_keyframe = true,
      .configuration = &configuration,
      .payload = {reinterpret_cast<const uint8_t*>(payload.data()), payload.size()}};
  ZephyrMetadataReader* reader = zephyr_create_metadata_reader(&error);
  ZephyrMetadataList list{};
  ASSERT_TRUE(zephyr_read_metadata(reader, &frame, &list, &error));
  ASSERT_EQ(list.item_count, 1);
  EXPECT_STREQ(list.items->name, "score");
  EXPECT_THAT(std::span(list.items->data.data, list.items->data.size),
              testing::ElementsAre('2', ':', '1'));
  ASSERT_TRUE(zephyr_read_metadata(reader, &frame, &list, &error));
  EXPECT_EQ(list.item_count, 0);
  zephyr_destroy_metadata_reader(reader);
}

TEST_F(CApiTest, DestructionWaitsForRunningCallback) {
  struct State {
    std::promise<void> start;
    std::atomic<int> started_count = 0;
    std::atomic<int> finished_count = 0;
  } state;
  const ZephyrViewerConfig config{
      .stream = "show", .user_data = &state, .handle_edge_change = [](void* data, const char*) {
        State& shared = *static_cast<State*>(data);
        if (++shared.started_count == 1) {
          shared.start.set_value();
        }
        std::this_thread::sleep_for(50ms);
        ++shared.finished_count;
      }};
  ZephyrViewer* viewer = zephyr_create_viewer(client, edges, &config, &error);
  state.start.get_future().wait();
  zephyr_destroy_viewer(viewer);
  const int finished_count = state.finished_count;
  EXPECT_EQ(finished_count, state.started_count);
  std::this_thread::sleep_for(300ms);  // Exceeds the delay of the next attempt.
  EXPECT_EQ(state.started_count, finished_count);
}

TEST_F(CApiTest, CallbackUsesItsHandleDuringDestruction) {
  struct State {
    std::promise<ZephyrPublisher*> publisher;
    std::future<ZephyrPublisher*> created_publisher = publisher.get_future();
    std::promise<void> start;
    bool has_started = false;
    bool has_used_handle = false;
  } state;
  const ZephyrPublisherConfig config{
      .stream = "show", .user_data = &state, .handle_edge_change = [](void* data, const char*) {
        State& shared = *static_cast<State*>(data);
        if (std::exchange(shared.has_started, true)) {
          return;
        }
        ZephyrPublisher* publisher = shared.created_publisher.get();
        shared.start.set_value();
        std::this_thread::sleep_for(50ms);
        const ZephyrMediaFrame frame{};
        ZephyrPublisherStatus status{};
        shared.has_used_handle = zephyr_send_frame(publisher, &frame, nullptr) &&
                                 zephyr_get_publisher_status(publisher, &status, nullptr);
      }};
  const std::future<void> start = state.start.get_future();
  ZephyrPublisher* publisher = zephyr_create_publisher(client, edges, &config, &error);
  state.publisher.set_value(publisher);
  start.wait();
  zephyr_destroy_publisher(publisher);
  EXPECT_TRUE(state.has_used_handle);
}

TEST_F(CApiTest, CallbackDestroysTheLastHandleOfItsThread) {
  struct State {
    std::atomic<ZephyrPublisher*> handle = nullptr;
    std::promise<void> destruction;
    std::atomic<int> call_count = 0;
  } state;
  const ZephyrPublisherConfig config{
      .stream = "show", .user_data = &state, .handle_edge_error = [](void* data, const char*) {
        State& shared = *static_cast<State*>(data);
        if (shared.handle != nullptr && ++shared.call_count == 1) {
          zephyr_destroy_publisher(shared.handle);
          shared.destruction.set_value();
        }
      }};
  ZephyrPublisher* publisher = zephyr_create_publisher(client, edges, &config, &error);
  zephyr_destroy_client(std::exchange(client, nullptr));
  state.handle = publisher;
  state.destruction.get_future().wait();
  std::this_thread::sleep_for(300ms);  // Exceeds the delay of the next attempt.
  EXPECT_EQ(state.call_count, 1);
}

}  // namespace
