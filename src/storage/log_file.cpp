#include "storage/log_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/digest.h"
#include "base/file_io.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr uint64_t log_magic = 0x5a4c4f47;  // "ZLOG"
constexpr uint64_t log_version = 1;
/// Magic, version and salt; their CRC32C follows.
constexpr size_t file_header_bytes = 4 + 1 + 8;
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

}  // namespace

Result<LogFile> LogFile::open_with_flags(const std::filesystem::path& path, int flags) {
  FileDescriptor file(open(path.c_str(), flags | O_RDWR | O_CLOEXEC, 0600));
  if (!file.is_open()) {
    return make_file_error("open", path);
  }
  // Writeback of buffered appends stalls syncs for seconds. A file system without `O_DIRECT`, such
  // as tmpfs, refuses the flag and keeps using the page cache, which is slower but as durable.
  fcntl(file.get_value(), F_SETFL, O_DIRECT);
  return LogFile(path, std::move(file));
}

Result<LogFile> LogFile::open_file(const std::filesystem::path& path) {
  return open_with_flags(path, 0);
}

std::shared_ptr<uint8_t[]> LogFile::allocate_buffers() {
  return allocate_write_buffer(buffer_count * buffer_bytes);
}

Result<LogFile> LogFile::create_file(const std::filesystem::path& path,
                                     std::shared_ptr<uint8_t[]> buffers) {
  auto file = open_with_flags(path, O_CREAT | O_EXCL);
  if (!file) {
    return file;
  }
  if (const auto synced = sync_directory(path.parent_path()); !synced) {
    return std::unexpected(synced.error());
  }
  file->salt_ = generate_random_uint64();
  file->buffers_ = std::move(buffers);
  Bytes header;
  ByteWriter writer(header);
  writer.write_uint<4>(log_magic);
  writer.write_uint<1>(log_version);
  writer.write_uint<8>(file->salt_);
  writer.write_uint<4>(compute_crc32c(header));
  // One block fits the empty buffer, so nothing is written and nothing can fail.
  std::ignore = file->append_bytes(header, log_block_bytes);
  return file;
}

void LogFile::scan_records(bool verifies_segments, const Visitor& visitor) {
  const SharedBytes file_header = get_value_or_throw(read_blocks(0, log_block_bytes));
  ByteReader reader(file_header.get_span());
  const uint64_t magic = reader.read_uint<4>();
  const uint64_t version = reader.read_uint<1>();
  salt_ = reader.read_uint<8>();
  if (magic != log_magic ||
      reader.read_uint<4>() != compute_crc32c(file_header.get_span().first(file_header_bytes))) {
    return;
  }
  if (version != log_version) {
    throw_error("{} has format version {}; this build reads version {}", path_.string(), version,
                log_version);
  }
  if (try_scan_summary(visitor)) {
    return;
  }
  off_t offset = log_block_bytes;
  while ((offset = lseek(file_.get_value(), offset, SEEK_DATA)) >= 0) {
    offset -= offset % log_block_bytes;
    const SharedBytes block = get_value_or_throw(read_blocks(offset, log_block_bytes));
    const auto record =
        block.empty() ? std::nullopt : parse_log_header(block.get_span(), salt_ + offset);
    if (!record) {
      offset += log_block_bytes;
      continue;
    }
    if (!verifies_segments ||
        verify_segment(get_value_or_throw(read_segment(offset, record->size_bytes)).get_span())) {
      summary_.add_entry(offset, block.get_span().first(log_header_bytes));
      visitor(*record, offset);
    } else {
      get_value_or_throw(erase_record(offset, record->size_bytes));
    }
    offset += get_log_record_size(record->size_bytes);
  }
  if (errno != ENXIO) {
    throw_error("{}", make_file_error("scan", path_).error().message);
  }
  if (verifies_segments) {
    get_value_or_throw(sync_records());
  }
  finish_summary();
}

bool LogFile::try_scan_summary(const Visitor& visitor) const {
  const std::optional<Bytes> entry_bytes = read_summary_entries(path_, salt_);
  if (!entry_bytes) {
    return false;
  }
  ByteReader entries(*entry_bytes);
  // The summary never changes, so the holes tell which records have been erased.
  off_t data_start = 0;
  off_t data_end = 0;
  while (entries.get_remaining().size() >= sizeof(uint64_t) + log_header_bytes) {
    const auto offset = static_cast<off_t>(entries.read_uint<8>());
    const auto record = parse_log_header(entries.read_bytes(log_header_bytes), salt_ + offset);
    if (offset >= data_end) {
      data_start = lseek(file_.get_value(), offset, SEEK_DATA);
      data_end = lseek(file_.get_value(), data_start, SEEK_HOLE);
    }
    if (record && offset >= data_start && offset < data_end) {
      visitor(*record, offset);
    }
  }
  return true;
}

bool LogFile::remove_file(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove(get_summary_path(path), error);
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
  pending_writes_.push_back(
      std::async(policy, write_all, file_.get_value(), path_, bytes, written_bytes_));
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
  if (result && fdatasync(file_.get_value()) != 0) {
    return make_file_error("sync", path_);
  }
  return result;
}

Result<SharedBytes> LogFile::read_blocks(uint64_t offset, size_t size) const {
  const auto buffer = allocate_block_buffer(size);
  const ssize_t count = pread(file_.get_value(), buffer.get(), size, offset);
  if (count < 0 && errno != EIO) {
    return make_file_error("read", path_);
  }
  return std::cmp_equal(count, size) ? SharedBytes(buffer, {buffer.get(), size}) : SharedBytes();
}

Result<SharedBytes> LogFile::read_segment(uint64_t offset, size_t segment_bytes) const {
  auto blocks = read_blocks(offset, get_log_record_size(segment_bytes));
  return !blocks || blocks->empty() ? blocks : blocks->get_slice(log_header_bytes, segment_bytes);
}

Result<void> LogFile::erase_record(uint64_t offset, size_t segment_bytes) {
  if (fallocate(file_.get_value(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
                get_log_record_size(segment_bytes)) != 0) {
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
