#include "storage/spool/journal_directory.h"

#include <gmock/gmock.h>

#include "storage/disk_fixture.h"
#include "storage/test_segments.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::Pair;

class JournalDirectoryTest : public DiskFixture {
 protected:
  JournalDirectoryTest() { restore_frame_counts(); }

  /// Restarts the journal. Returns the frame count of each segment, by its index.
  std::map<uint32_t, size_t> restore_frame_counts() {
    std::map<uint32_t, size_t> counts;
    for (const auto& [id, segment] : journal.emplace(journal_path).restore_segments()) {
      EXPECT_EQ(segment.file, describe_file(id.index));
      counts[id.index] = segment.builder.get_frames().size();
    }
    return counts;
  }

  [[nodiscard]] SpoolFile describe_file(uint32_t index) const {
    return {{{name.get_id(), 1, 7, index}}, name, {1, 7, 2, 99}, SpoolState::proven};
  }

  void append_frame(uint32_t index, size_t frame_index, size_t payload_bytes = 100) {
    const JournalRecord record{
        describe_file(index), frame_index, {make_keyframe(40ms * frame_index, payload_bytes, 0)}};
    ASSERT_TRUE(journal->append_records({&record, 1}));
  }

  [[nodiscard]] size_t count_files() const {
    return std::distance(std::filesystem::directory_iterator(journal_path), {});
  }

  const StreamName name = make_stream_name("show");
  const std::filesystem::path journal_path = directory / "journal";
  std::optional<JournalDirectory> journal;
};

TEST_F(JournalDirectoryTest, RestoresEachUnreleasedSegmentUpToItsFirstMissingFrame) {
  for (const uint32_t index : {0, 1, 2}) {
    append_frame(index, 0);
  }
  append_frame(0, 1);
  append_frame(1, 2);
  append_frame(3, 1);
  journal->release_segment(describe_file(2));
  for (int boot = 0; boot < 2; ++boot) {
    EXPECT_THAT(restore_frame_counts(), ElementsAre(Pair(0, 2), Pair(1, 1)));
  }
  journal->release_segment(describe_file(0));
  journal->release_segment(describe_file(1));
  EXPECT_EQ(count_files(), 0);
}

TEST_F(JournalDirectoryTest, RestoresTheRecordsBeforeATornOne) {
  append_frame(0, 0);
  const uintmax_t first_bytes = std::filesystem::file_size(journal_path / "1");
  append_frame(0, 1);
  for (uintmax_t size_bytes = std::filesystem::file_size(journal_path / "1") - 1;
       size_bytes >= first_bytes; --size_bytes) {
    std::filesystem::resize_file(journal_path / "1", size_bytes);
    ASSERT_THAT(restore_frame_counts(), ElementsAre(Pair(0, 1))) << size_bytes;
  }
  append_frame(1, 0);
  EXPECT_THAT(restore_frame_counts(), ElementsAre(Pair(0, 1), Pair(1, 1)));
}

TEST_F(JournalDirectoryTest, IdleSessionKeepsOnlyItsOwnFile) {
  append_frame(0, 0);
  for (uint32_t index = 1; index <= 12; ++index) {
    append_frame(index, 0, JournalDirectory::max_file_bytes / 4);
    if (index > 1) {
      journal->release_segment(describe_file(index - 1));
    }
  }
  EXPECT_EQ(count_files(), 2);
  const std::map<uint32_t, size_t> counts = restore_frame_counts();
  EXPECT_TRUE(counts.contains(0) && counts.contains(12));
}

}  // namespace
}  // namespace zephyr
