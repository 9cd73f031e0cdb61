#include "relay/admin/event_json.h"

#include "base/digest.h"
#include "base/view_record.h"
#include "relay/admin/admin_json.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

using nlohmann::json;

/// With a resolution of 1 ms.
double convert_to_seconds(int64_t time_us) {
  const int64_t time_ms = time_us / 1000;
  return static_cast<double>(time_ms) / 1000;
}

json describe_view(const event_pb::View& view, int64_t end_time_us) {
  json losses = json::object();
  for (int reason = 0; reason < view.losses_size(); ++reason) {
    if (const event_pb::View::Loss& loss = view.losses(reason); loss.ByteSizeLong() > 0) {
      losses[gap_reason_names.at(reason)] = {{"gap_count", loss.gap_count()},
                                             {"frame_count", loss.frame_count()},
                                             {"stall_count", loss.stall_count()},
                                             {"stall_ms", loss.stall_duration_us() / 1000}};
    }
  }
  const json longest_stall{{"time", convert_to_seconds(end_time_us - view.longest_stall_age_us())},
                           {"duration_ms", view.longest_stall_us() / 1000}};
  return {{"user_id", view.has_user_id() ? json(view.user_id()) : json()},
          {"transport", view.transport()},
          {"started_at", convert_to_seconds(end_time_us - view.duration_us())},
          {"join_ms", view.has_join_delay_us() ? json(view.join_delay_us() / 1000) : json()},
          {"frame_count", view.frame_count()},
          {"losses", std::move(losses)},
          {"longest_stall", view.longest_stall_us() > 0 ? longest_stall : json()}};
}

}  // namespace

json describe_event(const event_pb::Event& event) {
  constexpr std::array reason_names{"finished", "superseded", "stopped"};
  json document{{"id", format_hex_bytes(to_byte_span(event.id()))},
                {"type", event_type_names.at(event.type())},
                {"time", convert_to_seconds(event.time_us())},
                {"stream", event.stream()},
                {"epoch", describe_epoch(from_proto(event.epoch()))}};
  if (event.type() == event_pb::BROADCAST_ENDED ||
      event.type() == event_pb::BROADCAST_RESUMPTION_ENDED) {
    document["reason"] = reason_names.at(event.reason());
  } else if (event.type() == event_pb::RECORDING_COMPLETED) {
    document["segment_count"] = event.segment_count();
    document["duration_s"] = convert_to_seconds(event.duration_us());
  } else if (event.has_view()) {
    document["view"] = describe_view(event.view(), event.time_us());
  } else if (event.has_segment_index()) {
    document["segment_index"] = event.segment_index();
  }
  return document;
}

}  // namespace zephyr
