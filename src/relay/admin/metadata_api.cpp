#include "relay/admin/metadata_api.h"

namespace zephyr {

using nlohmann::json;

void post_metadata(StreamTracer& tracer, const AdminRequest& request, const AdminResponder& respond,
                   TimePoint now) {
  const StreamName name = request.get_stream_name();
  const MetadataItem item{request.fields.at("name"), request.fields.at("data"),
                          request.find_field<std::string>("id").value_or("")};
  if (const Result<void> result = check_metadata_item(item); !result) {
    const std::string& message = result.error().message;
    const size_t field_length = message.find(' ');
    respond(make_field_error(message.substr(0, field_length), message.substr(field_length + 1)));
    return;
  }
  const auto send_outcome = [name, respond](const json& reply, TimePoint /*now*/) {
    if (reply.is_null()) {
      respond(make_error_response(
          503, "the ingest node did not answer; repeat the request with the same id"));
    } else if (const int status = reply.value("status", 409); status != 200) {
      respond(make_error_response(
          status, reply.value("error", "the ingest node is older than release 0.4")));
    } else {
      respond(make_json_response({{"stream", name.get_text()}}));
    }
  };
  const auto send_item = [=, &tracer](const Result<json>& record, TimePoint reply_time) {
    if (!record) {
      respond(make_error_response(503, record.error().message));
    } else if (const Result<NodeId> node = tracer.get_ingest_node(*record)) {
      tracer.query_node(*node, name, send_outcome, reply_time, &item);
    } else {
      respond(make_error_response(409, "the stream is not live"));
    }
  };
  tracer.find_record(name, send_item, now);
}

json apply_metadata(NodeCore& core, const StreamName& name, MetadataItem item, TimePoint now) {
  const auto result = core.submit_metadata(name, std::move(item), now);
  if (result) {
    return {{"status", 200}};
  }
  constexpr std::array statuses{503, 409, 429};
  return {{"status", statuses.at(std::to_underlying(result.error().cause))},
          {"error", result.error().message}};
}

}  // namespace zephyr
