#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>
#include <utility>

#include "base/byte_codec.h"
#include "base/error.h"
#include "media/frame_builder.h"
#include "protocols/counter_unwrapping.h"

namespace zephyr {

struct DemuxedFrame {
  BuiltFrame built;
  /// Of the last byte of a video frame, and of the first byte of an audio frame's PES packet.
  TimePoint arrival_time;
};

/// Turns MPEG-TS (ISO/IEC 13818-1) into frames: the first H.264 or HEVC stream and the first AAC or
/// Opus stream of the first program. Sans-I/O; libavformat's demuxer needs a blocking reader.
class TransportStreamDemuxer {
 public:
  static constexpr size_t packet_size = 188;

  /// Gets each frame as soon as it is built. Its error ends the parsing.
  using FrameHandler = std::function<Result<void>(DemuxedFrame)>;

  explicit TransportStreamDemuxer(FrameHandler handle_frame)
      : handle_frame_(std::move(handle_frame)) {}

  /// Emits the frames that `data` completes; it may start and end within a packet. A video frame
  /// whose PES packet declares no length is complete when the next one starts, or when the video
  /// pauses.
  Result<void> parse_data(ByteSpan data, TimePoint arrival_time);

  /// The sender has flushed its output after the last data. Like stuffing, that ends a frame,
  /// unless this sender has ever flushed within one.
  void record_flush();

  /// Emits the video frame that no packet has continued for 100 ms, if it ends with stuffing or a
  /// flush. At a low frame rate, it would expire before the next one starts.
  Result<void> complete_idle_video(TimePoint now);

  /// Emits the intact frames of the last PES packets. Video without a declared length is intact
  /// if it ends with stuffing, or if `is_flushed` says that the sender has sent all that it had.
  Result<void> finish_stream(bool is_flushed);

  /// Discards incomplete frames, and video up to the next keyframe.
  void handle_loss();

  /// Returns the frames lost after the last emitted one, which the next one then does not count.
  uint64_t take_lost_frame_count() { return builder_.take_lost_frame_count(); }

  /// The lost and incomplete frames after the last emitted one; a lower bound.
  [[nodiscard]] uint64_t count_unpublished_frames() const;

  /// Returns the number of PES packets and frames skipped since the last call.
  size_t take_skipped_count() { return std::exchange(skipped_count_, 0); }

 private:
  struct ElementaryStream {
    uint16_t pid = null_pid;
    Codec codec = Codec::none;
    std::optional<uint8_t> continuity_counter;
    /// The PES packet in progress; empty until the start of the next one.
    Bytes packet;
    bool is_random_access_point = false;
    /// See `DemuxedFrame`.
    TimePoint arrival_time;
    /// These describe the last transport packet.
    Bytes last_payload;
    bool ends_with_stuffing = false;
    bool precedes_flush = false;

    [[nodiscard]] bool may_be_complete() const { return ends_with_stuffing || precedes_flush; }
  };

  /// Belongs to the first audio unit that starts at `offset` or later.
  struct AudioTimestamp {
    size_t offset = 0;
    Duration time{};
  };

  struct TransportPacket {
    ByteSpan payload;
    uint8_t counter = 0;
    bool is_start = false;
    bool announces_discontinuity = false;
    bool is_random_access_point = false;
    bool has_stuffing = false;
  };

  static constexpr uint16_t null_pid = 0x1fff;
  static constexpr int64_t ticks_per_second = 90'000;

  Result<void> parse_packet(ByteSpan packet);
  Result<void> append_section(Bytes& section, bool is_start, ByteSpan payload);
  /// Parses and removes the complete sections at the start of `sections`.
  Result<void> parse_sections(Bytes& sections);
  void parse_association_table(ByteReader& reader);
  Result<void> assign_tracks(ByteReader& program_map);
  Result<void> append_payload(Track track, const TransportPacket& packet);
  void discard_packet(Track track);
  Result<void> complete_packet(Track track);
  Result<void> add_video_frame(ByteSpan payload, Duration decode_time, Duration presentation_time);
  Result<void> add_audio_frames(ByteSpan payload, std::optional<Duration> presentation_time);
  /// Sets `next_audio_time_` for a unit that starts at `offset`.
  void apply_audio_timestamps(size_t offset);
  Result<void> add_frame(Codec codec, MediaFrame frame);
  ElementaryStream& get_stream(Track track) { return streams_[std::to_underlying(track)]; }

  FrameHandler handle_frame_;
  /// Of the data that is being parsed.
  TimePoint arrival_time_;
  Bytes partial_packet_;
  /// Of the last transport packet.
  uint16_t last_pid_ = null_pid;
  bool has_flushed_within_frame_ = false;
  Bytes association_section_;
  Bytes map_section_;
  /// Of the first program.
  uint16_t map_pid_ = null_pid;
  uint16_t program_number_ = 0;
  std::array<ElementaryStream, 2> streams_;
  /// The start of an audio unit that continues in the next PES packet, and the timestamps of the
  /// packets that start within it.
  Bytes partial_audio_unit_;
  std::deque<AudioTimestamp> audio_timestamps_;
  /// Empty from a loss to the next timestamp.
  std::optional<Duration> next_audio_time_;
  bool is_audio_synchronized_ = false;
  Duration audio_duration_since_video_{};
  TimestampUnwrapper<33> timestamps_{ticks_per_second};
  FrameBuilder builder_;
  size_t skipped_count_ = 0;
};

}  // namespace zephyr
