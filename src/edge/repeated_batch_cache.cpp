#include "edge/repeated_batch_cache.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/error.h"

namespace zephyr {

RepeatedBatchCache::Channel RepeatedBatchCache::open_channel(bool is_pipe) {
  std::array<int, 2> descriptors{};
  if ((is_pipe ? pipe2(descriptors.data(), O_NONBLOCK | O_CLOEXEC)
               : socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0,
                            descriptors.data())) != 0) {
    throw_error("cannot create a worker's pipes: {}", std::generic_category().message(errno));
  }
  if (is_pipe) {
    fcntl(descriptors[0], F_SETPIPE_SZ, max_batch_bytes);
  }
  return {FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

void RepeatedBatchCache::Channel::discard_content() const {
  std::array<uint8_t, 64 << 10> buffer;
  while (read(reader.get_value(), buffer.data(), buffer.size()) > 0) {
  }
}

RepeatedBatchCache::Range RepeatedBatchCache::to_range(const OutputBatch::Segment& segment) {
  return {segment.owner != nullptr ? segment.owner->data() + segment.offset : nullptr,
          segment.size};
}

bool RepeatedBatchCache::record_batch(const OutputBatch& batch) {
  if (batch.get_byte_count() < min_batch_bytes || batch.get_byte_count() > max_batch_bytes) {
    return false;
  }
  if (batch.get_copies() != copies_ ||
      !std::ranges::equal(batch.get_segments(), ranges_, {}, to_range)) {
    copies_ = batch.get_copies();
    ranges_.resize(batch.get_segments().size());
    std::ranges::transform(batch.get_segments(), ranges_.begin(), to_range);
    repeat_count_ = 0;
    stored_bytes_ = 0;
    owners_.clear();
  }
  if (++repeat_count_ == min_repeat_count && store_batch(batch)) {
    stored_bytes_ = batch.get_byte_count();
  }
  return stored_bytes_ > 0;
}

bool RepeatedBatchCache::store_batch(const OutputBatch& batch) {
  for (const OutputBatch::Segment& segment : batch.get_segments()) {
    if (segment.owner != nullptr) {
      owners_.push_back(*segment.owner);
    }
  }
  stored_pipe_.discard_content();
  OutputBatch::Vectors vectors;
  const auto count = static_cast<int>(batch.fill_vectors(0, vectors));
  const size_t size = batch.get_byte_count();
  if (std::cmp_equal(writev(sockets_.writer.get_value(), vectors.data(), count), size) &&
      std::cmp_equal(splice(sockets_.reader.get_value(), nullptr, stored_pipe_.writer.get_value(),
                            nullptr, size, SPLICE_F_NONBLOCK),
                     size)) {
    return true;
  }
  sockets_.discard_content();
  return false;
}

ssize_t RepeatedBatchCache::send_stored_batch(int socket) {
  // Whatever `tee` duplicates is a prefix of the batch, so a shortfall is a partial send.
  tee(stored_pipe_.reader.get_value(), sending_pipe_.writer.get_value(), stored_bytes_,
      SPLICE_F_NONBLOCK);
  const ssize_t result = splice(sending_pipe_.reader.get_value(), nullptr, socket, nullptr,
                                stored_bytes_, SPLICE_F_NONBLOCK);
  if (std::cmp_not_equal(result, stored_bytes_)) {
    const int error = errno;
    sending_pipe_.discard_content();
    errno = error;
  }
  return result;
}

}  // namespace zephyr
