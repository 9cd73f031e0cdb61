#include "cli/flv_input.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <boost/asio/read.hpp>

namespace zephyr {
namespace {

constexpr size_t tag_size_field_bytes = 4;
constexpr std::string_view file_signature = "FLV";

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
  boost::asio::async_read(
      descriptor_, boost::asio::dynamic_buffer(buffer_), boost::asio::transfer_exactly(count),
      [this, next_step](const boost::system::error_code& error, size_t size) {
        read_byte_count_ += size;
        if (!error) {
          (this->*next_step)();
        } else if (error != boost::asio::error::eof || !has_file_header_) {
          throw_error("cannot read FLV from {}: {}", name_, error.message());
        } else {
          if (!buffer_.empty()) {
            spdlog::warn("{} ends after {} bytes of a tag", name_, buffer_.size());
          }
          handle_frame_(std::nullopt);
        }
      });
}

void FlvInput::parse_file_header() {
  if (!to_string_view(buffer_).starts_with(file_signature)) {
    throw_error("{} is not FLV; convert it with `ffmpeg -re -i FILE -c copy -f flv -`", name_);
  }
  has_file_header_ = true;
  read_frame();
}

void FlvInput::parse_tag_header() {
  if (to_string_view(buffer_).starts_with(file_signature)) {
    read_bytes(flv_file_header_size - flv_tag_header_size, &FlvInput::parse_file_header);
    return;
  }
  if (!is_valid_tag_header(buffer_)) {
    result_ = make_error("{} has no valid FLV tag at byte {}; the rest of it was not published",
                         name_, read_byte_count_ - flv_tag_header_size);
    handle_frame_(std::nullopt);
    return;
  }
  const size_t body_size = ByteReader(ByteSpan(buffer_).subspan(1)).read_uint<3>();
  read_bytes(body_size + tag_size_field_bytes, &FlvInput::parse_tag);
}

void FlvInput::parse_tag() {
  const SharedBytes bytes(std::exchange(buffer_, {}));
  ByteReader reader(bytes.get_span());
  const FlvTag tag = read_flv_tag(reader);
  std::optional<MediaFrame> frame;
  if (tag.type == FlvTagType::video || tag.type == FlvTagType::audio) {
    frame = get_value_or_throw(demuxer_.parse_tag(
        tag.type == FlvTagType::video ? Track::video : Track::audio, tag.timestamp_ms,
        bytes.get_slice(flv_tag_header_size, tag.body.size())));
  } else if (tag.type == FlvTagType::script) {
    demuxer_.parse_script_tag(tag.body);
  }
  if (const std::optional<std::string> problem = demuxer_.take_codec_problem()) {
    spdlog::warn("skipping a track of {}: {}", name_, *problem);
  }
  if (frame) {
    handle_frame_(std::move(frame));
  } else {
    read_frame();
  }
}

}  // namespace zephyr
