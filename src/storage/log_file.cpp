#include "storage/log_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "base/digest.h"
#include "base/file_io.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr uint64_t log_magic = 0x5a4c4f47;  // "ZLOG"
constexpr uint64_t log_version = 1;
/// Magic, version and salt; their CRC32C follows.
constexpr size_t file_header_bytes = 4 + 1 + 8;

std::filesystem::path get_summary_path(std::filesystem::path log_path) {
  return log_path.replace_extension(".summary");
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

Result<LogFile> LogFile::create_file(const std::filesystem::path& path,
                                     const WriteBuffers& buffers) {
  auto file = open_with_flags(path, O_CREAT | O_EXCL);
  if (!file) {
    return file;
  }
  if (const auto synced = sync_directory(path.parent_path()); !synced) {
    return std::unexpected(synced.error());
  }
  file->salt_ = generate_random_uint64();
  file->buffers_ = buffers;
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
      add_to_summary(offset, block.get_span().first(log_header_bytes));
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
  write_summary();
}

void LogFile::add_to_summary(uint64_t offset, ByteSpan header) {
  ByteWriter writer(summary_);
  writer.write_uint<8>(offset);
  writer.write_bytes(header);
}

void LogFile::write_summary() const {
  Bytes content;
  ByteWriter writer(content);
  writer.write_uint<8>(salt_);
  writer.write_uint<4>(compute_crc32c(summary_));
  writer.write_length_prefixed(summary_);
  std::ofstream(get_summary_path(path_), std::ios::binary) << to_string_view(content);
}

bool LogFile::try_scan_summary(const Visitor& visitor) const {
  const std::filesystem::path path = get_summary_path(path_);
  const std::string content = std::filesystem::exists(path) ? read_file(path) : "";
  ByteReader reader(to_byte_span(content));
  const uint64_t salt = reader.read_uint<8>();
  const uint64_t checksum = reader.read_uint<4>();
  ByteReader entries(reader.read_length_prefixed());
  if (!reader.is_valid() || salt != salt_ || checksum != compute_crc32c(entries.get_remaining())) {
    return false;
  }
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
  add_to_summary(offset, header);
  auto result = append_bytes(header, log_header_bytes);
  if (result) {
    result = append_bytes(segment, get_log_record_size(segment.size()) - log_header_bytes);
  }
  return result ? Result<uint64_t>(offset) : std::unexpected(result.error());
}

Result<void> LogFile::append_bytes(ByteSpan bytes, size_t padded_size) {
  while (padded_size != 0) {
    if (buffered_bytes_ == WriteBuffers::size_bytes) {
      if (auto result = start_write(std::launch::async); !result) {
        return result;
      }
    }
    const size_t count = std::min(padded_size, WriteBuffers::size_bytes - buffered_bytes_);
    const size_t copied_count = std::min(count, bytes.size());
    uint8_t* output = buffers_->current.get() + buffered_bytes_;
    std::fill_n(std::copy_n(bytes.data(), copied_count, output), count - copied_count, 0);
    bytes = bytes.subspan(copied_count);
    padded_size -= count;
    buffered_bytes_ += count;
  }
  return {};
}

Result<void> LogFile::start_write(std::launch policy) {
  if (auto result = finish_write(); !result) {
    return result;
  }
  std::swap(buffers_->current, buffers_->spare);
  const ByteSpan bytes(buffers_->spare.get(), std::exchange(buffered_bytes_, 0));
  pending_write_ = std::async(policy, write_all, file_.get_value(), path_, bytes, written_bytes_);
  written_bytes_ += bytes.size();
  return {};
}

Result<void> LogFile::finish_write() {
  return pending_write_.valid() ? pending_write_.get() : Result<void>();
}

Result<void> LogFile::sync_records() {
  auto result = start_write(std::launch::deferred);
  result = result ? finish_write() : result;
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
