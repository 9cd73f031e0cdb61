#include "media/metadata_reader.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "media/metadata_writer.h"

namespace zephyr {
namespace {

/// Bound the cost of a frame that a `MetadataWriter` has not produced.
constexpr size_t max_metadata_line_bytes = 2 * MetadataItem::max_data_bytes;
constexpr size_t max_metadata_line_count = 4096;

std::optional<MetadataRecord> parse_metadata_line(std::string_view line) {
  if (line.size() > max_metadata_line_bytes) {
    return std::nullopt;
  }
  const std::vector<std::string> fields = absl::StrSplit(std::string(line), ' ');
  MetadataRecord record;
  if (fields.size() < 2 || !absl::SimpleAtoi(fields[0], &record.source) ||
      !absl::SimpleAtoi(fields[1], &record.number)) {
    return std::nullopt;
  }
  if (fields.size() == 2) {
    return record;
  }
  uint32_t delay_ms = 0;
  if (fields.size() < 5 || !absl::SimpleAtoi(fields[2], &delay_ms) ||
      !absl::Base64Unescape(fields[4], &record.data) ||
      !check_metadata_item({fields[3], record.data, ""})) {
    return std::nullopt;
  }
  record.delay = 1ms * delay_ms;
  record.name = fields[3];
  return record;
}

}  // namespace

std::vector<MetadataRecord> parse_metadata_records(VideoUnitFormat format, ByteSpan payload) {
  std::vector<std::string_view> lines = find_metadata_lines(format, payload);
  lines.resize(std::min(lines.size(), max_metadata_line_count));
  std::vector<MetadataRecord> records;
  for (const std::string_view line : lines) {
    if (std::optional<MetadataRecord> record = parse_metadata_line(line)) {
      records.push_back(std::move(*record));
    }
  }
  return records;
}

void MetadataSelector::start_frame(bool is_keyframe) {
  ++frame_count_;
  follows_keyframe_ |= is_keyframe_;
  is_keyframe_ = is_keyframe;
}

bool MetadataSelector::select_record(const MetadataRecord& record) {
  const auto position =
      std::ranges::find(positions_, record.source, &std::pair<uint64_t, uint64_t>::first);
  const uint64_t last_number = position == positions_.end() ? 0 : position->second;
  // After a gap, the next keyframe repeats the missed items and this one.
  if (record.number <= last_number || (record.number != last_number + 1 && !is_keyframe_)) {
    return false;
  }
  const bool is_item = !record.name.empty();
  // An earlier keyframe without a record of this source has preceded the source's first item.
  if (position != positions_.end() || follows_keyframe_) {
    lost_count_ += record.number - last_number - (is_item ? 1 : 0);
  }
  if (position != positions_.end()) {
    position->second = record.number;
  } else {
    positions_.erase(positions_.begin(),
                     positions_.begin() + (positions_.size() == max_source_count ? 1 : 0));
    positions_.emplace_back(record.source, record.number);
  }
  const bool precedes_first_frame = frame_count_ == 1 && record.delay > Duration::zero();
  return is_item && !precedes_first_frame;
}

std::vector<MetadataRecord> MetadataReader::read_frame(const MediaFrame& frame) {
  if (frame.configuration) {
    format_ = VideoUnitFormat::from_configuration(*frame.configuration);
  }
  std::vector<MetadataRecord> items;
  if (frame.track == Track::video) {
    selector_.start_frame(frame.is_keyframe);
    for (MetadataRecord& record : parse_metadata_records(format_, frame.payload.get_span())) {
      if (selector_.select_record(record)) {
        items.push_back(std::move(record));
      }
    }
  }
  return items;
}

}  // namespace zephyr
