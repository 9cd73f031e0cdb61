#pragma once

#include "base/timeline_normalizer.h"
#include "cli/flv_output.h"
#include "wire/segment_format.h"

namespace zephyr {

/// Writes recorded segments as one FLV stream. Errors are thrown.
class RecordingOutput {
 public:
  /// `path` is opened at the first segment, so that an earlier failure leaves a file intact.
  explicit RecordingOutput(std::filesystem::path path) : path_(std::move(path)) {}

  void write_segment(const Segment& segment);

 private:
  std::filesystem::path path_;
  std::optional<FlvOutput> output_;
  /// Of the last written segment.
  std::optional<Epoch> epoch_;
  TimelineNormalizer timeline_;
};

}  // namespace zephyr
