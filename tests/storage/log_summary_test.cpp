#include "storage/log_summary.h"

#include "base/byte_codec.h"
#include "base/file_io.h"
#include "storage/disk_fixture.h"
#include "storage/log_record.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr uint64_t salt = 7;

class LogSummaryTest : public DiskFixture {
 protected:
  LogSummaryTest() { std::filesystem::create_directories(directory); }

  void add_entries(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      const Bytes header(log_header_bytes, static_cast<uint8_t>(index));
      summary.add_entry(index, header);
      ByteWriter writer(expected_entries);
      writer.write_uint<8>(index);
      writer.write_bytes(header);
    }
  }

  const std::filesystem::path log_path = directory / "1.log";
  LogSummaryWriter summary{log_path};
  Bytes expected_entries;
};

TEST_F(LogSummaryTest, IsValidOnlyOnceFinishedAndForItsSalt) {
  add_entries(1000);
  EXPECT_FALSE(read_summary_entries(log_path, salt));
  summary.finish_summary(salt);
  EXPECT_EQ(read_summary_entries(log_path, salt), expected_entries);
  EXPECT_FALSE(read_summary_entries(log_path, salt + 1));
}

TEST_F(LogSummaryTest, IsInvalidAfterALostWrite) {
  add_entries(500);
  std::filesystem::resize_file(get_summary_path(log_path), 1000);
  add_entries(500);
  summary.finish_summary(salt);
  EXPECT_FALSE(read_summary_entries(log_path, salt));
}

TEST_F(LogSummaryTest, ReadsASummaryWithAnUnpaddedSize) {
  add_entries(1);
  Bytes content;
  ByteWriter writer(content);
  writer.write_uint<8>(salt);
  writer.write_uint<4>(compute_crc32c(expected_entries));
  writer.write_length_prefixed(expected_entries);
  write_file_atomically(get_summary_path(log_path), to_string_view(content));
  EXPECT_EQ(read_summary_entries(log_path, salt), expected_entries);
}

}  // namespace
}  // namespace zephyr::storage
