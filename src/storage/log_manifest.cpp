#include "storage/log_manifest.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/byte_codec.h"
#include "storage/file_system.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr std::string_view manifest_name = "manifest";
constexpr size_t pair_bytes = 2 * sizeof(uint64_t);
constexpr off_t entry_bytes = pair_bytes + sizeof(uint32_t);

}  // namespace

std::optional<Manifest> read_manifest(const std::filesystem::path& directory,
                                      DamageReport& damage_report) {
  const std::filesystem::path path = directory / manifest_name;
  const SharedBytes content = read_available_bytes(path, &damage_report);
  Manifest salts;
  bool is_damaged = false;
  for (ByteSpan remaining = content.get_span(); !remaining.empty();) {
    const ByteSpan bytes = take_front(remaining, entry_bytes);
    ByteReader reader(bytes);
    const uint64_t number = reader.read_uint<8>();
    const uint64_t salt = reader.read_uint<8>();
    if (const uint64_t checksum = reader.read_uint<4>();
        reader.is_valid() && checksum == compute_crc32c(bytes.first(pair_bytes))) {
      salts[number] = salt;
    } else {
      is_damaged = true;
    }
  }
  if (is_damaged &&
      damage_report.try_set_aside_file(
          path, "the log files of its invalid entries count their age from this boot")) {
    append_to_manifest(directory, salts);
  }
  return is_damaged || access(path.c_str(), R_OK) == 0 ? std::optional(salts) : std::nullopt;
}

void append_to_manifest(const std::filesystem::path& directory, const Manifest& salts) {
  Bytes entries;
  ByteWriter writer(entries);
  for (const auto& [number, salt] : salts) {
    writer.write_uint<8>(number);
    writer.write_uint<8>(salt);
    writer.write_uint<4>(compute_crc32c(ByteSpan(entries).last(pair_bytes)));
  }
  const FileDescriptor file(
      open((directory / manifest_name).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  // Overwrites an incomplete last entry.
  const off_t size = lseek(file.get_value(), 0, SEEK_END);
  std::ignore = pwrite(file.get_value(), entries.data(), entries.size(), size - size % entry_bytes);
  // A power failure could otherwise leave zeros, which count as damage.
  fdatasync(file.get_value());
}

}  // namespace zephyr::storage
