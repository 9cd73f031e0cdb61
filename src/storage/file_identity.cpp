#include "storage/file_identity.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/byte_codec.h"
#include "storage/file_system.h"

namespace zephyr::storage {

Result<Bytes> read_file_identity(const std::filesystem::path& file) {
  struct statx status{};
  if (statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    return make_file_error("read the status of", file);
  }
  Bytes identity;
  ByteWriter writer(identity);
  writer.write_uint<8>(status.stx_ino);
  writer.write_uint<8>(status.stx_btime.tv_sec);
  writer.write_uint<4>(status.stx_btime.tv_nsec);
  return identity;
}

}  // namespace zephyr::storage
