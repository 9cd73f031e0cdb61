#include "storage/spool/journal_directory.h"

#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "base/file_io.h"
#include "storage/disk_fixture.h"
#include "storage/test_segments.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

class JournalDirectoryTest : public DiskFixture {
 protected:
  JournalDirectoryTest() { restore_segments(); }

  /// Restarts the journal.
  JournaledSegments restore_segments() {
    return journal.emplace(journal_path).restore_segments(journal_damage.emplace());
  }

  /// Returns the frame count of each segment by its index, or 0 if it has missing frames.
  std::map<uint32_t, size_t> restore_frame_counts() {
    std::map<uint32_t, size_t> counts;
    for (const auto& [id, segment] : restore_segments()) {
      EXPECT_EQ(segment.file, describe_file(id.index));
      counts[id.index] = segment.has_missing_frames() ? 0 : segment.frame_count;
    }
    return counts;
  }

  [[nodiscard]] SpoolFile describe_file(uint32_t index) const {
    return {{{name.get_id(), 1, 7, index}}, name, {1, 7, 2, 99}, SpoolState::proven};
  }

  [[nodiscard]] JournalFrames create_record(uint32_t index, size_t frame_index,
                                            size_t payload_bytes = 100) const {
    const Duration time = 40ms * frame_index;
    return {describe_file(index), frame_index, time, {make_keyframe(time, payload_bytes, 0)}};
  }

  void append_frame(uint32_t index, size_t frame_index, size_t payload_bytes = 100) {
    ASSERT_TRUE(journal->append_frames({{create_record(index, frame_index, payload_bytes)}}));
  }

  void release_segment(uint32_t index) { journal->release_segment(describe_file(index).key.id); }

  [[nodiscard]] std::vector<std::filesystem::path> list_files() const {
    return {std::filesystem::directory_iterator(journal_path), {}};
  }

  const StreamName name = make_stream_name("show");
  const std::filesystem::path journal_path = directory / "journal";
  std::optional<DamageReport> journal_damage;
  std::optional<JournalDirectory> journal;
};

TEST_F(JournalDirectoryTest, RestoresEachUnreleasedSegmentAndMarksThoseWithMissingFrames) {
  for (const uint32_t index : {0, 1, 2}) {
    append_frame(index, 0);
  }
  append_frame(0, 1);
  append_frame(1, 2);
  append_frame(3, 1);
  release_segment(2);
  for (int boot = 0; boot < 2; ++boot) {
    EXPECT_THAT(restore_frame_counts(), ElementsAre(Pair(0, 2), Pair(1, 0), Pair(3, 0)));
  }
  release_segment(1);
  EXPECT_THAT(restore_frame_counts(), ElementsAre(Pair(0, 2), Pair(3, 0)));
  release_segment(0);
  release_segment(3);
  EXPECT_THAT(list_files(), IsEmpty());
}

TEST_F(JournalDirectoryTest, TornWriteIsNeitherDamageNorALoss) {
  append_frame(0, 0);
  const std::filesystem::path path = list_files().at(0);
  const std::string synced = read_file(path);
  append_frame(0, 1);
  const std::string appended = read_file(path).substr(synced.size());
  for (size_t size_bytes = 0; size_bytes < 150; ++size_bytes) {
    std::ofstream(path) << synced << appended.substr(0, size_bytes);
    ASSERT_THAT(restore_frame_counts(), ElementsAre(Pair(0, 1))) << size_bytes;
    ASSERT_THAT(journal_damage->get_descriptions(), IsEmpty());
  }
  append_frame(1, 0);
  EXPECT_THAT(restore_frame_counts(), ElementsAre(Pair(0, 1), Pair(1, 1)));
}

TEST_F(JournalDirectoryTest, IdleSessionKeepsOnlyItsOwnFile) {
  append_frame(0, 0);
  for (uint32_t index = 1; index <= 12; ++index) {
    append_frame(index, 0, JournalDirectory::max_file_bytes / 4);
    append_frame(index, 1);
    if (index > 1) {
      release_segment(index - 1);
    }
  }
  EXPECT_EQ(list_files().size(), 3);
  EXPECT_THAT(restore_frame_counts(), ElementsAre(Pair(0, 1), Pair(12, 2)));
  release_segment(12);
  EXPECT_THAT(restore_frame_counts(), ElementsAre(Pair(0, 1)));
}

TEST_F(JournalDirectoryTest, DeletedFileLeavesItsSegmentsWithMissingFrames) {
  append_frame(0, 0);
  const std::filesystem::path path = list_files().at(0);
  restore_segments();
  append_frame(1, 0);
  std::filesystem::remove(path);
  EXPECT_THAT(restore_frame_counts(), ElementsAre(Pair(0, 0), Pair(1, 1)));
}

TEST_F(JournalDirectoryTest, DeletedOrEmptiedNewestFileIsReportedWithItsSegments) {
  for (const bool is_deleted : {true, false}) {
    for (const uint32_t index : {0, 1, 2}) {
      append_frame(index, 0);
    }
    release_segment(1);
    const std::filesystem::path path = list_files().at(0);
    if (is_deleted) {
      std::filesystem::remove(path);
    } else {
      std::filesystem::resize_file(path, 0);
    }
    for (int boot = 0; boot < 2; ++boot) {
      EXPECT_THAT(restore_frame_counts(), ElementsAre(Pair(0, 0), Pair(2, 0)));
      EXPECT_EQ(journal_damage->get_descriptions().size(), 1);
    }
    release_segment(0);
    release_segment(2);
    EXPECT_THAT(restore_frame_counts(), IsEmpty());
    EXPECT_THAT(journal_damage->get_descriptions(), IsEmpty());
  }
}

TEST_F(JournalDirectoryTest, DeletedNewestFileLeavesNoPrefixOfItsSegmentsAsComplete) {
  append_frame(0, 0);
  append_frame(1, 0);
  const std::filesystem::path first_path = list_files().at(0);
  restore_segments();
  append_frame(1, 1);
  std::filesystem::remove(list_files().at(list_files().at(0) == first_path ? 1 : 0));
  EXPECT_THAT(restore_frame_counts(), ElementsAre(Pair(0, 1), Pair(1, 0)));
}

TEST_F(JournalDirectoryTest, ErasesTheFramesOfOneBroadcastWithoutDamage) {
  JournalFrames record = create_record(5, 0);
  record.file.key.id.generation = record.file.epoch.generation = 2;
  const std::string payload(100, 'x');
  record.frames[0].payload = SharedBytes(to_bytes(to_byte_span(payload)));
  ASSERT_TRUE(journal->append_frames({{record, create_record(0, 0)}}));
  journal->release_segment(record.file.key.id);
  ASSERT_TRUE(read_file(list_files().at(0)).contains(payload));
  ASSERT_TRUE(journal->erase_frames(name, 2, 2));
  EXPECT_FALSE(read_file(list_files().at(0)).contains(payload));
  EXPECT_THAT(restore_frame_counts(), ElementsAre(Pair(0, 1)));
  EXPECT_THAT(journal_damage->get_descriptions(), IsEmpty());
}

TEST_F(JournalDirectoryTest, RecordInsideAPayloadIsIgnored) {
  append_frame(0, 0);
  const std::filesystem::path path = list_files().at(0);
  const std::string earlier = read_file(path);
  append_frame(1, 0);
  release_segment(1);
  // The payload has valid records with the file's own salt, at other offsets.
  JournalFrames record = create_record(0, 1);
  const std::string payload = read_file(path).substr(earlier.size(), 250);
  record.frames[0].payload = SharedBytes(to_bytes(to_byte_span(payload)));
  const size_t record_offset = std::filesystem::file_size(path);
  ASSERT_TRUE(journal->append_frames({{record}}));
  std::string content = read_file(path);
  content.resize(content.rfind(payload) + payload.size());
  content[record_offset] ^= 1;
  std::ofstream(path) << content;
  EXPECT_THAT(restore_frame_counts(), ElementsAre(Pair(0, 0)));
}

/// One file with seeded batches and releases of three concurrent streams.
class DamagedJournalTest : public JournalDirectoryTest,
                           public testing::WithParamInterface<uint64_t> {
 protected:
  struct WrittenFrame {
    MediaFrame frame;
    /// The byte range of its record.
    size_t begin = 0;
    size_t end = 0;
  };

  DamagedJournalTest() {
    append_frame(100, 0);
    path = list_files().at(0);
    const uint64_t salt = std::stoull(path.filename().string().substr(2));
    std::array<uint32_t, 3> indexes = {0, 20, 40};
    for (int batch = 0; batch < 5; ++batch) {
      std::vector<JournalFrames> records;
      size_t offset = std::filesystem::file_size(path);
      for (const uint32_t index : indexes) {
        if (random() % 4 != 0) {
          records.push_back(create_record(index, written[index].size(), 1 + random() % 40));
          const size_t end = offset + encode_journal_record(records.back(), {salt}).size();
          written[index].push_back({records.back().frames[0], std::exchange(offset, end), end});
        }
      }
      EXPECT_TRUE(journal->append_frames(records));
      if (uint32_t& index = indexes.at(random() % 3); batch < 4 && random() % 2 == 0) {
        release_segment(index);
        written.erase(index++);
      }
    }
    content = read_file(path);
  }

  /// `damaged` differs from `content` in the bytes `begin` to `end`. Returns the number of segments
  /// that are reported as incomplete although they are intact.
  size_t check_restored_frames(const std::string& damaged, size_t begin, size_t end) {
    SCOPED_TRACE(fmt::format("bytes {} to {} of {}", begin, end, content.size()));
    std::ofstream(path) << damaged;
    const JournaledSegments segments = restore_segments();
    size_t false_report_count = 0;
    for (const auto& [index, frames] : written) {
      const SegmentId id = describe_file(index).key.id;
      std::vector<Duration> expected_times;
      for (const WrittenFrame& frame : frames) {
        if (frame.end <= begin || frame.begin >= end) {
          expected_times.push_back(frame.frame.decode_time);
        }
      }
      const auto segment = segments.find(id);
      if (segment == segments.end()) {
        // Only damage of the file's end can remove every mention of a segment.
        EXPECT_THAT(expected_times, IsEmpty());
        EXPECT_GT(end - begin, 1);
        EXPECT_FALSE(journal_damage->get_descriptions().empty());
        continue;
      }
      std::vector<Duration> times;
      for (const MediaFrame& frame : segment->second.builder.get_frames()) {
        times.push_back(frame.decode_time);
        EXPECT_EQ(frame.payload, frames.at(frame.decode_time / 40ms).frame.payload);
      }
      EXPECT_EQ(times, expected_times);
      if (times.size() < frames.size()) {
        EXPECT_TRUE(segment->second.has_missing_frames());
        EXPECT_FALSE(journal_damage->get_descriptions().empty());
      } else {
        false_report_count += segment->second.has_missing_frames() ? 1 : 0;
      }
    }
    return false_report_count;
  }

  std::mt19937_64 random{GetParam()};
  /// Of the unreleased segments, by their index.
  std::map<uint32_t, std::vector<WrittenFrame>> written;
  std::filesystem::path path;
  std::string content;
};

TEST_P(DamagedJournalTest, DamagedByteLosesOnlyItsRecordAndIsReported) {
  for (size_t offset = 0; offset < content.size() && !HasFailure(); ++offset) {
    std::string damaged = content;
    damaged[offset] ^= static_cast<char>(1 + random() % 255);
    EXPECT_EQ(check_restored_frames(damaged, offset, offset + 1), 0) << offset;
  }
}

TEST_P(DamagedJournalTest, DamagedRangeLosesOnlyItsRecordsAndIsReported) {
  for (int count = 0; count < 300 && !HasFailure(); ++count) {
    const size_t begin = random() % (content.size() - 1);
    const size_t end = std::min<size_t>(begin + 2 + random() % 1000, content.size());
    std::string damaged = content;
    for (size_t offset = begin; offset < end; ++offset) {
      damaged[offset] ^= static_cast<char>(1 + random() % 255);
    }
    check_restored_frames(damaged, begin, end);
    // An empty file is also the result of a power failure before the first sync.
    check_restored_frames(content.substr(0, std::max<size_t>(begin, 1)), begin, content.size());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DamagedJournalTest, testing::Range<uint64_t>(0, 2));

}  // namespace
}  // namespace zephyr
