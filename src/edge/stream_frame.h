#pragma once

#include <array>
#include <optional>
#include <utility>

#include "base/frame.h"
#include "base/message_body.h"

namespace zephyr {

enum class WireFormat : uint8_t { rtmp, flv };
inline constexpr size_t wire_format_count = 2;

struct FlvMetadataTags;
struct RtpPacketization;

/// A frame as one worker holds it for all its viewers of the stream.
struct StreamFrame {
  FramePtr frame;
  /// The decode time, rebased so that it keeps rising across publisher sessions.
  Duration continuous_decode_time{};
  /// The configuration in effect; null if none is known. Equal configurations share one pointer.
  std::shared_ptr<const CodecConfiguration> configuration;
  /// Set by the first native viewer: what precedes the payload in the body of a message.
  mutable absl::InlinedVector<uint8_t, 48> native_prefix;
  /// Set by the first native viewer whose transport keeps messages for retransmission.
  mutable MessageBodyPtr native_body;
  /// Set by the first WHEP viewer.
  mutable std::shared_ptr<const RtpPacketization> rtp_packetization;
  mutable std::array<absl::InlinedVector<uint8_t, 24>, wire_format_count> headers;
  mutable FramePtr join_point;
  /// Set by the first FLV viewer; null if the frame has no timed metadata.
  mutable std::optional<std::shared_ptr<const FlvMetadataTags>> metadata_tags;

  /// Returns this audio frame as a join point with `configuration`, for a viewer that has missed
  /// the frame that carried it. Its payload lives as long as this object.
  [[nodiscard]] StreamFrame convert_to_join_point() const;

  /// Returns the bytes that precede the payload in `format`. `write_header(Bytes&)` runs for the
  /// first viewer only.
  template <typename Function>
  ByteSpan get_header(WireFormat format, Function&& write_header) const {
    auto& header = headers[std::to_underlying(format)];
    if (header.empty()) {
      thread_local Bytes buffer;
      buffer.clear();
      std::forward<Function>(write_header)(buffer);
      header.assign(buffer.begin(), buffer.end());
    }
    return header;
  }
};

/// Tracks the codec configuration and the continuous decode time of one stream.
class StreamFrameBuilder {
 public:
  /// Takes the stream's frames in delivery order.
  StreamFrame build_frame(FramePtr frame);
  /// Makes the decode times from `epoch` on equal those of `other`, which builds another rendition,
  /// if that is closer to `epoch`. Call it before the first frame of `epoch`.
  void adopt_timeline(const StreamFrameBuilder& other, const Epoch& epoch);
  /// Starts loading the reference counts that `build_frame` changes.
  void prefetch_configuration() const;

 private:
  /// True if `frame`, the first of its session, continues the broadcast and decode times of
  /// `epoch_`.
  [[nodiscard]] bool continues_timeline(const Frame& frame) const;
  Duration rebase_decode_time(const Frame& frame);

  std::optional<Epoch> epoch_;
  std::shared_ptr<const CodecConfiguration> configuration_;
  Duration decode_time_offset_{};
  Duration max_decode_time_{};
  /// By track: the last decode time, and whether the current session has yet to pass it.
  std::array<std::optional<Duration>, 2> last_decode_times_;
  std::array<bool, 2> is_track_behind_{};
  TimePoint last_ingest_time_;
};

}  // namespace zephyr
