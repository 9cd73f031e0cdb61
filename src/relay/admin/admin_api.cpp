#include "relay/admin/admin_api.h"

#include "protocols/http/url_query.h"
#include "relay/admin/admin_json.h"
#include "relay/admin/prometheus_sink.h"
#include "relay/admin/topology_api.h"

namespace zephyr {

using nlohmann::json;

void AdminApi::handle_request(const AdminRequest& request, const AdminResponder& respond,
                              TimePoint now) {
  const std::string_view path = request.path;
  constexpr std::string_view streams_prefix = "/v1/streams/";
  if (path == "/healthz") {
    respond(make_json_response({{"healthy", core_.is_healthy()}}, core_.is_healthy() ? 200 : 503));
  } else if (path == "/metrics") {
    PrometheusSink sink;
    collect_metrics_(sink);
    respond({200, sink.format_text(), "text/plain; version=0.0.4; charset=utf-8"});
  } else if (path == "/v1/network") {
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
    respond(make_json_response(network));
  } else if (path == "/v1/stream-statistics") {
    respond(make_json_response(describe_stream_statistics(core_, now)));
  } else if (path.starts_with(streams_prefix)) {
    handle_stream_request(path.substr(streams_prefix.size()), request.target, respond, now);
  } else {
    respond(make_error_response(404, "unknown path"));
  }
}

void AdminApi::handle_stream_request(std::string_view path, std::string_view target,
                                     const AdminResponder& respond, TimePoint now) {
  const std::string_view name_text = path.substr(0, path.find('/'));
  const std::string_view resource = path.substr(name_text.size());
  const Result<StreamName> name = StreamName::parse(name_text);
  if (!name) {
    respond(make_error_response(400, name.error().message));
  } else if (resource == "/trace") {
    tracer_.trace_stream(
        *name,
        [respond](const Result<json>& trace) {
          respond(trace ? make_json_response(*trace)
                        : make_error_response(503, trace.error().message));
        },
        now);
  } else if (resource == "/segments") {
    segment_lists_.handle_request(*name, respond, now,
                                  find_query_parameter(target, "partial") == "1");
  } else if (!resource.empty()) {
    respond(make_error_response(404, "unknown path"));
  } else if (const json stream = describe_stream(core_, *name); !stream.empty()) {
    respond(make_json_response(stream));
  } else {
    respond(make_error_response(404, "this node holds nothing about " + name->get_text()));
  }
}

}  // namespace zephyr
