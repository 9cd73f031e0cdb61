#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/stream_name.h"
#include "cli/admin_client.h"
#include "cli/command_registry.h"

// `status`, `routes` and `trace`: each prints one document of a node's admin API.
namespace zephyr {
namespace {

using nlohmann::json;

struct InspectOptions {
  AdminClient admin;
  bool prints_json = false;
  std::string stream;
};

std::string get_text(const json& value) {
  return value.is_string() ? value.get<std::string>() : "-";
}

std::string describe_link_state(const json& link) {
  if (!link.at("up")) {
    return link.value("known", true) ? "down" : "unknown";
  }
  if (link.value("drained", false)) {
    return "drained";
  }
  for (const char* flag : {"withheld", "shedding", "lossy"}) {
    if (link.at(flag)) {
      return flag;
    }
  }
  return "up";
}

constexpr auto link_header = "link            state     delay ms  loss %   load/capacity Mbit/s";

std::string format_link(const json& link) {
  const std::string name = get_text(link.at("from")) + " > " + get_text(link.at("to"));
  if (!link.at("up")) {
    return fmt::format("{:<15} {:<9} {:>8} {:>7} {:>11}/{:<10}", name, describe_link_state(link),
                       "-", "-", "-", "-");
  }
  return fmt::format("{:<15} {:<9} {:>8.1f} {:>7.2f} {:>11.1f}/{:<10.0f}", name,
                     describe_link_state(link), link.value("delay_ms", 0.0),
                     link.value("loss_percent", 0.0), link.value("load_mbps", 0.0),
                     link.value("capacity_mbps", 0.0));
}

void print_storage_status(const json& storage) {
  const uint64_t unstored_count = storage.at("unstored_segments");
  fmt::print("its store is {}{}\n", storage.at("store_writable") ? "writable" : "full or failing",
             unstored_count == 0 ? "" : "; RECORDING FAILS: no store accepts new segments");
  const bool is_counting = storage.value("is_counting_segments", false);
  fmt::print("segments: {} lost, {} only in memory, {}\n", storage.at("lost_segments").dump(),
             storage.value("memory_only_segments", unstored_count),
             is_counting ? "still counting those with one copy"
                         : storage.at("single_region_segments").dump() + " only in this region");
  if (const auto count = storage.value<uint64_t>("unreachable_segments", 0); count != 0) {
    fmt::print("{} of these have NO REACHABLE COPY; start the absent nodes before removing any\n",
               count);
  }
  if (const auto count = storage.value<uint64_t>("missing_segments", 0); count != 0) {
    fmt::print(
        "{} acknowledged segments have NO COPY IN THE TOPOLOGY; discard no disk, and add the "
        "removed nodes again\n",
        count);
  }
  if (const auto count = storage.value<uint64_t>("unrecovered_shards", 0); count != 0) {
    fmt::print(
        "catalog shards that DO NOT VOTE here: {}; without a majority of voting members, their "
        "streams get no acknowledgement and no replay\n",
        count);
  }
  if (const auto count = storage.value<uint64_t>("unreachable_cells", 0); count != 0) {
    fmt::print(
        "cells without a reachable member: {}; their segments on absent nodes are NOT COUNTED\n",
        count);
  }
  if (const auto count = storage.value<uint64_t>("recovered_recordings", 0); count != 0) {
    fmt::print("recovered recordings: {}; run `zephyr recovered list` on this node\n", count);
  }
  if (const auto count = storage.value<uint64_t>("unrepairable_segments", 0); count != 0) {
    fmt::print("{} older segments have no copy in another region, whose retention excludes them\n",
               count);
  }
}

void print_configuration_status(const json& configuration) {
  if (configuration.at("version") == 0) {
    fmt::print("it has neither founded nor joined a deployment; see its log\n");
    return;
  }
  fmt::print("configuration: version {} of deployment {}, decided by {}\n",
             configuration.at("version").dump(), get_text(configuration.at("deployment")),
             fmt::join(configuration.at("voters").get<std::vector<std::string>>(), ", "));
  for (const auto& [node, version] : configuration.at("lagging_nodes").items()) {
    fmt::print("{} lags: it has {}\n", node,
               version == 0 ? "no configuration, or release 0.3.1" : "version " + version.dump());
  }
  for (const json& step : configuration.at("pending_steps")) {
    fmt::print("{}\n", get_text(step));
  }
  for (const json& region : configuration.value("cells_without_quorum", json::array())) {
    fmt::print(
        "cell {} has NO QUORUM that this node reaches, so its names accept no publisher here\n",
        region.dump());
  }
  for (const json& region : configuration.value("catalogs_without_quorum", json::array())) {
    fmt::print(
        "the catalog of cell {} has NO QUORUM that this node reaches, so some or all of its "
        "streams get no acknowledgement\n",
        region.dump());
  }
  for (const json& region : configuration.value("small_cells", json::array())) {
    fmt::print(
        "cell {} has fewer than three members, so the loss of one stops its streams; list three in "
        "[[cells]]\n",
        region.dump());
  }
  if (configuration.at("file_outdated")) {
    fmt::print("its topology file is outdated; `zephyr topology show` prints the current one\n");
  }
  if (configuration.at("file_uncommitted")) {
    fmt::print("its topology file asks for a change that is not committed; see its log\n");
  }
}

void print_status(const json& network) {
  const bool has_catalog_quorums =
      network.value("/configuration/catalogs_without_quorum"_json_pointer, json()).empty();
  const std::string_view health = has_catalog_quorums ? "healthy" : "serving live video only";
  fmt::print("node {} is {}\n", get_text(network.at("node")),
             network.at("healthy") ? health : "not healthy");
  if (network.contains("storage")) {
    print_storage_status(network.at("storage"));
  }
  if (network.contains("configuration")) {
    print_configuration_status(network.at("configuration"));
  }
  fmt::print(
      "\nsite     region               nodes up  slow  accepting clients  writable stores\n");
  for (const json& site : network.at("sites")) {
    const auto count_nodes = [&](const char* flag) {
      return std::ranges::count_if(site.at("nodes"),
                                   [&](const json& node) { return node.value(flag, false); });
    };
    fmt::print("{:<8} {:<20} {:>4}/{:<4} {:<5} {:<18} {}\n", get_text(site.at("name")),
               get_text(site.at("region")), count_nodes("alive"), site.at("nodes").size(),
               count_nodes("slow"), count_nodes("accepting_clients"),
               count_nodes("store_writable"));
  }
  fmt::print("\n{}\n", link_header);
  for (const json& link : network.at("links")) {
    fmt::print("{}\n", format_link(link));
  }
  const json address_errors = network.value("address_errors", json::object());
  for (const auto& [node, error] : address_errors.items()) {
    fmt::print("\nthe address of {} is unusable: {}\n", node, get_text(error));
  }
  for (const json& file : network.value("damaged_files", json::array())) {
    fmt::print("\n{} is damaged: {}\n", get_text(file.at("path")),
               get_text(file.at("description")));
  }
}

void print_routes(const json& network) {
  fmt::print("site     delay ms  best path from {}\n", get_text(network.at("node")));
  for (const json& site : network.at("sites")) {
    if (const json& delay = site.at("path_delay_ms"); delay.is_null()) {
      fmt::print("{:<8} {:>8}  unreachable\n", get_text(site.at("name")), "-");
    } else {
      fmt::print("{:<8} {:>8.1f}  {}\n", get_text(site.at("name")), delay.get<double>(),
                 fmt::join(site.at("path").get<std::vector<std::string>>(), " > "));
    }
  }
}

void print_trace(const json& trace) {
  const json& record = trace.at("record");
  if (record.is_null()) {
    fmt::print("{} has never been published (root {})\n", get_text(trace.at("stream")),
               get_text(trace.at("root")));
    return;
  }
  fmt::print("{} is {} at {}, generation {} (root {})\n\n{}  choice\n",
             get_text(trace.at("stream")), get_text(record.at("state")),
             get_text(record.at("ingest_node")), record.at("epoch").at("generation").dump(),
             get_text(trace.at("root")), link_header);
  for (const json& hop : trace.at("hops")) {
    const double cost_ms = hop.at("path_cost_ms");
    const double excess_ms = cost_ms - hop.at("best_path_cost_ms").get<double>();
    fmt::print("{}  {}\n", format_link(hop),
               excess_ms < 0.05 ? fmt::format("lowest cost, {:.1f} ms", cost_ms)
                                : fmt::format("{:.1f} ms above the lowest cost: kept for stability "
                                              "or moved for capacity",
                                              excess_ms));
  }
  fmt::print("\nsite       frames   expired      shed  age ms\n");
  for (const auto& [site, delivery] : trace.at("deliveries").items()) {
    if (delivery.is_null()) {
      fmt::print("{:<8} no viewer, or no answer\n", site);
    } else {
      fmt::print("{:<8} {:>8} {:>9} {:>9} {:>7.1f}\n", site, delivery.at("frames").dump(),
                 delivery.at("expired_frames").dump(), delivery.at("shed_frames").dump(),
                 delivery.value("frame_age_ms", 0.0));
    }
  }
}

std::shared_ptr<InspectOptions> define_inspect_command(CLI::App& command, const char* description,
                                                       void (*print_document)(const json&)) {
  auto options = std::make_shared<InspectOptions>();
  command.description(description);
  options->admin.add_options(command);
  command.add_flag("--json", options->prints_json, "Print the admin API's document");
  command.callback([options, print_document] {
    const json document = options->admin.get_document(
        options->stream.empty() ? "/v1/network" : "/v1/streams/" + options->stream + "/trace");
    options->prints_json ? fmt::print("{}\n", document.dump(2)) : print_document(document);
  });
  return options;
}

void define_status_command(CLI::App& command) {
  define_inspect_command(command, "Show the sites and links as one node sees them", print_status);
}

void define_routes_command(CLI::App& command) {
  define_inspect_command(command, "Show one node's best path to each site", print_routes);
}

void define_trace_command(CLI::App& command) {
  const auto options =
      define_inspect_command(command, "Show a stream's tree and where it lost frames", print_trace);
  command.add_option("stream", options->stream, "Stream name")
      ->required()
      ->check([](const std::string& text) {
        const Result<StreamName> name = StreamName::parse(text);
        return name ? "" : name.error().message;
      });
}

const CommandRegistration status_registration{"status", define_status_command};
const CommandRegistration routes_registration{"routes", define_routes_command};
const CommandRegistration trace_registration{"trace", define_trace_command};

}  // namespace
}  // namespace zephyr
