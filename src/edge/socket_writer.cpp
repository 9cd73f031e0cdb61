#include "edge/socket_writer.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace zephyr {
namespace {

/// A socket is congested if it has held output back for this long.
constexpr Duration max_burst_backpressure = 100ms;

constexpr int send_flags = MSG_DONTWAIT | MSG_NOSIGNAL;

}  // namespace

void SocketWriter::write_batch(const OutputBatch& batch, RepeatedBatchCache* cache) {
  size_t offset = 0;
  if (remainder_bytes_ == 0 && cache != nullptr && cache->record_batch(batch)) {
    offset = record_write(cache->send_stored_batch(descriptor_));
    statistics_.zero_copy_writes.add();
  } else if (remainder_bytes_ == 0) {
    offset = send_vectors(batch);
  }
  if (offset == batch.get_byte_count()) {
    return;
  }
  for (const OutputBatch::Segment& segment : batch.get_segments()) {
    if (offset < segment.size) {
      append_remainder(
          segment.owner != nullptr
              ? segment.owner->get_slice(segment.offset + offset, segment.size - offset)
              : SharedBytes(to_bytes(batch.get_span(segment).subspan(offset))));
    }
    offset -= std::min(offset, segment.size);
  }
}

void SocketWriter::write_bytes(ByteSpan bytes) {
  if (remainder_bytes_ == 0 && !bytes.empty()) {
    bytes = bytes.subspan(record_write(send(descriptor_, bytes.data(), bytes.size(), send_flags)));
  }
  if (!bytes.empty()) {
    append_remainder(SharedBytes(to_bytes(bytes)));
  }
}

void SocketWriter::write_remainder(OutputBatch& scratch) {
  if (std::exchange(remainder_bytes_, 0) == 0) {
    return;
  }
  const std::vector<SharedBytes> remainder = std::exchange(remainder_, {});
  scratch.clear();
  for (const SharedBytes& bytes : remainder) {
    scratch.append_shared(bytes);
  }
  write_batch(scratch);
}

size_t SocketWriter::send_vectors(const OutputBatch& batch) {
  size_t accepted_bytes = 0;
  size_t offered_bytes = 0;
  for (size_t index = 0; index < batch.get_segments().size() && accepted_bytes == offered_bytes;) {
    OutputBatch::Vectors vectors;
    const msghdr message{.msg_iov = vectors.data(),
                         .msg_iovlen = batch.fill_vectors(index, vectors)};
    accepted_bytes += record_write(sendmsg(descriptor_, &message, send_flags));
    for (const size_t end = index + message.msg_iovlen; index < end; ++index) {
      offered_bytes += batch.get_segments()[index].size;
    }
  }
  return accepted_bytes;
}

size_t SocketWriter::record_write(ssize_t result) {
  has_failed_ |= result < 0 && errno != EAGAIN && errno != EINTR;
  result = std::max<ssize_t>(result, 0);
  written_bytes_ += result;
  statistics_.sent_bytes.add(result);
  statistics_.socket_writes.add();
  return result;
}

void SocketWriter::append_remainder(SharedBytes bytes) {
  remainder_bytes_ += bytes.size();
  remainder_.push_back(std::move(bytes));
}

void SocketWriter::start_backpressure(TimePoint now) {
  congestion_time_ = std::min(congestion_time_, now + max_burst_backpressure);
}

uint64_t SocketWriter::count_acknowledged_bytes() const {
  int unacknowledged_bytes = 0;
  if (written_bytes_ == 0 || ioctl(descriptor_, SIOCOUTQ, &unacknowledged_bytes) != 0) {
    return 0;
  }
  return written_bytes_ - std::min<uint64_t>(unacknowledged_bytes, written_bytes_);
}

}  // namespace zephyr
