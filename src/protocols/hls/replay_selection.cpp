#include "protocols/hls/replay_selection.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "protocols/http/url_query.h"

namespace zephyr {
namespace {

constexpr double max_clip_time_s = 100'000'000;

/// Leaves `time` unchanged without the parameter.
Result<void> read_clip_time(std::string_view target, std::string_view name, Duration& time) {
  const std::optional<std::string> text = find_query_parameter(target, name);
  double time_s = 0;
  if (text && !(absl::SimpleAtod(*text, &time_s) && time_s >= 0 && time_s <= max_clip_time_s)) {
    return make_error(
        "the query parameter \"{}\" must be a number of seconds since the start of the recording, "
        "from 0 to {:.0f}",
        name, max_clip_time_s);
  }
  time = text ? std::chrono::milliseconds(std::llround(time_s * 1000)) : time;
  return {};
}

}  // namespace

std::string ReplaySelection::format_query() const {
  std::string query = generation ? fmt::format("&generation={}", *generation) : "";
  query += clip.start != ClipRange().start ? fmt::format("&start={}", to_seconds(clip.start)) : "";
  query += clip.end != ClipRange().end ? fmt::format("&end={}", to_seconds(clip.end)) : "";
  return query;
}

Result<ReplaySelection> parse_replay_selection(std::string_view target,
                                               GenerationRange granted_generations) {
  ReplaySelection selection{.generations = granted_generations};
  if (const auto text = find_query_parameter(target, "generation")) {
    uint64_t generation = 0;
    if (!absl::SimpleAtoi(*text, &generation)) {
      return make_error("the query parameter \"generation\" must be an integer");
    }
    selection.generation = generation;
    selection.generations = {std::max(granted_generations.first, generation),
                             std::min(granted_generations.last, generation)};
  }
  Result<void> result = read_clip_time(target, "start", selection.clip.start);
  result = result ? read_clip_time(target, "end", selection.clip.end) : result;
  if (!result) {
    return std::unexpected(result.error());
  }
  if (selection.clip.end <= selection.clip.start) {
    return make_error(R"(the query parameter "end" must exceed "start", which is {} s)",
                      to_seconds(selection.clip.start));
  }
  return selection;
}

bool has_listed_broadcast(const SegmentsListed& listing, const TimelineEntry& entry) {
  return entry.state != SegmentState::deleted ||
         std::ranges::binary_search(listing.broadcasts, entry.info.id.generation, {},
                                    &BroadcastInfo::generation);
}

void remove_deleted_broadcasts(SegmentsListed& listing) {
  std::erase_if(listing.timeline,
                [&](const TimelineEntry& entry) { return !has_listed_broadcast(listing, entry); });
}

}  // namespace zephyr
