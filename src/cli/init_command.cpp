#include "auth/publish_token.h"
#include "auth/secret_file.h"
#include "base/file_io.h"
#include "cli/command_registry.h"
#include "relay/relay_config.h"
#include "topology/topology_file.h"

namespace zephyr {
namespace {

using std::filesystem::path;

struct InitOptions {
  path directory;
  path topology_file;
};

void print_outcome(const path& file, bool is_kept) {
  fmt::print("{} {}\n", is_kept ? "kept " : "wrote", file.string());
}

void write_new_file(const path& file, std::string_view content,
                    std::filesystem::perms permissions = std::filesystem::perms{0644}) {
  const bool exists = std::filesystem::exists(file);
  if (!exists) {
    write_file_atomically(file, content, permissions);
  }
  print_outcome(file, exists);
}

/// The id of a new deployment is the digest of its first topology, so only that topology can found
/// it without all of its nodes. A later copy keeps the id.
void copy_topology_file(const TopologyFile& file, const path& copy, bool is_new_deployment) {
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  uint64_t deployment_id = 0;
  if (file.deployment_id == 0 && is_new_deployment) {
    deployment_id = compute_founding_digest(file.topology);
  } else if (file.deployment_id == 0 && exists(copy)) {
    deployment_id = read_topology_file(copy).deployment_id;
  }
  std::string text = read_file(file.name);
  if (deployment_id != 0) {
    text.insert(text.starts_with(byte_order_mark) ? byte_order_mark.size() : 0,
                format_deployment_key(deployment_id));
  }
  write_file_atomically(copy, text);
  print_outcome(copy, false);
}

void write_deployment(const InitOptions& options) {
  std::optional<TopologyFile> file;
  if (!options.topology_file.empty()) {
    file = read_topology_file(options.topology_file);
  }
  std::filesystem::create_directories(options.directory);
  const path secret_file = options.directory / cluster_secret_file_name;
  const bool has_secret = std::filesystem::exists(secret_file);
  ensure_secret_file(secret_file);
  print_outcome(secret_file, has_secret);
  const Bytes token_key = derive_token_key(read_cluster_secret_file(secret_file));
  write_new_file(options.directory / "token.key", fmt::format("{}\n", to_string_view(token_key)),
                 std::filesystem::perms{0600});

  const auto format_config = [](std::string_view node_keys) {
    return fmt::format(
        "[node]\n{}secret_file = \"{}\"\n\n[auth]\ntoken_key_files = [\"token.key\"]\n", node_keys,
        cluster_secret_file_name);
  };
  if (!file) {
    write_new_file(options.directory / relay_config_file_name, format_config(""));
    return;
  }
  copy_topology_file(*file, options.directory / topology_file_name,
                     /*is_new_deployment=*/!has_secret);
  const Topology& topology = file->topology;
  for (const NodeId node : topology.list_nodes()) {
    write_new_file(options.directory / fmt::format("relay-{}-{}.toml",
                                                   topology.find_site(node.site)->name, node.index),
                   format_config(fmt::format("name = \"{}\"\ntopology_file = \"{}\"\n",
                                             topology.format_node(node), topology_file_name)));
  }
}

void define_init_command(CLI::App& command) {
  const auto options = std::make_shared<InitOptions>();
  command.description("Write a deployment's secrets and configuration; existing ones are kept");
  command.add_option("directory", options->directory, "Output directory")->required();
  command.add_option("--topology", options->topology_file,
                     "Topology file, copied to the directory; default: a one-site deployment");
  command.callback([options] { write_deployment(*options); });
}

const CommandRegistration init_registration{"init", define_init_command};

}  // namespace
}  // namespace zephyr
