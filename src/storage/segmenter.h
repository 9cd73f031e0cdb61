#pragma once

#include <functional>

#include "base/edge_messages.h"
#include "storage/storage_config.h"
#include "wire/segment_format.h"

namespace zephyr::storage {

/// Groups one session's frames into segments.
class Segmenter {
 public:
  /// Gets each complete segment.
  using Sink = std::function<void(uint32_t index, const SegmentBuilder& segment, TimePoint now)>;

  virtual ~Segmenter() = default;
  virtual void add_frame(const PublishFrame& frame, TimePoint now) = 0;
  /// The session has ended.
  virtual void finish_session(TimePoint now) = 0;
};

/// Follows the publisher's `SegmentPosition`s. A segment is complete at its last frame, or at the
/// first frame of the next index. An incomplete or oversized one is counted, and goes to
/// `incomplete_sink` if that is set.
class ClientSegmenter final : public Segmenter {
 public:
  ClientSegmenter(Sink sink, uint64_t& discarded_count, Sink incomplete_sink = {})
      : sink_(std::move(sink)),
        incomplete_sink_(std::move(incomplete_sink)),
        discarded_count_(discarded_count) {}

  void add_frame(const PublishFrame& frame, TimePoint now) override;
  void finish_session(TimePoint now) override;

 private:
  void close_segment(bool has_last_frame, TimePoint now);

  Sink sink_;
  Sink incomplete_sink_;
  uint64_t& discarded_count_;
  SegmentBuilder builder_;
  std::optional<uint32_t> open_index_;
  bool has_missing_frame_ = false;
  FrameSequence next_sequence_;
  std::shared_ptr<const CodecConfiguration> configuration_;
};

/// Cuts at keyframes, by decode time. Each segment starts with a codec configuration.
class KeyframeSegmenter final : public Segmenter {
 public:
  KeyframeSegmenter(const StorageConfig& config, uint32_t first_index, Sink sink)
      : config_(config), next_index_(first_index), sink_(std::move(sink)) {}

  void add_frame(const PublishFrame& frame, TimePoint now) override;
  void finish_session(TimePoint now) override;

  [[nodiscard]] const SegmentBuilder& get_open_segment() const { return builder_; }
  [[nodiscard]] uint32_t get_open_index() const { return next_index_; }

 private:
  [[nodiscard]] bool is_boundary(const MediaFrame& frame) const;

  const StorageConfig& config_;
  uint32_t next_index_;
  Sink sink_;
  SegmentBuilder builder_;
  std::shared_ptr<const CodecConfiguration> configuration_;
};

}  // namespace zephyr::storage
