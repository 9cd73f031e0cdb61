#include <fmt/format.h>

#include <thread>

#include "base/file_io.h"
#include "cli/admin_client.h"
#include "cli/command_registry.h"
#include "topology/topology_file.h"

// `topology`, `link` and `site`: each reads or changes the configuration through one node.
namespace zephyr {
namespace {

using nlohmann::json;

constexpr Duration progress_interval = 200ms;

struct ChangeOptions {
  AdminClient admin;
  std::string file;
  std::vector<std::string> sites;
  bool is_forced = false;
  double timeout_s = 300;
};

void print_line(std::string_view line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

/// Prints the differences and the steps. Returns the version that the node reports.
uint64_t send_file(const ChangeOptions& options, const std::string& action, const std::string& name,
                   const std::string& text) {
  // JSON cannot carry invalid UTF-8, whose line the parser names.
  std::ignore = parse_toml_text(text, name);
  const json reply = options.admin.post_document(
      "/v1/topology/" + action, {{"name", name}, {"text", text}, {"force", options.is_forced}});
  if (reply.at("differences").empty()) {
    print_line("no difference from the deployment's topology");
  }
  for (const json& line : reply.at("differences")) {
    print_line(line.get<std::string>());
  }
  size_t step_number = 0;
  for (const json& line : reply.at("steps")) {
    print_line(fmt::format("step {}: {}", ++step_number, line.get<std::string>()));
  }
  return reply.at("version");
}

void wait_for_completion(const ChangeOptions& options) {
  const auto deadline = std::chrono::steady_clock::now() + from_seconds(options.timeout_s);
  for (std::vector<std::string> printed_lines;; std::this_thread::sleep_for(progress_interval)) {
    const json state = options.admin.get_document("/v1/network").at("configuration");
    auto lines = state.at("pending_steps").get<std::vector<std::string>>();
    if (const json& lagging = state.at("lagging_nodes"); lines.empty() && !lagging.empty()) {
      lines.push_back(fmt::format("waiting for {} running nodes, among them {}", lagging.size(),
                                  lagging.begin().key()));
    }
    if (lines.empty()) {
      print_line(
          fmt::format("complete: every running node has version {}", state.at("version").dump()));
      return;
    }
    for (const std::string& line : lines) {
      if (std::ranges::count(printed_lines, line) == 0) {
        print_line(fmt::format("version {}: {}", state.at("version").dump(), line));
      }
    }
    printed_lines = std::move(lines);
    if (std::chrono::steady_clock::now() >= deadline) {
      throw_error(
          "the change is committed, but not complete after --timeout-s {}; it continues, "
          "and `zephyr status` shows its progress",
          options.timeout_s);
    }
  }
}

void apply_file(const ChangeOptions& options, const std::string& name, const std::string& text) {
  print_line(fmt::format("committed as version {}", send_file(options, "apply", name, text)));
  wait_for_completion(options);
}

/// `options.sites` names one site, or the two ends of a link.
void set_drained(const ChangeOptions& options, bool is_drained) {
  const std::string name = "the topology";
  TopologyFile file = parse_topology_file(
      options.admin.get_document("/v1/topology").at("text").get<std::string>(), name);
  Topology& topology = file.topology;
  std::vector<SiteId> ids;
  for (const std::string& site_name : options.sites) {
    const SiteSpec* site = topology.find_site(site_name);
    if (site == nullptr) {
      throw_error(R"(site "{}" is unknown; defined sites: {})", site_name,
                  topology.format_site_names());
    }
    ids.push_back(site->id);
  }
  if (ids.size() == 1) {
    std::ranges::find(topology.sites, ids[0], &SiteSpec::id)->is_drained = is_drained;
  } else if (const LinkSpec* link = topology.find_link(ids[0], ids[1])) {
    std::ranges::find(topology.links, *link)->is_drained = is_drained;
  } else {
    throw_error("the topology has no link between {} and {}", options.sites[0], options.sites[1]);
  }
  apply_file(options, name,
             fmt::format("version = {}\n{}", file.version.value(), format_topology(topology)));
}

/// The options live as long as the subcommand's callback.
std::pair<CLI::App*, ChangeOptions*> add_action(CLI::App& command, const char* name,
                                                const char* description,
                                                std::function<void(const ChangeOptions&)> run) {
  const auto options = std::make_shared<ChangeOptions>();
  CLI::App* action = command.require_subcommand(1)->add_subcommand(name, description);
  options->admin.add_options(*action);
  action->callback([options, run = std::move(run)] { run(*options); });
  return {action, options.get()};
}

void add_timeout_option(CLI::App& action, ChangeOptions& options) {
  constexpr double max_timeout_s = 1e6;
  action.add_option("--timeout-s", options.timeout_s, "How long to wait until it is complete")
      ->check(CLI::Range(0.0, max_timeout_s))
      ->capture_default_str();
}

void define_topology_command(CLI::App& command) {
  command.description("Show, check or change the topology of a running deployment");
  add_action(
      command, "show", "Print the topology as a file to edit", [](const ChangeOptions& options) {
        fmt::print("{}", options.admin.get_document("/v1/topology").at("text").get<std::string>());
      });
  const auto check =
      add_action(command, "check", "Print what FILE would change, and the steps",
                 [](const ChangeOptions& options) {
                   send_file(options, "check", options.file, read_file(options.file));
                 });
  const auto apply = add_action(command, "apply", "Commit FILE, and show the progress",
                                [](const ChangeOptions& options) {
                                  apply_file(options, options.file, read_file(options.file));
                                });
  for (const auto& [action, options] : {check, apply}) {
    action->add_option("file", options->file, "Topology file")->required();
    action->add_flag("--force", options->is_forced,
                     "The nodes that FILE removes are lost for good; do without their quorum");
  }
  add_timeout_option(*apply.first, *apply.second);
}

void add_drain_actions(CLI::App& command, int site_count, const char* description) {
  for (const bool is_drained : {true, false}) {
    const auto [action, options] = add_action(
        command, is_drained ? "drain" : "undrain", is_drained ? description : "Reverse a drain",
        [is_drained](const ChangeOptions& values) { set_drained(values, is_drained); });
    action->add_option("sites", options->sites, "Site name")->required()->expected(site_count);
    add_timeout_option(*action, *options);
  }
}

void define_link_command(CLI::App& command) {
  command.description("Take a link out of service, or put it back");
  add_drain_actions(command, 2, "Move the streams off the link between two sites");
}

void define_site_command(CLI::App& command) {
  command.description("Take a site out of service, or put it back");
  add_drain_actions(command, 1, "Send new clients elsewhere, and move transit off the site");
}

const CommandRegistration topology_registration{"topology", define_topology_command};
const CommandRegistration link_registration{"link", define_link_command};
const CommandRegistration site_registration{"site", define_site_command};

}  // namespace
}  // namespace zephyr
