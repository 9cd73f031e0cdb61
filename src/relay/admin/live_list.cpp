#include "relay/admin/live_list.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <numeric>
#include <ranges>

namespace zephyr {
namespace {

/// A cursor is `NAME` or `VIEWER_COUNT~NAME`, of the last stream of a page.
struct LivePosition {
  /// Negative, so that positions ascend; 0 in the order of names.
  int64_t rank = INT64_MIN;
  std::string name;

  auto operator<=>(const LivePosition&) const = default;
};

bool is_ranking_request(const AdminRequest& request) {
  return request.fields.at("sort") == "viewer_count";
}

std::optional<LivePosition> parse_live_cursor(const AdminRequest& request) {
  const std::string cursor = request.find_field<std::string>("cursor").value_or("");
  if (cursor.empty()) {
    return LivePosition{};
  }
  const size_t name_start = is_ranking_request(request) ? cursor.find('~') + 1 : 0;
  uint32_t viewer_count = 0;
  if (!StreamName::parse(cursor.substr(name_start)) ||
      (is_ranking_request(request) &&
       (name_start == 0 || !absl::SimpleAtoi(cursor.substr(0, name_start - 1), &viewer_count)))) {
    return std::nullopt;
  }
  return LivePosition{-int64_t{viewer_count}, cursor.substr(name_start)};
}

std::string_view format_codec_json(Codec codec) {
  constexpr std::array names{"null",     R"("opaque")", R"("h264")", R"("hevc")",
                             R"("av1")", R"("aac")",    R"("opus")", R"("mp3")"};
  return std::to_underlying(codec) < names.size() ? names.at(std::to_underlying(codec)) : names[1];
}

}  // namespace

LiveList::LiveList(Coverage coverage, std::vector<LiveStreamSummary> streams)
    : coverage_(std::move(coverage)), streams_(std::move(streams)) {
  std::ranges::sort(streams_, [](const LiveStreamSummary& left, const LiveStreamSummary& right) {
    return std::tie(left.name, right.generation, right.attempt) <
           std::tie(right.name, left.generation, left.attempt);
  });
  streams_.erase(std::ranges::unique(streams_, {}, &LiveStreamSummary::name).begin(),
                 streams_.end());
  ranking_.resize(streams_.size());
  std::iota(ranking_.begin(), ranking_.end(), 0);
  std::ranges::stable_sort(ranking_, std::greater{},
                           [this](uint32_t index) { return streams_[index].viewer_count; });
}

std::optional<AdminResponse> LiveList::find_cursor_error(const AdminRequest& request) {
  return parse_live_cursor(request)
             ? std::nullopt
             : std::optional(make_field_error(
                   "cursor", "must be the next_cursor of a page with the same sort"));
}

// Writes the text directly, because a JSON tree takes ten times as long. No name needs escaping.
void LiveList::append_stream(const LiveStreamSummary& stream, std::string& text) const {
  const std::string_view node = coverage_.node_names[stream.node_index];
  fmt::format_to(std::back_inserter(text),
                 R"({}{{"name":"{}","generation":{},"started_at":{},"viewer_count":{},)"
                 R"("ingest_site":"{}","ingest_node":"{}","video_codec":{},"audio_codec":{},)"
                 R"("bitrate_bps":{}}})",
                 text.empty() ? "" : ",", stream.name, stream.generation, stream.start_time_s,
                 stream.viewer_count, node.substr(0, node.rfind('/')), node,
                 format_codec_json(stream.video_codec), format_codec_json(stream.audio_codec),
                 stream.bitrate_bps);
}

AdminResponse LiveList::create_page(const AdminRequest& request, TimePoint now) const {
  const bool is_ranking = is_ranking_request(request);
  const auto get_stream = [&](size_t index) -> const LiveStreamSummary& {
    return streams_[is_ranking ? ranking_[index] : index];
  };
  const LivePosition cursor = parse_live_cursor(request).value();
  const auto indexes = std::views::iota(size_t{0}, streams_.size());
  const size_t first = std::ranges::partition_point(
                           indexes,
                           [&](size_t index) {
                             const LiveStreamSummary& stream = get_stream(index);
                             return LivePosition{is_ranking ? -int64_t{stream.viewer_count} : 0,
                                                 stream.name} <= cursor;
                           }) -
                       indexes.begin();
  const size_t end = std::min(streams_.size(), first + request.get_field<size_t>("limit"));
  std::string streams;
  for (size_t index = first; index < end; ++index) {
    append_stream(get_stream(index), streams);
  }
  nlohmann::json summary{{"stream_count", streams_.size()},
                         {"next_cursor", nullptr},
                         {"age_ms", (now - coverage_.start_time) / 1ms},
                         {"is_complete", coverage_.is_complete},
                         {"unreachable_cells", coverage_.unreachable_cells},
                         {"unreachable_nodes", coverage_.unreachable_nodes}};
  if (end < streams_.size()) {
    const LiveStreamSummary& last = get_stream(end - 1);
    summary["next_cursor"] =
        is_ranking ? fmt::format("{}~{}", last.viewer_count, last.name) : last.name;
  }
  return {.body = fmt::format("{{\"streams\":[{}],{}\n", streams, summary.dump().substr(1))};
}

}  // namespace zephyr
