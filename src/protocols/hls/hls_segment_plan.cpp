#include "protocols/hls/hls_segment_plan.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "protocols/http/url_query.h"
#include "wire/segment_format.h"

namespace zephyr {
namespace {

/// 35 years; keeps conversions to a 90 kHz clock from overflowing.
constexpr int64_t max_time_us = int64_t{1} << 50;

std::vector<std::string> split_parameter(std::string_view target, std::string_view name) {
  return absl::StrSplit(find_query_parameter(target, name).value_or(""), ',', absl::SkipEmpty());
}

std::optional<Duration> parse_time(const std::string& text) {
  int64_t time_us = 0;
  if (!absl::SimpleAtoi(text, &time_us) || time_us < 0 || time_us > max_time_us) {
    return std::nullopt;
  }
  return Duration(time_us);
}

std::optional<TrackPlan> parse_track_plan(const SegmentId& first_id,
                                          const std::vector<std::string>& fields) {
  if (fields.size() != 2 && fields.size() != 3) {
    return std::nullopt;
  }
  const auto start_time = parse_time(fields[0]);
  const auto end_time = parse_time(fields[1]);
  const auto source = fields.size() == 3 ? parse_segment_id(first_id.stream, fields[2]) : first_id;
  if (!start_time || !end_time || *end_time < *start_time || !source) {
    return std::nullopt;
  }
  return TrackPlan{*start_time, *end_time, *source};
}

std::optional<HlsSlice> parse_slice(const std::vector<std::string>& fields) {
  const auto start_offset = parse_time(fields.front());
  const auto end_offset = fields.size() == 2 ? parse_time(fields.back()) : std::nullopt;
  if (!start_offset || (fields.size() > 1 && end_offset <= start_offset)) {
    return std::nullopt;
  }
  return HlsSlice{*start_offset, end_offset};
}

void append_text(std::string& output, std::string_view prefix, int64_t number) {
  const fmt::format_int digits(number);
  output.append(prefix).append(digits.data(), digits.size());
}

std::unexpected<Error> make_parameter_error(std::string_view name) {
  return make_error("the query parameter \"{}\" is invalid; use the URL from the playlist", name);
}

}  // namespace

bool HlsSegmentPlan::is_joined_segment(const SegmentId& id) const {
  return !is_filler && id.generation == first_id.generation &&
         id.start_nonce == first_id.start_nonce &&
         id.index - first_id.index < std::max<size_t>(start_times.size(), 1);
}

std::vector<SegmentId> HlsSegmentPlan::list_segment_ids() const {
  std::vector<SegmentId> ids(is_filler ? 0 : 1, first_id);
  while (ids.size() < start_times.size()) {
    ++ids.emplace_back(ids.back()).index;
  }
  for (const ReferenceSegment& reference : references) {
    ids.push_back(reference.id);
  }
  for (const Track track : all_tracks) {
    if (const auto& plan = tracks[track]) {
      ids.push_back(plan->source);
    }
  }
  return ids;
}

void append_plan_query(const HlsSegmentPlan& plan, std::string& url) {
  const size_t query_offset = url.size();
  if (plan.is_gap) {
    url += "?gap=1";
  }
  if (plan.is_filler) {
    url += "?filler=1";
  }
  std::string_view separator = "?start=";
  for (const Duration time : plan.start_times) {
    append_text(url, std::exchange(separator, ","), time.count());
  }
  if (plan.is_final) {
    url += "&final=1";
  }
  for (const Track track : all_tracks) {
    if (const auto& window = plan.tracks[track]) {
      append_text(url, track == Track::video ? "&video=" : "&audio=", window->start_time.count());
      append_text(url, ",", window->end_time.count());
      if (window->source != plan.first_id) {
        url += "," + format_segment_id(window->source);
      }
    }
  }
  if (plan.continues_video) {
    url += "&continues=1";
  }
  if (plan.has_late_references) {
    url += "&late=1";
  }
  if (plan.has_aligned_start) {
    url += "&first=1";
  }
  if (plan.has_aligned_end) {
    url += "&last=1";
  }
  separator = "&references=";
  for (const ReferenceSegment& reference : plan.references) {
    append_text(url, std::exchange(separator, ","), reference.id.index);
    append_text(url, ",", reference.start_time.count());
  }
  if (plan.slice) {
    append_text(
        url, url.size() > query_offset ? "&slice=" : "?slice=", plan.slice->start_offset.count());
    if (plan.slice->end_offset) {
      append_text(url, ",", plan.slice->end_offset->count());
    }
  }
  separator = url.size() > query_offset ? "&incomplete=" : "?incomplete=";
  for (const SegmentId& id : plan.incomplete_ids) {
    url.append(std::exchange(separator, ",")).append(format_segment_id(id));
  }
}

Result<HlsSegmentPlan> parse_segment_plan(const SegmentId& first_id, std::string_view target) {
  HlsSegmentPlan plan{.first_id = first_id,
                      .continues_video = find_query_parameter(target, "continues") == "1",
                      .has_late_references = find_query_parameter(target, "late") == "1",
                      .has_aligned_start = find_query_parameter(target, "first") == "1",
                      .has_aligned_end = find_query_parameter(target, "last") == "1",
                      .is_final = find_query_parameter(target, "final") == "1",
                      .is_gap = find_query_parameter(target, "gap") == "1",
                      .is_filler = find_query_parameter(target, "filler") == "1"};
  for (const std::string& text : split_parameter(target, "start")) {
    const auto time = parse_time(text);
    if (!time || plan.is_filler || plan.start_times.size() == max_joined_segment_count) {
      return make_parameter_error("start");
    }
    plan.start_times.push_back(*time);
  }
  for (const Track track : all_tracks) {
    if (const auto fields = split_parameter(target, get_track_name(track)); !fields.empty()) {
      plan.tracks[track] = parse_track_plan(first_id, fields);
      if (!plan.tracks[track] || (plan.start_times.empty() && !plan.is_filler)) {
        return make_parameter_error(get_track_name(track));
      }
    }
  }
  if (plan.is_filler && !plan.tracks.video && !plan.tracks.audio) {
    return make_parameter_error("filler");
  }
  const std::vector<std::string> fields = split_parameter(target, "references");
  for (size_t index = 0; index < fields.size(); index += 2) {
    SegmentId id = first_id;
    const auto time = index + 1 < fields.size() ? parse_time(fields[index + 1]) : std::nullopt;
    if (!time || !absl::SimpleAtoi(fields[index], &id.index) || id.index >= first_id.index ||
        (index > 0 && id.index <= plan.references.back().id.index) ||
        plan.references.size() == max_joined_segment_count) {
      return make_parameter_error("references");
    }
    plan.references.push_back({id, *time});
  }
  if (const auto offsets = split_parameter(target, "slice"); !offsets.empty()) {
    plan.slice = parse_slice(offsets);
    if (!plan.slice) {
      return make_parameter_error("slice");
    }
  }
  for (const std::string& text : split_parameter(target, "incomplete")) {
    const Result<SegmentId> id = parse_segment_id(first_id.stream, text);
    if (!id) {
      return make_parameter_error("incomplete");
    }
    plan.incomplete_ids.push_back(*id);
  }
  return plan;
}

}  // namespace zephyr
