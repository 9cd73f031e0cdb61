#include "cli/flv_output.h"

#include <unistd.h>

#include <cstring>

namespace zephyr {

FlvOutput::FlvOutput(const std::filesystem::path& path)
    : name_(path == "-" ? "the standard output" : path.string()),
      file_(path == "-" ? stdout : std::fopen(path.c_str(), "wbe"), std::fclose) {
  if (!file_) {
    throw_error("cannot create {}: {}", name_, std::strerror(errno));
  }
}

void FlvOutput::write_frame(const Frame& frame) {
  const StreamFrame entry = builder_.build_frame(std::make_shared<const Frame>(frame));
  OutputBatch batch;
  encoder_.write_frame(entry, batch);
  for (const OutputBatch::Segment& segment : batch.get_segments()) {
    std::fwrite(batch.get_span(segment).data(), 1, segment.size, file_.get());
  }
  if (std::fflush(file_.get()) != 0 || std::ferror(file_.get()) != 0) {
    throw_error("cannot write to {}: {}", name_, std::strerror(errno));
  }
  update_header();
}

void FlvOutput::update_header() {
  const FlvTracks tracks = header_tracks_ | encoder_.get_tracks();
  if (std::exchange(header_tracks_, tracks) == tracks || file_.get() == stdout) {
    return;
  }
  const Bytes header = serialize_flv_file_header(tracks);
  if (pwrite(fileno(file_.get()), header.data(), header.size(), 0) < 0 && errno != ESPIPE) {
    throw_error("cannot write to {}: {}", name_, std::strerror(errno));
  }
}

}  // namespace zephyr
