#include "storage/retention_fixture.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

/// One node at a time is stopped, cut off, wiped or restored from an old backup, and its wall clock
/// steps. The parameter is the seed.
class RandomRetentionTest : public RetentionTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr size_t site_count = 6;
  static constexpr size_t payload_bytes = 10'000;

  /// `draw_policy` returns the retention settings of one node.
  void start_nodes(const std::function<StorageConfig()>& draw_policy) {
    cluster = std::make_unique<StorageCluster>(StorageConfig{}, 3, 2, GetParam());
    for (size_t site = 0; site < site_count; ++site) {
      StorageConfig config = draw_policy();
      config.replacement_delay = 5s;
      config.verification_interval = 60s;
      config.get_wall_time = [this, site](TimePoint now) {
        return WallTime(now.time_since_epoch() + 10'000h + wall_offsets.at(site));
      };
      restart_node(site, config);
      backups.at(site) = create_backup(site);
    }
  }

  /// `record` runs before and during the fault, and gets the failed site.
  void run_fault(const std::function<void(size_t failed_site)>& record) {
    const size_t site = cluster->random() % site_count;
    record(site);
    const Backup current = create_backup(site);
    const uint64_t fault = cluster->random() % 4;
    if (fault == 0) {
      cluster->set_isolated(site, true);
    } else if (fault == 1) {
      cluster->kill_node(site);
    } else {
      restore_backup(site, fault == 2 ? Backup() : backups.at(site));
    }
    backups.at(site) = current;
    wall_offsets.at(site) += 100h * (static_cast<int>(cluster->random() % 3) - 1);
    record(site);
    fault == 0 ? cluster->set_isolated(site, false) : cluster->start_node(site);
  }

  size_t draw_other_site(size_t site) {
    return (site + 1 + cluster->random() % (site_count - 1)) % site_count;
  }

  std::array<Duration, site_count> wall_offsets{};
  std::array<Backup, site_count> backups;
  std::set<SegmentId> trimmed_ids;
};

class RandomSizeLimitTest : public RandomRetentionTest {
 protected:
  /// The smallest store has room for this many recordings, so the newest ones are never trimmed.
  static constexpr size_t min_retained_count = 5;

  void record_streams(size_t failed_site) {
    for (size_t count = cluster->random() % 10; count > 0; --count) {
      const StreamName stream = make_stream_name(fmt::format("show{}", recordings.size()));
      recordings.emplace_back(
          stream, cluster->upload_segment(draw_other_site(failed_site), stream, 0, payload_bytes));
      cluster->run_for(3s);
    }
  }

  void check_recordings() {
    for (size_t index = 0; index < recordings.size(); ++index) {
      const auto& [stream, id] = recordings[index];
      SCOPED_TRACE(stream.get_text());
      ASSERT_TRUE(cluster->acknowledged_ids.contains(id));
      const auto segments =
          cluster->list_segments(cluster->random() % cluster->get_site_count(), stream);
      ASSERT_TRUE(segments) << segments.error().message;
      if (segments->empty()) {
        ASSERT_LT(index + min_retained_count, recordings.size()) << "deleted early";
        ASSERT_THAT(cluster->find_holders(id), IsEmpty());
        trimmed_ids.insert(id);
      } else {
        ASSERT_FALSE(trimmed_ids.contains(id)) << "a deleted segment has returned";
        ASSERT_THAT(*segments, ElementsAre(Field(&SegmentInfo::id, id)));
        ASSERT_TRUE(cluster->fetch_segment(0, stream, id));
        ASSERT_TRUE(index + min_retained_count < recordings.size() ||
                    cluster->count_regions(id) >= 2);
      }
    }
  }

  std::vector<std::pair<StreamName, SegmentId>> recordings;
};

TEST_P(RandomSizeLimitTest, DeletesOnlyOldRecordingsAndRestoresNone) {
  start_nodes([&] {
    return StorageConfig{.retention_bytes =
                             (min_retained_count + 1 + cluster->random() % 8) * payload_bytes};
  });
  for (int round = 0; round < 6; ++round) {
    SCOPED_TRACE(fmt::format("round {}", round));
    run_fault([&](size_t site) { record_streams(site); });
    // Each store verifies its extents at least once.
    cluster->run_for(70s);
    ASSERT_NO_FATAL_FAILURE(check_recordings());
  }
}

/// The segments of one stream are spread over stores with different ages, on a lossy network.
class RandomRetentionAgeTest : public RandomRetentionTest {
 protected:
  struct Upload {
    TimePoint time;
    /// By site, the ages of the first holders that have had no fault since.
    std::map<size_t, Duration> promised_ages;
  };

  void record_segments(size_t failed_site) {
    for (size_t count = cluster->random() % 10; count > 0; --count) {
      next_index += 1 + cluster->random() % 64;
      const TimePoint time = cluster->now;
      const SegmentId id =
          cluster->upload_segment(draw_other_site(failed_site), name, next_index, payload_bytes);
      cluster->run_for(3s);
      if (cluster->acknowledged_ids.contains(id)) {
        Upload& upload = uploads[id] = {time};
        for (const size_t site : cluster->find_holders(id)) {
          upload.promised_ages[site] = cluster->get_node(site).config->retention_age;
        }
      }
      for (auto& [upload_id, upload] : uploads) {
        upload.promised_ages.erase(failed_site);
      }
      check_listing(draw_other_site(failed_site));
    }
  }

  void check_listing(size_t site) {
    const SegmentsListed listing = cluster->request_listing(site, {.name = name});
    ASSERT_TRUE(listing.segments) << listing.segments.error().message;
    for (const auto& [id, upload] : uploads) {
      SCOPED_TRACE(fmt::format("segment {}", id.index));
      ASSERT_THAT(listing.missing_segments, testing::Not(testing::Contains(id)));
      if (std::ranges::binary_search(*listing.segments, id, {}, &SegmentInfo::id)) {
        ASSERT_FALSE(trimmed_ids.contains(id)) << "a deleted segment has returned";
        continue;
      }
      trimmed_ids.insert(id);
      ASSERT_GE(cluster->now - upload.time, min_age) << "deleted early";
      for (const auto& [holder, age] : upload.promised_ages) {
        ASSERT_GE(cluster->now - upload.time, age) << "deleted early at site " << holder;
      }
    }
  }

  static constexpr Duration min_age = 30s;
  uint32_t next_index = 0;
  std::map<SegmentId, Upload> uploads;
};

TEST_P(RandomRetentionAgeTest, DeletesEverySegmentButNoneBeforeTheAgeOfItsHolders) {
  start_nodes(
      [&] { return StorageConfig{.retention_age = min_age * (1 + cluster->random() % 4)}; });
  cluster->loss_ratio = 0.01;
  cluster->duplicate_ratio = 0.01;
  for (int round = 0; round < 5 && !HasFailure(); ++round) {
    SCOPED_TRACE(fmt::format("round {}", round));
    run_fault([&](size_t site) { record_segments(site); });
    cluster->run_for(25s);
    check_listing(cluster->random() % site_count);
  }
  cluster->run_for(4 * min_age + 100s);
  for (size_t site = 0; site < site_count; ++site) {
    EXPECT_THAT(cluster->get_node(site).disk.get_snapshot(), IsEmpty()) << "site " << site;
  }
  EXPECT_THAT(list_ids(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSizeLimitTest, testing::Range<uint64_t>(0, 10));
INSTANTIATE_TEST_SUITE_P(Seeds, RandomRetentionAgeTest, testing::Range<uint64_t>(0, 10));

}  // namespace
}  // namespace zephyr
