#pragma once

#include <memory>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace zephyr {

inline constexpr size_t max_frame_payload_bytes = size_t{8} << 20;

/// Renditions are encodings of the same pictures. Index 0 has the highest bitrate.
using RenditionIndex = uint8_t;
inline constexpr RenditionIndex max_rendition_count = 3;

enum class Track : uint8_t { video, audio };

constexpr std::string_view get_track_name(Track track) {
  return track == Track::video ? "video" : "audio";
}

/// Payloads use the ISO BMFF sample format: length-prefixed NAL units for H.264 and HEVC, raw
/// access units for AAC. `opaque` payloads are carried to native viewers only.
enum class Codec : uint8_t { none, opaque, h264, hevc, av1, aac, opus, mp3 };

/// The decoder configuration records (avcC, AudioSpecificConfig and so on) of both tracks.
struct CodecConfiguration {
  Codec video_codec = Codec::none;
  Bytes video_record;
  Codec audio_codec = Codec::none;
  Bytes audio_record;

  bool operator==(const CodecConfiguration&) const = default;
};

/// An access unit as its publisher produced it.
struct MediaFrame {
  Track track = Track::video;
  /// A viewer can start here: a video keyframe or, in a stream without video, a periodic audio
  /// frame.
  bool is_keyframe = false;
  /// An audio frame with the configuration, during a pause of the video. A viewer's audio can start
  /// here; its video still waits for a keyframe. Set by the ingest node, and never recorded.
  bool is_audio_join_point = false;
  /// A video frame that no other frame references. Never recorded.
  bool is_disposable = false;
  /// The rendition that this frame belongs to, and the session's number of renditions. Set by the
  /// ingest node, and never recorded.
  RenditionIndex rendition = 0;
  RenditionIndex rendition_count = 1;
  Duration decode_time{};
  Duration composition_offset{};
  /// Set on every keyframe and on the first frame after a change, so it never expires.
  std::shared_ptr<const CodecConfiguration> configuration;
  SharedBytes payload;
  /// From a publisher to its ingest node only: the same picture in renditions 1 and up, or null.
  /// See docs/guides/renditions.md.
  std::shared_ptr<const std::vector<MediaFrame>> lower_renditions;

  /// With those of `lower_renditions`.
  [[nodiscard]] size_t count_payload_bytes() const {
    size_t byte_count = payload.size();
    for (size_t index = 0; lower_renditions && index < lower_renditions->size(); ++index) {
      byte_count += (*lower_renditions)[index].payload.size();
    }
    return byte_count;
  }
  /// True if the frame only occupies the sequence number of a picture that its rendition lacks.
  [[nodiscard]] bool is_placeholder() const { return is_disposable && payload.empty(); }
};

/// A frame admitted to the backbone.
struct Frame {
  StreamId stream{};
  Epoch epoch;
  FrameSequence sequence;
  /// When the frame reached the ingest edge, translated to this process's clock.
  TimePoint ingest_time;
  MediaFrame media;
  /// A fetched frame can be older than `ingest_time` by any time, and is then only for a decoder.
  bool may_be_older = false;
};

using FramePtr = std::shared_ptr<const Frame>;

enum class GapReason : uint8_t {
  /// Lost in the backbone, or too old to present.
  expired,
  /// The backbone stopped carrying the stream because demand exceeded every path.
  overload,
  /// The viewer's downlink could not deliver the frame in time.
  slow_viewer,
  /// Published while the viewer or the publisher was changing edges.
  failover,
};

/// Frames `first` to `last` inclusive, all of which were sent, will not be delivered.
struct Gap {
  StreamId stream{};
  Epoch epoch;
  FrameSequence first;
  FrameSequence last;
  GapReason reason = GapReason::expired;
  /// No later frame references these frames, so decoding continues without a keyframe.
  bool is_disposable = false;
};

/// An unknown number of frames of `epoch`, possibly none, will not be delivered: those before the
/// viewer's first frame or `Gap`, or else those after its last one of `epoch`.
struct UnknownGap {
  StreamId stream{};
  Epoch epoch;
  GapReason reason = GapReason::expired;
};

/// Whether a viewer gets frames, and if not, why.
enum class FlowState : uint8_t {
  flowing,
  /// The publisher is silent or absent, and no frame is missing.
  idle,
  /// For a whole deadline, neither a frame nor a proof of the publisher's silence has arrived. The
  /// frames that prove to be lost follow as a `Gap` or an `UnknownGap`.
  overdue,
};

constexpr std::string_view get_flow_state_name(FlowState state) {
  if (state == FlowState::flowing) {
    return "flowing";
  }
  return state == FlowState::idle ? "idle" : "overdue";
}

/// Ordered: records of one epoch merge by maximum.
enum class StreamState : uint8_t { unknown, claimed, live, ended };

/// What the directory knows of a stream. The greater record is the newer one.
struct StreamRecord {
  Epoch epoch;
  StreamState state = StreamState::unknown;
  NodeId ingest_node;
  /// After the session's last frame; 0 until its ingest node has released it.
  FrameSequence end_sequence;
  /// Of the name's latest stop; 0 for none. It outlasts the stop's epoch, so that the next
  /// broadcast cannot hide the stop. It merges by its own maximum, and is no part of the order.
  uint64_t stop_generation = 0;
  /// With `end_sequence`: the publisher did not end the session, so it may have sent later frames.
  bool is_interrupted = false;

  auto operator<=>(const StreamRecord& other) const {
    return std::tie(epoch, state, ingest_node, end_sequence) <=>
           std::tie(other.epoch, other.state, other.ingest_node, other.end_sequence);
  }
  bool operator==(const StreamRecord& other) const { return (*this <=> other) == 0; }
};

}  // namespace zephyr
