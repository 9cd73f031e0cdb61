#include "cli/rendition_input.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <ranges>

namespace zephyr {
namespace {

/// About 3 s of video and audio, which exceeds the difference between the delays of two encoders.
constexpr size_t max_queued_frame_count = 256;
/// While one track pauses, ffmpeg holds the main output for 10 s (`max_interleave_delta`) and
/// continues to write the lower ones. This is 17 s at 240 frames per second.
constexpr size_t max_queued_lower_frame_count = 4096;
/// FLV rounds times to milliseconds.
constexpr Duration time_tolerance = 2ms;
/// A picture of a lower rendition goes with the main input's next one, up to this much later.
constexpr Duration max_picture_delay = 250ms;
/// A smaller fall of the decode times is jitter.
constexpr Duration min_reset_step = 500ms;

}  // namespace

RenditionInput::RenditionInput(boost::asio::io_context& context,
                               const std::filesystem::path& main_path,
                               std::span<const std::filesystem::path> lower_paths,
                               FlvInput::FrameCallback handle_frame)
    : context_(context), handle_frame_(std::move(handle_frame)) {
  if (lower_paths.size() >= max_rendition_count) {
    throw_error("--rendition is given {} times; the limit is {}", lower_paths.size(),
                max_rendition_count - 1);
  }
  for (size_t index = 0; index <= lower_paths.size(); ++index) {
    const std::filesystem::path& path = index == 0 ? main_path : lower_paths[index - 1];
    Source& source = sources_.emplace_back();
    source.name = path.string();
    source.input.emplace(
        context, path,
        std::bind_front(&RenditionInput::handle_source_frame, this, std::ref(source)));
  }
}

void RenditionInput::read_frame() {
  is_frame_requested_ = true;
  boost::asio::post(context_, [this] { advance_inputs(); });
}

void RenditionInput::check_results() const {
  for (const Source& source : sources_) {
    get_value_or_throw(source.input->get_result());
  }
}

void RenditionInput::handle_source_frame(Source& source, std::optional<MediaFrame> frame) {
  source.is_reading = false;
  source.has_ended = !frame;
  const bool is_main = &source == &sources_.front();
  if (!frame && !is_main && !source.has_video) {
    throw_error("the rendition {} has no video of a supported codec", source.name);
  }
  if (frame && frame->track == Track::video) {
    // Only the main input may be moved for its audio, so resets are matched by the files' times.
    const Duration file_time = frame->decode_time - source.input->get_time_offset();
    source.append_picture(std::move(*frame), file_time);
  } else if (frame && is_main) {
    source.frames.push_back({std::move(*frame)});
  }
  advance_inputs();
}

void RenditionInput::Source::append_picture(MediaFrame frame, Duration file_time) {
  if (!std::exchange(has_video, true)) {
    last_file_time = file_time;
    first_composition_offset = frame.composition_offset;
  }
  const Duration step = file_time - std::exchange(last_file_time, file_time);
  const bool follows_reset = step < -min_reset_step;
  if (step > 0s && step <= max_picture_delay) {
    frame_interval = step;
  }
  last_elapsed_time += follows_reset ? std::max(frame_interval, time_tolerance) : step;
  frames.push_back({std::move(frame), last_elapsed_time, follows_reset});
}

void RenditionInput::advance_inputs() {
  Source& main = sources_.front();
  const auto lower_sources = sources_ | std::views::drop(1);
  const bool needs_pictures = !lower_sources.empty() && !main.frames.empty() &&
                              main.frames.front().media.track == Track::video;
  const Duration time = needs_pictures ? main.frames.front().elapsed_time : Duration::zero();
  bool is_complete = !main.frames.empty() || main.has_ended;
  for (Source& source : lower_sources) {
    is_complete &= !needs_pictures || align_source(source, time);
  }
  // A single input is read only on demand, so that its writer feels the backpressure.
  const size_t max_main_frame_count =
      lower_sources.empty() ? size_t{is_frame_requested_} : max_queued_frame_count;
  for (Source& source : sources_) {
    const size_t max_frame_count =
        &source == &main ? max_main_frame_count : max_queued_lower_frame_count;
    if (!source.has_ended && source.frames.size() < max_frame_count &&
        !std::exchange(source.is_reading, true)) {
      source.input->read_frame();
    }
  }
  if (!is_complete || !std::exchange(is_frame_requested_, false)) {
    return;
  }
  if (main.frames.empty()) {
    handle_frame_(std::nullopt);
    return;
  }
  if (needs_pictures) {
    main.newest_picture_time =
        std::max(main.newest_picture_time, main.get_picture_time(main.frames.front()));
  }
  MediaFrame frame = std::move(main.frames.front().media);
  main.frames.pop_front();
  if (!lower_sources.empty()) {
    auto lower_frames = std::make_shared<std::vector<MediaFrame>>();
    for (Source& source : lower_sources) {
      lower_frames->push_back(needs_pictures ? take_lower_frame(source, time) : MediaFrame{});
    }
    frame.lower_renditions = std::move(lower_frames);
  }
  handle_frame_(std::move(frame));
}

bool RenditionInput::match_reset(Source& source, Duration time) {
  const auto first = std::ranges::find_if(source.frames, [&](const QueuedFrame& frame) {
    return frame.follows_reset ||
           frame.elapsed_time + source.time_correction > time + max_picture_delay;
  });
  if (first == source.frames.end()) {
    return source.has_ended;
  }
  if (std::exchange(first->follows_reset, false)) {
    source.time_correction = time - first->elapsed_time;
    // Earlier pictures follow the last one of the main input's part. They would delay a keyframe,
    // but any other picture may refer to them.
    if (first->media.is_keyframe) {
      source.frames.erase(source.frames.begin(), first);
    } else {
      for (QueuedFrame& frame : std::ranges::subrange(source.frames.begin(), first)) {
        frame.elapsed_time = first->elapsed_time;
      }
    }
  }
  source.matched_reset_time = time;
  return true;
}

bool RenditionInput::align_source(Source& source, Duration time) {
  const bool is_time_known = !sources_.front().frames.front().follows_reset ||
                             source.matched_reset_time == time || match_reset(source, time);
  while (is_time_known && !source.frames.empty()) {
    const auto& [frame, elapsed_time, follows_reset] = source.frames.front();
    // The main input's part can end up to `picture_interval` after that of `source`.
    const Duration max_delay =
        max_picture_delay + (follows_reset ? source.picture_interval : Duration::zero());
    // With longer reordering, a pause reaches the decode times of `source` later than `time`.
    const Duration newest_time =
        std::max({elapsed_time + source.time_correction, source.newest_picture_time,
                  source.get_picture_time(source.frames.front())});
    if (newest_time >= time - max_delay && (frame.is_keyframe || !source.needs_keyframe)) {
      source.is_lagging = source.needs_keyframe = false;
      return true;
    }
    if (!std::exchange(source.needs_keyframe, true)) {
      spdlog::warn(
          "skipping frames of the rendition {}: it lags, or its frame rate exceeds that of {}",
          source.name, sources_.front().name);
    }
    source.frames.pop_front();
  }
  source.is_lagging |= sources_.front().frames.size() >= max_queued_frame_count;
  return source.has_ended || source.is_lagging;
}

MediaFrame RenditionInput::take_lower_frame(Source& source, Duration time) {
  if (source.frames.empty()) {
    return {};
  }
  const Source& main = sources_.front();
  const QueuedFrame& next = source.frames.front();
  const Duration picture_time = source.get_picture_time(next);
  // With shorter reordering, a pause reaches the decode times of `source` earlier than `time`.
  const bool is_due = next.elapsed_time + source.time_correction <= time + time_tolerance ||
                      picture_time <= main.newest_picture_time + time_tolerance;
  // `align_source` discards a frame whose reset does not follow in the main input.
  if (next.follows_reset || !is_due) {
    return {.is_disposable = true};
  }
  source.picture_interval =
      next.elapsed_time - std::exchange(source.last_picture_time, next.elapsed_time);
  source.newest_picture_time = std::max(source.newest_picture_time, picture_time);
  MediaFrame frame = std::move(source.frames.front().media);
  source.frames.pop_front();
  // The frame gets the main one's decode time, and is presented with the same picture of the main
  // input, unless its own reordering takes longer.
  const Duration reordering_delay =
      std::max(main.first_composition_offset, source.first_composition_offset);
  frame.composition_offset = std::max(picture_time + reordering_delay - time, Duration::zero());
  return frame;
}

}  // namespace zephyr
