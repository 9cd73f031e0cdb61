#pragma once

#include "edge/subscription.h"
#include "media/metadata_reader.h"
#include "protocols/flv/amf0.h"
#include "protocols/flv/flv_tag.h"

namespace zephyr {

class Connection;

/// What a player does not fail on.
struct FlvPlayerCapabilities {
  /// Otherwise Opus audio is omitted.
  bool plays_opus = true;
  /// Otherwise `onGap` and `onFlowState` are only the names of `onCuePoint` tags.
  bool reads_report_tags = true;
  /// The same for timed metadata.
  bool reads_metadata_tags = true;
  /// Otherwise Enhanced RTMP's `colorInfo` packet is omitted.
  bool reads_color_info = true;
};

/// Decides which tags an RTMP or HTTP-FLV viewer gets; subclasses frame them. Codec configuration
/// precedes the first frame and follows each change; each session repeats that of the video. A gap
/// is an `onGap` script tag, and the end of a broadcast an `onCuePoint` tag. Frames of codecs that
/// FLV cannot carry are omitted.
class FlvViewerEncoder : public ViewerEncoder {
 public:
  /// How long a viewer's connection waits for a republish after a broadcast's end.
  static constexpr Duration republish_timeout = 5s;

  /// If `connection` is set, its timer expires after `republish_timeout`; its handler then closes
  /// it.
  explicit FlvViewerEncoder(Connection* connection = nullptr, FlvPlayerCapabilities player = {})
      : connection_(connection), player_(player) {}

  void write_frame(const StreamFrame& frame, OutputBatch& output) final;
  void write_gap(const Gap& gap, OutputBatch& output) final;
  void write_unknown_gap(const UnknownGap& gap, OutputBatch& output) final;
  void write_padding(size_t byte_count, OutputBatch& output) final;
  /// Writes an `onFlowState` script tag for `overdue`, and for an `idle` that ends it.
  void write_flow_state(FlowState state, OutputBatch& output) final;
  void write_stream_state(const Epoch& epoch, StreamState state, OutputBatch& output) final;

  /// The tracks of the latest configuration that FLV can carry.
  [[nodiscard]] FlvTracks get_tracks() const { return tracks_; }

 protected:
  [[nodiscard]] Connection& get_connection() const { return *connection_; }

  /// Called once, before the tags of `first_frame`.
  virtual void write_start(const Frame& /*first_frame*/, OutputBatch& /*output*/) {}
  /// Called before the audio record of `frame` is written.
  virtual void prepare_audio_record(const StreamFrame& /*frame*/, OutputBatch& /*output*/) {}
  virtual void write_tag(FlvTagType type, uint32_t timestamp_ms, ByteSpan body,
                         OutputBatch& output) = 0;
  /// Writes the tag whose body is `serialize_media_header(frame)` and the payload.
  virtual void write_media_tag(const StreamFrame& frame, uint32_t timestamp_ms,
                               OutputBatch& output) = 0;

  static Bytes serialize_media_header(const StreamFrame& frame);

 private:
  void write_configuration(const StreamFrame& frame, OutputBatch& output);
  void write_metadata(const StreamFrame& frame, OutputBatch& output);
  void write_color_info(const StreamFrame& keyframe, OutputBatch& output);
  void write_unknown_gap_tag(const UnknownGap& gap, OutputBatch& output);
  void write_event(const std::string& name, const AmfObject& properties, OutputBatch& output);
  void write_cue_point(AmfObject properties, size_t padding_bytes, OutputBatch& output);

  Connection* connection_;
  FlvPlayerCapabilities player_;
  std::shared_ptr<const CodecConfiguration> configuration_;
  /// The latest configuration with audio that FLV can carry.
  std::shared_ptr<const CodecConfiguration> audio_configuration_;
  /// Of the last `colorInfo` packet since the video record.
  std::string color_info_line_;
  Epoch epoch_;
  Epoch ended_epoch_;
  uint32_t timestamp_ms_ = 0;
  bool is_overdue_ = false;
  bool has_seen_broadcast_ = false;
  /// Set from a gap to the next keyframe. Players would decode the video between them with errors.
  std::optional<GapReason> interruption_reason_;
  /// The first loss before the first frame, whose tag must follow the header.
  std::optional<UnknownGap> initial_gap_;
  FlvTracks tracks_;
  MetadataSelector metadata_selector_;
};

}  // namespace zephyr
