// A scan through indexes must give what the summaries and the log files give.

#include "storage/log_index.h"

#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "base/file_io.h"
#include "storage/disk_fixture.h"
#include "storage/log_directory.h"
#include "storage/log_summary.h"
#include "storage/test_segments.h"

namespace zephyr::storage {
namespace {

namespace fs = std::filesystem;

class LogIndexTest : public DiskFixture {
 protected:
  /// Each record's header, which has all its stored fields, and whether it is suspect.
  using Records = std::map<DiskLocation, std::pair<Bytes, bool>>;

  /// Writes files 1 to 9 with four records each. The indexes 0 and 4 cover all but the last two.
  LogIndexTest() {
    reopen_log();
    for (int count = 0; count < 36; ++count) {
      write_random_segment();
    }
    wait_for_index(4, true);
    log.reset();
  }

  /// A run has only the highest `recording_time` of its records.
  static Bytes encode_fields(SegmentRecord record) {
    record.recording_time = record.recording_time.transform([](Duration) { return Duration(1); });
    return encode_log_header(record, 0);
  }

  Records reopen_log() {
    log.reset();
    log = open_segment_log(directory, config, damage_report, post);
    Records records;
    log->scan_segments(
        [&](const SegmentRecord& record, DiskLocation location) {
          EXPECT_TRUE(
              records.try_emplace(location, encode_fields(record), record.is_suspect).second);
        },
        {});
    return records;
  }

  void write_random_segment() {
    const StreamName name = make_stream_name(random() % 2 == 0 ? "a" : "another-long-stream-name");
    const SegmentId id{name.get_id(), 1 + random() % 2, 7, static_cast<uint32_t>(random() % 300)};
    const SharedBytes bytes = make_segment(id, 100 + random() % 1000);
    const auto draw_time = [&] {
      return Duration(static_cast<int64_t>(random()) >> random() % 64);
    };
    SegmentRecord record{name,
                         id,
                         static_cast<uint32_t>(bytes.size()),
                         static_cast<uint32_t>(random()),
                         draw_time(),
                         draw_time()};
    if (random() % 4 != 0) {
      const TrackInfo track{Duration(random() % 1'000'000),
                            static_cast<uint32_t>(1 + random() % 9000), 0,
                            random() % 2 == 0 ? Codec::h264 : Codec::av1};
      record.media_info = MediaInfo{{.video = track}};
    }
    record.recording_time =
        random() % 4 == 0 ? std::nullopt : std::optional(Duration(1 + random() % 1000));
    const size_t count = ranges.size();
    log->write_segment(record, bytes, [&](const Result<DiskLocation>& location, TimePoint) {
      ranges.push_back({location.value(), record.size_bytes});
      written_records[*location] = {encode_fields(record), false};
    });
    wait_until([&] { return ranges.size() > count; });
  }

  /// `first` and `end` are positions in `ranges`.
  void erase_segments(size_t first, size_t end) {
    for (size_t index = first; index < end; ++index) {
      log->erase_segments(StreamId{}, {ranges.at(index)});
      written_records.erase(ranges.at(index).location);
    }
    bool is_synced = false;
    log->sync_changes(StreamId{}, /*deleted_generations=*/std::nullopt,
                      [&](const Result<void>&, TimePoint) { is_synced = true; });
    wait_until([&] { return is_synced; });
  }

  void wait_for_index(uint64_t first_number, bool is_expected) {
    const fs::path path = get_index_path(directory, first_number);
    const auto deadline = std::chrono::steady_clock::now() + 120s;
    while (is_expected ? !LogIndex::read_index(path) : fs::exists(path)) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      std::this_thread::yield();
    }
  }

  Records scan_without_indexes() {
    log.reset();
    fs::remove(get_index_path(directory, 0));
    fs::remove(get_index_path(directory, 4));
    return reopen_log();
  }

  const SegmentLogConfig config{
      .min_free_bytes = 0, .max_file_bytes = 5 * log_block_bytes, .files_per_index = 4};
  std::mt19937_64 random{1};
  std::vector<DiskRange> ranges;
  Records written_records;
  std::unique_ptr<SegmentDisk> log;
};

TEST_F(LogIndexTest, ReplacesTheSummariesOfItsGroup) {
  for (uint64_t number = 1; number <= 7; ++number) {
    fs::remove(get_summary_path(get_log_path(directory, number)));
  }
  EXPECT_EQ(reopen_log(), written_records);
  // A scan of the file would have written it again.
  EXPECT_FALSE(fs::exists(get_summary_path(get_log_path(directory, 5))));
}

// Release 0.3.1 has written no indexes, so the first start after it is slower.
TEST_F(LogIndexTest, StartWithoutIndexesReadsEveryRecordAndWritesThemForTheNextStart) {
  EXPECT_EQ(scan_without_indexes(), written_records);
  wait_for_index(0, true);
  wait_for_index(4, true);
  log.reset();
  for (uint64_t number = 1; number <= 7; ++number) {
    fs::remove(get_summary_path(get_log_path(directory, number)));
  }
  EXPECT_EQ(reopen_log(), written_records);
  EXPECT_FALSE(fs::exists(get_summary_path(get_log_path(directory, 5))));
}

TEST_F(LogIndexTest, OmitsErasedRecordsAlsoInACopyThatFillsHoles) {
  reopen_log();
  erase_segments(1, 2);
  erase_segments(3, 9);
  erase_segments(14, 16);
  EXPECT_EQ(reopen_log(), written_records);
  log.reset();
  for (const uint64_t number : {1, 3, 4}) {
    write_file_atomically(get_log_path(directory, number),
                          read_file(get_log_path(directory, number)));
  }
  EXPECT_EQ(reopen_log(), written_records);
  EXPECT_THAT(damage_report.get_descriptions(), testing::IsEmpty());
}

TEST_F(LogIndexTest, IsRemovedWithTheLastFileOfItsGroup) {
  reopen_log();
  erase_segments(0, 12);
  wait_for_index(0, false);
  EXPECT_EQ(reopen_log(), written_records);
}

TEST_F(LogIndexTest, DamagedIndexIsIgnoredAndRewritten) {
  const fs::path path = get_index_path(directory, 4);
  const std::string intact = read_file(path);
  for (size_t offset = 0; offset < intact.size(); offset += 37) {
    std::string damaged = offset % 2 == 0 ? intact : intact.substr(0, offset + 1);
    damaged[offset] ^= 1;
    std::ofstream(path) << damaged;
    ASSERT_EQ(reopen_log(), written_records) << offset;
    wait_for_index(4, true);
    log.reset();
    ASSERT_EQ(read_file(path), intact);
  }
}

TEST_F(LogIndexTest, FileThatDiffersFromTheIndexIsScannedByItself) {
  fs::remove(get_log_path(directory, 1));
  fs::resize_file(get_log_path(directory, 2), 3 * log_block_bytes);
  std::fstream(get_log_path(directory, 3)) << "damage";
  fs::copy_file(get_log_path(directory, 9), get_log_path(directory, 5),
                fs::copy_options::overwrite_existing);
  const Records records = reopen_log();
  EXPECT_THAT(damage_report.get_descriptions(), testing::SizeIs(testing::Ge(2)));
  EXPECT_EQ(records.size(), written_records.size() - 4);
  EXPECT_EQ(records, scan_without_indexes());
}

}  // namespace
}  // namespace zephyr::storage
