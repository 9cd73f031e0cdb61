#pragma once

#include <cstdio>
#include <filesystem>

#include "protocols/flv/flv_file_encoder.h"

namespace zephyr {

/// Writes frames as one FLV stream whose timestamps keep rising across publisher sessions. Errors
/// are thrown.
class FlvOutput {
 public:
  /// `-` is the standard output.
  explicit FlvOutput(const std::filesystem::path& path);

  /// Blocks until the frame is written.
  void write_frame(const Frame& frame);

 private:
  /// Adds a track that starts late to the header of a regular file; a pipe's cannot change.
  void update_header();

  std::string name_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  StreamFrameBuilder builder_;
  FlvFileEncoder encoder_;
  FlvTracks header_tracks_;
};

}  // namespace zephyr
