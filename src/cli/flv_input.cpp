#include "cli/flv_input.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <boost/asio/read.hpp>

namespace zephyr {
namespace {

constexpr size_t tag_size_field_bytes = 4;
constexpr std::string_view file_signature = "FLV";
constexpr size_t track_flags_offset = 4;
constexpr uint8_t video_flag = 1;
constexpr uint8_t audio_flag = 4;
/// Assumed for the last frame of a file.
constexpr Duration last_frame_duration = 40ms;

/// True if `bytes` match a file header until either ends.
bool may_start_file_header(ByteSpan bytes) {
  constexpr std::array<uint8_t, flv_file_header_size> header = {'F', 'L', 'V', 1, 0, 0, 0, 0, 9};
  for (size_t index = 0; index < std::min(bytes.size(), header.size()); ++index) {
    if (index != track_flags_offset && bytes[index] != header[index]) {
      return false;
    }
  }
  return true;
}

size_t read_body_size(ByteSpan tag) {
  return ByteReader(tag.subspan(1)).read_uint<3>();
}

/// A tag of an unknown type is valid if its stream id is 0.
bool is_valid_tag_header(ByteSpan header) {
  const auto type = static_cast<FlvTagType>(header.front());
  return type == FlvTagType::video || type == FlvTagType::audio || type == FlvTagType::script ||
         ByteReader(header.last(3)).read_uint<3>() == 0;
}

}  // namespace

FlvInput::FlvInput(boost::asio::io_context& context, const std::filesystem::path& path,
                   FrameCallback handle_frame)
    : name_(path == "-" ? "the standard input" : path.string()),
      descriptor_(context),
      handle_frame_(std::move(handle_frame)) {
  // The writer of several named pipes may open them in any order, so none is waited for here.
  const int descriptor =
      path == "-" ? STDIN_FILENO : open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  struct stat status{};
  if (descriptor < 0 || fstat(descriptor, &status) != 0) {
    throw_error("cannot open {}: {}", name_, std::strerror(errno));
  }
  descriptor_.assign(descriptor);
  is_regular_file_ = S_ISREG(status.st_mode);
}

void FlvInput::read_frame() {
  buffer_.clear();
  if (has_file_header_) {
    read_bytes(flv_tag_header_size, &FlvInput::parse_tag_header);
  } else {
    // A named pipe reads as ended until its writer opens it. For a file, the wait fails at once.
    descriptor_.async_wait(boost::asio::posix::stream_descriptor::wait_read,
                           [this](const boost::system::error_code& /*error*/) {
                             read_bytes(flv_file_header_size, &FlvInput::parse_file_header);
                           });
  }
}

void FlvInput::read_bytes(size_t count, void (FlvInput::*next_step)()) {
  for (; count > 0 && !unread_bytes_.empty(); --count, unread_bytes_.pop_front()) {
    buffer_.push_back(unread_bytes_.front());
  }
  boost::asio::async_read(
      descriptor_, boost::asio::dynamic_buffer(buffer_), boost::asio::transfer_exactly(count),
      [this, next_step](const boost::system::error_code& error, size_t size) {
        read_byte_count_ += size;
        if (!error) {
          (this->*next_step)();
        } else if (error != boost::asio::error::eof || !has_file_header_) {
          throw_error("cannot read FLV from {}: {}", name_, error.message());
        } else if (buffer_.size() <= flv_file_header_size ||
                   !try_skip_truncated_tag(buffer_.size() - flv_file_header_size, next_step)) {
          if (!buffer_.empty()) {
            spdlog::warn("{} ends after {} bytes of a tag", name_,
                         buffer_.size() + unread_bytes_.size());
          }
          handle_frame_(std::nullopt);
        }
      });
}

void FlvInput::unread_bytes(size_t offset) {
  const ByteSpan bytes = ByteSpan(buffer_).subspan(offset);
  unread_bytes_.insert(unread_bytes_.begin(), bytes.begin(), bytes.end());
  buffer_.resize(offset);
}

bool FlvInput::try_skip_truncated_tag(size_t size, void (FlvInput::*current_step)()) {
  size_t offset = 0;
  while (offset < size && !may_start_file_header(ByteSpan(buffer_).subspan(offset))) {
    ++offset;
  }
  if (offset < size && offset + flv_file_header_size > buffer_.size()) {
    read_bytes(offset + flv_file_header_size - buffer_.size(), current_step);
    return true;
  }
  unread_bytes(offset);
  if (offset < size) {
    spdlog::warn("a file in {} ends after {} bytes of a tag", name_, offset);
    read_frame();
  }
  return offset < size;
}

void FlvInput::end_input(Result<void> result) {
  result_ = std::move(result);
  handle_frame_(std::nullopt);
}

void FlvInput::parse_file_header() {
  if (!to_string_view(buffer_).starts_with(file_signature)) {
    throw_error("{} is not FLV; convert it with `ffmpeg -re -i FILE -c copy -f flv -`", name_);
  }
  const uint8_t flags = buffer_[track_flags_offset] & (video_flag | audio_flag);
  if (const uint8_t previous_flags = std::exchange(track_flags_, 0); previous_flags != 0) {
    time_offset_ = (flags & ~previous_flags) != 0 ? std::nullopt : std::optional(Duration::zero());
  }
  has_file_header_ = true;
  read_frame();
}

void FlvInput::parse_tag_header() {
  if (to_string_view(buffer_).starts_with(file_signature)) {
    read_bytes(flv_file_header_size - flv_tag_header_size, &FlvInput::parse_file_header);
    return;
  }
  if (try_skip_truncated_tag(flv_tag_header_size, &FlvInput::parse_tag_header)) {
    return;
  }
  if (!is_valid_tag_header(buffer_)) {
    end_input(make_error("{} has no valid FLV tag at byte {}; the rest of it was not published",
                         name_, read_byte_count_ - unread_bytes_.size() - flv_tag_header_size));
    return;
  }
  read_bytes(read_body_size(buffer_) + tag_size_field_bytes, &FlvInput::parse_tag);
}

void FlvInput::parse_tag() {
  // Some muxers write wrong size fields, so a mismatch alone proves no truncation.
  if (const size_t size = flv_tag_header_size + read_body_size(buffer_);
      ByteReader(ByteSpan(buffer_).subspan(size)).read_uint<tag_size_field_bytes>() != size &&
      try_skip_truncated_tag(size + tag_size_field_bytes, &FlvInput::parse_tag)) {
    return;
  }
  const SharedBytes bytes(std::exchange(buffer_, {}));
  ByteReader reader(bytes.get_span());
  const FlvTag tag = read_flv_tag(reader);
  std::optional<MediaFrame> frame;
  if (tag.type == FlvTagType::video || tag.type == FlvTagType::audio) {
    auto parsed =
        demuxer_.parse_tag(tag.type == FlvTagType::video ? Track::video : Track::audio,
                           tag.timestamp_ms, bytes.get_slice(flv_tag_header_size, tag.body.size()));
    if (!parsed) {
      end_input(std::unexpected(parsed.error()));
      return;
    }
    frame = std::move(*parsed);
  } else if (tag.type == FlvTagType::script) {
    demuxer_.parse_script_tag(tag.body);
  }
  if (const std::optional<std::string> problem = demuxer_.take_codec_problem()) {
    spdlog::warn("skipping a track of {}: {}", name_, *problem);
  }
  if (frame) {
    track_flags_ |= frame->track == Track::video ? video_flag : audio_flag;
    time_offset_ = time_offset_.value_or(
        std::max(last_decode_time_ + last_frame_duration - frame->decode_time, Duration::zero()));
    last_decode_time_ = frame->decode_time += *time_offset_;
    handle_frame_(std::move(frame));
  } else {
    read_frame();
  }
}

}  // namespace zephyr
