#pragma once

#include <array>
#include <optional>

#include "base/edge_messages.h"
#include "base/error.h"
#include "wire/native.pb.h"

/// The message framing and the media messages of the native client protocol. The protocol needs
/// only an ordered byte stream; see docs/internals/native-protocol.md.
namespace zephyr {

inline constexpr uint32_t native_protocol_version = 1;

/// One subscription, publication or request on a connection. The client numbers them in
/// ascending order.
enum class ChannelId : uint32_t {};

/// Carries the messages about the connection itself.
inline constexpr ChannelId connection_channel{0};

enum class NativeMessageType : uint8_t {
  /// A `ClientMessage` or an `EdgeMessage`, according to the direction.
  control = 1,
  /// A `PublishedFrame` toward the edge; a delivered `Frame` toward the client.
  frame = 2,
  /// A `SegmentChunk`: backfill toward the edge, replay toward the client.
  segment = 3,
  /// Fast start: a delivered `Frame` that the viewer decodes but does not present.
  decode_only_frame = 4,
  /// A packet of the QUIC session for which the connection is a tunnel.
  packet = 5,
  /// In place of `decode_only_frame` for a viewer with `uses_catch_up`. Their sequence numbers are
  /// consecutive, from a keyframe or from the first frame that the decoder lacks.
  catch_up_frame = 6,
};

struct NativeMessage {
  NativeMessageType type = NativeMessageType::control;
  ChannelId channel{};
  ByteSpan body;
};

using NativeHeader = std::array<uint8_t, 9>;

/// Room for the fields and the codec configuration that precede a payload.
inline constexpr size_t max_message_prefix_bytes = size_t{129} << 10;
inline constexpr size_t max_frame_message_bytes =
    sizeof(NativeHeader) + max_message_prefix_bytes + max_frame_payload_bytes;

/// `bytes` starts with a header. The body is the rest of `bytes`, whatever size the header names.
NativeMessage split_native_message(ByteSpan bytes);

NativeHeader encode_native_header(NativeMessageType type, ChannelId channel, size_t body_size);

/// Splits a byte stream into messages. Only a message that spans two reads is copied, and its
/// buffer grows as bytes arrive, not as the header declares.
class NativeMessageReader {
 public:
  /// Sets the limit for control messages; the other types have the limits of frames and segments.
  explicit NativeMessageReader(size_t max_control_bytes) : max_control_bytes_(max_control_bytes) {}

  /// Consumes `input` up to the end of the next message. Returns no message if `input` ends first.
  /// The body is valid until the next call, and no longer than `input`'s storage.
  Result<std::optional<NativeMessage>> read_message(ByteSpan& input);
  /// Fills `channels` with those of the next headers in `input`, which it does not validate, and
  /// returns the filled part. That is empty while a message is incomplete.
  [[nodiscard]] std::span<ChannelId> peek_channels(ByteSpan input,
                                                   std::span<ChannelId> channels) const;

 private:
  [[nodiscard]] Result<size_t> parse_message_size(ByteSpan header) const;

  size_t max_control_bytes_;
  Bytes partial_;
  bool is_partial_complete_ = false;
};

/// Clamps a peer's time to 35 years from its clock's origin, so that differences cannot overflow.
constexpr TimePoint decode_time_point(int64_t microseconds) {
  constexpr int64_t limit = int64_t{1} << 50;
  return TimePoint(Duration(std::clamp(microseconds, -limit, limit)));
}

void append_control_message(Bytes& output, ChannelId channel,
                            const google::protobuf::MessageLite& message);

void append_packet_message(Bytes& output, ByteSpan packet);

/// True if `message` closes its channel for a reason that another edge would give too.
inline bool is_rejection(const proto::native::EdgeMessage& message) {
  return message.has_closed() &&
         message.closed().reason() == std::to_underlying(CloseReason::rejected);
}

/// A frame from a publisher. The edge numbers the frames of a session in order of arrival.
struct PublishedFrame {
  /// An upper bound for the ingest time, on the edge's clock. The kernel gives one timestamp per
  /// read, so without this bound a backlog would look as fresh as its newest frame.
  TimePoint latest_ingest_time;
  std::optional<SegmentPosition> segment;
  MediaFrame media;
};

void append_published_frame(Bytes& output, ChannelId channel, const PublishedFrame& frame);
Result<PublishedFrame> parse_published_frame(const SharedBytes& body);
/// Fails if `parse_published_frame` would reject a timestamp or a codec record of any rendition.
Result<void> check_published_headers(const MediaFrame& frame);

/// Appends the part of a delivered frame's body that precedes the payload. It is the same for
/// every viewer: the ingest time is on the edge's clock and the channel is in the header.
void append_delivered_frame_prefix(Bytes& output, const Frame& frame);

/// The result has no stream id, and its ingest time is on the edge's clock.
Result<Frame> parse_delivered_frame(const SharedBytes& body);

/// A part of an encoded segment. Backfill uses small chunks so that it never delays a live frame.
/// The chunks of one segment are consecutive on their channel.
struct SegmentChunk {
  uint32_t index = 0;
  bool is_last = false;
  ByteSpan bytes;
};

void append_segment_chunk(Bytes& output, ChannelId channel, const SegmentChunk& chunk);

/// Appends the chunk in `body` to `segment`. Returns the segment's index after its last chunk.
Result<std::optional<uint32_t>> assemble_segment(Bytes& segment, ByteSpan body);

void to_proto(const SegmentId& id, proto::native::SegmentKey* output);
SegmentId from_proto(StreamId stream, const proto::native::SegmentKey& key);

}  // namespace zephyr
