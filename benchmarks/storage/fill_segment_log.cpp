// Writes a segment log of many small segments, in files with as many records as real ones have.
//
// A record takes 4 KiB. To fit more than the disk holds, FILES_PER_COPY log files can be hard links
// to the first of them. Each still has its own summary, so the log serves only to time a start.

#include <absl/strings/numbers.h>

#include <random>

#include "storage/log_directory.h"
#include "storage/log_file.h"
#include "storage/log_manifest.h"
#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

/// 256 MiB hold this many segments of 2 s at 3 Mbit/s.
constexpr uint32_t records_per_file = 350;
/// They fill a store with 32 million segments in 72 h.
constexpr uint32_t concurrent_stream_count = 250;

/// Segments of 2 s with audio, whose times and sizes vary as those of an encoder do.
class SegmentSource {
 public:
  explicit SegmentSource(uint32_t segments_per_stream)
      : segments_per_stream_(segments_per_stream) {}

  std::pair<SegmentRecord, SharedBytes> create_segment() {
    const uint32_t round = count_ / concurrent_stream_count;
    const uint32_t slot = count_++ % concurrent_stream_count;
    // The broadcasts start at different times.
    const uint32_t position = round + slot * segments_per_stream_ / concurrent_stream_count;
    const StreamName name = get_value_or_throw(StreamName::parse(
        fmt::format("southeast-asia.show-{}-{}", position / segments_per_stream_, slot)));
    const SegmentId id{name.get_id(), 1, mix_bits(slot), position % segments_per_stream_};
    SegmentBuilder builder;
    std::ignore = builder.try_add_frame({.is_keyframe = true,
                                         .decode_time = 2s * id.index,
                                         .configuration = configuration_,
                                         .payload = payload_.get_slice(0, 200 + random_() % 800)});
    const SharedBytes bytes = builder.encode_segment(id);
    // 60 frames at 29.99 per second, and AAC frames of 21.3 ms, in the milliseconds of RTMP.
    const auto get_video_start = [](uint64_t index) { return 1ms * (index * 6'000'000 / 2999); };
    const auto get_audio_start = [&](uint64_t index) {
      return 1ms * (get_video_start(index) / 1ms * 3 / 64 * 64 / 3);
    };
    const auto create_track = [&](const auto& get_start, Codec codec) {
      const Duration start_time = get_start(id.index);
      const Duration duration = get_start(id.index + 1) - start_time + 1ms * (random_() % 2);
      return TrackInfo{start_time, static_cast<uint32_t>(duration / 1us), 1, codec};
    };
    const MediaInfo info{
        {create_track(get_video_start, Codec::h264), create_track(get_audio_start, Codec::aac)}};
    const Duration time = 2s * round + Duration(random_() % 50'000);
    return {{name, id, static_cast<uint32_t>(bytes.size()), read_segment_checksum(bytes.get_span()),
             Duration(info.video.duration_us), time, info, time + 1h},
            bytes};
  }

 private:
  const uint32_t segments_per_stream_;
  const std::shared_ptr<const CodecConfiguration> configuration_ =
      std::make_shared<const CodecConfiguration>(Codec::opaque);
  const SharedBytes payload_{Bytes(1000)};
  std::minstd_rand random_;
  uint32_t count_ = 0;
};

void fill_log(const std::filesystem::path& directory, uint32_t segment_count,
              uint32_t segments_per_stream, uint32_t files_per_copy) {
  create_private_directory(directory);
  SegmentSource source(segments_per_stream);
  const auto buffers = LogFile::allocate_buffers();
  Manifest salts;
  for (uint64_t number = 1; (number - 1) * records_per_file < segment_count; ++number) {
    const std::filesystem::path path = get_log_path(directory, number);
    if (const uint64_t original = number - (number - 1) % files_per_copy; original != number) {
      std::filesystem::create_hard_link(get_log_path(directory, original), path);
      const uint64_t salt = salts[number] = salts.at(original);
      LogSummaryWriter summary(path);
      for (uint64_t block = 1; block <= records_per_file; ++block) {
        const uint64_t offset = block * log_block_bytes;
        summary.add_entry(offset, encode_log_header(source.create_segment().first, salt + offset));
      }
      summary.finish_summary(salt);
      continue;
    }
    LogFile file = get_value_or_throw(LogFile::create_file(path, buffers));
    salts[number] = file.get_salt();
    for (uint32_t count = 0; count < records_per_file; ++count) {
      const auto [record, bytes] = source.create_segment();
      get_value_or_throw(file.append_record(record, bytes.get_span()));
    }
    get_value_or_throw(file.sync_records());
    file.finish_summary();
  }
  append_to_manifest(directory, salts);
}

/// Opens the log once, which writes its indexes as a running relay would have.
void wait_for_indexes(const std::filesystem::path& directory, uint32_t segment_count) {
  const SegmentLogConfig config;
  DamageReport damage_report;
  const auto log = open_segment_log(directory, config, damage_report, [](const auto&) {});
  log->scan_segments([](const SegmentRecord&, DiskLocation) {}, {});
  const uint64_t group_count =
      divide_rounding_up(segment_count, records_per_file) / config.files_per_index;
  while (group_count > 0 &&
         !exists(get_index_path(directory, (group_count - 1) * config.files_per_index))) {
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace
}  // namespace zephyr::storage

int main(int argument_count, char** arguments) {
  std::array<uint32_t, 3> counts{0, 0, 1};
  bool is_valid = argument_count == 4 || argument_count == 5;
  for (int index = 2; is_valid && index < argument_count; ++index) {
    is_valid =
        absl::SimpleAtoi(arguments[index], &counts.at(index - 2)) && counts.at(index - 2) > 0;
  }
  if (!is_valid) {
    fmt::print(
        stderr,
        "usage: fill_segment_log DIRECTORY SEGMENT_COUNT SEGMENTS_PER_STREAM [FILES_PER_COPY]\n");
    return 2;
  }
  zephyr::storage::fill_log(arguments[1], counts[0], counts[1], counts[2]);
  zephyr::storage::wait_for_indexes(arguments[1], counts[0]);
}
