// Writes a segment log of many small segments, in files with as many records as real ones have.

#include <absl/strings/numbers.h>

#include <semaphore>

#include "storage/log_record.h"
#include "storage/segment_log.h"
#include "wire/segment_format.h"
#include "wire/segment_timeline.h"

namespace zephyr {
namespace {

/// 256 MiB hold this many segments of 2 s at 3 Mbit/s.
constexpr size_t records_per_file = 350;
constexpr uint32_t concurrent_stream_count = 200;

void fill_log(const std::filesystem::path& directory, uint32_t segment_count,
              uint32_t segments_per_stream) {
  std::counting_semaphore<> free_slots(records_per_file / 4);
  DamageReport damage_report;
  const auto log =
      open_segment_log(directory, {.max_file_bytes = records_per_file * storage::log_block_bytes},
                       damage_report, [](const auto& completion) { completion({}); });
  log->scan_segments([](const SegmentRecord&, DiskLocation) {});
  for (uint32_t count = 0; count < segment_count; ++count) {
    const uint32_t round = count / concurrent_stream_count;
    const StreamName name = get_value_or_throw(StreamName::parse(
        fmt::format("show-{}-{}", round / segments_per_stream, count % concurrent_stream_count)));
    const SegmentId id{
        .stream = name.get_id(), .generation = 1, .index = round % segments_per_stream};
    SegmentBuilder builder;
    std::ignore = builder.try_add_frame(
        {.is_keyframe = true,
         .decode_time = 2s * id.index,
         .configuration = std::make_shared<const CodecConfiguration>(Codec::opaque),
         .payload = SharedBytes(Bytes(1000))});
    const SharedBytes bytes = builder.encode_segment(id);
    free_slots.acquire();
    log->write_segment(
        {name, id, static_cast<uint32_t>(bytes.size()), read_segment_checksum(bytes.get_span()), 2s,
         2s * round, compute_media_info(builder.get_frames())},
        bytes, [&](const Result<DiskLocation>& location, TimePoint) {
          get_value_or_throw(location);
          free_slots.release();
        });
  }
}

}  // namespace
}  // namespace zephyr

int main(int argument_count, char** arguments) {
  uint32_t segment_count = 0;
  uint32_t segments_per_stream = 0;
  if (argument_count != 4 || !absl::SimpleAtoi(arguments[2], &segment_count) ||
      !absl::SimpleAtoi(arguments[3], &segments_per_stream) || segments_per_stream == 0) {
    fmt::print(stderr, "usage: fill_segment_log DIRECTORY SEGMENT_COUNT SEGMENTS_PER_STREAM\n");
    return 2;
  }
  zephyr::fill_log(arguments[1], segment_count, segments_per_stream);
}
