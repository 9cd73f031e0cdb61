#include "storage/catalog/rocks_catalog_database.h"

#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <random>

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
