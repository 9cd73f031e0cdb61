#include "storage/mirror_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/byte_codec.h"
#include "storage/file_identity.h"
#include "storage/file_system.h"
#include "wire/crc32c.h"

namespace zephyr::storage {
namespace {

Bytes encode_mirror_content(ByteSpan value) {
  Bytes content;
  ByteWriter writer(content);
  writer.write_uint<4>(compute_crc32c(value));
  writer.write_bytes(value);
  return content;
}

std::filesystem::path get_identity_path(const std::filesystem::path& path) {
  return path.string() + ".identity";
}

}  // namespace

Result<void> write_mirror_file(const std::filesystem::path& path, ByteSpan value) {
  return replace_private_file(path, encode_mirror_content(value));
}

void update_mirror_file(const std::filesystem::path& path, ByteSpan value) {
  const Bytes content = encode_mirror_content(value);
  if (const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC)); file.is_open()) {
    std::ignore = pwrite(file.get_value(), content.data(), content.size(), 0);
  } else if (replace_private_file(path, content)) {
    record_mirror_identity(path);
  }
}

std::optional<Bytes> read_mirror_file(const std::filesystem::path& path,
                                      DamageReport& damage_report) {
  const SharedBytes content = read_available_bytes(path, &damage_report);
  ByteReader reader(content.get_span());
  const uint64_t checksum = reader.read_uint<4>();
  const ByteSpan value = reader.get_remaining();
  if (!value.empty() && checksum == compute_crc32c(value)) {
    return to_bytes(value);
  }
  // A file that could not be opened has other bytes than `content`.
  if (std::error_code error; !content.empty() || std::filesystem::file_size(path, error) == 0) {
    damage_report.add_file(path, "its checksum is wrong; it is written anew");
    std::filesystem::remove(path, error);
  }
  return std::nullopt;
}

void record_mirror_identity(const std::filesystem::path& path) {
  if (const Result<Bytes> identity = read_file_identity(path)) {
    std::ignore = write_mirror_file(get_identity_path(path), *identity);
  }
}

bool is_mirror_file_copied(const std::filesystem::path& path, DamageReport& damage_report) {
  const std::optional<Bytes> recorded = read_mirror_file(get_identity_path(path), damage_report);
  const Result<Bytes> identity = read_file_identity(path);
  return recorded && identity && *recorded != *identity;
}

}  // namespace zephyr::storage
