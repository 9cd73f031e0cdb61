#include "relay/admin/admin_api.h"

#include "edge/exception_guard.h"
#include "relay/admin/admin_json.h"
#include "relay/admin/metadata_api.h"
#include "relay/admin/recordings_api.h"
#include "relay/admin/topology_api.h"

namespace zephyr {

using nlohmann::json;

AdminHandler AdminApi::create_core_handler(CoreHandler handler) const {
  return [this, handler = std::move(handler)](const AdminRequest& request,
                                              const AdminResponder& respond) {
    tasks_.post_task([handler, request, respond](TimePoint now) {
      if (const std::optional<AdminResponse> error = find_stale_request_error(request)) {
        respond(*error);
      } else if (const Result<void> result =
                     run_client_task([&] { handler(request, respond, now); });
                 !result) {
        respond(make_error_response(500, result.error().message));
      }
    });
  };
}

void AdminApi::set_handlers(AdminRouter& router) {
  const auto set_handler = [&](std::string_view operation_id, CoreHandler handler) {
    router.set_handler(operation_id, create_core_handler(std::move(handler)));
  };
  set_handler("getHealth", [this](const auto&, const auto& respond, TimePoint) {
    const bool is_healthy = core_.is_healthy();
    respond(make_json_response(
        {{"healthy", is_healthy}, {"has_every_quorum", core_.has_every_quorum()}},
        is_healthy ? 200 : 503));
  });
  set_handler("getNetwork", [this](const auto&, const auto& respond, TimePoint) {
    respond(make_json_response(describe_node()));
  });
  set_handler("getStreamStatistics", [this](const auto&, const auto& respond, TimePoint now) {
    respond(make_json_response(describe_stream_statistics(core_, now)));
  });
  set_handler("getStream", [this](const AdminRequest& request, const auto& respond, TimePoint) {
    const StreamName name = request.get_stream_name();
    const json stream = describe_stream(core_, name);
    respond(stream.empty()
                ? make_error_response(404, "this node holds nothing about " + name.get_text())
                : make_json_response(stream));
  });
  set_handler("traceStream", [this](const auto& request, const auto& respond, TimePoint now) {
    const auto send_trace = [respond](const Result<json>& trace) {
      respond(trace ? make_json_response(*trace) : make_error_response(503, trace.error().message));
    };
    tracer_.trace_stream(request.get_stream_name(), send_trace, now);
  });
  set_handler("postMetadata", std::bind_front(post_metadata, std::ref(tracer_)));
  set_handler("listSegments", [this](const auto& request, const auto& respond, TimePoint now) {
    segment_lists_.handle_request(request.get_stream_name(), respond, now,
                                  request.fields.at("partial") == 1);
  });
  set_handler("listBroadcasts", [this](const auto& request, const auto& respond, TimePoint now) {
    segment_lists_.handle_request(request.get_stream_name(), respond, now,
                                  request.fields.at("partial") == 1, describe_broadcasts);
  });
  set_handler("deleteRecordings",
              std::bind_front(request_deletion, std::ref(core_), std::ref(tasks_)));
}

json AdminApi::describe_node() const {
  const Topology& topology = core_.get_backbone().get_network_view().get_topology();
  json network = describe_network(core_);
  network["configuration"] = describe_configuration(core_);
  json& errors = network["address_errors"] = json::object();
  for (const auto& [node, error] : peer_resolver_.list_errors()) {
    errors[topology.format_node(node)] = error;
  }
  network["storage"]["recovered_recordings"] = spool_.get_recovered_status().recording_count;
  json& files = network["damaged_files"] = json::array();
  for (const auto& [file, description] : damage_report_.get_descriptions()) {
    files.push_back({{"path", file.string()}, {"description", description}});
  }
  return network;
}

}  // namespace zephyr
