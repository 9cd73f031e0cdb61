#include "storage/mirror_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/byte_codec.h"
#include "base/file_io.h"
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

}  // namespace

Result<void> write_mirror_file(const std::filesystem::path& path, ByteSpan value) {
  const Bytes content = encode_mirror_content(value);
  try {
    write_file_atomically(path, std::string(content.begin(), content.end()),
                          std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  } catch (const std::runtime_error& error) {
    return make_error("{}", error.what());
  }
  return sync_directory(path.parent_path());
}

void update_mirror_file(const std::filesystem::path& path, ByteSpan value) {
  const Bytes content = encode_mirror_content(value);
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  std::ignore = pwrite(file.get_value(), content.data(), content.size(), 0);
}

std::optional<Bytes> read_mirror_file(const std::filesystem::path& path) {
  try {
    const std::string content = read_file(path);
    ByteReader reader(to_byte_span(content));
    const uint64_t checksum = reader.read_uint<4>();
    const ByteSpan value = reader.get_remaining();
    return reader.is_valid() && checksum == compute_crc32c(value) ? std::optional(to_bytes(value))
                                                                  : std::nullopt;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace zephyr::storage
