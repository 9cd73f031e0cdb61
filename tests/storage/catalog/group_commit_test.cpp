#include <gtest/gtest.h>

#include "storage/catalog/transaction_runner.h"
#include "storage/storage_cluster.h"

namespace zephyr::storage {
namespace {

class GroupCommitTest : public testing::Test {
 protected:
  class EmptyStore final : public SortedStore {
   public:
    std::optional<Bytes> find_value(std::string_view /*key*/) override { return std::nullopt; }
    void scan_range(std::string_view /*first*/, std::string_view /*end*/,
                    Visitor /*visitor*/) override {}
    bool try_commit_writes(const SortedWrites& /*writes*/) override { return true; }
    bool discard_if_damaged() override { return false; }
  };

  void write_value(SyncMode mode, size_t size_bytes = 100) {
    runner.run_transaction(
        [&](WriteBuffer& buffer) {
          buffer.write_value(std::to_string(++write_count), Bytes(size_bytes));
        },
        mode, [](TransactionStatus, TimePoint) {});
  }

  bool try_commit() {
    if (runner.get_commit_time() > now || runner.start_commit() == nullptr) {
      return false;
    }
    runner.charge_commit(now);
    runner.finish_commit(/*is_synced=*/true);
    return true;
  }

  /// Returns the number of commits before the first delayed one.
  size_t exhaust_budget() {
    size_t count = 0;
    for (write_value(SyncMode::await_group); count < 100 && try_commit(); ++count) {
      write_value(SyncMode::await_group);
    }
    return count;
  }

  EmptyStore store;
  TransactionRunner runner{store};
  TimePoint now{1h};
  size_t write_count = 0;
};

TEST_F(GroupCommitTest, BusyDatabaseCommitsOncePerInterval) {
  EXPECT_EQ(exhaust_budget(), 9);
  size_t commit_count = 0;
  for (const TimePoint end_time = now + 1s; now < end_time;) {
    now += 5ms;
    write_value(SyncMode::await_group);
    commit_count += try_commit() ? 1 : 0;
  }
  EXPECT_EQ(commit_count, 1s / TransactionRunner::group_commit_interval);
  EXPECT_EQ(runner.take_completions().size(), write_count);
}

TEST_F(GroupCommitTest, DelaysNoOtherTransactionAndNoLargeGroup) {
  exhaust_budget();
  write_value(SyncMode::await);
  EXPECT_TRUE(try_commit());
  write_value(SyncMode::skip);
  EXPECT_TRUE(try_commit());
  write_value(SyncMode::await_group, 100'000);
  EXPECT_TRUE(try_commit());
  write_value(SyncMode::await_group);
  EXPECT_EQ(runner.get_commit_time(), now + TransactionRunner::group_commit_interval);
  for (int count = 0; count < 31; ++count) {
    write_value(SyncMode::await_group);
  }
  EXPECT_TRUE(try_commit());
}

TEST(TwoSiteAcknowledgementTest, BroadcastsThatStartTogetherDoNotQueueForListings) {
  const auto measure_delay = [](size_t stream_count) {
    StorageCluster cluster({}, /*region_count=*/2, /*sites_per_region=*/1);
    cluster.run_for(3s);
    const TimePoint start_time = cluster.now;
    for (size_t index = 0; index < stream_count; ++index) {
      cluster.upload_segment(0, make_stream_name(fmt::format("r0.show{}", index)), 0, 100);
    }
    while (cluster.acknowledged_ids.size() < stream_count && cluster.now < start_time + 10s) {
      cluster.run_for(1ms);
    }
    return cluster.now - start_time;
  };
  const Duration single_delay = measure_delay(1);
  EXPECT_LT(single_delay, 1s);
  EXPECT_LE(measure_delay(200).count(), 2 * single_delay.count());
}

TEST(TwoSiteAcknowledgementTest, RunningBroadcastCommitsItsPositionsWithoutReads) {
  StorageCluster cluster({}, /*region_count=*/2, /*sites_per_region=*/1);
  const StreamName name = make_stream_name("r0.show");
  size_t read_count = 0;
  cluster.edit_envelope = [&](const proto::storage::Envelope& envelope) {
    read_count += envelope.request().catalog().has_read() ? 1 : 0;
  };
  for (uint32_t index = 0; index < 6; ++index) {
    read_count = index == 2 ? 0 : read_count;
    cluster.upload_segment(1, name, index, 100);
    cluster.run_for(2s);
  }
  EXPECT_EQ(cluster.acknowledged_ids.size(), 6);
  EXPECT_EQ(read_count, 0);
  cluster.kill_node(0);
  EXPECT_EQ(cluster.request_listing(1, {.name = name}).timeline.size(), 6);
}

TEST(TwoSiteAcknowledgementTest, OutdatedOrderOfTheIngestNodeLosesNoPosition) {
  StorageCluster cluster({}, /*region_count=*/2, /*sites_per_region=*/1);
  const StreamName name = make_stream_name("r0.show");
  // Site 1 is unaware of the segments that site 0 uploads, one of them ahead of a hole.
  for (const auto& [site, index] : std::initializer_list<std::pair<size_t, uint32_t>>{
           {1, 0}, {1, 1}, {1, 2}, {0, 3}, {1, 4}, {1, 5}, {0, 7}, {1, 6}, {1, 8}}) {
    cluster.upload_segment(site, name, index, 100);
    cluster.run_for(2s);
  }
  EXPECT_EQ(cluster.acknowledged_ids.size(), 9);
  cluster.kill_node(0);
  EXPECT_EQ(cluster.request_listing(1, {.name = name}).timeline.size(), 9);
}

}  // namespace
}  // namespace zephyr::storage
