#include "storage/commit_mirror.h"

#include <fstream>

#include "base/file_io.h"
#include "storage/disk_fixture.h"
#include "storage/mirror_file.h"

namespace zephyr::storage {
namespace {

class CommitMirrorTest : public DiskFixture {
 protected:
  CommitMirrorTest() {
    std::filesystem::create_directories(directory);
    mirror.write_count(1);
    mirror.write_count(2);
    count_backup = read_file(count_path);
    identity_backup = read_file(identity_path);
  }

  /// Also sets an earlier modification time, as `cp -a` and `rsync -a` do.
  static void restore_file(const std::filesystem::path& path, const std::string& content,
                           bool is_in_place) {
    if (is_in_place) {
      std::ofstream(path) << content;
    } else {
      write_file_atomically(path, content);
    }
    last_write_time(path, last_write_time(path) - 1min);
  }

  bool is_copied(bool is_mode_constant = true) {
    return mirror.is_copied(is_mode_constant, damage_report);
  }

  const std::filesystem::path count_path = directory / "commits";
  const std::filesystem::path identity_path = directory / "commits.identity";
  const CommitMirror mirror{count_path};
  std::string count_backup;
  std::string identity_backup;
};

TEST_F(CommitMirrorTest, ReplacedFilesAreCopiesUntilTheIdentityIsRenewed) {
  restore_file(count_path, count_backup, /*is_in_place=*/false);
  restore_file(identity_path, identity_backup, /*is_in_place=*/false);
  EXPECT_TRUE(is_copied());
  mirror.renew_identity(damage_report);
  EXPECT_FALSE(is_copied());
  EXPECT_EQ(mirror.read_count(damage_report), 2);
}

TEST_F(CommitMirrorTest, OverwrittenFilesAreCopiesIfTheyLackACommit) {
  mirror.write_count(3);
  restore_file(count_path, count_backup, /*is_in_place=*/true);
  restore_file(identity_path, identity_backup, /*is_in_place=*/true);
  EXPECT_TRUE(is_copied(/*is_mode_constant=*/false));
}

TEST_F(CommitMirrorTest, RestoreThatSkipsOneFileKeepsTheLaterCount) {
  mirror.write_count(3);
  restore_file(count_path, count_backup, /*is_in_place=*/true);
  EXPECT_EQ(mirror.read_count(damage_report), 3);
  mirror.write_count(4);
  restore_file(identity_path, identity_backup, /*is_in_place=*/true);
  EXPECT_EQ(mirror.read_count(damage_report), 4);
}

TEST_F(CommitMirrorTest, FilesWithNewAttributesAreNoCopies) {
  restore_file(count_path, count_backup, /*is_in_place=*/true);
  permissions(identity_path, std::filesystem::perms{0660});
  EXPECT_FALSE(is_copied());
}

TEST_F(CommitMirrorTest, UpdatedOrRecreatedFilesAreNoCopies) {
  mirror.write_count(3);
  EXPECT_FALSE(is_copied());
  mirror.remove_files();
  EXPECT_EQ(mirror.read_count(damage_report), 0);
  EXPECT_FALSE(is_copied());
  mirror.write_count(4);
  EXPECT_FALSE(is_copied());
}

TEST_F(CommitMirrorTest, LostIdentityMakesNoCopy) {
  std::filesystem::remove(identity_path);
  EXPECT_FALSE(is_copied());
  for (const std::string& content : {std::string(), std::string(identity_backup.size(), '\0')}) {
    write_file_atomically(identity_path, content);
    EXPECT_FALSE(is_copied());
  }
  EXPECT_EQ(damage_report.get_descriptions().size(), 0);
  write_file_atomically(identity_path, "damaged");
  EXPECT_FALSE(is_copied());
  EXPECT_EQ(damage_report.get_descriptions().size(), 1);
}

TEST_F(CommitMirrorTest, RestoredCountOfAnEarlierReleaseIsACopy) {
  std::filesystem::remove(identity_path);
  restore_file(count_path, count_backup, /*is_in_place=*/true);
  EXPECT_TRUE(is_copied());
  restore_file(count_path, count_backup, /*is_in_place=*/false);
  EXPECT_TRUE(is_copied(/*is_mode_constant=*/false));
}

TEST_F(CommitMirrorTest, CountOfAnEarlierReleaseWithoutItsTimesIsACopy) {
  const std::filesystem::path write_once_path = directory / "CURRENT";
  write_file_atomically(write_once_path, "MANIFEST-000005");
  mirror.write_count(3);
  std::filesystem::remove(identity_path);
  EXPECT_FALSE(mirror.is_copied(/*is_mode_constant=*/true, damage_report, write_once_path));
  std::ofstream(count_path) << count_backup;
  last_write_time(write_once_path, last_write_time(write_once_path) + 1min);
  EXPECT_TRUE(mirror.is_copied(/*is_mode_constant=*/true, damage_report, write_once_path));
  mirror.renew_identity(damage_report);
  EXPECT_FALSE(mirror.is_copied(/*is_mode_constant=*/true, damage_report, write_once_path));
}

TEST_F(CommitMirrorTest, IdentityFromBeforeARollbackToAnEarlierReleaseHidesNoRestore) {
  update_mirror_file(count_path, Bytes{0, 0, 0, 0, 0, 0, 0, 3});
  EXPECT_FALSE(is_copied());
  restore_file(count_path, read_file(count_path), /*is_in_place=*/true);
  EXPECT_TRUE(is_copied());
}

}  // namespace
}  // namespace zephyr::storage
