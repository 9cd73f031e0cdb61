#include "storage/catalog/record_store.h"

#include <gtest/gtest.h>

#include <random>

#include "storage/catalog/memory_catalog_database.h"
#include "storage/catalog/test_records.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr uint32_t segments_in_72_hours = 129'600;

struct MemberDisk {
  TransactionStatus run_transaction(const std::function<void(RecordStore&)>& body) {
    return database.run_transaction([&](WriteBuffer& buffer) {
      RecordStore records(buffer, uptime);
      body(records);
    });
  }

  TransactionStatus merge_record(const RecordKey& key, const CatalogRecord& delta) {
    return run_transaction([&](RecordStore& records) { records.merge_record(key, delta); });
  }

  CatalogRecord read_record(const RecordKey& key) {
    CatalogRecord record;
    run_transaction([&](RecordStore& records) { record = read_whole_record(records, key); });
    return record;
  }

  RecordSummary read_summary(const RecordKey& key) {
    RecordSummary summary;
    run_transaction([&](RecordStore& records) { summary = records.find_summary(key).value(); });
    return summary;
  }

  [[nodiscard]] size_t count_bytes() const {
    size_t size_bytes = 0;
    for (const auto& [key, value] : disk.get_snapshot()) {
      size_bytes += key.size() + value.size();
    }
    return size_bytes;
  }

  Duration uptime = 1h;
  MemoryKeyValueStore disk;
  MemoryCatalogDatabase database{disk};
};

class RecordStoreTest : public testing::Test {
 protected:
  SegmentId draw_id() {
    const auto index = static_cast<uint32_t>(random() % 400);
    return {key.stream, 1 + random() % 3, random() % 2,
            random() % 8 == 0 ? find_incomplete_index(index).value() : index};
  }

  CatalogRecord draw_delta() {
    CatalogRecord delta;
    for (uint64_t count = random() % 20; count > 0; --count) {
      const SegmentId id = draw_id();
      const HolderSet holders{{static_cast<SiteId>(random() % 4), 0}};
      delta.entries[id] = random() % 8 == 0 ? CatalogEntry() : make_typical_entry(id, holders);
    }
    if (random() % 4 == 0) {
      delta.promises[draw_id()] = Ballot{2 + random() % 5};
    }
    if (random() % 4 == 0) {
      delta.broadcasts[1 + random() % 3] = {.fence = Ballot{random() % 5},
                                            .is_sealed = random() % 4 == 0};
    }
    if (random() % 8 == 0) {
      const uint32_t round = 1 + random() % 50;
      delta.order_promise = delta.order_ballot = Ballot{round};
      delta.order.runs = {{.first = {key.stream, 1, 0, 0}, .count = round}};
    }
    if (random() % 40 == 0) {
      delta.trim_point = delta.compaction_point = get_complete_id(draw_id());
    }
    return delta;
  }

  const RecordKey key{StreamId{5}, "show"};
  std::mt19937_64 random{GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed()
                                                 : 1U};
  MemberDisk member;
};

TEST_F(RecordStoreTest, MergesLikeARecordInMemoryAndHasOneDigestForEqualRecords) {
  for (int run = 0; run < 20; ++run) {
    MemberDisk incremental;
    CatalogRecord expected;
    for (int step = 0; step < 60; ++step) {
      const CatalogRecord delta = draw_delta();
      expected.merge_record(delta);
      incremental.run_transaction([&](RecordStore& records) {
        ASSERT_EQ(records.merge_record(key, delta), expected.select_values(delta));
        ASSERT_EQ(records.read_entry_count(), expected.entries.size());
      });
    }
    ASSERT_EQ(incremental.read_record(key), expected);
    MemberDisk whole{.uptime = 5h};
    for (auto& [id, entry] : expected.entries) {
      entry.age += 1min;
    }
    whole.merge_record(key, expected);
    const RecordSummary summary = whole.read_summary(key);
    ASSERT_EQ(incremental.read_summary(key).digest, summary.digest);
    ASSERT_EQ(incremental.read_summary(key).broadcast_count, expected.broadcasts.size());
    ASSERT_EQ(incremental.disk.get_snapshot().size(), whole.disk.get_snapshot().size());
    CatalogRecord holder;
    holder.entries[{key.stream, 9, 0, 0}].holders = {NodeId{}};
    whole.merge_record(key, holder);
    ASSERT_NE(whole.read_summary(key).digest, summary.digest);
  }
}

TEST_F(RecordStoreTest, StoresASegmentInUnder24Bytes) {
  const HolderSet holders{{SiteId{40}, 3}, {SiteId{80}, 17}};
  const CatalogRecord record = make_typical_record(key.stream, 0, segments_in_72_hours, holders);
  member.merge_record(key, record);
  EXPECT_LT(member.count_bytes(), 24 * segments_in_72_hours);
  EXPECT_TRUE(member.read_record(key).entries == record.entries);
}

TEST_F(RecordStoreTest, CommitReadsOneExtentOfALongRecordWithALongOrder) {
  CatalogRecord record = make_typical_record(key.stream, 0, segments_in_72_hours);
  record.order_ballot = Ballot{9};
  record.order.runs.resize(3000, {.first = {key.stream, 1, 7, 0}});
  member.merge_record(key, record);
  const uint64_t read_bytes = member.database.get_read_bytes();
  member.merge_record(
      key, make_typical_record(key.stream, segments_in_72_hours, segments_in_72_hours + 1));
  EXPECT_LT(member.database.get_read_bytes() - read_bytes, 24 * segments_per_extent);
  EXPECT_EQ(member.read_summary(key).entry_count, segments_in_72_hours + 1);
}

TEST_F(RecordStoreTest, PagesThroughBroadcastsWithoutEntries) {
  CatalogRecord record = make_typical_record(key.stream, 0, 10'000);
  for (uint64_t generation = 2; generation < 10'000; ++generation) {
    record.broadcasts[generation].is_sealed = true;
  }
  CatalogRecord expected;
  expected.merge_record(record);
  member.merge_record(key, record);
  EXPECT_TRUE(member.read_record(key) == expected);
}

TEST_F(RecordStoreTest, FullDiskKeepsWritesReadableAndSyncsThemLater) {
  const RecordKey other_key{StreamId{6}, "other"};
  member.merge_record(other_key, make_typical_record(other_key.stream, 0, 3));
  member.disk.set_full(true);
  const CatalogRecord delta = make_typical_record(key.stream, 0, 3);
  EXPECT_EQ(member.merge_record(key, delta), TransactionStatus::unsynced);
  EXPECT_EQ(member.merge_record(key, delta), TransactionStatus::unsynced);
  EXPECT_EQ(member.read_record(key).entries, delta.entries);
  EXPECT_EQ(member.run_transaction([&](RecordStore& records) { records.find_summary(other_key); }),
            TransactionStatus::synced);
  member.disk.set_full(false);
  EXPECT_EQ(member.merge_record(key, delta), TransactionStatus::synced);
  member.database.simulate_crash();
  EXPECT_EQ(member.read_record(key).entries, delta.entries);
}

TEST_F(RecordStoreTest, FullDiskRefusesWritesBeyondTheLimitOfUnsyncedBytes) {
  member.disk.set_full(true);
  member.run_transaction([](RecordStore& records) {
    records.write_state(StateKind::history, Bytes(TransactionRunner::max_unsynced_bytes));
  });
  EXPECT_EQ(member.merge_record(key, make_typical_record(key.stream, 0, 1)),
            TransactionStatus::failed);
  EXPECT_EQ(member.read_record(key), CatalogRecord());
}

}  // namespace
}  // namespace zephyr::storage
