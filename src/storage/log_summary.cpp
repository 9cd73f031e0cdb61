#include "storage/log_summary.h"

#include <fcntl.h>

#include <array>
#include <fstream>
#include <sstream>

#include "base/byte_codec.h"
#include "storage/file_system.h"
#include "storage/log_record.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

/// The header is written last, so its varint is padded to a fixed length.
constexpr size_t size_varint_bytes = 5;
constexpr size_t summary_header_bytes = 8 + 4 + size_varint_bytes;
constexpr size_t flush_threshold_bytes = size_t{16} << 10;

Bytes encode_summary_header(uint64_t salt, uint32_t crc, uint64_t entry_bytes) {
  Bytes header;
  ByteWriter writer(header);
  writer.write_uint<8>(salt);
  writer.write_uint<4>(crc);
  for (size_t index = 1; index < size_varint_bytes; ++index, entry_bytes >>= 7) {
    writer.write_uint<1>(entry_bytes | 0x80);
  }
  writer.write_uint<1>(entry_bytes);
  return header;
}

/// A read error gives a short content, which is invalid.
std::string read_summary_file(const std::filesystem::path& log_path) {
  std::ostringstream stream;
  stream << std::ifstream(get_summary_path(log_path), std::ios::binary).rdbuf();
  return std::move(stream).str();
}

}  // namespace

std::filesystem::path get_summary_path(std::filesystem::path log_path) {
  return log_path.replace_extension(".summary");
}

std::optional<uint64_t> read_summary_salt(const std::filesystem::path& log_path) {
  std::ifstream file(get_summary_path(log_path), std::ios::binary);
  std::array<char, sizeof(uint64_t)> bytes{};
  file.read(bytes.data(), bytes.size());
  const uint64_t salt = ByteReader(to_byte_span({bytes.data(), bytes.size()})).read_uint<8>();
  return file.is_open() && salt != UINT64_MAX ? std::optional(salt) : std::nullopt;
}

std::optional<Bytes> read_summary_entries(const std::filesystem::path& log_path, uint64_t salt) {
  const std::string content = read_summary_file(log_path);
  ByteReader reader(to_byte_span(content));
  const uint64_t stored_salt = reader.read_uint<8>();
  const uint64_t stored_crc = reader.read_uint<4>();
  const ByteSpan entries = reader.read_length_prefixed();
  if (!reader.is_valid() || stored_salt != salt || stored_crc != compute_crc32c(entries)) {
    return std::nullopt;
  }
  return Bytes(entries.begin(), entries.end());
}

std::vector<std::pair<SegmentRecord, uint64_t>> parse_summary_entries(ByteSpan entries) {
  constexpr size_t entry_bytes = sizeof(uint64_t) + log_header_bytes;
  std::vector<std::pair<SegmentRecord, uint64_t>> records;
  records.reserve(entries.size() / entry_bytes);
  for (ByteReader reader(entries); reader.get_remaining().size() >= entry_bytes;) {
    const uint64_t offset = reader.read_uint<8>();
    // The summary's checksum covers the header.
    records.emplace_back(parse_unverified_log_header(reader.read_bytes(log_header_bytes)), offset);
  }
  return records;
}

std::vector<std::pair<SegmentRecord, uint64_t>> read_verified_records(
    const std::filesystem::path& log_path, uint64_t salt) {
  const std::string content = read_summary_file(log_path);
  ByteReader reader(to_byte_span(content));
  std::ignore = reader.read_bytes(summary_header_bytes);
  std::vector<std::pair<SegmentRecord, uint64_t>> records;
  while (reader.is_valid() &&
         reader.get_remaining().size() >= sizeof(uint64_t) + log_header_bytes) {
    const uint64_t offset = reader.read_uint<8>();
    if (auto record = parse_log_header(reader.read_bytes(log_header_bytes), salt + offset)) {
      records.emplace_back(std::move(*record), offset);
    }
  }
  return records;
}

std::map<uint64_t, uint64_t> read_synced_ranges(const std::filesystem::path& log_path) {
  const std::string content = read_summary_file(log_path);
  ByteReader reader(to_byte_span(content));
  const uint64_t salt = reader.read_uint<8>();
  const uint64_t block_count = reader.read_uint<4>();
  std::ignore = reader.read_bytes(size_varint_bytes);
  std::map<uint64_t, uint64_t> ranges;
  if (!reader.is_valid() || salt != UINT64_MAX || block_count == UINT32_MAX) {
    return ranges;
  }
  // The entries have no checksum yet, so each must start where the previous one ends.
  uint64_t offset = log_block_bytes;
  while (reader.get_remaining().size() >= sizeof(uint64_t) + log_header_bytes) {
    if (reader.read_uint<8>() != offset) {
      return {};
    }
    const SegmentRecord record = parse_unverified_log_header(reader.read_bytes(log_header_bytes));
    const uint64_t end = offset + get_log_record_size(record.size_bytes);
    if (end > block_count * log_block_bytes) {
      break;
    }
    ranges.emplace(std::exchange(offset, end), end);
  }
  return ranges;
}

void LogSummaryWriter::record_synced_size(uint64_t size_bytes) {
  flush_entries();
  write_bytes(0, encode_summary_header(UINT64_MAX, size_bytes / log_block_bytes, UINT64_MAX));
}

void LogSummaryWriter::add_entry(uint64_t offset, ByteSpan header) {
  ByteWriter writer(buffered_entries_);
  writer.write_uint<8>(offset);
  writer.write_bytes(header);
  if (buffered_entries_.size() >= flush_threshold_bytes) {
    flush_entries();
  }
}

void LogSummaryWriter::finish_summary(uint64_t salt) {
  flush_entries();
  // The header must not reach the disk before the entries.
  const FileDescriptor file(open(path_.c_str(), O_WRONLY | O_CLOEXEC));
  if (!has_failed_ && fdatasync(file.get_value()) == 0) {
    write_bytes(0, encode_summary_header(salt, flushed_crc_, flushed_bytes_));
  }
}

void LogSummaryWriter::write_bytes(int open_flags, ByteSpan bytes) {
  const FileDescriptor file(open(path_.c_str(), open_flags | O_WRONLY | O_CLOEXEC));
  has_failed_ |=
      std::cmp_not_equal(write(file.get_value(), bytes.data(), bytes.size()), bytes.size());
}

void LogSummaryWriter::flush_entries() {
  if (!std::exchange(is_created_, true)) {
    // The size in this placeholder header exceeds the file, so readers reject it.
    has_failed_ = !replace_private_file(path_, Bytes(summary_header_bytes, 0xff));
  }
  write_bytes(O_APPEND, buffered_entries_);
  flushed_crc_ = compute_crc32c(buffered_entries_, flushed_crc_);
  flushed_bytes_ += buffered_entries_.size();
  buffered_entries_.clear();
}

}  // namespace zephyr::storage
