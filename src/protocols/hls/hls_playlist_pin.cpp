#include "protocols/hls/hls_playlist_pin.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "wire/segment_format.h"

namespace zephyr {
namespace {

constexpr size_t field_count = 8;
/// Keeps sums from overflowing.
constexpr int64_t max_number = int64_t{1} << 50;

bool parse_number(const std::string& text, int64_t& number) {
  return absl::SimpleAtoi(text, &number) && number >= 0 && number <= max_number;
}

}  // namespace

std::string format_playlist_pin(const HlsPlaylistPin& pin) {
  return fmt::format("{},{},{},{},{},{:d},{:d},{:d}", format_segment_id(pin.first_id),
                     format_segment_id(pin.anchor_id), pin.anchor_time.count(), pin.media_sequence,
                     pin.discontinuity_sequence, pin.is_transport_stream, pin.has_track.video,
                     pin.has_track.audio);
}

std::optional<HlsPlaylistPin> parse_playlist_pin(StreamId stream, std::string_view text) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), ',');
  if (fields.size() != field_count) {
    return std::nullopt;
  }
  const auto first_id = parse_segment_id(stream, fields[0]);
  const auto anchor_id = parse_segment_id(stream, fields[1]);
  HlsPlaylistPin pin;
  int64_t time_us = 0;
  if (!first_id || !anchor_id || !parse_number(fields[2], time_us) ||
      !parse_number(fields[3], pin.media_sequence) ||
      !parse_number(fields[4], pin.discontinuity_sequence) ||
      !absl::SimpleAtob(fields[5], &pin.is_transport_stream) ||
      !absl::SimpleAtob(fields[6], &pin.has_track.video) ||
      !absl::SimpleAtob(fields[7], &pin.has_track.audio)) {
    return std::nullopt;
  }
  pin.first_id = *first_id;
  pin.anchor_id = *anchor_id;
  pin.anchor_time = Duration(time_us);
  return pin;
}

}  // namespace zephyr
