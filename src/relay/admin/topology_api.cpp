#include "relay/admin/topology_api.h"

#include "configuration/change_description.h"
#include "configuration/change_planner.h"
#include "relay/core/catalog_health.h"
#include "relay/relay.h"
#include "topology/cell_map.h"

namespace zephyr {
namespace {

using nlohmann::json;

AdminResponse make_file_response(const LocalConfiguration& local) {
  const Configuration* configuration = local.find_configuration();
  if (configuration == nullptr) {
    return make_error_response(503, "this node has not yet founded or joined a deployment");
  }
  const uint64_t id = configuration->deployment_id;
  return make_json_response(
      {{"version", configuration->topology.version},
       {"text",
        fmt::format("{}version = {}\n{}", id == 0 ? "" : format_deployment_key(id),
                    configuration->topology.version, format_topology(configuration->target))}});
}

}  // namespace

json describe_configuration(const NodeCore& core) {
  const NetworkView& view = core.get_backbone().get_network_view();
  const LocalConfiguration& local = core.get_configuration().get_local();
  const Configuration* configuration = local.find_configuration();
  if (configuration == nullptr) {
    return {{"version", 0}};
  }
  const Topology& topology = configuration->topology;
  json lagging_nodes = json::object();
  for (const NodeId node : topology.list_nodes()) {
    const std::optional<NodeStatus> status = view.find_node_status(node);
    if (status && status->configuration_version < topology.version) {
      lagging_nodes[topology.format_node(node)] = status->configuration_version;
    }
  }
  json voters = json::array();
  for (const Voter& voter : configuration->voters) {
    voters.push_back(topology.format_node(voter.node));
  }
  json small_cells = json::array();
  for (const CellSpec& cell : configuration->target.cells) {
    if (cell.members.size() < 3 && configuration->target.sites.size() >= 3) {
      small_cells.push_back(cell.region);
    }
  }
  json stopped_cells = json::array();
  const CellMap cells(view.get_topology());
  for (const CellSpec& cell : cells.get_cells()) {
    if (!cells.has_quorum(cell, view)) {
      stopped_cells.push_back(cell.region);
    }
  }
  return {{"version", topology.version},
          {"small_cells", small_cells},
          {"cells_without_quorum", stopped_cells},
          {"catalogs_without_quorum", assess_catalog_health(view).regions_without_quorum},
          {"deployment", fmt::format("{:016x}", configuration->deployment_id)},
          {"voters", voters},
          {"pending_steps", describe_pending_steps(*configuration, view)},
          {"lagging_nodes", lagging_nodes},
          {"file_outdated", local.has_outdated_file()},
          {"file_uncommitted", local.get_requested_target().has_value()}};
}

void TopologyApi::set_handlers(AdminRouter& router) const {
  router.set_handler("getTopology", [this](const AdminRequest&, const AdminResponder& respond) {
    respond(make_file_response(relay_.copy_configuration()));
  });
  router.set_handler("checkTopology",
                     std::bind_front(&TopologyApi::handle_file, this, /*is_applied=*/false));
  router.set_handler("applyTopology",
                     std::bind_front(&TopologyApi::handle_file, this, /*is_applied=*/true));
}

void TopologyApi::handle_file(bool is_applied, const AdminRequest& request,
                              const AdminResponder& respond) const {
  if (is_standalone_) {
    respond(make_error_response(
        409, "this relay runs alone; start it with node.name and node.topology_file first"));
    return;
  }
  TopologyFile file;
  const bool is_forced = request.get_field<bool>("force");
  try {
    const LocalConfiguration local = relay_.copy_configuration();
    const Configuration* configuration = local.find_configuration();
    file = parse_topology_file(request.get_field<std::string>("text"),
                               request.get_field<std::string>("name"),
                               configuration ? configuration->site_ids : SiteIds());
    // The request must not revert a change that is committed while it waits for the control thread.
    if (configuration != nullptr && !file.version) {
      file.version = configuration->topology.version;
    }
  } catch (const std::exception& error) {
    respond(make_json_response({{"error", error.what()}, {"field", "text"}}, 400));
    return;
  }
  relay_.post_core_task([=](NodeCore& core, TimePoint now) {
    if (const std::optional<AdminResponse> error = find_stale_request_error(request)) {
      respond(*error);
      return;
    }
    ConfigurationService& service = core.get_configuration();
    const auto next = service.check_file(file, is_forced);
    if (!next) {
      respond(make_error_response(409, next.error().message));
      return;
    }
    const Configuration& current = *service.get_local().find_configuration();
    const Configuration& planned = next->has_value() ? **next : current;
    json reply{{"version", current.topology.version},
               {"differences", describe_differences(current.target, planned.target)},
               {"steps", describe_steps(current.topology, planned)}};
    if (!is_applied) {
      respond(make_json_response(reply));
      return;
    }
    const auto report_outcome = [respond, reply](const Result<uint64_t>& version) mutable {
      reply["version"] = version.value_or(0);
      respond(version ? make_json_response(reply)
                      : make_error_response(409, version.error().message));
    };
    service.apply_file(file, is_forced, report_outcome, now);
  });
}

}  // namespace zephyr
