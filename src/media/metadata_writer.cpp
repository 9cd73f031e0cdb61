#include "media/metadata_writer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "base/digest.h"

namespace zephyr {
namespace {

constexpr int max_metadata_items_per_second = 20;
/// Exceeds the size of a unit's header and of a line's numbers.
constexpr size_t metadata_entry_overhead_bytes = 100;
/// Leaves room for all entries in every rendition.
constexpr size_t max_metadata_carrier_bytes = max_frame_payload_bytes - (size_t{1} << 20);

std::string format_item(const MetadataItem& item) {
  return item.name + ' ' + absl::Base64Escape(item.data);
}

}  // namespace

Result<void> check_metadata_item(const MetadataItem& item) {
  const auto is_name_character = [](unsigned char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '.' ||
           character == '-';
  };
  if (item.name.empty() || item.name.size() > MetadataItem::max_name_length ||
      !std::ranges::all_of(item.name, is_name_character)) {
    return make_error("name must have 1 to {} ASCII letters, digits or characters of '_.-'",
                      MetadataItem::max_name_length);
  }
  if (item.data.size() > MetadataItem::max_data_bytes) {
    return make_error("data has {} bytes; the limit is {}", item.data.size(),
                      MetadataItem::max_data_bytes);
  }
  return {};
}

Result<void> MetadataRateLimit::admit_item(TimePoint now) {
  constexpr Duration cost = Duration(1s) / max_metadata_items_per_second;
  if (bucket_.get_debt(now) + cost > 1s) {
    return make_error("the stream has exceeded {} metadata items per second",
                      max_metadata_items_per_second);
  }
  bucket_.consume_tokens(cost, now);
  return {};
}

size_t MetadataWriter::compute_item_bytes(const MetadataItem& item) {
  return metadata_entry_overhead_bytes + format_item(item).size();
}

Result<void> MetadataWriter::add_item(const MetadataItem& item, TimePoint now) {
  Result<void> result = check_metadata_item(item);
  result = result ? rate_limit_.admit_item(now) : result;
  return result ? add_admitted_item(item) : result;
}

Result<void> MetadataWriter::add_admitted_item(const MetadataItem& item) {
  if (Result<void> result = check_metadata_item(item);
      !result || std::ranges::count(ids_, item.id) > 0) {
    return result;
  }
  std::string text = format_item(item);
  if (pending_bytes_ + text.size() > max_pending_bytes) {
    return make_error("{} metadata items wait for a frame of H.264, HEVC or AV1 video",
                      entries_.size() - written_count_);
  }
  if (!item.id.empty()) {
    ids_.erase(ids_.begin(), ids_.begin() + (ids_.size() == max_id_count ? 1 : 0));
    ids_.push_back(item.id);
  }
  source_ = last_number_ == 0 ? generate_random_uint64() : source_;
  pending_bytes_ += metadata_entry_overhead_bytes + text.size();
  entries_.push_back({++last_number_, std::move(text), std::nullopt});
  return {};
}

size_t MetadataWriter::count_bytes(size_t first_index, size_t end_index) const {
  size_t byte_count = 0;
  for (size_t index = first_index; index < end_index; ++index) {
    byte_count += metadata_entry_overhead_bytes + entries_[index].text.size();
  }
  return byte_count;
}

bool MetadataWriter::is_writable(const MediaFrame& frame, size_t rendition) const {
  return formats_.at(rendition).carries_metadata() && !frame.payload.empty();
}

void MetadataWriter::write_items(MediaFrame& frame) {
  const size_t lower_count = frame.lower_renditions ? frame.lower_renditions->size() : 0;
  bool has_reference_picture = false;
  bool has_keyframe = false;
  for (size_t index = 0; index <= lower_count; ++index) {
    const MediaFrame& rendition = index == 0 ? frame : (*frame.lower_renditions)[index - 1];
    if (rendition.configuration) {
      formats_.at(index) = VideoUnitFormat::from_configuration(*rendition.configuration);
    }
    has_reference_picture |= is_writable(rendition, index) && !rendition.is_disposable;
    has_keyframe |= rendition.is_keyframe;
  }
  repetition_credit_bytes_ = std::min(
      repetition_credit_bytes_ + max_repetition_amplification * frame.count_payload_bytes(),
      max_repetition_credit_bytes);
  if (last_number_ == 0 || frame.track != Track::video) {
    return;
  }
  const Duration time = frame.decode_time;
  for (Entry& entry : std::span(entries_).subspan(written_count_)) {
    entry.time = entry.time.value_or(time);
  }
  // A slow viewer gets no disposable frames, and no keyframe follows their loss.
  if (!has_reference_picture || (!has_keyframe && written_count_ == entries_.size()) ||
      frame.count_payload_bytes() > max_metadata_carrier_bytes) {
    return;
  }
  write_rendition(frame, 0, time);
  if (frame.lower_renditions) {
    auto renditions = std::make_shared<std::vector<MediaFrame>>(*frame.lower_renditions);
    for (size_t index = 0; index < lower_count; ++index) {
      write_rendition((*renditions)[index], index + 1, time);
    }
    frame.lower_renditions = std::move(renditions);
  }
  size_t retained_bytes = count_bytes(0, entries_.size());
  auto first = entries_.begin();
  for (; first != entries_.end() &&
         (retained_bytes > max_repeated_bytes ||
          (has_keyframe && time - first->time.value_or(time) >= repetition_time));
       ++first) {
    retained_bytes -= metadata_entry_overhead_bytes + first->text.size();
  }
  entries_.erase(entries_.begin(), first);
  written_count_ = entries_.size();
  pending_bytes_ = 0;
}

void MetadataWriter::write_rendition(MediaFrame& frame, size_t rendition, Duration time) {
  if (!is_writable(frame, rendition)) {
    return;
  }
  const size_t repeated_bytes = frame.is_keyframe ? count_bytes(0, written_count_) : 0;
  const bool repeats_items = frame.is_keyframe && repeated_bytes <= repetition_credit_bytes_;
  repetition_credit_bytes_ -= repeats_items ? repeated_bytes : 0;
  std::vector<std::string> lines;
  for (const Entry& entry : std::span(entries_).subspan(repeats_items ? 0 : written_count_)) {
    const Duration delay = std::max(time - entry.time.value_or(time), Duration::zero());
    lines.push_back(fmt::format("{} {} {} {}", source_, entry.number, delay / 1ms, entry.text));
  }
  if (lines.empty() && frame.is_keyframe) {
    // Tells a viewer that starts here which number is next.
    lines.push_back(fmt::format("{} {}", source_, last_number_));
  }
  frame.payload =
      SharedBytes(insert_metadata_lines(formats_.at(rendition), frame.payload.get_span(), lines));
}

}  // namespace zephyr
