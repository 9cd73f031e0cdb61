#include "storage/commit_mirror.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/byte_codec.h"
#include "storage/file_identity.h"
#include "storage/file_system.h"
#include "storage/mirror_file.h"

namespace zephyr::storage {
namespace {

Bytes encode_commit_count(uint64_t count) {
  Bytes bytes;
  ByteWriter(bytes).write_uint<8>(count);
  return bytes;
}

bool is_timestamp_later(const statx_timestamp& first, const statx_timestamp& second) {
  return std::pair(first.tv_sec, first.tv_nsec) > std::pair(second.tv_sec, second.tv_nsec);
}

bool is_overwritten(const std::filesystem::path& write_once_path) {
  constexpr int64_t max_creation_duration_s = 1;
  struct statx status{};
  if (statx(AT_FDCWD, write_once_path.c_str(), 0, STATX_MTIME | STATX_BTIME, &status) != 0 ||
      (status.stx_mask & STATX_BTIME) == 0) {
    return false;
  }
  status.stx_btime.tv_sec += max_creation_duration_s;
  return is_timestamp_later(status.stx_mtime, status.stx_btime);
}

}  // namespace

uint64_t CommitMirror::read_count(DamageReport& damage_report) const {
  return std::max(read_count_file(damage_report),
                  read_identity(damage_report).value_or(Identity()).count);
}

void CommitMirror::write_count(uint64_t count) const {
  write_identity(count);
  update_mirror_file(path_, encode_commit_count(count));
}

void CommitMirror::remove_files() const {
  unlink(identity_path_.c_str());
  unlink(path_.c_str());
}

bool CommitMirror::is_copied(bool is_mode_constant, DamageReport& damage_report,
                             const std::filesystem::path& write_once_path) const {
  const uint64_t count = read_count_file(damage_report);
  if (const std::optional<Identity> recorded = read_identity(damage_report)) {
    const Result<Bytes> actual = read_file_identity(identity_path_);
    if (actual && *actual != recorded->file_identity) {
      return true;
    }
    if (recorded->count >= count) {
      return false;
    }
  }
  if (is_overwritten(write_once_path)) {
    return true;
  }
  // A write sets the modification time and the change time, and a restore then turns back only the
  // first. The rename that creates the file for commit 1 also advances only the change time.
  struct statx status{};
  return count > 1 &&
         statx(AT_FDCWD, path_.c_str(), 0, STATX_MTIME | STATX_CTIME | STATX_BTIME, &status) == 0 &&
         is_timestamp_later(is_mode_constant ? status.stx_ctime : status.stx_btime,
                            status.stx_mtime);
}

void CommitMirror::renew_identity(DamageReport& damage_report) const {
  write_identity(read_count(damage_report));
}

uint64_t CommitMirror::read_count_file(DamageReport& damage_report) const {
  return ByteReader(read_mirror_file(path_, damage_report).value_or(Bytes())).read_uint<8>();
}

std::optional<CommitMirror::Identity> CommitMirror::read_identity(
    DamageReport& damage_report) const {
  // A power failure can leave the file empty, or with zeros, which is no damage.
  if (std::ranges::none_of(read_available_bytes(identity_path_, &damage_report).get_span(),
                           std::identity())) {
    return std::nullopt;
  }
  const Bytes value = read_mirror_file(identity_path_, damage_report).value_or(Bytes());
  ByteReader reader(value);
  const uint64_t count = reader.read_uint<8>();
  if (reader.get_remaining().size() != file_identity_bytes) {
    return std::nullopt;
  }
  return Identity{count, to_bytes(reader.get_remaining())};
}

void CommitMirror::write_identity(uint64_t count) const {
  // While this is open, the new file cannot reuse its inode number. A rename over it would make
  // ext4 write each new file to the disk at once.
  const FileDescriptor previous_file(open(identity_path_.c_str(), O_PATH | O_CLOEXEC));
  unlink(identity_path_.c_str());
  const FileDescriptor file(
      open(identity_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (const Result<Bytes> identity = read_file_identity(identity_path_);
      file.is_open() && identity) {
    Bytes value = encode_commit_count(count);
    ByteWriter(value).write_bytes(*identity);
    std::ignore = write_at_offset(file, identity_path_, encode_mirror_content(value), 0);
  }
}

}  // namespace zephyr::storage
