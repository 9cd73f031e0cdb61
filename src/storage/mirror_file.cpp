#include "storage/mirror_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/byte_codec.h"
#include "storage/file_system.h"
#include "wire/crc32c.h"

namespace zephyr::storage {

Bytes encode_mirror_content(ByteSpan value) {
  Bytes content;
  ByteWriter writer(content);
  writer.write_uint<4>(compute_crc32c(value));
  writer.write_bytes(value);
  return content;
}

Result<void> write_mirror_file(const std::filesystem::path& path, ByteSpan value) {
  return replace_private_file(path, encode_mirror_content(value));
}

void update_mirror_file(const std::filesystem::path& path, ByteSpan value) {
  const Bytes content = encode_mirror_content(value);
  if (const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC)); file.is_open()) {
    std::ignore = pwrite(file.get_value(), content.data(), content.size(), 0);
  } else {
    std::ignore = replace_private_file(path, content);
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

}  // namespace zephyr::storage
