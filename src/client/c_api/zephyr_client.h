/* The C interface of the Zephyr client library: viewer, publisher and replay reader.
 *
 * Threads. Each ZephyrClient runs one thread. All callbacks of its viewers, publishers and replay
 * readers run on that thread, one at a time, and must neither block nor throw. Every function may
 * be called from any thread, and from a callback.
 *
 * Lifetimes. A function copies its arguments before it returns. The pointers that a callback
 * receives are valid only during that call. A callback may run before the function that creates its
 * handle has returned. When a zephyr_destroy_* function returns, no callback of that handle is
 * running, except the caller itself, and none will start, so `user_data` may be freed. The
 * functions that create, destroy or query a handle wait for the client's thread, so their caller
 * must not hold a lock that a callback takes.
 * Handles may be destroyed in any order, but not while another thread passes them to a function.
 *
 * Errors. No C++ exception leaves a function. A function that fails returns NULL or false, and
 * fills `error` unless it is NULL. Initialize each struct with zeros, which select the defaults;
 * any callback may be NULL. Times are microseconds.
 */
#ifndef ZEPHYR_CLIENT_H
#define ZEPHYR_CLIENT_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(modernize-use-using, readability-identifier-naming): this header is C. */

typedef struct ZephyrClient ZephyrClient;
typedef struct ZephyrEdgeList ZephyrEdgeList;
typedef struct ZephyrViewer ZephyrViewer;
typedef struct ZephyrPublisher ZephyrPublisher;
typedef struct ZephyrReplayReader ZephyrReplayReader;

typedef struct {
  /* Null-terminated; a longer message is truncated. */
  char message[512];
} ZephyrError;

/* ---- Media ---- */

typedef struct {
  const uint8_t* data;
  size_t size;
} ZephyrBytes;

typedef uint8_t ZephyrTrack;
enum { ZEPHYR_TRACK_VIDEO, ZEPHYR_TRACK_AUDIO };

typedef uint8_t ZephyrCodec;
enum {
  ZEPHYR_CODEC_NONE,
  /* Carried to native viewers only. */
  ZEPHYR_CODEC_OPAQUE,
  ZEPHYR_CODEC_H264,
  ZEPHYR_CODEC_HEVC,
  ZEPHYR_CODEC_AV1,
  ZEPHYR_CODEC_AAC,
  ZEPHYR_CODEC_OPUS,
  ZEPHYR_CODEC_MP3
};

/* The decoder configuration records (avcC, AudioSpecificConfig and so on) of both tracks. */
typedef struct {
  ZephyrCodec video_codec;
  ZephyrBytes video_record;
  ZephyrCodec audio_codec;
  ZephyrBytes audio_record;
} ZephyrCodecConfiguration;

/* One access unit, in the ISO BMFF sample format. */
typedef struct ZephyrMediaFrame {
  ZephyrTrack track;
  /* A video keyframe or, in a stream without video, a periodic audio frame. */
  bool is_keyframe;
  /* A video frame that no other frame references; it is dropped without harm to the others. */
  bool is_disposable;
  int64_t decode_time_us;
  int64_t composition_offset_us;
  /* Required on every keyframe and on the first frame after a change; otherwise NULL. */
  const ZephyrCodecConfiguration* configuration;
  /* At most 8 MiB, together with the lower renditions. */
  ZephyrBytes payload;
  /* For zephyr_send_frame only: the same picture in up to two encodings of falling bitrate, with
   * keyframes at the same pictures. Each viewer gets the best one that its downlink carries. */
  const struct ZephyrMediaFrame* lower_renditions;
  size_t lower_rendition_count;
} ZephyrMediaFrame;

/* Identifies one publisher session. A later session compares greater, field by field. */
typedef struct {
  uint64_t generation;
  uint64_t start_nonce;
  uint32_t attempt;
  uint64_t connection_id;
} ZephyrEpoch;

/* The `start_nonce` of an epoch that ends because a moderator has stopped the stream. */
#define ZEPHYR_STOP_START_NONCE UINT64_MAX

/* ---- Client and edges ---- */

typedef uint8_t ZephyrTransport;
/* The first selects QUIC where UDP works, and otherwise TCP. */
enum { ZEPHYR_TRANSPORT_AUTOMATIC, ZEPHYR_TRANSPORT_TCP, ZEPHYR_TRANSPORT_QUIC };

typedef struct {
  ZephyrTransport transport;
  /* PEM certificates to trust in place of the system's, or NULL. */
  const char* ca_file;
  void* user_data;
  /* The client's thread caught an exception, such as a failed allocation. Destroy all handles. */
  void (*handle_fatal_error)(void* user_data, const char* message);
} ZephyrClientConfig;

/* Starts the thread. Its viewers, publishers and readers share connections. `config` may be NULL.
 */
ZephyrClient* zephyr_create_client(const ZephyrClientConfig* config, ZephyrError* error);
/* The thread ends with the last handle that uses it. Each zephyr_destroy_* function accepts NULL.
 */
void zephyr_destroy_client(ZephyrClient* client);
/* Reads the monotonic clock of `ZephyrFrame.ingest_time_us`. */
int64_t zephyr_get_time_us(const ZephyrClient* client);

typedef struct {
  double latitude_degrees;
  double longitude_degrees;
} ZephyrLocation;

/* Each of the `address_count` addresses has the form [tls://]HOST:PORT. The best comes first. */
ZephyrEdgeList* zephyr_create_edge_list(const char* const* addresses, size_t address_count,
                                        ZephyrError* error);
/* Asks the edge at `http_url` for the best edges for `stream`. Blocks, so a callback must not call
 * it. `stream`, `location` and `ca_file` may be NULL. */
ZephyrEdgeList* zephyr_discover_edges(const char* http_url, const char* stream,
                                      const ZephyrLocation* location, const char* ca_file,
                                      ZephyrError* error);
void zephyr_destroy_edge_list(ZephyrEdgeList* edges);

/* ---- Viewer ---- */

typedef struct {
  ZephyrEpoch epoch;
  /* Counts from 0 in each epoch, over both tracks. */
  uint64_t sequence;
  /* When the frame reached the publisher's edge, on the clock of zephyr_get_time_us. */
  int64_t ingest_time_us;
  /* 0 has the highest bitrate. It changes at a keyframe, which has the new configuration. */
  uint8_t rendition;
  ZephyrMediaFrame media;
} ZephyrFrame;

typedef uint8_t ZephyrGapReason;
enum { ZEPHYR_GAP_EXPIRED, ZEPHYR_GAP_OVERLOAD, ZEPHYR_GAP_SLOW_VIEWER, ZEPHYR_GAP_FAILOVER };

typedef struct {
  ZephyrEpoch epoch;
  ZephyrGapReason reason;
  /* If false, an unknown number of frames is lost, and both sequence numbers are 0. */
  bool has_sequences;
  uint64_t first_sequence;
  uint64_t last_sequence;
  /* No later frame references the lost ones, so decoding continues. */
  bool is_disposable;
} ZephyrGap;

typedef uint8_t ZephyrFlowState;
enum { ZEPHYR_FLOW_FLOWING, ZEPHYR_FLOW_IDLE, ZEPHYR_FLOW_OVERDUE };

typedef uint8_t ZephyrStreamState;
enum { ZEPHYR_STREAM_UNKNOWN, ZEPHYR_STREAM_CLAIMED, ZEPHYR_STREAM_LIVE, ZEPHYR_STREAM_ENDED };

typedef struct {
  const char* stream;
  /* A play token, or NULL if the deployment requires none. */
  const char* token;
  /* A co-host feed: the edge does not coalesce its writes. */
  bool prefers_low_delay;
  /* The first picture does not wait for a keyframe. Requires `handle_decode_only_frame`. */
  bool uses_fast_start;
  /* Keeps rendition 0 and its disposable frames on a slow downlink. */
  bool disables_adaptation;
  /* After a gap the picture resumes without a keyframe, so keep the decoder's state at a gap, and
   * give it no undecodable frame. Requires `handle_decode_only_frame`. */
  bool uses_catch_up;

  void* user_data;
  /* Frames and gaps come in (epoch, sequence) order, each sequence once. */
  void (*handle_frame)(void* user_data, const ZephyrFrame* frame, bool is_decodable);
  void (*handle_gap)(void* user_data, const ZephyrGap* gap);
  /* Decode `frame` without presenting it. If NULL, the video waits for a keyframe instead. */
  void (*handle_decode_only_frame)(void* user_data, const ZephyrFrame* frame);
  void (*handle_flow_state)(void* user_data, ZephyrFlowState state);
  void (*handle_stream_state)(void* user_data, const ZephyrEpoch* epoch, ZephyrStreamState state);
  /* These two are for logs: the viewer fails over by itself. */
  void (*handle_edge_change)(void* user_data, const char* address);
  void (*handle_edge_error)(void* user_data, const char* message);
  /* The last call: an edge rejected the request, as for an invalid token. */
  void (*handle_rejection)(void* user_data, const char* message);
} ZephyrViewerConfig;

/* Subscribes, and waits for a stream that has not started. */
ZephyrViewer* zephyr_create_viewer(ZephyrClient* client, const ZephyrEdgeList* edges,
                                   const ZephyrViewerConfig* config, ZephyrError* error);

typedef uint8_t ZephyrPrefetchMode;
/* With the first, the edge receives the stream. With the second, the viewer also gets its frames in
 * `handle_decode_only_frame`, as far as the downlink has spare rate. */
enum { ZEPHYR_PREFETCH_EDGE = 1, ZEPHYR_PREFETCH_FRAMES };

/* Like zephyr_create_viewer, but only prepares a fast start until zephyr_start_watching, as when a
 * swipe begins. Requires `handle_decode_only_frame`, and implies `uses_fast_start`. */
ZephyrViewer* zephyr_prefetch_stream(ZephyrClient* client, const ZephyrEdgeList* edges,
                                     const ZephyrViewerConfig* config, ZephyrPrefetchMode mode,
                                     ZephyrError* error);
/* Ends the prefetch. Does nothing for a viewer that is watching. */
bool zephyr_start_watching(ZephyrViewer* viewer, ZephyrError* error);
void zephyr_destroy_viewer(ZephyrViewer* viewer);

/* ---- Publisher ---- */

typedef uint8_t ZephyrPublisherState;
enum {
  /* No edge has accepted the current attempt. */
  ZEPHYR_PUBLISHER_CONNECTING,
  ZEPHYR_PUBLISHER_LIVE,
  /* The uplink could not carry some frames of the last 3 s in time. */
  ZEPHYR_PUBLISHER_DEGRADED,
  /* The edge has been silent for 500 ms and no other edge has replied. */
  ZEPHYR_PUBLISHER_STALLED,
  ZEPHYR_PUBLISHER_FINISHED,
  /* The broadcast has ended, because its registrars have lost the ticket. Frames are ignored, so
   * start a new one. `handle_finish` follows the upload of the unacknowledged segments. */
  ZEPHYR_PUBLISHER_RECOVERING
};

typedef struct {
  ZephyrPublisherState state;
  /* Since the first `handle_accept`. A dropped frame was not sent live. */
  uint64_t video_frame_count;
  uint64_t dropped_video_frame_count;
  uint64_t audio_frame_count;
  uint64_t dropped_audio_frame_count;
  uint64_t source_bitrate_bps;
  /* A lower bound unless `is_uplink_rate_limited`. */
  uint64_t uplink_bitrate_bps;
  bool is_uplink_rate_limited;
  int64_t round_trip_time_us;
  size_t unacknowledged_segment_count;
} ZephyrPublisherStatus;

typedef struct {
  const char* stream;
  /* A publish token. */
  const char* token;
  bool disables_recording;
  /* A co-host feed: links prefer parity to retransmission. */
  bool prefers_low_delay;
  /* The encoder's highest bitrate, over all tracks. Required with `handle_target_bitrate`. */
  uint64_t max_bitrate_bps;

  void* user_data;
  /* A session has started: at first, and after each change of edge. Send a keyframe now. */
  void (*handle_accept)(void* user_data, const ZephyrEpoch* epoch, bool is_recording);
  /* If NULL, viewers wait for the encoder's next keyframe. */
  void (*handle_keyframe_request)(void* user_data);
  /* Set the encoder to `bitrate_bps`, over all tracks. It starts at `max_bitrate_bps`. */
  void (*handle_target_bitrate)(void* user_data, uint64_t bitrate_bps);
  /* `status->state` has changed. */
  void (*handle_state_change)(void* user_data, const ZephyrPublisherStatus* status);
  /* The segment is synced in two regions. May be repeated for one index. */
  void (*handle_segment_acknowledged)(void* user_data, uint32_t index);
  /* The backlog overflowed, and the segment may be missing from the recording. */
  void (*handle_segment_discarded)(void* user_data, uint32_t index);
  /* These two are for logs: the publisher fails over by itself. */
  void (*handle_edge_change)(void* user_data, const char* address);
  void (*handle_edge_error)(void* user_data, const char* message);
  /* The last call. `error_message` is NULL if the broadcast ended as requested. */
  void (*handle_finish)(void* user_data, const char* error_message);
} ZephyrPublisherConfig;

/* Claims the stream. Frames that precede the first `handle_accept` are ignored. */
ZephyrPublisher* zephyr_create_publisher(ZephyrClient* client, const ZephyrEdgeList* edges,
                                         const ZephyrPublisherConfig* config, ZephyrError* error);
/* Copies `frame` and returns without waiting for the network. Fails for an invalid frame. */
bool zephyr_send_frame(ZephyrPublisher* publisher, const ZephyrMediaFrame* frame,
                       ZephyrError* error);
/* Adds timed metadata to the next video frame. `name` has up to 64 letters, digits and characters
 * of "_.-", and `data` up to 4,096 bytes. Fails beyond 20 items per second. Waits for the client's
 * thread. */
bool zephyr_send_metadata(ZephyrPublisher* publisher, const char* name, ZephyrBytes data,
                          ZephyrError* error);
/* Starts a session at the best of `edges`, as after a change of network. The current session
 * carries frames until the new one supersedes it. */
bool zephyr_switch_edge(ZephyrPublisher* publisher, const ZephyrEdgeList* edges,
                        ZephyrError* error);
/* Sets the token of later sessions. */
bool zephyr_set_publish_token(ZephyrPublisher* publisher, const char* token, ZephyrError* error);
bool zephyr_get_publisher_status(const ZephyrPublisher* publisher, ZephyrPublisherStatus* status,
                                 ZephyrError* error);
/* Completes the recording, ends the stream and then calls `handle_finish`. */
bool zephyr_end_broadcast(ZephyrPublisher* publisher, ZephyrError* error);
/* Before `handle_finish`, this acts as a lost connection and discards unacknowledged segments. */
void zephyr_destroy_publisher(ZephyrPublisher* publisher);

/* ---- Replay ---- */

typedef struct {
  /* With `start_nonce`, identifies the broadcast; see ZephyrEpoch. */
  uint64_t generation;
  uint64_t start_nonce;
  uint32_t index;
  int64_t duration_us;
  /* In publish order. */
  const ZephyrMediaFrame* frames;
  size_t frame_count;
  /* If not NULL, the segment could not be fetched and has no frames. */
  const char* error_message;
} ZephyrSegment;

typedef struct {
  const char* stream;
  /* A replay token, or NULL if the deployment requires none. */
  const char* token;

  void* user_data;
  /* Once for each recorded segment, in order. */
  void (*handle_segment)(void* user_data, const ZephyrSegment* segment);
  /* The last call. `error_message` is NULL unless the listing failed or the token was rejected. */
  void (*handle_finish)(void* user_data, const char* error_message);
} ZephyrReplayConfig;

/* Lists the stream's segments, then fetches and verifies each one. The listing fails if no edge can
 * prove it complete. */
ZephyrReplayReader* zephyr_create_replay_reader(ZephyrClient* client, const ZephyrEdgeList* edges,
                                                const ZephyrReplayConfig* config,
                                                ZephyrError* error);
/* The same, but if no edge can prove its listing complete, replays what the reachable stores have.
 */
ZephyrReplayReader* zephyr_create_partial_replay_reader(ZephyrClient* client,
                                                        const ZephyrEdgeList* edges,
                                                        const ZephyrReplayConfig* config,
                                                        ZephyrError* error);
/* From the first callback on: true if no edge could prove its listing complete, because a store
 * that did not answer may have further segments. */
bool zephyr_is_replay_partial(const ZephyrReplayReader* reader);
void zephyr_destroy_replay_reader(ZephyrReplayReader* reader);

/* ---- Timed metadata ---- */

/* Reads the items of one viewer's or one replay's frames, on one thread at a time. */
typedef struct ZephyrMetadataReader ZephyrMetadataReader;

typedef struct {
  const char* name;
  ZephyrBytes data;
  /* How much earlier the frame is that the item belongs to; not 0 if that was lost or disposable.
   */
  int64_t delay_us;
} ZephyrMetadata;

typedef struct {
  /* Valid until the reader's next call. */
  const ZephyrMetadata* items;
  size_t item_count;
  /* All items so far that a gap has cost, because no keyframe repeated them. */
  uint64_t lost_count;
} ZephyrMetadataList;

ZephyrMetadataReader* zephyr_create_metadata_reader(ZephyrError* error);
/* Takes every frame in order, and fills `list` with its new items. */
bool zephyr_read_metadata(ZephyrMetadataReader* reader, const ZephyrMediaFrame* frame,
                          ZephyrMetadataList* list, ZephyrError* error);
void zephyr_destroy_metadata_reader(ZephyrMetadataReader* reader);

/* NOLINTEND(modernize-use-using, readability-identifier-naming) */

#ifdef __cplusplus
}
#endif

#endif
