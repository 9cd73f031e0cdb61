#include "storage/log_index.h"

#include <unistd.h>

#include "storage/file_system.h"
#include "storage/log_record.h"
#include "storage/log_summary.h"
#include "wire/segment_format.h"

// An index is the CRC32C of its other bytes, a version, the files and the runs.
namespace zephyr::storage {
namespace {

constexpr uint64_t log_index_version = 1;
constexpr size_t log_index_crc_bytes = 4;

Bytes encode_log_index(const std::vector<LogIndex::File>& files,
                       const std::vector<SegmentRun>& runs) {
  Bytes body;
  ByteWriter writer(body);
  writer.write_uint<1>(log_index_version);
  writer.write_varint(files.size());
  for (const LogIndex::File& file : files) {
    writer.write_varint(file.number);
    writer.write_uint<8>(file.salt);
    writer.write_varint(file.end_offset);
  }
  for (const SegmentRun& run : runs) {
    writer.write_length_prefixed(to_byte_span(run.record.name.get_text()));
    write_segment_id(writer, get_extent_id(run.record.id).first_segment);
    // As in a record header, 0 stands for none.
    writer.write_signed_varint(run.record.recording_time.value_or(0s).count());
    run.segments.write_table(writer);
  }
  Bytes bytes;
  ByteWriter(bytes).write_uint<log_index_crc_bytes>(compute_crc32c(body));
  ByteWriter(bytes).write_bytes(body);
  return bytes;
}

}  // namespace

std::optional<LogIndex> LogIndex::read_index(const std::filesystem::path& path) {
  const SharedBytes bytes = read_available_bytes(path);
  ByteReader reader(bytes.get_span());
  const uint64_t crc = reader.read_uint<log_index_crc_bytes>();
  if (crc != compute_crc32c(reader.get_remaining()) || reader.read_uint<1>() != log_index_version) {
    return std::nullopt;
  }
  LogIndex index;
  for (uint64_t count = reader.read_varint(); count > 0 && reader.is_valid(); --count) {
    index.files_.push_back({reader.read_varint(), reader.read_uint<8>(), reader.read_varint()});
  }
  index.runs_ = bytes.get_slice(bytes.size() - reader.get_remaining().size());
  return reader.is_valid() ? std::optional(std::move(index)) : std::nullopt;
}

std::vector<SegmentRun> LogIndex::read_runs(
    absl::FunctionRef<bool(const DiskRange&)> is_present) const {
  std::vector<SegmentRun> runs;
  for (ByteReader reader(runs_.get_span()); !reader.get_remaining().empty();) {
    SegmentRun run;
    run.record.name =
        StreamName::parse(to_string_view(reader.read_length_prefixed())).value_or(StreamName());
    run.record.id = get_extent_id(read_segment_id(reader)).first_segment;
    if (const Duration time(reader.read_signed_varint()); time != 0s) {
      run.record.recording_time = time;
    }
    SegmentSet erased_segments;
    run.segments = PackedSegments::read_table(reader, run.record.id.index,
                                              [&](uint32_t index, const StoredSegment& segment) {
                                                if (is_present(segment.range)) {
                                                  run.count_segment(index, segment);
                                                } else {
                                                  erased_segments.set(get_segment_offset(index));
                                                }
                                              });
    if (erased_segments.any()) {
      run.segments.erase_segments(erased_segments);
    }
    if (!run.segments.empty()) {
      runs.push_back(std::move(run));
    }
  }
  return runs;
}

void update_log_index(const std::filesystem::path& path,
                      const std::vector<std::pair<uint64_t, std::filesystem::path>>& log_paths) {
  std::vector<LogIndex::File> files;
  std::vector<std::pair<SegmentRecord, DiskLocation>> records;
  for (const auto& [number, log_path] : log_paths) {
    const std::optional<uint64_t> salt = read_summary_salt(log_path);
    const std::optional<Bytes> entries =
        salt ? read_summary_entries(log_path, *salt) : std::nullopt;
    if (!entries) {
      continue;
    }
    LogIndex::File& file = files.emplace_back(number, *salt);
    for (auto& [record, offset] : parse_summary_entries(*entries)) {
      file.end_offset = std::max(file.end_offset, offset + get_log_record_size(record.size_bytes));
      records.emplace_back(std::move(record), pack_location(number, offset));
    }
  }
  if (files.empty()) {
    unlink(path.c_str());
    return;
  }
  std::ignore =
      replace_private_file(path, encode_log_index(files, group_records(std::move(records))));
}

}  // namespace zephyr::storage
