/* Usage: round_trip STREAM HTTP_URL PUBLISH_TOKEN [REPLAY_TOKEN]
 * Publishes three seconds of numbered frames in two renditions as STREAM at the edges that HTTP_URL
 * lists, watches them live, and replays the recording. Exits with 0 if every frame that came back
 * was intact. The variable TRANSPORT may be "tcp" or "quic". */

#include <semaphore.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <zephyr_client.h>

enum { frame_count = 90, keyframe_interval = 15, frame_bytes = 4000, frame_interval_us = 33333 };

/* The callbacks run on the client's thread. They post `progress` to wake the main thread. */
typedef struct {
  sem_t progress;
  atomic_bool needs_keyframe;
  atomic_bool has_failed;
  atomic_int live_count;
  atomic_int replayed_count;
} State;

static void report_failure(State* state, const char* message) {
  fprintf(stderr, "%s\n", message);
  state->has_failed = true;
}

static void verify_frame(State* state, const ZephyrMediaFrame* frame, int rendition) {
  const size_t expected_size = frame_bytes >> rendition;
  uint8_t expected[frame_bytes];
  memset(expected, (int)(frame->decode_time_us / frame_interval_us), sizeof expected);
  if (frame->payload.size != expected_size ||
      memcmp(frame->payload.data, expected, expected_size) != 0) {
    report_failure(state, "a payload differs from the published one");
  }
}

static void handle_frame(void* user_data, const ZephyrFrame* frame, bool is_decodable) {
  State* state = user_data;
  verify_frame(state, &frame->media, frame->rendition);
  state->live_count += is_decodable;
}

static void handle_segment(void* user_data, const ZephyrSegment* segment) {
  State* state = user_data;
  if (segment->error_message != NULL) {
    report_failure(state, segment->error_message);
  }
  for (size_t index = 0; index < segment->frame_count; ++index) {
    verify_frame(state, &segment->frames[index], 0);
    ++state->replayed_count;
  }
}

static void handle_keyframe_request(void* user_data) {
  ((State*)user_data)->needs_keyframe = true;
}

static void handle_accept(void* user_data, const ZephyrEpoch* epoch, bool is_recording) {
  static bool is_first_session = true;
  printf("session %u started, %s\n", epoch->attempt, is_recording ? "recording" : "not recording");
  handle_keyframe_request(user_data);
  if (is_first_session) {
    is_first_session = false;
    sem_post(&((State*)user_data)->progress);
  }
}

static void handle_finish(void* user_data, const char* error_message) {
  State* state = user_data;
  if (error_message != NULL) {
    report_failure(state, error_message);
  }
  sem_post(&state->progress);
}

static void exit_on_error(bool has_succeeded, const ZephyrError* error) {
  if (!has_succeeded) {
    fprintf(stderr, "%s\n", error->message);
    _Exit(1);
  }
}

static void wait_for_progress(State* state) {
  while (sem_wait(&state->progress) != 0) {
  }
  if (state->has_failed) {
    _Exit(1);
  }
}

static void send_frames(State* state, ZephyrPublisher* publisher) {
  const ZephyrCodecConfiguration configuration = {.video_codec = ZEPHYR_CODEC_OPAQUE};
  for (int index = 0; index < frame_count; ++index) {
    uint8_t payload[frame_bytes];
    memset(payload, index, sizeof payload);
    const bool is_keyframe =
        atomic_exchange(&state->needs_keyframe, false) || index % keyframe_interval == 0;
    const ZephyrMediaFrame half = {.is_keyframe = is_keyframe,
                                   .decode_time_us = (int64_t)index * frame_interval_us,
                                   .configuration = is_keyframe ? &configuration : NULL,
                                   .payload = {payload, frame_bytes / 2}};
    ZephyrMediaFrame frame = half;
    frame.payload.size = frame_bytes;
    frame.lower_renditions = &half;
    frame.lower_rendition_count = 1;
    ZephyrError error;
    exit_on_error(zephyr_send_frame(publisher, &frame, &error), &error);
    usleep(frame_interval_us);
  }
}

static ZephyrTransport read_transport(void) {
  const char* name = getenv("TRANSPORT");
  if (name != NULL && strcmp(name, "tcp") == 0) {
    return ZEPHYR_TRANSPORT_TCP;
  }
  return name != NULL && strcmp(name, "quic") == 0 ? ZEPHYR_TRANSPORT_QUIC
                                                   : ZEPHYR_TRANSPORT_AUTOMATIC;
}

int main(int argument_count, char** arguments) {
  if (argument_count < 4) {
    fprintf(stderr, "usage: round_trip STREAM HTTP_URL PUBLISH_TOKEN [REPLAY_TOKEN]\n");
    return 2;
  }
  State state = {0};
  sem_init(&state.progress, 0, 0);
  ZephyrError error;
  ZephyrEdgeList* edges = zephyr_discover_edges(arguments[2], arguments[1], NULL, NULL, &error);
  exit_on_error(edges != NULL, &error);
  const ZephyrClientConfig client_config = {.transport = read_transport()};
  ZephyrClient* client = zephyr_create_client(&client_config, &error);
  exit_on_error(client != NULL, &error);

  const ZephyrViewerConfig viewer_config = {
      .stream = arguments[1], .user_data = &state, .handle_frame = handle_frame};
  ZephyrViewer* viewer = zephyr_create_viewer(client, edges, &viewer_config, &error);
  exit_on_error(viewer != NULL, &error);

  const ZephyrPublisherConfig publisher_config = {
      .stream = arguments[1],
      .token = arguments[3],
      .user_data = &state,
      .handle_accept = handle_accept,
      .handle_keyframe_request = handle_keyframe_request,
      .handle_finish = handle_finish};
  ZephyrPublisher* publisher = zephyr_create_publisher(client, edges, &publisher_config, &error);
  exit_on_error(publisher != NULL, &error);
  wait_for_progress(&state);
  send_frames(&state, publisher);
  exit_on_error(zephyr_end_broadcast(publisher, &error), &error);
  wait_for_progress(&state);
  zephyr_destroy_publisher(publisher);
  zephyr_destroy_viewer(viewer);

  const ZephyrReplayConfig replay_config = {.stream = arguments[1],
                                            .token = argument_count > 4 ? arguments[4] : NULL,
                                            .user_data = &state,
                                            .handle_segment = handle_segment,
                                            .handle_finish = handle_finish};
  ZephyrReplayReader* reader = zephyr_create_replay_reader(client, edges, &replay_config, &error);
  exit_on_error(reader != NULL, &error);
  wait_for_progress(&state);
  zephyr_destroy_replay_reader(reader);

  zephyr_destroy_client(client);
  zephyr_destroy_edge_list(edges);
  printf("published %d frames, watched %d, replayed %d\n", frame_count, state.live_count,
         state.replayed_count);
  return 0;
}
