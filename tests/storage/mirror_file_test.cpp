#include "storage/mirror_file.h"

#include "base/file_io.h"
#include "storage/disk_fixture.h"

namespace zephyr::storage {
namespace {

class MirrorFileTest : public DiskFixture {
 protected:
  MirrorFileTest() {
    std::filesystem::create_directories(directory);
    update_mirror_file(path, Bytes{1});
  }

  const std::filesystem::path path = directory / "commits";
};

TEST_F(MirrorFileTest, ReplacedFileIsACopyUntilItsIdentityIsRecorded) {
  write_file_atomically(path, read_file(path));
  update_mirror_file(path, Bytes{2});
  EXPECT_TRUE(is_mirror_file_copied(path, damage_report));
  record_mirror_identity(path);
  EXPECT_FALSE(is_mirror_file_copied(path, damage_report));
}

TEST_F(MirrorFileTest, UpdatedOrRecreatedFileIsNoCopy) {
  update_mirror_file(path, Bytes{2});
  EXPECT_FALSE(is_mirror_file_copied(path, damage_report));
  std::filesystem::remove(path);
  EXPECT_FALSE(is_mirror_file_copied(path, damage_report));
  update_mirror_file(path, Bytes{3});
  EXPECT_FALSE(is_mirror_file_copied(path, damage_report));
}

TEST_F(MirrorFileTest, FileWithAMissingOrDamagedIdentityIsNoCopy) {
  std::filesystem::remove(directory / "commits.identity");
  EXPECT_FALSE(is_mirror_file_copied(path, damage_report));
  write_file_atomically(directory / "commits.identity", "damaged");
  EXPECT_FALSE(is_mirror_file_copied(path, damage_report));
  EXPECT_EQ(damage_report.get_descriptions().size(), 1);
}

}  // namespace
}  // namespace zephyr::storage
