#include "storage/lmdb_key_value_store.h"

#include <gmock/gmock.h>
#include <lmdb.h>
#include <sys/resource.h>

#include <fstream>
#include <random>

#include "base/file_io.h"
#include "known_issue.h"
#include "storage/disk_fixture.h"

namespace zephyr {
namespace {

using Entries = std::map<std::string, Bytes>;

class LmdbKeyValueStoreTest : public DiskFixture {
 protected:
  void reopen_store() {
    open_store.reset();
    open_store.emplace(directory, directory, damage_report, post);
  }

  /// Changes random keys, here and in `expected_entries`.
  void commit_random_writes(size_t write_count) {
    std::vector<KeyValueWrite> writes;
    for (size_t index = 0; index < write_count; ++index) {
      const std::string key = fmt::format("key/{}", random() % 1000);
      const Bytes value(1 + random() % 100, static_cast<uint8_t>(random()));
      writes.push_back({key, value});
      expected_entries[key] = value;
    }
    std::optional<Result<void>> result;
    open_store->commit_writes(writes,
                              [&](const Result<void>& value, TimePoint) { result = value; });
    wait_until([&] { return result.has_value(); });
    EXPECT_TRUE(result->has_value()) << result->error().message;
  }

  Entries read_entries(std::string_view prefix) {
    Entries entries;
    open_store->scan_prefix(prefix, [&](std::string_view key, ByteSpan value) {
      entries.emplace(key, to_bytes(value));
    });
    return entries;
  }

  /// Writes `text` as a key and as its value, as release 0.2.0 does.
  void commit_without_checksum(const std::string& text) {
    commit_entry(text, to_bytes(to_byte_span(text)), 0);
  }

  void commit_entry(std::string key_text, Bytes bytes, unsigned int open_flags) {
    MDB_env* environment = nullptr;
    MDB_txn* transaction = nullptr;
    MDB_dbi database = 0;
    MDB_val key{key_text.size(), key_text.data()};
    MDB_val value{bytes.size(), bytes.data()};
    ASSERT_EQ(mdb_env_create(&environment), 0);
    ASSERT_EQ(mdb_env_open(environment, directory.c_str(), open_flags, 0600), 0);
    ASSERT_EQ(mdb_txn_begin(environment, nullptr, 0, &transaction), 0);
    ASSERT_EQ(mdb_dbi_open(transaction, nullptr, 0, &database), 0);
    ASSERT_EQ(mdb_put(transaction, database, &key, &value, 0), 0);
    ASSERT_EQ(mdb_txn_commit(transaction), 0);
    mdb_env_close(environment);
  }

  void damage_file(int kind) {
    const size_t size = std::filesystem::file_size(file);
    std::fstream stream(file, std::ios::in | std::ios::out);
    if (kind == 0) {
      std::filesystem::resize_file(file, random() % size);
      return;
    }
    // A range, scattered bytes, or a field of one of the two meta pages.
    stream.seekp(kind == 3 ? random() % 2 * 4096 + 16 + random() % 136 : random() % size);
    for (int count = kind == 3 ? 1 : 100; count > 0; --count) {
      if (kind == 2) {
        stream.seekp(random() % size);
      }
      stream.put(static_cast<char>(random()));
    }
  }

  const std::filesystem::path file = directory / "data.mdb";
  std::mt19937 random{1};
  Entries expected_entries;
  std::optional<LmdbKeyValueStore> open_store;
};

TEST_F(LmdbKeyValueStoreTest, AppliesCommitsInOrderAndKeepsThemAcrossReopening) {
  {
    LmdbKeyValueStore store(directory / "nested", directory, damage_report, post);
    std::vector<int> completion_order;
    const auto record_completion = [&](int number) {
      return [&, number](const Result<void>& result, TimePoint) {
        EXPECT_TRUE(result);
        completion_order.push_back(number);
      };
    };
    store.commit_writes({{"a/2", Bytes{1}}, {"a/1", Bytes{2}}, {"a/3", Bytes{3}}, {"b", Bytes{}}},
                        record_completion(1));
    store.commit_writes({{"a/2", Bytes{4}}, {"a/3", std::nullopt}, {"absent", std::nullopt}},
                        record_completion(2));
    wait_until([&] { return completion_order.size() == 2; });
    EXPECT_THAT(completion_order, testing::ElementsAre(1, 2));
  }
  std::vector<std::pair<std::string, Bytes>> entries;
  LmdbKeyValueStore(directory / "nested", directory, damage_report, post)
      .scan_prefix("a/", [&](std::string_view key, ByteSpan value) {
        entries.emplace_back(key, to_bytes(value));
      });
  EXPECT_EQ(entries, (decltype(entries){{"a/1", {2}}, {"a/2", {4}}}));
}

TEST_F(LmdbKeyValueStoreTest, SetsADamagedDatabaseAsideAndReportsIt) {
  std::filesystem::create_directories(directory);
  const std::string content(16384, 'x');
  write_file_atomically(file, content);
  reopen_store();
  EXPECT_EQ(read_entries(metadata_loss_key).size(), 1);
  const std::filesystem::path kept_file = directory / "data.mdb.1.damaged";
  EXPECT_EQ(read_file(kept_file), content);
  EXPECT_THAT(damage_report.get_descriptions(), testing::ElementsAre(testing::Key(kept_file)));
}

TEST_F(LmdbKeyValueStoreTest, KeepsTheGenerationFloorOfADamagedDatabase) {
  const std::string key(generation_floor_key);
  reopen_store();
  bool is_committed = false;
  open_store->commit_writes(
      {{key, Bytes{1}}, {key, Bytes{2}}},
      [&](const Result<void>& result, TimePoint) { is_committed = result.has_value(); });
  wait_until([&] { return is_committed; });
  const auto damage_database = [&] {
    open_store.reset();
    write_file_atomically(file, std::string(16384, 'x'));
    reopen_store();
  };
  damage_database();
  EXPECT_THAT(read_entries(key), testing::ElementsAre(testing::Pair(key, Bytes{2})));

  write_file_atomically(directory / "generation-floor", "damaged");
  damage_database();
  EXPECT_THAT(read_entries(key), testing::IsEmpty());
}

TEST_F(LmdbKeyValueStoreTest, DeclaresTheLossOfARestoredOrErasedDirectory) {
  const std::filesystem::path metadata = directory / "metadata";
  const std::filesystem::path backup = directory / "backup";
  const std::string floor_key(generation_floor_key);
  const auto reopen_metadata = [&] {
    open_store.emplace(metadata, directory, damage_report, post);
  };
  reopen_metadata();
  commit_random_writes(10);
  std::filesystem::copy(metadata, backup);
  for (const bool is_restored : {true, false}) {
    // The destructor completes this commit.
    open_store->commit_writes(
        {{floor_key, Bytes{7}}, {std::string(metadata_loss_key), std::nullopt}},
        [](const Result<void>&, TimePoint) {});
    reopen_metadata();
    EXPECT_THAT(read_entries(metadata_loss_key), testing::IsEmpty());
    open_store.reset();
    std::filesystem::remove_all(metadata);
    if (is_restored) {
      std::filesystem::copy(backup, metadata);
    }
    // A boot that ends before the recovery must not forget the loss.
    for (int boot = 0; boot < 2; ++boot) {
      reopen_metadata();
      EXPECT_EQ(read_entries(metadata_loss_key).size(), 1);
      EXPECT_THAT(read_entries(floor_key),
                  testing::ElementsAre(testing::Pair(floor_key, Bytes{7})));
      EXPECT_EQ(read_entries("key/"), is_restored ? expected_entries : Entries());
    }
  }
  EXPECT_THAT(damage_report.get_descriptions(), testing::IsEmpty());
}

TEST_F(LmdbKeyValueStoreTest, KeepsTheEntriesOfACopyAndStoresItsLoss) {
  reopen_store();
  commit_random_writes(10);
  open_store.emplace(directory, directory, damage_report, post, /*is_copy=*/true);
  reopen_store();
  EXPECT_EQ(read_entries(metadata_loss_key).size(), 1);
  EXPECT_EQ(read_entries("key/"), expected_entries);
}

TEST_F(LmdbKeyValueStoreTest, DeclaresNoLossForAStaleOrDamagedCommitCountMirror) {
  const std::filesystem::path mirror = directory / "metadata-commits";
  reopen_store();
  commit_random_writes(10);
  for (const std::string& content : {read_file(mirror), std::string(12, 'x'), std::string()}) {
    commit_random_writes(10);
    write_file_atomically(mirror, content);
    reopen_store();
    EXPECT_THAT(read_entries(metadata_loss_key), testing::IsEmpty());
  }
}

TEST_F(LmdbKeyValueStoreTest, KeepsDatabaseAfterShortWrite) {
  reopen_store();
  commit_random_writes(300);
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  // The child process inherits the limit, which cuts the write of the large value short.
  const rlimit limit{std::filesystem::file_size(file) + 50'000, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  reopen_store();
  std::optional<Result<void>> result;
  open_store->commit_writes({{"large", Bytes(200'000)}},
                            [&](const Result<void>& value, TimePoint) { result = value; });
  wait_until([&] { return result.has_value(); });
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
  EXPECT_FALSE(result->has_value());
  EXPECT_THAT(damage_report.get_descriptions(), testing::IsEmpty());
  commit_random_writes(1);
  EXPECT_TRUE(read_entries("key/") == expected_entries);
}

TEST_F(LmdbKeyValueStoreTest, ReportsUseByAnOlderReleaseUntilTheKeyIsErased) {
  const std::string integrity_key = "metadata/2/integrity";
  for (const bool is_version_1 : {true, false}) {
    reopen_store();
    open_store->commit_writes({{std::string(older_release_key), std::nullopt}},
                              [](const Result<void>&, TimePoint) {});
    commit_random_writes(10);
    reopen_store();
    EXPECT_THAT(read_entries(older_release_key), testing::IsEmpty());
    Bytes integrity = read_entries(integrity_key).at(integrity_key);
    open_store.reset();
    // Release 0.2.0 uses LMDB's lock file, and 0.3.0 writes only the entry's two numbers.
    integrity.resize(is_version_1 ? integrity.size() : 2 * sizeof(uint64_t));
    commit_entry(integrity_key, integrity, is_version_1 ? 0 : MDB_NOLOCK);
    for (int round = 0; round < 2; ++round) {
      reopen_store();
      EXPECT_EQ(read_entries(older_release_key).size(), 1);
      commit_random_writes(10);
    }
  }
  EXPECT_THAT(damage_report.get_descriptions(), testing::IsEmpty());
}

TEST_F(LmdbKeyValueStoreTest, KeepsEntriesAfterCommitWithoutChecksum) {
  reopen_store();
  commit_random_writes(10);
  open_store.reset();
  const std::string text = "key/version 1";
  commit_without_checksum(text);
  expected_entries[text] = Bytes(text.begin(), text.end());
  for (int round = 0; round < 2; ++round) {
    reopen_store();
    EXPECT_THAT(damage_report.get_descriptions(), testing::IsEmpty());
    EXPECT_EQ(read_entries("key/"), expected_entries);
    commit_random_writes(10);
  }
}

TEST_F(LmdbKeyValueStoreTest, KnownIssueReportsDamagedValueInDatabaseWithoutChecksum) {
  const std::string text = "key/version 1";
  std::filesystem::create_directories(directory);
  commit_without_checksum(text);
  std::string content = read_file(file);
  content.at(content.rfind(text)) ^= 1;
  write_file_atomically(file, content);
  reopen_store();
  ASSERT_NE(read_entries("key/")[text], Bytes(text.begin(), text.end()));
  expect_known_issue([&] { EXPECT_EQ(damage_report.get_descriptions().size(), 1); });
}

TEST_F(LmdbKeyValueStoreTest, GivesExactEntriesOrDeclaresTheLossAfterRandomDamage) {
  constexpr int trial_count = 120;
  int loss_count = 0;
  for (int trial = 0; trial < trial_count; ++trial) {
    SCOPED_TRACE(trial);
    open_store.reset();
    std::filesystem::remove_all(directory);
    expected_entries.clear();
    reopen_store();
    for (const size_t write_count : {300, 10, 1}) {
      commit_random_writes(write_count);
    }
    damage_file(trial % 4);
    if (const bool keeps_running = trial % 8 < 4; !keeps_running) {
      reopen_store();
    }
    commit_random_writes(20);
    commit_random_writes(20);
    reopen_store();
    if (read_entries(metadata_loss_key).empty()) {
      EXPECT_TRUE(read_entries("key/") == expected_entries);
    } else {
      ++loss_count;
      EXPECT_TRUE(std::ranges::includes(expected_entries, read_entries("key/")));
    }
  }
  EXPECT_GT(loss_count, 0);
  EXPECT_LT(loss_count, trial_count);
}

}  // namespace
}  // namespace zephyr
