#include "storage/log_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/digest.h"
#include "storage/log_erasures.h"

namespace zephyr::storage {
namespace {

constexpr size_t buffer_bytes = size_t{4} << 20;
constexpr size_t buffer_count = 4;

/// Uninitialized memory aligned to `log_block_bytes`; `size` is a multiple of that.
std::shared_ptr<uint8_t[]> allocate_block_buffer(size_t size) {
  constexpr std::align_val_t alignment{log_block_bytes};
  return {static_cast<uint8_t*>(::operator new(size, alignment)),
          [](uint8_t* buffer) { ::operator delete(buffer, alignment); }};
}

/// The same in huge pages, which let the kernel build disk requests of the full size.
std::shared_ptr<uint8_t[]> allocate_write_buffer(size_t size) {
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    throw std::bad_alloc();
  }
  madvise(memory, size, MADV_HUGEPAGE);
  return {static_cast<uint8_t*>(memory), [size](uint8_t* buffer) { munmap(buffer, size); }};
}

Result<void> write_all(int descriptor, const std::filesystem::path& path, ByteSpan bytes,
                       uint64_t offset) {
  while (!bytes.empty()) {
    const ssize_t count = pwrite(descriptor, bytes.data(), bytes.size(), offset);
    if (count < 0) {
      return make_file_error("write", path);
    }
    bytes = bytes.subspan(count);
    offset += count;
  }
  return {};
}

/// Such an `errno` value says nothing about the file.
bool is_resource_error(int error) {
  return error == EMFILE || error == ENFILE || error == ENOMEM;
}

FileDescriptor open_descriptor(const std::filesystem::path& path, int flags) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, 0600));
  // Writeback of buffered appends stalls syncs for seconds. A file system without `O_DIRECT`, such
  // as tmpfs, refuses the flag and keeps using the page cache, which is slower but as durable.
  if (file.is_open()) {
    fcntl(file.get_value(), F_SETFL, O_DIRECT);
  }
  return file;
}

}  // namespace

Result<LogFile> LogFile::open_with_flags(const std::filesystem::path& path, int flags) {
  FileDescriptor file = open_descriptor(path, flags);
  if (!file.is_open()) {
    return make_file_error("open", path);
  }
  return LogFile(path, std::move(file));
}

Result<LogFile> LogFile::open_file(const std::filesystem::path& path) {
  return open_with_flags(path, O_RDONLY);
}

Result<LogFile> LogFile::open_file_for_erasure(const std::filesystem::path& path) {
  return open_with_flags(path, O_WRONLY);
}

Result<SharedBytes> LogFile::read_file_bytes(const std::filesystem::path& path, uint64_t offset,
                                             size_t size) {
  FileDescriptor file = open_descriptor(path, O_RDONLY);
  if (file.is_open()) {
    return LogFile(path, std::move(file)).read_bytes(offset, size);
  }
  return is_resource_error(errno) ? make_file_error("open", path)
                                  : Result<SharedBytes>(SharedBytes());
}

bool LogFile::is_unchanged() const {
  struct stat opened{};
  struct stat named{};
  return fstat(file_.get_value(), &opened) == 0 && stat(path_.c_str(), &named) == 0 &&
         opened.st_dev == named.st_dev && opened.st_ino == named.st_ino &&
         std::cmp_greater_equal(opened.st_size, written_bytes_);
}

std::shared_ptr<uint8_t[]> LogFile::allocate_buffers() {
  return allocate_write_buffer(buffer_count * buffer_bytes);
}

Result<LogFile> LogFile::create_file(const std::filesystem::path& path,
                                     std::shared_ptr<uint8_t[]> buffers) {
  auto file = open_with_flags(path, O_WRONLY | O_CREAT | O_EXCL);
  if (!file) {
    return file;
  }
  // A deleted log file of the same number may have left its summary and its erasure list.
  unlink(get_erasures_path(path).c_str());
  unlink(get_summary_path(path).c_str());
  if (const auto synced = sync_directory(path.parent_path()); !synced) {
    return std::unexpected(synced.error());
  }
  file->salt_ = generate_random_uint64();
  file->buffers_ = std::move(buffers);
  // One block fits the empty buffer, so nothing is written and nothing can fail.
  std::ignore = file->append_bytes(encode_file_header(file->salt_), log_block_bytes);
  return file;
}

bool LogFile::remove_file(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove(get_summary_path(path), error);
  std::filesystem::remove(get_erasures_path(path), error);
  std::filesystem::remove(path, error);
  return !error;
}

Result<uint64_t> LogFile::append_record(const SegmentRecord& record, ByteSpan segment) {
  const uint64_t offset = get_size();
  const Bytes header = encode_log_header(record, salt_ + offset);
  summary_.add_entry(offset, header);
  auto result = append_bytes(header, log_header_bytes);
  if (result) {
    result = append_bytes(segment, get_log_record_size(segment.size()) - log_header_bytes);
  }
  return result ? Result<uint64_t>(offset) : std::unexpected(result.error());
}

Result<void> LogFile::append_bytes(ByteSpan bytes, size_t padded_size) {
  while (padded_size != 0) {
    if (buffered_bytes_ == buffer_bytes) {
      start_write(std::launch::async);
      if (auto result = finish_writes(buffer_count - 1); !result) {
        return result;
      }
    }
    const size_t count = std::min(padded_size, buffer_bytes - buffered_bytes_);
    const ByteSpan part = take_front(bytes, count);
    uint8_t* output = get_current_buffer() + buffered_bytes_;
    std::fill_n(std::copy_n(part.data(), part.size(), output), count - part.size(), 0);
    padded_size -= count;
    buffered_bytes_ += count;
  }
  return {};
}

uint8_t* LogFile::get_current_buffer() const {
  return buffers_.get() + buffer_index_ * buffer_bytes;
}

void LogFile::start_write(std::launch policy) {
  const ByteSpan bytes(get_current_buffer(), std::exchange(buffered_bytes_, 0));
  // Without `deferred`, the call throws if no thread can be started.
  pending_writes_.push_back(std::async(policy | std::launch::deferred, write_all, file_.get_value(),
                                       path_, bytes, written_bytes_));
  written_bytes_ += bytes.size();
  buffer_index_ = (buffer_index_ + 1) % buffer_count;
}

Result<void> LogFile::finish_writes(size_t max_pending_count) {
  Result<void> result;
  while (pending_writes_.size() > (result ? max_pending_count : 0)) {
    const Result<void> write_result = pending_writes_.front().get();
    pending_writes_.erase(pending_writes_.begin());
    result = result ? write_result : result;
  }
  return result;
}

Result<void> LogFile::sync_records() {
  start_write(pending_writes_.empty() ? std::launch::deferred : std::launch::async);
  const auto result = finish_writes(0);
  // A lightly loaded log never touches the other buffers.
  buffer_index_ = 0;
  if (!result) {
    return result;
  }
  const auto synced = sync_file();
  if (synced && is_unchanged()) {
    summary_.record_synced_size(written_bytes_);
    return {};
  }
  return !synced ? synced
                 : make_error("{} has been deleted, replaced or truncated", path_.string());
}

Result<void> LogFile::sync_file() {
  if (fdatasync(file_.get_value()) != 0) {
    return make_file_error("sync", path_);
  }
  return {};
}

Result<SharedBytes> LogFile::read_bytes(uint64_t offset, size_t size) const {
  const size_t padded_size = divide_rounding_up(size, log_block_bytes) * log_block_bytes;
  const auto buffer = allocate_block_buffer(padded_size);
  const ssize_t count = pread(file_.get_value(), buffer.get(), padded_size, offset);
  if (count < 0 && is_resource_error(errno)) {
    return make_file_error("read", path_);
  }
  return std::cmp_less(count, size) ? SharedBytes() : SharedBytes(buffer, {buffer.get(), size});
}

FileRange LogFile::find_data(uint64_t offset) const {
  const off_t start = lseek(file_.get_value(), offset, SEEK_DATA);
  if (start < 0) {
    return {errno == ENXIO ? UINT64_MAX : offset, UINT64_MAX};
  }
  const off_t end = lseek(file_.get_value(), start, SEEK_HOLE);
  return {start - start % log_block_bytes, end < 0 ? UINT64_MAX : static_cast<uint64_t>(end)};
}

Result<void> LogFile::erase_record(uint64_t offset, size_t segment_bytes) {
  Result<void> result = punch_hole(offset, get_log_record_size(segment_bytes));
  if (result) {
    append_erasure(path_, offset, get_log_record_size(segment_bytes));
  }
  return result;
}

Result<void> LogFile::punch_hole(uint64_t offset, uint64_t size_bytes) {
  if (fallocate(file_.get_value(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
                size_bytes) != 0) {
    return make_file_error("punch a hole in", path_);
  }
  return {};
}

Result<void> LogFile::truncate_file(uint64_t size_bytes) {
  if (ftruncate(file_.get_value(), size_bytes) != 0 || fdatasync(file_.get_value()) != 0) {
    return make_file_error("truncate", path_);
  }
  return {};
}

}  // namespace zephyr::storage
