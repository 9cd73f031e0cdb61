#include "storage/log_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/digest.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr uint64_t log_magic = 0x5a4c4f47;  // "ZLOG"
constexpr uint64_t log_version = 1;
/// Magic, version and salt; their CRC32C follows.
constexpr size_t file_header_bytes = 4 + 1 + 8;
constexpr size_t write_buffer_bytes = size_t{8} << 20;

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

Result<LogFile> LogFile::create_file(const std::filesystem::path& path) {
  auto file = open_with_flags(path, O_CREAT | O_EXCL);
  if (!file) {
    return file;
  }
  if (const auto synced = sync_directory(path.parent_path()); !synced) {
    return std::unexpected(synced.error());
  }
  file->salt_ = generate_random_uint64();
  file->buffer_ = allocate_block_buffer(write_buffer_bytes);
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
      visitor(*record, offset);
    } else {
      get_value_or_throw(erase_record(offset, record->size_bytes));
    }
    offset += get_log_record_size(record->size_bytes);
  }
  if (errno != ENXIO) {
    throw_error("{}", make_file_error("scan", path_).error().message);
  }
}

Result<uint64_t> LogFile::append_record(const SegmentRecord& record, ByteSpan segment) {
  const uint64_t offset = get_size();
  auto result = append_bytes(encode_log_header(record, salt_ + offset), log_header_bytes);
  if (result) {
    result = append_bytes(segment, get_log_record_size(segment.size()) - log_header_bytes);
  }
  return result ? Result<uint64_t>(offset) : std::unexpected(result.error());
}

Result<void> LogFile::append_bytes(ByteSpan bytes, size_t padded_size) {
  while (padded_size != 0) {
    if (buffered_bytes_ == write_buffer_bytes) {
      if (auto result = write_buffer(); !result) {
        return result;
      }
    }
    const size_t count = std::min(padded_size, write_buffer_bytes - buffered_bytes_);
    const size_t copied_count = std::min(count, bytes.size());
    uint8_t* output = buffer_.get() + buffered_bytes_;
    std::fill_n(std::copy_n(bytes.data(), copied_count, output), count - copied_count, 0);
    bytes = bytes.subspan(copied_count);
    padded_size -= count;
    buffered_bytes_ += count;
  }
  return {};
}

Result<void> LogFile::write_buffer() {
  const uint8_t* position = buffer_.get();
  while (buffered_bytes_ != 0) {
    const ssize_t count = pwrite(file_.get_value(), position, buffered_bytes_, written_bytes_);
    if (count < 0) {
      return make_file_error("write", path_);
    }
    position += count;
    buffered_bytes_ -= count;
    written_bytes_ += count;
  }
  return {};
}

Result<void> LogFile::sync_records() {
  auto result = write_buffer();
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
