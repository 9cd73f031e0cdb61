#include "storage/lmdb_key_value_store.h"

#include <gmock/gmock.h>

#include "base/file_io.h"
#include "storage/disk_fixture.h"

namespace zephyr {
namespace {

using LmdbKeyValueStoreTest = DiskFixture;

TEST_F(LmdbKeyValueStoreTest, AppliesCommitsInOrderAndKeepsThemAcrossReopening) {
  {
    LmdbKeyValueStore store(directory / "nested", post);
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
  LmdbKeyValueStore(directory / "nested", post)
      .scan_prefix("a/", [&](std::string_view key, ByteSpan value) {
        entries.emplace_back(key, to_bytes(value));
      });
  EXPECT_EQ(entries, (decltype(entries){{"a/1", {2}}, {"a/2", {4}}}));
}

TEST_F(LmdbKeyValueStoreTest, NamesDirectoryOfDamagedDatabase) {
  std::filesystem::create_directories(directory);
  write_file_atomically(directory / "data.mdb", std::string(16384, 'x'));
  EXPECT_THAT([&] { LmdbKeyValueStore(directory, post); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(directory.string())));
}

}  // namespace
}  // namespace zephyr
