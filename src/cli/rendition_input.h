#pragma once

#include <deque>

#include "cli/flv_input.h"

namespace zephyr {

/// Reads a main FLV input, and attaches to each of its video frames the same picture from the
/// inputs of the lower renditions. Pictures are matched by their time since the input's first one;
/// jumps and resets stay in the frames, for `PublisherTimeline`.
/// All inputs are read ahead, since their common writer blocks when any of its pipes is full.
class RenditionInput {
 public:
  RenditionInput(boost::asio::io_context& context, const std::filesystem::path& main_path,
                 std::span<const std::filesystem::path> lower_paths,
                 FlvInput::FrameCallback handle_frame);

  /// Calls the callback once, from the event loop.
  void read_frame();

  [[nodiscard]] bool is_regular_file() const { return sources_.front().input->is_regular_file(); }
  /// Throws the error of an input that ended at invalid data.
  void check_results() const;

 private:
  struct QueuedFrame {
    MediaFrame media;
    /// For video: the decode time since the input's first picture, without resets.
    Duration elapsed_time{};
    /// In a lower input, this is cleared once the reset is matched with that of the main input.
    bool follows_reset = false;
  };

  struct Source {
    std::string name;
    std::optional<FlvInput> input;
    std::deque<QueuedFrame> frames;
    /// Of the last video frame that was read: its time in the file, its `elapsed_time`, and the
    /// last step that was no pause.
    Duration last_file_time{};
    Duration last_elapsed_time{};
    Duration frame_interval{};
    /// The greatest `get_picture_time` of the frames that have left `frames`.
    Duration newest_picture_time = Duration::min();
    /// Added to `elapsed_time`, since the inputs' parts between resets differ in length.
    Duration time_correction{};
    /// The `time` for which `match_reset` last succeeded.
    std::optional<Duration> matched_reset_time;
    /// The `elapsed_time` of the last frame that was taken, and its step from the one before.
    Duration last_picture_time{};
    Duration picture_interval{};
    Duration first_composition_offset{};
    bool has_video = false;
    bool is_reading = false;
    bool has_ended = false;
    /// The main input no longer waits for this one.
    bool is_lagging = false;
    bool needs_keyframe = false;

    void append_picture(MediaFrame frame, Duration file_time);
    /// The presentation time of `frame` since that of the first picture. Unlike a decode time, it
    /// does not depend on how the encoder reorders frames.
    [[nodiscard]] Duration get_picture_time(const QueuedFrame& frame) const {
      return frame.elapsed_time + time_correction + frame.media.composition_offset -
             first_composition_offset;
    }
  };

  void handle_source_frame(Source& source, std::optional<MediaFrame> frame);
  /// Continues reading, and calls the callback if it is due and its frame is complete.
  void advance_inputs();
  /// Discards the frames of `source` that precede the main input's picture at `time`. Returns false
  /// if `source` may yet yield that picture.
  bool align_source(Source& source, Duration time);
  /// Gives the first picture after the reset in `source` the `time` of the main input's. Returns
  /// false if `source` may yet yield that picture.
  static bool match_reset(Source& source, Duration time);
  /// Returns the frame of an aligned `source` for `time`, as `MediaFrame::lower_renditions` needs.
  MediaFrame take_lower_frame(Source& source, Duration time);

  boost::asio::io_context& context_;
  FlvInput::FrameCallback handle_frame_;
  /// The main input first.
  std::deque<Source> sources_;
  bool is_frame_requested_ = false;
};

}  // namespace zephyr
