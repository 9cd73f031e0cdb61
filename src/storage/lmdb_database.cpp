#include "storage/lmdb_database.h"

#include <fcntl.h>
#include <lmdb.h>
#include <sys/file.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>

#include "base/byte_codec.h"
#include "base/ids.h"
#include "storage/file_system.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

/// Reserves address space only; the file grows with its contents.
constexpr size_t max_database_bytes = size_t{32} << 30;
constexpr std::string_view integrity_key = "metadata/2/integrity";
/// Follows the two numbers of that entry. Release 0.3.0 ignores it, and its commits remove it.
constexpr uint8_t release_marker = 1;
constexpr std::string_view commit_count_file_name = "commit-count";

class DatabaseException : public std::runtime_error {
 public:
  explicit DatabaseException(const std::string& message, bool is_file_damaged = true)
      : std::runtime_error(message), is_damage(is_file_damaged) {}

  bool is_damage;
};

template <typename Function>
DatabaseResult<> catch_errors(Function function) {
  try {
    function();
    return {};
  } catch (const DatabaseException& error) {
    return std::unexpected(DatabaseError{error.what(), error.is_damage});
  }
}

bool is_caused_by_damage(int code) {
  if (rlimit limit{}; code == EFBIG && getrlimit(RLIMIT_FSIZE, &limit) == 0) {
    // Without a limit, only a damaged page number reaches the file system's largest offset.
    return limit.rlim_cur == RLIM_INFINITY;
  }
  // A damaged size makes an allocation or a mapping fail.
  return code == ENOMEM || !is_environment_error(code);
}

void check_lmdb_code(int code) {
  if (code != MDB_SUCCESS) {
    throw DatabaseException(mdb_strerror(code), is_caused_by_damage(code));
  }
}

/// LMDB reads through its memory map, so `EIO` from a write operation is a failed write or sync.
/// It is also LMDB's code for the short write that a nearly full disk causes.
void check_write_code(int code) {
  if (code == EIO) {
    throw DatabaseException("a write failed or was incomplete; the disk is full or failing", false);
  }
  check_lmdb_code(code);
}

MDB_val to_lmdb_value(ByteSpan bytes) {
  return {bytes.size(), const_cast<uint8_t*>(bytes.data())};
}

ByteSpan from_lmdb_value(const MDB_val& value) {
  return {static_cast<const uint8_t*>(value.mv_data), value.mv_size};
}

uint64_t hash_entry(std::string_view key, ByteSpan value) {
  return mix_bits(uint64_t{compute_crc32c(to_byte_span(key))} << 32 | compute_crc32c(value));
}

Bytes encode_pair(uint64_t first, uint64_t second) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_uint<8>(first);
  writer.write_uint<8>(second);
  return bytes;
}

std::optional<uint64_t> parse_commit_count_file(ByteSpan bytes) {
  ByteReader reader(bytes);
  const uint64_t count = reader.read_uint<8>();
  return reader.read_uint<8>() == mix_bits(count) && reader.is_valid() ? std::optional(count)
                                                                       : std::nullopt;
}

}  // namespace

void check_commit_count_file(const std::filesystem::path& directory, DamageReport& damage_report) {
  const std::filesystem::path path = directory / commit_count_file_name;
  const SharedBytes bytes = read_available_bytes(path, &damage_report);
  // The file is never synced, so a power failure can leave it empty, or with zeros.
  if (std::ranges::any_of(bytes.get_span(), std::identity()) &&
      !parse_commit_count_file(bytes.get_span())) {
    damage_report.add_file(path, "its checksum is wrong; it is written anew");
  }
}

DatabaseResult<> LmdbDatabase::open_database(const std::filesystem::path& directory) {
  return catch_errors([&] {
    lock_file_ = directory / "lock.mdb";
    commit_count_file_ = FileDescriptor(
        open((directory / commit_count_file_name).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    // This lock replaces LMDB's lock file, which could be damaged too.
    if (!commit_count_file_.is_open() || flock(commit_count_file_.get_value(), LOCK_EX) != 0) {
      throw DatabaseException(mdb_strerror(errno), false);
    }
    // LMDB would take it for a new database.
    if (std::error_code error; std::filesystem::file_size(directory / lmdb_file_name, error) == 0) {
      throw DatabaseException("the file is empty");
    }
    MDB_env* environment = nullptr;
    check_lmdb_code(mdb_env_create(&environment));
    environment_.reset(environment, &mdb_env_close);
    check_lmdb_code(mdb_env_set_mapsize(environment, max_database_bytes));
    check_lmdb_code(mdb_env_open(environment, directory.c_str(), MDB_NOLOCK, 0600));
    // The handle of the unnamed database stays valid after its transaction.
    check_lmdb_code(mdb_dbi_open(begin_transaction(MDB_RDONLY).get(), nullptr, 0, &database_));
  });
}

DatabaseResult<> LmdbDatabase::verify_database() {
  return catch_errors([&] {
    const Transaction transaction = begin_transaction(MDB_RDONLY);
    unsigned int flags = 0;
    check_lmdb_code(mdb_dbi_flags(transaction.get(), database_, &flags));
    if (flags != 0) {
      throw DatabaseException(fmt::format("the database has the flags {:#x}", flags));
    }
    std::optional<Integrity> stored;
    bool has_release_marker = false;
    uint64_t entry_count = 0;
    visit_entries(transaction.get(), "", [&](std::string_view key, ByteSpan value) {
      // A walk over the leaves does not read the keys of the branch pages; a search does.
      if (find_value(transaction.get(), key).value_or(ByteSpan()).data() != value.data()) {
        throw DatabaseException("a search does not find an entry");
      }
      ++entry_count;
      if (key == integrity_key) {
        ByteReader reader(value);
        stored = Integrity{reader.read_uint<8>(), reader.read_uint<8>()};
        has_release_marker = !reader.get_remaining().empty();
      } else {
        integrity_.checksum += hash_entry(key, value);
      }
    });
    MDB_stat statistics{};
    check_lmdb_code(mdb_stat(transaction.get(), database_, &statistics));
    if (statistics.ms_entries != entry_count) {
      throw DatabaseException(
          fmt::format("it has {} entries and declares {}", entry_count, statistics.ms_entries));
    }
    // The checksum is outdated if a version 1 relay has made a later commit.
    if (stored && stored->commit_count >= mdb_txn_id(transaction.get()) &&
        stored->checksum != integrity_.checksum) {
      throw DatabaseException("the entries do not match their checksum");
    }
    std::error_code error;
    was_used_by_older_release_ =
        std::filesystem::exists(lock_file_, error) || (stored && !has_release_marker);
    integrity_.commit_count = stored.value_or(Integrity{}).commit_count;
    if (const uint64_t expected = read_commit_count(); integrity_.commit_count < expected) {
      throw DatabaseException(
          fmt::format("it has {} of at least {} commits", integrity_.commit_count, expected));
    }
  });
}

DatabaseResult<> LmdbDatabase::scan_prefix(std::string_view prefix,
                                           const KeyValueStore::Visitor& visitor) {
  if (was_used_by_older_release_ && prefix == older_release_key) {
    visitor(older_release_key, {});
    return {};
  }
  return catch_errors([&] { visit_entries(begin_transaction(MDB_RDONLY).get(), prefix, visitor); });
}

DatabaseResult<> LmdbDatabase::commit_writes(std::span<const KeyValueWrite> writes) {
  return catch_errors([&] {
    Transaction transaction = begin_transaction(0);
    Integrity next{mdb_txn_id(transaction.get()), integrity_.checksum};
    const auto add_write = [&](const KeyValueWrite& write) {
      if (const auto previous = find_value(transaction.get(), write.key)) {
        next.checksum -= hash_entry(write.key, *previous);
      }
      next.checksum += write.value ? hash_entry(write.key, *write.value) : 0;
      apply_write(transaction.get(), write);
    };
    if (was_used_by_older_release_) {
      add_write({std::string(older_release_key), Bytes()});
    }
    std::ranges::for_each(writes, add_write);
    Bytes integrity_value = encode_pair(next.commit_count, next.checksum);
    integrity_value.push_back(release_marker);
    apply_write(transaction.get(), {std::string(integrity_key), std::move(integrity_value)});
    check_write_code(mdb_txn_commit(transaction.release()));
    integrity_ = next;
    if (std::error_code error; std::exchange(was_used_by_older_release_, false)) {
      std::filesystem::remove(lock_file_, error);
    }
    write_commit_count();
  });
}

LmdbDatabase::Transaction LmdbDatabase::begin_transaction(unsigned int flags) const {
  MDB_txn* transaction = nullptr;
  check_lmdb_code(mdb_txn_begin(environment_.get(), nullptr, flags, &transaction));
  return {transaction, &mdb_txn_abort};
}

std::optional<ByteSpan> LmdbDatabase::find_value(MDB_txn* transaction, std::string_view key) const {
  MDB_val lmdb_key = to_lmdb_value(to_byte_span(key));
  MDB_val value{};
  const int code = mdb_get(transaction, database_, &lmdb_key, &value);
  if (code == MDB_NOTFOUND) {
    return std::nullopt;
  }
  check_lmdb_code(code);
  return from_lmdb_value(value);
}

void LmdbDatabase::visit_entries(MDB_txn* transaction, std::string_view prefix,
                                 const KeyValueStore::Visitor& visitor) const {
  MDB_cursor* cursor = nullptr;
  check_lmdb_code(mdb_cursor_open(transaction, database_, &cursor));
  const std::unique_ptr<MDB_cursor, decltype(&mdb_cursor_close)> owner(cursor, &mdb_cursor_close);
  MDB_val key = to_lmdb_value(to_byte_span(prefix));
  MDB_val value{};
  std::string_view previous_key;
  int code = mdb_cursor_get(cursor, &key, &value, prefix.empty() ? MDB_FIRST : MDB_SET_RANGE);
  for (; code == MDB_SUCCESS; code = mdb_cursor_get(cursor, &key, &value, MDB_NEXT)) {
    const std::string_view key_text = to_string_view(from_lmdb_value(key));
    if (key_text <= std::exchange(previous_key, key_text)) {
      throw DatabaseException("the keys are out of order");
    }
    if (!key_text.starts_with(prefix)) {
      return;
    }
    visitor(key_text, from_lmdb_value(value));
  }
  check_lmdb_code(code == MDB_NOTFOUND ? MDB_SUCCESS : code);
}

void LmdbDatabase::apply_write(MDB_txn* transaction, const KeyValueWrite& write) const {
  MDB_val key = to_lmdb_value(to_byte_span(write.key));
  MDB_val value = write.value ? to_lmdb_value(*write.value) : MDB_val{};
  const int code = write.value ? mdb_put(transaction, database_, &key, &value, 0)
                               : mdb_del(transaction, database_, &key, nullptr);
  check_write_code(code == MDB_NOTFOUND && !write.value ? MDB_SUCCESS : code);
}

uint64_t LmdbDatabase::read_commit_count() const {
  std::array<uint8_t, 2 * sizeof(uint64_t)> bytes{};
  std::ignore = pread(commit_count_file_.get_value(), bytes.data(), bytes.size(), 0);
  return parse_commit_count_file(bytes).value_or(0);
}

// The count is a lower bound, so it needs neither a sync nor a successful write.
void LmdbDatabase::write_commit_count() const {
  const Bytes bytes = encode_pair(integrity_.commit_count, mix_bits(integrity_.commit_count));
  std::ignore = pwrite(commit_count_file_.get_value(), bytes.data(), bytes.size(), 0);
}

}  // namespace zephyr::storage
