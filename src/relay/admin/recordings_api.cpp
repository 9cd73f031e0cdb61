#include "relay/admin/recordings_api.h"

#include <spdlog/spdlog.h>

#include <map>

namespace zephyr {
namespace {

using nlohmann::json;

struct BroadcastTotals {
  Duration duration{};
  uint64_t size_bytes = 0;
  size_t segment_count = 0;
  size_t lost_segment_count = 0;
};

json describe_wall_time(Duration time) {
  return time == 0s ? json() : json(time / 1s);
}

AdminResponse describe_deletion(const DeleteRecordings& request,
                                const Result<RecordingsDeleted>& result) {
  const std::string& name = request.name.get_text();
  if (!result) {
    return make_error_response(
        503, result.error().message + "; the request may take effect, so repeat it");
  }
  if (request.first_generation != 0 && result->last_generation == 0) {
    return make_error_response(404, fmt::format("stream {} has no recording of generation {}", name,
                                                request.first_generation));
  }
  const json reply{{"stream", name},
                   {"last_generation", result->last_generation},
                   {"is_erased", result->pending_nodes.empty()},
                   {"pending_nodes", result->pending_nodes}};
  spdlog::info("deleted {}: {}", request.first_generation == 0 ? "all recordings" : "a recording",
               reply.dump());
  return make_json_response(reply, result->pending_nodes.empty() ? 200 : 202);
}

}  // namespace

AdminResponse describe_broadcasts(const SegmentsListed& listing, bool is_partial) {
  std::map<uint64_t, BroadcastTotals> totals;
  for (const SegmentInfo& segment : *listing.segments) {
    BroadcastTotals& total = totals[segment.id.generation];
    total.duration += segment.duration;
    total.size_bytes += segment.size_bytes;
    ++total.segment_count;
  }
  for (const SegmentId& id : listing.missing_segments) {
    ++totals[id.generation].lost_segment_count;
  }
  json broadcasts = json::array();
  for (const BroadcastInfo& broadcast : listing.broadcasts) {
    if (broadcast.is_finished && !totals.contains(broadcast.generation)) {
      continue;
    }
    const BroadcastTotals& total = totals[broadcast.generation];
    // A broadcast whose edge has failed gets its seal without a time.
    const Duration end_time = broadcast.end_time == 0s && broadcast.start_time != 0s
                                  ? broadcast.start_time + total.duration
                                  : broadcast.end_time;
    broadcasts.push_back({{"generation", broadcast.generation},
                          {"started_at", describe_wall_time(broadcast.start_time)},
                          {"ended_at", describe_wall_time(broadcast.is_finished ? end_time : 0s)},
                          {"is_finished", broadcast.is_finished},
                          {"duration_ms", total.duration / 1ms},
                          {"size_bytes", total.size_bytes},
                          {"segment_count", total.segment_count},
                          {"lost_segment_count", total.lost_segment_count}});
  }
  return make_json_response({{"broadcasts", std::move(broadcasts)}, {"is_partial", is_partial}});
}

void request_deletion(NodeCore& core, const AdminRequest& request, const AdminResponder& respond,
                      TimePoint /*now*/) {
  const auto generation = request.find_field<uint64_t>("generation");
  const auto last_generation = request.find_field<uint64_t>("last_generation");
  if (generation && last_generation) {
    respond(make_field_error("last_generation", "is valid only without generation"));
    return;
  }
  DeleteRecordings deletion{request.get_stream_name(), generation.value_or(0),
                            generation.value_or(last_generation.value_or(UINT64_MAX))};
  deletion.callback = [deletion, respond](const Result<RecordingsDeleted>& result) {
    respond(describe_deletion(deletion, result));
  };
  core.delete_recordings(std::move(deletion));
}

}  // namespace zephyr
