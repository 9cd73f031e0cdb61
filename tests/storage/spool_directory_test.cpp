#include "storage/spool/spool_directory.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <fstream>

#include "storage/disk_fixture.h"
#include "storage/test_segments.h"

namespace zephyr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SpoolDirectoryTest : public DiskFixture {
 protected:
  void open_spool(const SpoolDirectoryConfig& config = {}) {
    spool.reset();
    spool.emplace(directory, config, damage_report, post);
  }

  [[nodiscard]] SpoolFile describe_file(uint64_t generation, SpoolState state) const {
    return {{{name.get_id(), generation, 0xabc, 7}}, name, {generation, 0xabc, 2, 99}, state};
  }

  Result<void> write_file(const SpoolFile& file, const SharedBytes& bytes) {
    std::optional<Result<void>> outcome;
    spool->write_files({{file, bytes}}, [&](const std::vector<Result<void>>& results, TimePoint) {
      outcome = results.at(0);
    });
    wait_until([&] { return outcome.has_value(); });
    return outcome.value();
  }

  void add_recording(RecoveredDirectory& recovered, uint64_t generation) const {
    std::ofstream(recovered.prepare_path(describe_file(generation, SpoolState::recovered)).value())
        << std::string(100, 'x');
  }

  [[nodiscard]] std::vector<std::string> list_recovered_ids() const {
    std::vector<std::string> ids;
    for (const RecoveredRecording& recording : list_recovered_recordings(recovered_path)) {
      ids.push_back(recording.id);
    }
    return ids;
  }

  const StreamName name = make_stream_name("r1.a-b");
  const std::filesystem::path recovered_path = directory / recovered_directory_name;
  const SharedBytes bytes{Bytes(1000, 1)};
  std::optional<SpoolDirectory> spool;
};

TEST_F(SpoolDirectoryTest, WritesEachFileOfAGroupUnderItsOwnName) {
  constexpr uint8_t file_count = 200;
  open_spool();
  std::vector<SpoolDisk::FileContent> files;
  for (uint8_t generation = 1; generation <= file_count; ++generation) {
    files.push_back(
        {describe_file(generation, generation % 10 == 0 ? SpoolState::recovered : SpoolState::held),
         SharedBytes(Bytes(generation, generation))});
  }
  std::vector<Result<void>> results;
  spool->write_files(files,
                     [&](const std::vector<Result<void>>& group, TimePoint) { results = group; });
  wait_until([&] { return !results.empty(); });
  EXPECT_EQ(std::ranges::count_if(results, &Result<void>::has_value), file_count);

  // As after a crash during a write.
  std::ofstream(directory / "spool/incoming-3") << "part of a segment";
  open_spool();
  EXPECT_FALSE(std::filesystem::exists(directory / "spool/incoming-3"));
  EXPECT_EQ(list_recovered_ids().size(), file_count / 10);
  for (const auto& [file, content] : files) {
    if (file.state == SpoolState::held) {
      EXPECT_EQ(read_spool_file(directory / "spool" / format_spool_file_name(file)).value(),
                content);
    }
  }
}

TEST_F(SpoolDirectoryTest, OnlyTheReadOfAnExistingFileFailsTemporarily) {
  std::filesystem::create_directories(directory);
  std::ofstream(directory / "file") << "content";
  // UBSan needs a pipe for its first check of each dynamic type, which these reads make.
  ASSERT_TRUE(read_spool_file(directory / "file"));
  EXPECT_FALSE(read_spool_file(directory / "missing").error().is_temporary);
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit no_descriptors{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &no_descriptors), 0);
  const Result<SharedBytes> result = read_spool_file(directory / "file");
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(result.error().is_temporary);
}

TEST_F(SpoolDirectoryTest, RestoresTheLastVersionAndStateOfEachFile) {
  open_spool();
  for (const uint64_t generation : {1, 2, 3, 4}) {
    ASSERT_TRUE(write_file(describe_file(generation, SpoolState::held), SharedBytes(Bytes(5))));
  }
  ASSERT_TRUE(write_file(describe_file(1, SpoolState::proven), bytes));
  spool->change_state(describe_file(2, SpoolState::recovered));
  spool->remove_file(describe_file(3, SpoolState::held).key);
  std::ofstream(directory / "spool/notes.txt") << "not a spool file";

  open_spool();
  EXPECT_THAT(spool->list_files(), ElementsAre(describe_file(1, SpoolState::proven),
                                               describe_file(4, SpoolState::held)));
  EXPECT_THAT(list_recovered_ids(), ElementsAre("r1.a-b@2-abc"));
  EXPECT_EQ(spool->get_recovered_status().recording_count, 1);
  std::optional<SharedBytes> content;
  spool->read_file(describe_file(1, SpoolState::proven).key,
                   [&](const Result<SharedBytes>& result, TimePoint) { content = result.value(); });
  wait_until([&] { return content.has_value(); });
  EXPECT_EQ(content, bytes);
}

TEST_F(SpoolDirectoryTest, WritesTheLedgerWhileItRefusesSegments) {
  open_spool({.min_free_bytes = uint64_t{1} << 60});
  EXPECT_FALSE(write_file(describe_file(1, SpoolState::held), bytes));
  spool->write_ledger(1, {4, 5}, [](const Result<void>&, TimePoint) {});
  open_spool();
  EXPECT_THAT(spool->list_files(), IsEmpty());
  EXPECT_THAT(std::span(spool->read_ledger()[1]).first(2), ElementsAre(4, 5));
}

TEST_F(SpoolDirectoryTest, StartsAndFailsWritesIfItsDirectoryIsUnusable) {
  std::filesystem::create_directories(directory);
  std::ofstream(directory / "spool") << "a regular file";
  open_spool();
  EXPECT_FALSE(write_file(describe_file(1, SpoolState::held), bytes));
}

TEST_F(SpoolDirectoryTest, DeletesTheOldestRecoveredRecordingAboveTheBound) {
  RecoveredDirectory recovered(recovered_path, {.max_bytes = 250});
  for (const uint64_t generation : {3, 1, 2}) {
    add_recording(recovered, generation);
    recovered.update_recordings(1s);
  }
  EXPECT_THAT(list_recovered_ids(), ElementsAre("r1.a-b@1-abc", "r1.a-b@2-abc"));
  EXPECT_EQ(recovered.update_recordings(1s).deleted_count, 1);
}

TEST_F(SpoolDirectoryTest, DeletesTheRecoveredRecordingsOfOneStreamUpToAGeneration) {
  open_spool();
  for (const uint64_t generation : {0, 2, 10}) {
    ASSERT_TRUE(write_file(describe_file(generation, SpoolState::recovered), bytes));
  }
  SpoolFile other_file = describe_file(1, SpoolState::recovered);
  other_file.name = make_stream_name("r1.a-b2");
  ASSERT_TRUE(write_file(other_file, bytes));
  std::optional<Result<void>> outcome;
  spool->erase_broadcasts(name, 0, 2,
                          [&](const Result<void>& result, TimePoint) { outcome = result; });
  wait_until([&] { return outcome.has_value(); });
  EXPECT_TRUE(outcome.value());
  EXPECT_THAT(list_recovered_ids(), ElementsAre("r1.a-b2@1-abc", "r1.a-b@10-abc"));
}

TEST_F(SpoolDirectoryTest, CountsTheAgeOfRecoveredRecordingsOverRestarts) {
  for (int boot = 0; boot < 2; ++boot) {
    RecoveredDirectory recovered(recovered_path, {.retention_age = 3h});
    add_recording(recovered, boot);
    recovered.update_recordings({});
    recovered.update_recordings(2h);
  }
  EXPECT_THAT(list_recovered_ids(), ElementsAre("r1.a-b@1-abc"));
}

}  // namespace
}  // namespace zephyr
