// Compares the segment log's synced write rate with plain O_DIRECT appends to the same directory.

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <semaphore>

#include "base/digest.h"
#include "storage/file_system.h"
#include "storage/log_file.h"
#include "storage/segment_log.h"

namespace zephyr {
namespace {

/// 2 s at 3 Mbit/s.
constexpr size_t segment_bytes = 750'000;
constexpr size_t segment_count = 2800;
constexpr size_t concurrent_write_count = 128;
constexpr size_t total_bytes = segment_bytes * segment_count;
/// Half of the log's write buffers.
constexpr size_t append_bytes = size_t{8} << 20;
constexpr size_t appends_per_sync = 8;
constexpr int repeat_count = 5;

/// Returns the number of bytes written.
size_t append_directly(const std::filesystem::path& directory, ByteSpan content) {
  const std::filesystem::path path = directory / "direct";
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_DIRECT, 0600));
  const auto buffer = storage::LogFile::allocate_buffers();
  std::ranges::copy(content.first(append_bytes), buffer.get());
  size_t offset = 0;
  while (offset < total_bytes) {
    for (size_t index = 0; index < appends_per_sync; ++index, offset += append_bytes) {
      if (std::cmp_not_equal(pwrite(file.get_value(), buffer.get(), append_bytes, offset),
                             append_bytes)) {
        get_value_or_throw<void>(make_file_error("write", path));
      }
    }
    if (fdatasync(file.get_value()) != 0) {
      get_value_or_throw<void>(make_file_error("sync", path));
    }
  }
  return offset;
}

/// Returns the number of segment bytes written.
size_t append_to_log(const std::filesystem::path& directory, const SharedBytes& content) {
  std::counting_semaphore<> free_slots(concurrent_write_count);
  DamageReport damage_report;
  const auto log = open_segment_log(directory, {}, damage_report,
                                    [](const auto& completion) { completion({}); });
  log->scan_segments([](const SegmentRecord&, DiskLocation) {}, {});
  const StreamName name = get_value_or_throw(StreamName::parse("benchmark"));
  for (uint32_t index = 0; index < segment_count; ++index) {
    free_slots.acquire();
    log->write_segment(
        {name, {.index = index}, segment_bytes},
        content.get_slice(index % concurrent_write_count * segment_bytes, segment_bytes),
        [&](const Result<DiskLocation>& location, TimePoint) {
          get_value_or_throw(location);
          free_slots.release();
        });
  }
  // The log's destructor waits for the remaining writes.
  return total_bytes;
}

double measure_megabytes_per_second(const std::filesystem::path& directory,
                                    const std::function<size_t()>& write_bytes) {
  create_private_directory(directory);
  const auto start_time = std::chrono::steady_clock::now();
  const size_t byte_count = write_bytes();
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  std::filesystem::remove_all(directory);
  return static_cast<double>(byte_count) / 1e6 / elapsed.count();
}

void run_benchmark(const std::filesystem::path& parent) {
  const auto directory = parent / fmt::format("recording-benchmark-{:x}", generate_random_uint64());
  const SharedBytes content(generate_random_bytes(segment_bytes * concurrent_write_count));
  for (int repeat = 0; repeat < repeat_count; ++repeat) {
    const double direct_rate = measure_megabytes_per_second(
        directory, [&] { return append_directly(directory, content.get_span()); });
    const double log_rate =
        measure_megabytes_per_second(directory, [&] { return append_to_log(directory, content); });
    fmt::print("O_DIRECT {:.0f} MB/s, segment log {:.0f} MB/s, ratio {:.2f}\n", direct_rate,
               log_rate, log_rate / direct_rate);
  }
}

}  // namespace
}  // namespace zephyr

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fmt::print(stderr, "usage: recording_benchmark DIRECTORY (needs 4 GB of free space)\n");
    return 2;
  }
  zephyr::run_benchmark(arguments[1]);
}
