#include "storage/log_erasures.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/byte_codec.h"
#include "storage/file_system.h"

namespace zephyr::storage {

std::filesystem::path get_erasures_path(std::filesystem::path log_path) {
  return log_path.replace_extension(".erased");
}

void append_erasure(const std::filesystem::path& log_path, uint64_t offset, uint64_t record_bytes) {
  Bytes entry;
  ByteWriter writer(entry);
  writer.write_uint<8>(offset);
  writer.write_uint<8>(record_bytes);
  const FileDescriptor file(
      open(get_erasures_path(log_path).c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600));
  std::ignore = write(file.get_value(), entry.data(), entry.size());
}

std::map<uint64_t, uint64_t> read_erasures(const std::filesystem::path& log_path,
                                           DamageReport& damage_report) {
  std::map<uint64_t, uint64_t> erasures;
  const SharedBytes bytes = read_available_bytes(get_erasures_path(log_path), &damage_report);
  for (ByteReader reader(bytes.get_span());
       reader.get_remaining().size() >= 2 * sizeof(uint64_t);) {
    const uint64_t offset = reader.read_uint<8>();
    erasures[offset] = reader.read_uint<8>();
  }
  return erasures;
}

}  // namespace zephyr::storage
