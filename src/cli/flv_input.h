#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <deque>
#include <filesystem>
#include <functional>

#include "protocols/flv/flv_demuxer.h"

namespace zephyr {

/// Reads the frames of an FLV file or pipe on an event loop. Errors are thrown, also from the loop.
/// The input may be a concatenation of FLV files, each of which may end inside a tag.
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
  /// What was added to the decode time of the last frame.
  [[nodiscard]] Duration get_time_offset() const { return time_offset_.value_or(Duration::zero()); }
  /// An error if the input ended at an invalid tag.
  [[nodiscard]] Result<void> get_result() const { return result_; }

 private:
  /// Appends `count` bytes to `buffer_` and calls `next_step`, unless the input ends first.
  void read_bytes(size_t count, void (FlvInput::*next_step)());
  void parse_file_header();
  void parse_tag_header();
  void parse_tag();
  /// Returns false unless another file may start within the first `size` bytes of `buffer_`. Then
  /// continues with that file, or reads more of its header and calls `current_step` again.
  bool try_skip_truncated_tag(size_t size, void (FlvInput::*current_step)());
  /// Moves the bytes of `buffer_` from `offset` on to `unread_bytes_`.
  void unread_bytes(size_t offset);
  void end_input(Result<void> result);

  std::string name_;
  boost::asio::posix::stream_descriptor descriptor_;
  FrameCallback handle_frame_;
  FlvDemuxer demuxer_;
  Bytes buffer_;
  /// They precede the bytes of `descriptor_`.
  std::deque<uint8_t> unread_bytes_;
  uint64_t read_byte_count_ = 0;
  /// The tracks that have had a frame in the current file, as the flags of a file header.
  uint8_t track_flags_ = 0;
  /// A reset of the timestamps shows only within a track, so a file with a track that the previous
  /// one lacks is moved after it by `time_offset_`. Empty until that file's first frame.
  std::optional<Duration> time_offset_ = Duration::zero();
  Duration last_decode_time_{};
  Result<void> result_;
  bool is_regular_file_ = false;
  bool has_file_header_ = false;
};

}  // namespace zephyr
