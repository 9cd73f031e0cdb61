#include "storage/catalog/rocks_catalog_database.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/fsuid.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <random>

#include "base/file_io.h"
#include "storage/catalog/sorted_store.h"
#include "storage/disk_fixture.h"

namespace zephyr::storage {
namespace {

namespace fs = std::filesystem;

class RocksCatalogDatabaseTest : public DiskFixture {
 protected:
  using Values = std::map<std::string, Bytes>;

  RocksCatalogDatabaseTest() {
    fs::create_directories(directory);
    reopen_database();
  }

  void reopen_database() {
    database.reset();
    database = open_catalog_database(path, damage_report, post);
  }

  TransactionStatus run_transaction(CatalogDatabase::Transaction transaction) {
    std::optional<TransactionStatus> status;
    database->start_transaction(std::move(transaction), SyncMode::await,
                                [&](TransactionStatus result, TimePoint) { status = result; });
    wait_until([&] { return status.has_value(); });
    return status.value();
  }

  TransactionStatus write_values(char prefix) {
    return run_transaction([&](WriteBuffer& buffer) {
      for (uint8_t index = 0; index < 100; ++index) {
        const std::string key = prefix + std::to_string(index);
        buffer.write_value(key, expected[key] = Bytes(500, index));
      }
    });
  }

  std::pair<TransactionStatus, Values> read_values() {
    Values values;
    const TransactionStatus status = run_transaction([&](WriteBuffer& buffer) {
      buffer.scan_range("a", "z", [&](std::string_view key, ByteSpan value) {
        return values.emplace(key, to_bytes(value)).second;
      });
    });
    return {status, values};
  }

  const fs::path path = directory / "catalog";
  std::unique_ptr<CatalogDatabase> database;
  Values expected;
};

TEST_F(RocksCatalogDatabaseTest, KeepsWritesAndErasuresInPrivateFiles) {
  ASSERT_EQ(write_values('a'), TransactionStatus::synced);
  run_transaction([](WriteBuffer& buffer) { buffer.write_value("a7", std::nullopt); });
  expected.erase("a7");
  reopen_database();
  EXPECT_EQ(read_values(), std::pair(TransactionStatus::synced, expected));
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    EXPECT_EQ(entry.status().permissions() & (fs::perms::group_all | fs::perms::others_all),
              fs::perms::none)
        << entry.path();
  }
}

TEST_F(RocksCatalogDatabaseTest, ChangedByteNeverChangesAValue) {
  write_values('a');
  // The first values move to a table file, and the later ones stay in the write-ahead log.
  reopen_database();
  write_values('b');
  write_values('c');
  database.reset();
  fs::rename(path, directory / "original");
  std::mt19937_64 random(1);
  size_t loss_count = 0;
  for (const auto& file : fs::directory_iterator(directory / "original")) {
    for (int trial = 0; trial < 3 && file.file_size() > 0; ++trial) {
      SCOPED_TRACE(file.path().string());
      database.reset();
      fs::remove_all(path);
      fs::copy(directory / "original", path);
      std::fstream stream(path / file.path().filename());
      stream.seekp(static_cast<std::streamoff>(random() % file.file_size())).put('\xee').flush();
      const size_t damaged_file_count = damage_report.get_descriptions().size();
      reopen_database();
      if (const auto [status, values] = read_values();
          damage_report.get_descriptions().size() == damaged_file_count) {
        EXPECT_TRUE(status == TransactionStatus::synced && values == expected);
      } else {
        ++loss_count;
        EXPECT_TRUE(status == TransactionStatus::lost || values.empty());
        EXPECT_EQ(read_values(), std::pair(TransactionStatus::synced, Values()));
      }
    }
  }
  EXPECT_GE(loss_count, 9);
}

/// Has a table, a write-ahead log of three commits, and a manifest whose last record adds the
/// table.
class DamagedCatalogTest : public RocksCatalogDatabaseTest {
 protected:
  DamagedCatalogTest() {
    for (const std::string key : {"a", "b", "c", "d", "e"}) {
      run_transaction(
          [&](WriteBuffer& buffer) { buffer.write_value(key, expected[key] = Bytes(3)); });
      if (key == "b") {
        reopen_database();
      }
    }
    database.reset();
    original_files = read_files();
  }

  std::map<fs::path, std::string> read_files() const {
    std::map<fs::path, std::string> files;
    for (const auto& entry : fs::recursive_directory_iterator(directory)) {
      if (entry.is_regular_file()) {
        files[entry.path()] = read_file(entry.path());
      }
    }
    return files;
  }

  fs::path find_file(std::string_view name_part) const {
    return std::ranges::find_if(
               original_files,
               [&](const auto& file) { return file.first.filename().string().contains(name_part); })
        ->first;
  }

  /// Opens the original files after `damage_files`. The values must be intact, or else be replaced
  /// by an empty database and reported. Returns whether any file is reported.
  bool check_damage(const std::function<void()>& damage_files) {
    fs::remove_all(directory);
    fs::create_directories(path);
    for (const auto& [file, content] : original_files) {
      std::ofstream(file, std::ios::binary) << content;
    }
    damage_files();
    DamageReport report;
    database = open_catalog_database(path, report, post);
    auto result = read_values();
    result = result.first == TransactionStatus::lost ? read_values() : result;
    database.reset();
    const bool is_reported = !report.get_descriptions().empty();
    EXPECT_EQ(result.first, TransactionStatus::synced);
    EXPECT_TRUE(result.second == expected || (is_reported && result.second.empty()));
    return is_reported;
  }

  bool check_flipped_bit(const fs::path& file, size_t offset, size_t bit_index) {
    SCOPED_TRACE(fmt::format("{}, offset {}, bit {}", file.string(), offset, bit_index));
    std::string content = original_files.at(file);
    content.at(offset) ^= static_cast<char>(1 << bit_index);
    return check_damage([&] { std::ofstream(file, std::ios::binary) << content; });
  }

  std::map<fs::path, std::string> original_files;
};

TEST_F(DamagedCatalogTest, UnreadableFileIsReported) {
  EXPECT_FALSE(check_damage([] {}));
  for (const std::string_view name :
       {".sst", ".log", "MANIFEST", "CURRENT", "IDENTITY", "commits"}) {
    SCOPED_TRACE(name);
    EXPECT_TRUE(check_damage([&] { make_file_unreadable(find_file(name)); }));
  }
}

TEST_F(DamagedCatalogTest, FileWithoutReadPermissionFailsTheStartAndStays) {
  // Root can read every file, unless it accesses them as another user.
  constexpr uid_t unprivileged_user = 65'534;
  const uid_t user = geteuid() == 0 ? unprivileged_user : geteuid();
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    ASSERT_EQ(chown(entry.path().c_str(), user, -1), 0);
  }
  ASSERT_EQ(chown(directory.c_str(), user, -1), 0);
  for (const std::string_view name : {".sst", ".log", "MANIFEST", "CURRENT"}) {
    fs::permissions(find_file(name), fs::perms::none);
    setfsuid(user);
    EXPECT_THAT([&] { reopen_database(); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("Permission denied")))
        << name;
    setfsuid(geteuid());
    ASSERT_THAT(damage_report.get_descriptions(), testing::IsEmpty()) << name;
    fs::permissions(find_file(name), fs::perms::owner_read | fs::perms::owner_write);
  }
  reopen_database();
  EXPECT_EQ(read_values().second, expected);
}

TEST_F(DamagedCatalogTest, TruncatedOrAbsentFileLosesNoValueUnreported) {
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed() * GTEST_FLAG_GET(shuffle));
  for (const auto& [file, content] : original_files) {
    SCOPED_TRACE(file.string());
    check_damage([&] { fs::remove(file); });
    for (const size_t size_bytes : {size_t{0}, content.size() / 2, content.size() * 9 / 10,
                                    random() % (content.size() + 1)}) {
      SCOPED_TRACE(size_bytes);
      check_damage([&] { fs::resize_file(file, size_bytes); });
    }
  }
  EXPECT_TRUE(check_damage([&] { fs::remove_all(path); }));
}

TEST_F(DamagedCatalogTest, FlippedBitLosesNoValueUnreported) {
  // The high byte of the length of a record.
  EXPECT_TRUE(check_flipped_bit(find_file(".log"), 5, 6));
  // `--gtest_shuffle` selects other bits.
  std::mt19937_64 random(testing::UnitTest::GetInstance()->random_seed() * GTEST_FLAG_GET(shuffle));
  for (const auto& [file, content] : original_files) {
    for (int trial = 0; trial < 8 && !content.empty(); ++trial) {
      check_flipped_bit(file, random() % content.size(), random() % 8);
    }
  }
}

TEST_F(DamagedCatalogTest, DamagedTableFooterIsReported) {
  constexpr size_t footer_bytes = 53;
  const fs::path file = find_file(".sst");
  const std::string& original = original_files.at(file);
  for (size_t offset = original.size() - footer_bytes; offset < original.size(); ++offset) {
    SCOPED_TRACE(offset);
    std::string content = original;
    std::fill_n(&content[offset], std::min<size_t>(8, content.size() - offset), '\xff');
    EXPECT_TRUE(check_damage([&] { std::ofstream(file, std::ios::binary) << content; }));
  }
}

TEST_F(RocksCatalogDatabaseTest, MissingFileSetsTheDatabaseAside) {
  write_values('a');
  reopen_database();
  for (const std::string_view name : {".sst", "MANIFEST", "CURRENT"}) {
    write_values('a');
    reopen_database();
    database.reset();
    for (const auto& file : fs::directory_iterator(path)) {
      if (file.path().filename().string().contains(name)) {
        fs::remove(file);
      }
    }
    const size_t damaged_file_count = damage_report.get_descriptions().size();
    reopen_database();
    EXPECT_TRUE(read_values().second.empty()) << name;
    EXPECT_EQ(damage_report.get_descriptions().size(), damaged_file_count + 1) << name;
  }
}

TEST_F(RocksCatalogDatabaseTest, DiskThatAcceptsNoWritesServesReadsAndSyncsLater) {
  write_values('a');
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit full_disk{0, limit.rlim_max};
  const auto handler = signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &full_disk);
  const TransactionStatus failed_status = write_values('b');
  std::erase_if(expected, [](const auto& value) { return value.first.starts_with('b'); });
  reopen_database();
  const TransactionStatus read_only_status = write_values('c');
  const auto values = read_values();
  setrlimit(RLIMIT_FSIZE, &limit);
  signal(SIGXFSZ, handler);
  EXPECT_EQ(failed_status, TransactionStatus::unsynced);
  EXPECT_EQ(read_only_status, TransactionStatus::unsynced);
  EXPECT_EQ(values, std::pair(TransactionStatus::unsynced, expected));
  for (int attempt = 0; attempt < 1000 && read_values().first != TransactionStatus::synced;
       ++attempt) {
    std::this_thread::sleep_for(50ms);
  }
  reopen_database();
  EXPECT_EQ(read_values(), std::pair(TransactionStatus::synced, expected));
  EXPECT_TRUE(damage_report.get_descriptions().empty());
}

TEST_F(RocksCatalogDatabaseTest, DatabaseThatIsDeletedToFreeSpaceIsReportedAsLost) {
  write_values('a');
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  const rlimit full_disk{0, limit.rlim_max};
  const auto handler = signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &full_disk);
  TransactionStatus status = write_values('b');
  fs::remove_all(path);
  setrlimit(RLIMIT_FSIZE, &limit);
  signal(SIGXFSZ, handler);
  for (int attempt = 0; attempt < 1000 && status == TransactionStatus::unsynced; ++attempt) {
    std::this_thread::sleep_for(50ms);
    status = read_values().first;
  }
  EXPECT_EQ(status, TransactionStatus::lost);
}

}  // namespace
}  // namespace zephyr::storage
