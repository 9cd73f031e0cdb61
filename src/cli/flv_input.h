#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <filesystem>
#include <functional>

#include "protocols/flv_demuxer.h"

namespace zephyr {

/// Reads the frames of an FLV file or pipe on an event loop. Errors are thrown, also from the loop.
/// The input may be a concatenation of FLV files.
class FlvInput {
 public:
  /// Gets no frame at the end of the input.
  using FrameCallback = std::function<void(std::optional<MediaFrame>)>;

  /// `-` is the standard input.
  FlvInput(boost::asio::io_context& context, const std::filesystem::path& path,
           FrameCallback handle_frame);

  /// Calls the callback once, from the event loop.
  void read_frame();

  [[nodiscard]] bool is_regular_file() const { return is_regular_file_; }
  /// An error if the input ended at an invalid tag header.
  [[nodiscard]] Result<void> get_result() const { return result_; }

 private:
  /// Appends `count` bytes to `buffer_` and calls `next_step`, unless the input ends first.
  void read_bytes(size_t count, void (FlvInput::*next_step)());
  void parse_file_header();
  void parse_tag_header();
  void parse_tag();

  std::string name_;
  boost::asio::posix::stream_descriptor descriptor_;
  FrameCallback handle_frame_;
  FlvDemuxer demuxer_;
  Bytes buffer_;
  uint64_t read_byte_count_ = 0;
  Result<void> result_;
  bool is_regular_file_ = false;
  bool has_file_header_ = false;
};

}  // namespace zephyr
