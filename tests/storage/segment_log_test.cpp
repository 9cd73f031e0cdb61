#include "storage/segment_log.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/inotify.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <map>
#include <random>

#include "base/file_descriptor.h"
#include "base/file_io.h"
#include "storage/disk_fixture.h"
#include "storage/log_record.h"
#include "storage/memory_key_value_store.h"
#include "storage/test_segments.h"
#include "storage/uptime_clock.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::Key;

constexpr size_t payload_bytes = 10'000;
constexpr uint32_t forged_index = 7;
constexpr size_t record_bytes = storage::get_log_record_size(payload_bytes);

class SegmentLogTest : public DiskFixture {
 protected:
  void reopen_log(const SegmentLogConfig& config = {.min_free_bytes = 0}) {
    log.reset();
    ranges.clear();
    suspect_ranges.clear();
    log = open_segment_log(directory, config, damage_report, post);
    log->set_failure_callback([this](const std::vector<LocationInterval>& intervals, TimePoint) {
      failed_intervals.insert(failed_intervals.end(), intervals.begin(), intervals.end());
    });
    log->scan_segments(
        [&](const SegmentRecord& record, DiskLocation location) {
          EXPECT_EQ(record.name, name);
          uptimes[record.id.index] = record.recorded_uptime;
          if (record.is_salvaged) {
            salvaged_indexes.insert(record.id.index);
          }
          EXPECT_THAT(record.recorded_uptime, testing::AnyOf(-5s, unknown_uptime));
          (record.is_suspect ? suspect_ranges : ranges)[record.id.index] = {location,
                                                                            record.size_bytes};
        },
        {});
  }

  SharedBytes make_bytes(uint32_t index, size_t size = payload_bytes) {
    return make_segment({name.get_id(), 1, 2, index}, size);
  }

  Result<DiskLocation> write_segment(uint32_t index, size_t size = payload_bytes) {
    return write_segment(index, make_bytes(index, size));
  }

  Result<DiskLocation> write_segment(uint32_t index, const SharedBytes& bytes) {
    const auto size_bytes = static_cast<uint32_t>(bytes.size());
    std::optional<Result<DiskLocation>> result;
    log->write_segment({name, {name.get_id(), 1, 2, index}, size_bytes, 0, 2s, -5s}, bytes,
                       [&](const Result<DiskLocation>& location, TimePoint) { result = location; });
    wait_until([&] { return result.has_value(); });
    if (*result) {
      ranges[index] = {**result, size_bytes};
    }
    return *result;
  }

  Result<void> sync_changes(StreamId stream, DeletedGenerations generations = {0, 1}) {
    std::optional<Result<void>> result;
    log->sync_changes(stream, generations,
                      [&](const Result<void>& value, TimePoint) { result = value; });
    wait_until([&] { return result.has_value(); });
    return result.value();
  }

  void write_three_segments() {
    reopen_log();
    for (uint32_t index = 0; index < 3; ++index) {
      ASSERT_TRUE(write_segment(index));
    }
  }

  SharedBytes read_segment(uint32_t index) {
    std::optional<Result<SharedBytes>> result;
    log->read_segment(ranges.at(index),
                      [&](const Result<SharedBytes>& bytes, TimePoint) { result = bytes; });
    wait_until([&] { return result.has_value(); });
    return result->value();
  }

  void overwrite_bytes(size_t offset, std::string_view bytes = "damage",
                       const std::filesystem::path& file = {}) {
    std::fstream(file.empty() ? first_file : file, std::ios::in | std::ios::out).seekp(offset)
        << bytes;
  }

  /// Writes segment 0, whose payload has the segment `forged_index`, and segment 1.
  void write_damaged_record_with_forged_segment() {
    const auto encode_outer_segment = [&](const std::string& payload) {
      MediaFrame frame = make_keyframe(0s, 0, 0);
      frame.payload = SharedBytes(to_bytes(to_byte_span(payload)));
      SegmentBuilder builder;
      EXPECT_TRUE(builder.try_add_frame(frame));
      return builder.encode_segment({name.get_id(), 1, 2, 0});
    };
    const SharedBytes forged_bytes = make_bytes(forged_index, 100);
    const std::string_view forged_segment = to_string_view(forged_bytes.get_span());
    std::string payload = std::string(forged_segment).append(payload_bytes, '\0');
    const size_t payload_offset =
        to_string_view(encode_outer_segment(payload).get_span()).find(forged_segment);
    ASSERT_LT(payload_offset, storage::log_block_bytes);
    // In its block, the forged segment gets the same offset as the outer one.
    std::ranges::rotate(
        payload, payload.end() - static_cast<ptrdiff_t>(storage::log_block_bytes - payload_offset));
    reopen_log();
    ASSERT_TRUE(write_segment(0, encode_outer_segment(payload)));
    ASSERT_TRUE(write_segment(1));
    overwrite_bytes(storage::log_block_bytes, std::string(1000, 'x'));
  }

  const StreamName name = make_stream_name(std::string(StreamName::max_length, 'n'));
  const std::filesystem::path first_file = directory / "0000000001.log";
  const std::filesystem::path summary_file = directory / "0000000001.summary";
  std::unique_ptr<SegmentDisk> log;
  std::map<uint32_t, DiskRange> ranges;
  std::map<uint32_t, DiskRange> suspect_ranges;
  std::map<uint32_t, Duration> uptimes;
  std::set<uint32_t> salvaged_indexes;
  std::vector<LocationInterval> failed_intervals;
};

TEST_F(SegmentLogTest, WritesASegmentLargerThanBothWriteBuffers) {
  constexpr size_t large_bytes = 30'000'000;
  reopen_log();
  ASSERT_TRUE(write_segment(0, large_bytes));
  ASSERT_TRUE(write_segment(1));
  reopen_log();
  EXPECT_TRUE(read_segment(0) == make_bytes(0, large_bytes));
  EXPECT_TRUE(read_segment(1) == make_bytes(1));
}

TEST_F(SegmentLogTest, ReadsSegmentsOfEverySizeAfterReopening) {
  const std::array<size_t, 4> sizes = {0, 3770, max_frame_payload_bytes, payload_bytes};
  reopen_log({.min_free_bytes = 0, .max_file_bytes = 1 << 20});
  for (uint32_t index = 0; index < sizes.size(); ++index) {
    ASSERT_TRUE(write_segment(index, sizes[index]));
  }
  reopen_log();
  for (uint32_t index = 0; index < sizes.size(); ++index) {
    EXPECT_EQ(read_segment(index), make_bytes(index, sizes[index]));
  }
}

TEST_F(SegmentLogTest, DropsTruncatedLastRecord) {
  write_three_segments();
  std::filesystem::resize_file(first_file, std::filesystem::file_size(first_file) - 5000);
  reopen_log();
  EXPECT_THAT(ranges, ElementsAre(Key(0), Key(1)));
}

TEST_F(SegmentLogTest, TornRecordStaysDroppedOnceItsFileIsNotTheNewest) {
  write_three_segments();
  overwrite_bytes(storage::log_block_bytes + record_bytes + 5000);
  reopen_log();
  EXPECT_THAT(ranges, ElementsAre(Key(0), Key(2)));
  ASSERT_TRUE(write_segment(3));
  reopen_log();
  EXPECT_THAT(ranges, ElementsAre(Key(0), Key(2), Key(3)));
}

TEST_F(SegmentLogTest, SalvagesTheSegmentBehindADamagedRecordHeader) {
  write_three_segments();
  overwrite_bytes(storage::log_block_bytes, std::string(storage::log_header_bytes, 'x'));
  reopen_log();
  ASSERT_THAT(ranges, ElementsAre(Key(0), Key(1), Key(2)));
  EXPECT_EQ(read_segment(0), make_bytes(0));
  EXPECT_THAT(damage_report.get_descriptions(), ElementsAre(Key(first_file)));
}

TEST_F(SegmentLogTest, SalvagesSegmentsOfEveryAlignmentWithoutTheSalt) {
  constexpr uint32_t segment_count = 40;
  const size_t first_size = 3 * storage::log_block_bytes - storage::log_header_bytes - 20 -
                            (make_bytes(0).size() - payload_bytes);
  reopen_log();
  for (uint32_t index = 0; index < segment_count; ++index) {
    ASSERT_TRUE(write_segment(index, first_size + index));
  }
  overwrite_bytes(0, std::string(storage::log_block_bytes, '\0'));
  reopen_log();
  ASSERT_EQ(ranges.size(), segment_count);
  for (uint32_t index = 0; index < segment_count; ++index) {
    EXPECT_EQ(read_segment(index), make_bytes(index, first_size + index));
  }
}

TEST_F(SegmentLogTest, SalvagesNoSegmentFromAPayload) {
  write_damaged_record_with_forged_segment();
  reopen_log();
  ASSERT_THAT(ranges, ElementsAre(Key(1)));

  overwrite_bytes(0, std::string(storage::log_block_bytes, '\0'));
  reopen_log();
  ASSERT_TRUE(ranges.contains(1));
  EXPECT_FALSE(ranges.contains(forged_index));

  std::filesystem::remove(summary_file);
  reopen_log();
  EXPECT_THAT(ranges, ElementsAre(Key(1)));
}

TEST_F(SegmentLogTest, MarksASegmentFromAPayloadAsSalvagedWithoutAnyCopyOfTheSalt) {
  write_damaged_record_with_forged_segment();
  overwrite_bytes(0, std::string(storage::log_block_bytes, '\0'));
  std::filesystem::remove(summary_file);
  std::filesystem::remove(directory / "manifest");
  reopen_log();
  ASSERT_TRUE(ranges.contains(1));
  EXPECT_TRUE(salvaged_indexes.contains(1));
  // The catalog decides whether such a segment is listed.
  EXPECT_EQ(salvaged_indexes.contains(forged_index), ranges.contains(forged_index));
}

TEST_F(SegmentLogTest, TrustsAnUnbrokenChainOfRecordsWithoutAnyCopyOfTheSalt) {
  write_three_segments();
  log->erase_segments(name.get_id(), {{ranges.at(1)}});
  log.reset();
  overwrite_bytes(0, std::string(storage::log_block_bytes, '\0'));
  std::filesystem::remove(summary_file);
  std::filesystem::remove(directory / "manifest");
  reopen_log();
  EXPECT_THAT(ranges, ElementsAre(Key(0), Key(2)));
  EXPECT_THAT(salvaged_indexes, testing::IsEmpty());
}

TEST_F(SegmentLogTest, ReportsNewestFileThatIsCutAtARecordBoundary) {
  write_three_segments();
  log.reset();
  std::filesystem::resize_file(first_file, storage::log_block_bytes + 2 * record_bytes);
  reopen_log();
  ASSERT_THAT(ranges, ElementsAre(Key(0), Key(1)));
  EXPECT_THAT(damage_report.get_descriptions(), ElementsAre(Key(first_file)));
}

TEST(LogHeaderTest, HoldsAnOptionalRecordingTime) {
  SegmentRecord record{.name = make_stream_name(std::string(StreamName::max_length, 'a'))};
  for (const auto& time : {std::optional<Duration>(500'000h), {-1s}, {}}) {
    record.recording_time = time;
    EXPECT_EQ(storage::parse_log_header(storage::encode_log_header(record, 1), 1)->recording_time,
              time);
  }
}

TEST_F(SegmentLogTest, IgnoresUptimesInAFileFromAnotherDirectory) {
  reopen_log();
  ASSERT_TRUE(write_segment(0));
  log.reset();
  const std::string foreign_content = read_file(first_file);
  std::filesystem::remove_all(directory);
  reopen_log();
  ASSERT_TRUE(write_segment(1));
  std::ofstream(directory / "0000000100.log") << foreign_content;
  for (int boot = 0; boot < 2; ++boot) {
    reopen_log();
    EXPECT_EQ(uptimes.at(0), unknown_uptime);
    EXPECT_EQ(uptimes.at(1), -5s);
  }
}

TEST_F(SegmentLogTest, KeepsUptimesInAFileFromARollback) {
  reopen_log();
  ASSERT_TRUE(write_segment(0));
  reopen_log();
  const std::string manifest = read_file(directory / "manifest");
  ASSERT_TRUE(write_segment(1));
  log.reset();
  std::ofstream(directory / "manifest") << manifest;
  for (const bool is_first_boot : {true, false}) {
    reopen_log({.min_free_bytes = 0, .was_used_by_older_release = is_first_boot});
    EXPECT_EQ(uptimes.at(1), -5s);
  }
}

TEST_F(SegmentLogTest, ClockWithoutCheckpointResumesAtTheLastFile) {
  MemoryKeyValueStore metadata;
  storage::TimerQueue timers;
  const TimePoint now{1000h};
  std::optional<storage::UptimeClock> clock;
  const auto boot_without_metadata = [&] {
    log.reset();
    log = open_segment_log(directory, {.min_free_bytes = 0}, damage_report, post);
    clock.emplace(metadata, timers, now);
    log->scan_segments(
        [&](const SegmentRecord& record, DiskLocation) { clock->reconcile_uptime(record, now); },
        {});
  };
  const auto write_at_uptime = [&](uint32_t index, Duration uptime) {
    const SharedBytes bytes = make_bytes(index);
    bool is_written = false;
    log->write_segment(
        {name, {name.get_id(), 1, 2, index}, static_cast<uint32_t>(bytes.size()), 0, 2s, uptime},
        bytes, [&](const Result<DiskLocation>&, TimePoint) { is_written = true; });
    wait_until([&] { return is_written; });
  };
  boot_without_metadata();
  write_at_uptime(0, 100h);
  boot_without_metadata();
  EXPECT_EQ(clock->get_uptime(now), 100h);
  // Restored metadata has set the clock back. The second record is an older repair copy.
  write_at_uptime(1, 10h);
  write_at_uptime(2, 1h);
  boot_without_metadata();
  EXPECT_EQ(clock->get_uptime(now), 10h);
}

TEST_F(SegmentLogTest, ReportsAFileThatFailsAgainBeforeItsNextCheck) {
  write_three_segments();
  const std::filesystem::path moved_file = directory / "moved";
  std::filesystem::rename(first_file, moved_file);
  wait_until([&] { return !failed_intervals.empty(); });
  std::filesystem::rename(moved_file, first_file);
  EXPECT_EQ(read_segment(0), make_bytes(0));
  failed_intervals.clear();
  std::filesystem::rename(first_file, moved_file);
  wait_until([&] { return !failed_intervals.empty(); });
  EXPECT_LT(ranges.at(0).location, failed_intervals.at(0).end);
}

/// The parameter is the size to which the open file is truncated.
class TruncatedLogTest : public SegmentLogTest, public testing::WithParamInterface<size_t> {
 protected:
  void expect_failure_report() {
    const auto deadline = std::chrono::steady_clock::now() + 20s;
    while (failed_intervals.empty() && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(50ms);
      // Runs the completions.
      read_segment(0);
    }
    ASSERT_FALSE(failed_intervals.empty());
    EXPECT_LE(failed_intervals[0].first, ranges.at(0).location);
    EXPECT_GT(failed_intervals[0].end, ranges.at(2).location);
  }
};

TEST_P(TruncatedLogTest, ReportsFileBeforeWhoseCheckAnotherSegmentIsWritten) {
  write_three_segments();
  std::filesystem::resize_file(first_file, GetParam());
  ASSERT_TRUE(write_segment(3));
  expect_failure_report();
  reopen_log();
  EXPECT_EQ(read_segment(3), make_bytes(3));
}

TEST_P(TruncatedLogTest, ReportsFileThatIsExtendedWithZeros) {
  write_three_segments();
  std::filesystem::resize_file(first_file, GetParam());
  std::filesystem::resize_file(first_file, storage::log_block_bytes + 3 * record_bytes);
  expect_failure_report();
}

INSTANTIATE_TEST_SUITE_P(Sizes, TruncatedLogTest,
                         testing::Values(0, storage::log_block_bytes + record_bytes));

TEST_F(SegmentLogTest, IsNotWritableWhileAWriteHangs) {
  write_three_segments();
  // Opening a FIFO blocks the writer thread until it has a reader.
  std::filesystem::remove(summary_file);
  ASSERT_EQ(mkfifo(summary_file.c_str(), 0600), 0);
  bool is_written = false;
  const SharedBytes bytes = make_bytes(3);
  log->write_segment({name, {name.get_id(), 1, 2, 3}, static_cast<uint32_t>(bytes.size())}, bytes,
                     [&](const Result<DiskLocation>&, TimePoint) { is_written = true; });
  const auto deadline = std::chrono::steady_clock::now() + 20s;
  while (log->is_writable() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(50ms);
  }
  EXPECT_FALSE(log->is_writable());
  EXPECT_TRUE(log->is_hung());
  const FileDescriptor reader(open(summary_file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  wait_until([&] { return is_written; });
  EXPECT_TRUE(log->is_writable());
  log.reset();
}

TEST_F(SegmentLogTest, SetsADamagedManifestAsideAndKeepsItsValidEntries) {
  for (uint32_t index = 0; index < 2; ++index) {
    reopen_log();
    ASSERT_TRUE(write_segment(index));
  }
  overwrite_bytes(8, "damage", directory / "manifest");
  for (int boot = 0; boot < 2; ++boot) {
    reopen_log();
    EXPECT_THAT(damage_report.get_descriptions(),
                ElementsAre(Key(directory / "manifest.1.damaged")));
    EXPECT_EQ(uptimes.at(0), unknown_uptime);
    EXPECT_EQ(uptimes.at(1), -5s);
  }
}

TEST_F(SegmentLogTest, ReportsEachUnreadableFile) {
  write_three_segments();
  log->erase_segments(name.get_id(), {ranges.at(0)});
  reopen_log();
  size_t expected_count = 0;
  for (const auto& file : {summary_file, directory / "0000000001.erased", directory / "manifest",
                           directory / "0000000000.index"}) {
    log.reset();
    make_file_unreadable(file);
    reopen_log();
    EXPECT_THAT(ranges, ElementsAre(Key(1), Key(2))) << file;
    EXPECT_EQ(damage_report.get_descriptions().size(), ++expected_count) << file;
  }
}

TEST_F(SegmentLogTest, ReportsALogFileThatIsDeletedBetweenTwoBoots) {
  write_three_segments();
  log.reset();
  std::filesystem::remove(first_file);
  reopen_log();
  EXPECT_THAT(damage_report.get_descriptions(), ElementsAre(Key(first_file)));
}

TEST_F(SegmentLogTest, ChecksTheFreeSpaceWithoutAWrite) {
  reopen_log();
  ASSERT_TRUE(log->is_writable());
  std::filesystem::remove_all(directory);
  wait_until([&] { return !log->is_writable(); });
  EXPECT_FALSE(log->is_writable());
}

TEST_F(SegmentLogTest, SetsAFileWithUnassignedBytesAsideInsteadOfRemovingIt) {
  write_three_segments();
  overwrite_bytes(storage::log_block_bytes, std::string(1000, 'x'));
  reopen_log();
  ASSERT_THAT(ranges, ElementsAre(Key(1), Key(2)));
  log->erase_segments(name.get_id(), {ranges.at(1), ranges.at(2)});
  log.reset();
  const std::filesystem::path kept_file = first_file.string() + ".1.damaged";
  EXPECT_THAT(read_file(kept_file), testing::HasSubstr(std::string(1000, 'x')));
  EXPECT_THAT(damage_report.get_descriptions(), ElementsAre(Key(kept_file)));
}

TEST_F(SegmentLogTest, RepeatsAFailedErasureAndMeanwhileConfirmsThoseOfOtherStreams) {
  write_three_segments();
  reopen_log();
  const std::filesystem::path moved_file = directory / "moved";
  std::filesystem::rename(first_file, moved_file);
  std::filesystem::create_directory(first_file);
  log->erase_segments(name.get_id(), {ranges.at(1)});
  EXPECT_FALSE(sync_changes(name.get_id()));
  EXPECT_TRUE(sync_changes(StreamId{1}));
  ASSERT_EQ(renameat2(AT_FDCWD, moved_file.c_str(), AT_FDCWD, first_file.c_str(), RENAME_EXCHANGE),
            0);
  EXPECT_TRUE(sync_changes(name.get_id()));
  reopen_log();
  EXPECT_THAT(ranges, ElementsAre(Key(0), Key(2)));
}

TEST_F(SegmentLogTest, DeletionErasesTheBytesOfNoKnownRecord) {
  const std::string fragment(1000, 'x');
  for (const bool is_set_aside : {false, true}) {
    log.reset();
    std::filesystem::remove_all(directory);
    write_three_segments();
    overwrite_bytes(storage::log_block_bytes, fragment);
    reopen_log();
    if (is_set_aside) {
      log->erase_segments(name.get_id(), {ranges.at(1), ranges.at(2)});
      reopen_log();
    }
    const std::string file = first_file.string() + (is_set_aside ? ".1.damaged" : "");
    ASSERT_THAT(read_file(file), testing::HasSubstr(fragment));
    const std::string content = read_file(file);
    EXPECT_TRUE(sync_changes(StreamId{1}));
    EXPECT_TRUE(sync_changes(name.get_id(), {2, 2}));
    EXPECT_TRUE(read_file(file) == content);
    EXPECT_TRUE(sync_changes(name.get_id()));
    EXPECT_EQ(read_file(file).substr(storage::log_block_bytes, record_bytes),
              std::string(record_bytes, '\0'));
    reopen_log();
    EXPECT_EQ(ranges.size(), is_set_aside ? 0 : 2);
  }
}

TEST_F(SegmentLogTest, DeletionErasesAnIntactSegmentWithoutANameOnlyForItsStream) {
  reopen_log();
  ASSERT_TRUE(write_segment(0));
  overwrite_bytes(storage::log_block_bytes, std::string(storage::log_header_bytes, 'x'));
  reopen_log();
  for (const StreamId stream : {StreamId{1}, name.get_id()}) {
    EXPECT_TRUE(sync_changes(stream));
    EXPECT_EQ(read_file(first_file.string() + ".1.damaged").contains("ZSEG"),
              stream != name.get_id());
  }
}

TEST_F(SegmentLogTest, DeletionKeepsTheBytesOfAnUnknownBroadcastAndFailsUnlessTheyAreZeros) {
  for (const char value : {'\0', 'x'}) {
    log.reset();
    std::filesystem::remove_all(directory);
    write_three_segments();
    overwrite_bytes(storage::log_block_bytes + 3 * record_bytes, std::string(record_bytes, value));
    reopen_log();
    const std::string content = read_file(first_file);
    EXPECT_EQ(sync_changes(name.get_id()).has_value(), value == '\0');
    EXPECT_TRUE(read_file(first_file) == content);
  }
}

TEST_F(SegmentLogTest, UnreadableLogFileDelaysOnlyTheDeletionsOfTheBroadcastsInItsSummary) {
  write_three_segments();
  reopen_log();
  log.reset();
  make_file_unreadable(first_file);
  reopen_log();
  EXPECT_TRUE(sync_changes(StreamId{1}));
  EXPECT_TRUE(sync_changes(name.get_id(), {2, 2}));
  EXPECT_FALSE(sync_changes(name.get_id()));
}

TEST_F(SegmentLogTest, UnreadableLogFileConfirmsNoDeletionUntilItIsRemoved) {
  write_three_segments();
  log.reset();
  make_file_unreadable(first_file);
  reopen_log();
  EXPECT_FALSE(sync_changes(name.get_id()));
  std::filesystem::remove(first_file);
  EXPECT_TRUE(sync_changes(name.get_id()));
}

TEST_F(SegmentLogTest, RandomDamageLosesOnlyTheSegmentsThatItTouches) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 60; ++trial) {
    SCOPED_TRACE(trial);
    log.reset();
    std::filesystem::remove_all(directory);
    write_three_segments();
    if (trial % 2 == 0) {
      reopen_log();
      overwrite_bytes(random() % 1000, "damage", summary_file);
    }
    // Mostly in the headers, which are a small part of the file.
    const size_t record_start = storage::log_block_bytes + random() % 3 * record_bytes;
    const std::array starts{random() % 17, record_start + random() % 300,
                            record_start + random() % 9000};
    const size_t start = starts.at(trial % starts.size());
    overwrite_bytes(start);
    const std::string content = read_file(first_file);
    reopen_log();
    for (uint32_t index = 0; index < 3; ++index) {
      const SharedBytes expected = make_bytes(index);
      if (content.contains(to_string_view(expected.get_span()))) {
        ASSERT_TRUE(ranges.contains(index));
        EXPECT_EQ(read_segment(index), expected);
      }
    }
    EXPECT_TRUE(read_file(first_file) == content);
  }
}

TEST_F(SegmentLogTest, ErasesRecordsAndRemovesEmptyFiles) {
  write_three_segments();
  log->erase_segments(name.get_id(), {ranges.at(1)});
  reopen_log();
  EXPECT_THAT(ranges, ElementsAre(Key(0), Key(2)));
  log->erase_segments(name.get_id(), {ranges.at(0), ranges.at(2)});
  log.reset();
  EXPECT_THAT(
      std::vector<std::filesystem::path>(std::filesystem::directory_iterator(directory), {}),
      ElementsAre(directory / "manifest"));
}

TEST_F(SegmentLogTest, SummaryReflectsErasuresAndIsOptional) {
  write_three_segments();
  reopen_log();
  log->erase_segments(name.get_id(), {ranges.at(0), ranges.at(2)});
  reopen_log();
  EXPECT_THAT(ranges, ElementsAre(Key(1)));
  std::filesystem::resize_file(summary_file, 300);
  reopen_log();
  EXPECT_THAT(ranges, ElementsAre(Key(1)));
  // Only the rewritten summary still has this header.
  overwrite_bytes(storage::log_block_bytes + record_bytes);
  reopen_log();
  EXPECT_EQ(read_segment(1), make_bytes(1));
}

TEST_F(SegmentLogTest, ErasedRecordStaysErasedInCopyThatFillsHoles) {
  for (const bool has_summary : {false, true}) {
    log.reset();
    std::filesystem::remove_all(directory);
    write_three_segments();
    if (has_summary) {
      reopen_log();
    }
    log->erase_segments(name.get_id(), {ranges.at(1)});
    log.reset();
    write_file_atomically(first_file, read_file(first_file));
    reopen_log();
    EXPECT_THAT(ranges, ElementsAre(Key(0), Key(2)));
    EXPECT_THAT(damage_report.get_descriptions(), testing::IsEmpty());
  }
}

TEST_F(SegmentLogTest, ZerosThatAPowerFailureLeavesInTheErasureListAreNoDamage) {
  write_three_segments();
  std::ofstream(directory / "0000000001.erased") << std::string(16, '\0');
  for (int boot = 0; boot < 2; ++boot) {
    reopen_log();
    EXPECT_THAT(damage_report.get_descriptions(), testing::IsEmpty());
  }
}

TEST_F(SegmentLogTest, ErasureListHidesNoRecordThatHasItsBytes) {
  write_three_segments();
  const std::string content = read_file(first_file);
  log->erase_segments(name.get_id(), {ranges.at(1)});
  log.reset();
  write_file_atomically(first_file, content);
  reopen_log();
  EXPECT_THAT(ranges, ElementsAre(Key(0), Key(1), Key(2)));
}

TEST_F(SegmentLogTest, StopsReportingSetAsideFileOnceItIsDeleted) {
  std::filesystem::create_directories(directory);
  const std::filesystem::path deleted_file = directory / "0000000001.log.1.damaged";
  const std::filesystem::path kept_file = directory / "0000000002.log.1.damaged";
  write_file_atomically(deleted_file, "x");
  write_file_atomically(kept_file, "x");
  log = open_segment_log(directory, {.min_free_bytes = 0}, damage_report, post);
  ASSERT_EQ(damage_report.get_descriptions().size(), 2);
  std::filesystem::remove(deleted_file);
  log->scan_segments([](const SegmentRecord&, DiskLocation) {}, {});
  // The writer thread checks the files after its first batch.
  ASSERT_TRUE(write_segment(0));
  log.reset();
  EXPECT_THAT(damage_report.get_descriptions(), ElementsAre(Key(kept_file)));
}

TEST_F(SegmentLogTest, WritesTheOpenFilesSummaryToDiskAndIgnoresItAfterARestart) {
  constexpr uint32_t segment_count = 100;
  reopen_log();
  for (uint32_t index = 0; index < segment_count; ++index) {
    ASSERT_TRUE(write_segment(index));
  }
  EXPECT_GT(std::filesystem::file_size(summary_file),
            segment_count / 2 * storage::log_header_bytes);
  reopen_log();
  EXPECT_EQ(ranges.size(), segment_count);
  // Only the rebuilt summary still has this header.
  overwrite_bytes(storage::log_block_bytes);
  reopen_log();
  EXPECT_EQ(ranges.size(), segment_count);
}

TEST_F(SegmentLogTest, ReportsDeletedFileAsLostBytes) {
  write_three_segments();
  std::filesystem::remove(first_file);
  EXPECT_TRUE(read_segment(0).empty());
}

TEST_F(SegmentLogTest, ReportsFileThatCannotBeOpenedAsLostBytes) {
  write_three_segments();
  std::filesystem::remove(first_file);
  std::filesystem::create_directory(first_file);
  EXPECT_TRUE(read_segment(0).empty());
}

TEST_F(SegmentLogTest, OpensFilesReadOnlyToScanAndRead) {
  write_three_segments();
  log.reset();
  const FileDescriptor events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  ASSERT_GE(inotify_add_watch(events.get_value(), first_file.c_str(), IN_CLOSE_WRITE), 0);
  reopen_log();
  EXPECT_EQ(read_segment(2), make_bytes(2));
  inotify_event event{};
  EXPECT_EQ(read(events.get_value(), &event, sizeof(event)), -1);
}

TEST_F(SegmentLogTest, ReportsDeletedFileWithoutAnyRead) {
  write_three_segments();
  reopen_log();
  ASSERT_TRUE(write_segment(3));
  std::filesystem::remove(first_file);
  wait_until([&] { return !failed_intervals.empty(); });
  ASSERT_EQ(failed_intervals.size(), 1);
  EXPECT_LE(failed_intervals[0].first, ranges.at(0).location);
  EXPECT_GT(failed_intervals[0].end, ranges.at(2).location);
  EXPECT_LE(failed_intervals[0].end, ranges.at(3).location);
}

TEST_F(SegmentLogTest, WritesToNewFileAfterOpenFileIsDeletedOrReplaced) {
  for (const bool is_replaced : {false, true}) {
    log.reset();
    std::filesystem::remove_all(directory);
    write_three_segments();
    const std::string content = read_file(first_file);
    std::filesystem::remove(first_file);
    if (is_replaced) {
      write_file_atomically(first_file, content);
    }
    ASSERT_TRUE(write_segment(3));
    EXPECT_TRUE(read_segment(3) == make_bytes(3));
  }
}

TEST_F(SegmentLogTest, KeepsFileThatIsAddedUnderTheNextNumber) {
  reopen_log({.min_free_bytes = 0, .max_file_bytes = 1});
  ASSERT_TRUE(write_segment(0));
  const std::filesystem::path added_file = directory / "0000000002.log";
  std::filesystem::copy_file(first_file, added_file);
  EXPECT_TRUE(write_segment(1));
  wait_until([&] { return log->is_writable(); });
  EXPECT_TRUE(write_segment(2));
  EXPECT_TRUE(std::filesystem::exists(added_file));
}

TEST_F(SegmentLogTest, RefusesWritesButServesReadsBelowFreeSpaceReserve) {
  write_three_segments();
  reopen_log({.min_free_bytes = uint64_t{1} << 60});
  EXPECT_FALSE(log->is_writable());
  EXPECT_THAT(write_segment(3).error().message, testing::HasSubstr("min_free_bytes"));
  EXPECT_EQ(read_segment(2), make_bytes(2));
}

TEST_F(SegmentLogTest, RecoversFromPartialWrite) {
  write_three_segments();
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit limit{std::filesystem::file_size(first_file) + 4096, original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  const auto result = write_segment(3);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
  std::signal(SIGXFSZ, original_handler);
  EXPECT_FALSE(result);
  wait_until([&] { return log->is_writable(); });
  ASSERT_TRUE(write_segment(4));
  reopen_log();
  EXPECT_THAT(ranges, ElementsAre(Key(0), Key(1), Key(2), Key(4)));
}

}  // namespace
}  // namespace zephyr
