#include "storage/catalog/checked_file_system.h"

#include <rocksdb/file_system.h>
#include <rocksdb/table.h>

#include <array>
#include <optional>

#include "base/byte_codec.h"
#include "storage/file_system.h"

namespace zephyr::storage {
namespace {

using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using DamageCallback = std::function<void(const std::string&)>;

/// The checksum type, two block handles as varints with zero padding, the format version in 4
/// little-endian bytes, and the magic number in 8. See RocksDB's table/format.h.
constexpr size_t table_footer_bytes = 53;
constexpr size_t table_handles_bytes = 40;
constexpr size_t block_trailer_bytes = 5;
/// From this format version on, a footer has another layout, and a checksum.
constexpr uint8_t first_checked_format_version = 6;

bool is_valid_table_footer(ByteSpan footer, uint64_t footer_offset) {
  const uint8_t format_version = footer[1 + table_handles_bytes];
  if (format_version >= first_checked_format_version) {
    return true;
  }
  ByteReader reader(footer.subspan(1, table_handles_bytes));
  // Returns the start of a block that ends at or before `max_end`.
  const auto read_handle = [&](uint64_t max_end) -> std::optional<uint64_t> {
    const uint64_t offset = reader.read_varint();
    const uint64_t size_bytes = reader.read_varint();
    return reader.is_valid() && offset < max_end && size_bytes < max_end &&
                   offset + size_bytes + block_trailer_bytes <= max_end
               ? std::optional(offset)
               : std::nullopt;
  };
  // The blocks at the handles have checksums, unless the footer's checksum type is none.
  const std::optional<uint64_t> metaindex_offset = read_handle(footer_offset);
  return footer[0] != rocksdb::kNoChecksum && format_version == first_checked_format_version - 1 &&
         metaindex_offset && read_handle(*metaindex_offset) &&
         std::ranges::all_of(reader.get_remaining(), [](uint8_t byte) { return byte == 0; });
}

/// `status` is the result of the last system call of this thread.
IOStatus check_read_status(const IOStatus& status, const DamageCallback& report_damage) {
  if (const int error = errno;
      status.IsIOError() && error != ENOENT && !is_environment_error(error)) {
    report_damage(status.ToString());
  }
  return status;
}

class CheckedSequentialFile final : public rocksdb::FSSequentialFileOwnerWrapper {
 public:
  CheckedSequentialFile(std::unique_ptr<FSSequentialFile> file, const DamageCallback& report_damage)
      : FSSequentialFileOwnerWrapper(std::move(file)), report_damage_(report_damage) {}

  IOStatus Read(size_t size, const IOOptions& options, rocksdb::Slice* result, char* scratch,
                IODebugContext* context) override {
    return check_read_status(target()->Read(size, options, result, scratch, context),
                             report_damage_);
  }

 private:
  const DamageCallback& report_damage_;
};

class CheckedRandomAccessFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  CheckedRandomAccessFile(std::unique_ptr<FSRandomAccessFile> file,
                          const DamageCallback& report_damage)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), report_damage_(report_damage) {}

  IOStatus Read(uint64_t offset, size_t size, const IOOptions& options, rocksdb::Slice* result,
                char* scratch, IODebugContext* context) const override {
    return check_read_status(target()->Read(offset, size, options, result, scratch, context),
                             report_damage_);
  }

 private:
  const DamageCallback& report_damage_;
};

class CheckedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  explicit CheckedFileSystem(DamageCallback report_damage)
      : FileSystemWrapper(Default()), report_damage_(std::move(report_damage)) {}

  [[nodiscard]] const char* Name() const override { return "CheckedFileSystem"; }

  IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& options,
                             std::unique_ptr<rocksdb::FSSequentialFile>* file,
                             IODebugContext* context) override {
    const IOStatus status = check_read_status(
        target()->NewSequentialFile(path, options, file, context), report_damage_);
    if (status.ok()) {
      *file = std::make_unique<CheckedSequentialFile>(std::move(*file), report_damage_);
    }
    return status;
  }

  IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                               IODebugContext* context) override {
    IOStatus status = check_read_status(target()->NewRandomAccessFile(path, options, file, context),
                                        report_damage_);
    if (!status.ok()) {
      return status;
    }
    *file = std::make_unique<CheckedRandomAccessFile>(std::move(*file), report_damage_);
    return path.ends_with(".sst") ? check_table_footer(path, **file) : status;
  }

 private:
  IOStatus check_table_footer(const std::string& path, const rocksdb::FSRandomAccessFile& file) {
    uint64_t size_bytes = 0;
    IOStatus status =
        check_read_status(target()->GetFileSize(path, {}, &size_bytes, nullptr), report_damage_);
    const uint64_t offset = size_bytes - std::min<uint64_t>(size_bytes, table_footer_bytes);
    std::array<char, table_footer_bytes> buffer{};
    rocksdb::Slice footer;
    if (status.ok()) {
      status = file.Read(offset, buffer.size(), {}, &footer, buffer.data(), nullptr);
    }
    if (status.ok() && (footer.size() != table_footer_bytes ||
                        !is_valid_table_footer(to_byte_span(footer.ToStringView()), offset))) {
      status = IOStatus::Corruption("invalid table footer", path);
      report_damage_(status.ToString());
    }
    return status;
  }

  const DamageCallback report_damage_;
};

}  // namespace

std::unique_ptr<rocksdb::Env> create_checked_environment(DamageCallback report_damage) {
  return rocksdb::NewCompositeEnv(std::make_shared<CheckedFileSystem>(std::move(report_damage)));
}

}  // namespace zephyr::storage
