#include "relay/relay_config.h"

#include <fmt/ranges.h>

#include <bit>
#include <cmath>

#include "auth/secret_file.h"
#include "base/core_count.h"
#include "base/file_io.h"
#include "relay/backbone_address.h"
#include "relay/stored_configuration.h"
#include "topology/site_id_file.h"

namespace zephyr {
namespace {

using std::filesystem::path;

constexpr uint16_t default_backbone_port = 7400;
constexpr double max_duration_ms = 60'000;
constexpr double max_duration_s = 1e10;

/// Overwrites a default only if the key is present.
template <typename Field, typename Value>
void assign_if_present(Field& field, const std::optional<Value>& value) {
  if (value) {
    field = static_cast<Field>(*value);
  }
}

void read_milliseconds(TomlTable& table, std::string_view key, Duration& field) {
  assign_if_present(field, table.find_number(key, 0, max_duration_ms).transform(from_milliseconds));
}

void read_seconds(TomlTable& table, std::string_view key, Duration& field) {
  assign_if_present(field, table.find_number(key, 0, max_duration_s).transform(from_seconds));
}

path resolve_path(TomlTable& table, std::string_view key, const std::string& value) {
  return resolve_setting_path(*table.find_node(key), value);
}

std::optional<path> find_path(TomlTable& table, std::string_view key) {
  return table.find_string(key).transform(
      [&](const std::string& value) { return resolve_path(table, key, value); });
}

SocketAddress read_listen_address(TomlTable& table, const std::string& default_address,
                                  std::string_view key = "listen") {
  const Result<SocketAddress> address =
      SocketAddress::resolve(table.find_string(key).value_or(default_address));
  if (!address) {
    table.throw_key_error(key, "is unusable: " + address.error().message);
  }
  return *address;
}

/// An empty value disables the listener.
std::string read_client_listener(TomlTable& table, const std::string& default_address,
                                 std::string_view key = "listen") {
  const bool is_disabled = table.find_string(key).value_or(default_address).empty();
  return is_disabled ? "" : read_listen_address(table, default_address, key).to_string();
}

std::string read_tls_listener(TomlTable& table, const TlsContext& tls_context) {
  std::string address = read_client_listener(table, "", "tls_listen");
  if (!address.empty() && !tls_context) {
    table.throw_key_error("tls_listen", "needs tls.certificate_file and tls.key_file");
  }
  return address;
}

TcpAddresses read_tcp_listeners(TomlTable table, const std::string& default_address,
                                const TlsContext& tls_context) {
  TcpAddresses addresses{read_client_listener(table, default_address),
                         read_tls_listener(table, tls_context)};
  table.reject_unknown_keys();
  return addresses;
}

/// Returns null if no certificate is configured.
TlsContext read_tls(TomlTable table) {
  const std::optional<path> certificate_file = find_path(table, "certificate_file");
  const std::optional<path> key_file = find_path(table, "key_file");
  table.reject_unknown_keys();
  if (!certificate_file && !key_file) {
    return nullptr;
  }
  if (!certificate_file) {
    table.throw_key_error("key_file", "needs tls.certificate_file");
  }
  const Result<TlsContext> context =
      load_tls_server_context(*certificate_file, key_file.value_or(*certificate_file));
  if (!context) {
    table.throw_key_error("certificate_file", "is unusable: " + context.error().message);
  }
  return *context;
}

void read_srt(TomlTable table, ClientListenerConfig& listeners) {
  SrtConfig& srt = listeners.srt;
  assign_if_present(
      srt.latency,
      table.find_number("latency_ms", 1, max_duration_ms).transform(from_milliseconds));
  if (const std::optional<path> file = find_path(table, "passphrase_file")) {
    srt.passphrase = to_string_view(read_secret_file(*file));
  }
  srt.address = read_client_listener(table, listeners.rtmp.plain);
  table.reject_unknown_keys();
}

void read_webrtc(TomlTable table, ClientListenerConfig& listeners) {
  const auto texts = table.find_strings("public_addresses").value_or(std::vector<std::string>());
  for (const std::string& text : texts) {
    const Result<SocketAddress> address = SocketAddress::resolve(text);
    if (!address) {
      table.throw_key_error("public_addresses", "is unusable: " + address.error().message);
    }
    listeners.webrtc.public_addresses.push_back({address->get_host(), address->get_port()});
  }
  const TcpAddresses& http = listeners.http;
  listeners.webrtc.address =
      read_client_listener(table, http.plain.empty() ? http.tls : http.plain);
  table.reject_unknown_keys();
}

/// Reads what the data directory and `topology_file` hold for the node `name`.
void read_configuration(const std::optional<path>& topology_file, const std::string& name,
                        bool has_local_addresses, const RelayArguments& arguments,
                        RelayConfig& config) {
  LocalConfiguration& local = config.configuration;
  const path& directory = arguments.data_directory;
  local = read_stored_configuration(directory);
  if (const Configuration* stored = local.find_configuration();
      stored != nullptr && !stored->topology.parse_node(name)) {
    config.previous_deployment_id = stored->deployment_id;
  }
  if (arguments.configuration) {
    local = *arguments.configuration;
  }
  SiteIds known_ids;
  if (const Configuration* stored = local.find_configuration()) {
    known_ids = stored->site_ids;
    if (!stored->topology.parse_node(name)) {
      local = {};  // The directory was another node's, so this one joins as if it were empty.
    }
  } else if (!arguments.configuration && !exists(directory / configuration_file_name)) {
    known_ids = config.older_release_site_ids = read_site_id_file(directory);
  }
  config.core.session.is_disk_restored = local.is_restored();
  config.core.storage.is_disk_restored = local.is_restored();
  if (topology_file) {
    local.set_file(read_topology_file(*topology_file, known_ids), has_local_addresses);
  }
}

void read_node(TomlTable table, const RelayArguments& arguments, RelayConfig& config) {
  const std::optional<path> topology_file = find_path(table, "topology_file");
  const std::optional<std::string> join_address = table.find_string("join_address");
  const bool has_local_addresses = table.find_bool("local_backbone_addresses").value_or(false);
  const path secret_file =
      find_path(table, "secret_file").value_or(arguments.data_directory / cluster_secret_file_name);
  if (const std::optional<path> file = find_path(table, "secondary_secret_file")) {
    const Bytes secret = read_cluster_secret_file(*file);
    config.core.backbone.channel.secondary_link_secret = derive_link_secret(secret);
    config.core.session.secondary_secret = secret;
  }
  const bool has_name = table.find_string("name").has_value();
  read_seconds(table, "drain_timeout_s", config.drain_timeout);
  table.reject_unknown_keys();
  config.is_standalone = !topology_file && !join_address;
  if (config.is_standalone && has_name) {
    table.throw_key_error("name", "needs node.topology_file or node.join_address");
  }
  if (topology_file && !has_name) {
    // An error in the file takes precedence over the missing name.
    read_topology_file(*topology_file);
  }
  const std::string name = config.is_standalone ? "local" : table.get_string("name");
  if (config.is_standalone) {
    config.configuration.set_file(
        {.topology = {.sites = {{.name = name, .region = name, .nodes = {{"127.0.0.1:0"}}}}}},
        /*has_local_addresses=*/false);
    ensure_secret_file(secret_file);
  } else {
    read_configuration(topology_file, name, has_local_addresses, arguments, config);
  }
  if (join_address) {
    const Result<JoinRequest> request = create_join_request(name, *join_address);
    if (!request) {
      table.throw_key_error("join_address", "is unusable: " + request.error().message);
    }
    if (!config.configuration.find_configuration()) {
      config.join_request = *request;
    }
  }
  if (!config.join_request) {
    config.topology = config.configuration.build_topology();
    const Result<NodeId> node = config.topology.parse_node(name);
    if (!node) {
      table.throw_key_error("name", "is invalid: " + node.error().message);
    }
    config.node = *node;
  }
  config.cluster_secret = read_cluster_secret_file(secret_file);
  config.token_key_source = {secret_file, /*is_cluster_secret=*/true};
}

TokenPolicy read_auth(TomlTable table, const RelayConfig& config, TokenKeySource& key_source) {
  TokenPolicy policy;
  assign_if_present(policy.allows_anonymous_publish, table.find_bool("anonymous_publish"));
  assign_if_present(policy.allows_anonymous_play, table.find_bool("anonymous_play"));
  assign_if_present(policy.allows_anonymous_replay, table.find_bool("anonymous_replay"));
  assign_if_present(policy.audience, table.find_string("token_audience"));
  std::vector<Bytes> cluster_secrets{config.cluster_secret};
  if (const std::optional<Bytes>& secret = config.core.session.secondary_secret) {
    cluster_secrets.push_back(*secret);
  }
  constexpr std::string_view public_keys_key = "token_public_key_files";
  for (const auto& file :
       table.find_strings(public_keys_key).value_or(std::vector<std::string>())) {
    const auto key =
        AsymmetricKey::parse_public_key(read_file(resolve_path(table, public_keys_key, file)));
    if (!key) {
      table.throw_key_error(public_keys_key,
                            fmt::format("names {}, which {}", file, key.error().message));
    }
    policy.public_keys.emplace_back(*key, cluster_secrets);
  }
  if (const auto files = table.find_strings("token_key_files")) {
    for (const std::string& file : *files) {
      std::ranges::move(read_token_key_file(resolve_path(table, "token_key_files", file)),
                        std::back_inserter(policy.keys));
    }
    if (!files->empty()) {
      key_source = {resolve_path(table, "token_key_files", files->front())};
    }
  } else if (policy.public_keys.empty()) {
    std::ranges::transform(cluster_secrets, std::back_inserter(policy.keys), derive_token_key);
  }
  table.reject_unknown_keys();
  return policy;
}

void read_admin(TomlTable table, RelayConfig& config) {
  config.admin_address = read_listen_address(table, "127.0.0.1:7402");
  if (!read_tls_listener(table, config.edge.tls_context).empty()) {
    config.admin_tls_address = read_listen_address(table, "", "tls_listen");
  }
  for (const auto& [scope, key] : {std::pair{AdminScope::operate, "token_file"},
                                   {AdminScope::moderate, "moderate_token_file"},
                                   {AdminScope::read, "read_token_file"}}) {
    if (const std::optional<Bytes> token = find_path(table, key).transform(read_admin_token_file)) {
      if (std::ranges::count(config.admin_tokens, *token, &AdminTokens::value_type::second) > 0) {
        table.throw_key_error(key, "has the token of another scope; each scope needs its own");
      }
      config.admin_tokens[scope] = *token;
    }
  }
  config.admin_fault_directory = find_path(table, "fault_directory");
  assign_if_present(config.core.logs_home_arrivals, table.find_bool("home_directory_ages"));
  table.reject_unknown_keys();
  for (const auto& [key, address] : {std::pair{"listen", std::optional(config.admin_address)},
                                     {"tls_listen", config.admin_tls_address}}) {
    if (address && !address->is_loopback() && config.admin_tokens.empty()) {
      table.throw_key_error(key, "is not a loopback address, so admin.token_file is required");
    }
  }
}

std::optional<WebhookConfig> read_webhook(TomlTable table) {
  const std::optional<std::string> url = table.find_string("url");
  const std::optional<path> secret_file = find_path(table, "secret_file");
  EventTypeSet types;
  // A receiver that was written for these may fail at any other type.
  for (const std::string& pattern :
       table.find_strings("events").value_or(std::vector<std::string>{"session.*", "segment.*"})) {
    if (match_event_types(pattern).none()) {
      table.throw_key_error(
          "events", fmt::format("has \"{}\"; expected a prefix followed by *, or one of {}",
                                pattern, fmt::join(std::span(event_type_names).subspan(1), ", ")));
    }
    types |= match_event_types(pattern);
  }
  table.reject_unknown_keys();
  if (!url) {
    return std::nullopt;
  }
  if (!url->starts_with("http://") && !url->starts_with("https://")) {
    table.throw_key_error("url", "must start with http:// or https://");
  }
  if (!secret_file) {
    table.throw_key_error("url", "needs webhook.secret_file");
  }
  return WebhookConfig{*url, read_secret_file(*secret_file), types};
}

void read_backbone(TomlTable table, RelayConfig& config) {
  const std::optional<std::string> listen = table.find_string("listen");
  Result<SocketAddress> address;
  if (listen) {
    address = resolve_backbone_address(*listen);
  } else {
    address = config.join_request
                  ? create_wildcard_address(default_backbone_port)
                  : select_backbone_address(config.configuration.build_listen_topology(config.node),
                                            config.node);
  }
  if (!address) {
    table.throw_key_error("listen", "is unusable: " + address.error().message);
  }
  config.backbone_address = *address;
  ShardConfig& shards = config.core.backbone.shards;
  // The other cores are for the edge workers. A power of two divides a neighbor's lanes evenly.
  shards.shard_count =
      std::bit_floor(std::clamp<size_t>(count_usable_cores() / 2, 1, max_lane_count));
  assign_if_present(shards.shard_count, table.find_integer("threads", 1, max_shard_count));
  assign_if_present(config.has_dedicated_threads, table.find_bool("dedicated_threads"));
  if (const auto lane_mbps = table.find_number("lane_mbps", 0.001, 1e6)) {
    shards.max_lane_bps = *lane_mbps * 1e6;
  }
  read_milliseconds(table, "batch_interval_ms", config.batch_interval);
  table.reject_unknown_keys();
}

void read_link(TomlTable table, ChannelConfig& channel) {
  assign_if_present(channel.recovery_mode,
                    table.find_choice("recovery_mode", {"arq", "duplicates", "fec", "hybrid"}));
  for (const auto& [key, field] :
       {std::pair("feedback_interval_ms", &channel.feedback_interval),
        std::pair("idle_report_interval_ms", &channel.idle_report_interval),
        std::pair("suspect_timeout_ms", &channel.suspect_timeout),
        std::pair("down_timeout_ms", &channel.down_timeout)}) {
    assign_if_present(*field, table.find_number(key, 1, 1000).transform(from_milliseconds));
  }
  table.reject_unknown_keys();
}

void read_routing(TomlTable table, RouterConfig& router) {
  assign_if_present(router.placement_policy,
                    table.find_choice("placement_policy", {"shortest_path", "hysteresis", "full"}));
  table.reject_unknown_keys();
}

void read_forwarding(TomlTable table, ForwardingConfig& settings) {
  assign_if_present(settings.enable_local_repair, table.find_bool("local_repair"));
  assign_if_present(settings.enable_retained_replay, table.find_bool("retained_replay"));
  assign_if_present(settings.enable_second_path, table.find_bool("second_path"));
  assign_if_present(settings.enable_path_coding, table.find_bool("path_coding"));
  assign_if_present(settings.path_code_residual_loss,
                    table.find_number("path_code_residual_loss", 1e-9, 0.01));
  assign_if_present(settings.enable_source_repair, table.find_bool("source_repair"));
  assign_if_present(settings.max_fragment_bytes,
                    table.find_integer("max_fragment_bytes", 500, 10'000));
  table.reject_unknown_keys();
}

void read_session(TomlTable table, SessionConfig& session) {
  assign_if_present(
      session.lease_margin,
      table
          .find_number("lease_margin_ms", 2 * to_milliseconds(session.heartbeat_interval),
                       to_milliseconds(session.max_lease))
          .transform(from_milliseconds));
  table.reject_unknown_keys();
}

void read_record(TomlTable table, RelayConfig& config) {
  StorageConfig& storage = config.core.storage;
  assign_if_present(storage.is_recording_enabled, table.find_bool("enabled"));
  assign_if_present(storage.regions, table.find_strings("regions"));
  read_seconds(table, "retention_s", storage.retention_age);
  read_seconds(table, "replacement_delay_s", storage.replacement_delay);
  assign_if_present(storage.retention_bytes, table.find_integer("retention_bytes", 0, INT64_MAX));
  assign_if_present(config.max_recovered_bytes,
                    table.find_integer("recovered_bytes", 0, INT64_MAX));
  assign_if_present(config.segment_log.min_free_bytes,
                    table.find_integer("min_free_bytes", 0, INT64_MAX));
  table.reject_unknown_keys();
}

void read_edge(TomlTable table, RelayConfig& config) {
  EdgeConfig& edge = config.edge;
  constexpr int64_t max_count = 100'000'000;
  // One core is left to the control thread.
  edge.worker_count = std::max(count_usable_cores(), 2U) - 1;
  assign_if_present(edge.worker_count, table.find_integer("workers", 1, 1024));
  edge.write_delay = table.find_number("write_delay_ms", 0, 400).transform(from_milliseconds);
  // A link's pacer releases at most 10 ms of its capacity in one iteration.
  assign_if_present(config.inline_interval,
                    table.find_number("inline_interval_ms", 0, 8).transform(from_milliseconds));
  assign_if_present(edge.max_connection_count, table.find_integer("max_connections", 1, max_count));
  assign_if_present(edge.max_viewer_count, table.find_integer("max_viewers", 1, max_count));
  assign_if_present(edge.max_waiting_stream_count,
                    table.find_integer("max_waiting_streams", 1, max_count));
  assign_if_present(edge.max_replay_bytes,
                    table.find_integer("max_replay_bytes", 1 << 20, INT64_MAX));
  read_seconds(table, "replay_cache_s", edge.replay_cache_lifetime);
  assign_if_present(edge.max_publisher_count, table.find_integer("max_publishers", 1, max_count));
  table.reject_unknown_keys();
}

void read_clock(TomlTable table, const SessionConfig& session, ClockConfig& clock) {
  // The host's oscillator drifts too.
  constexpr double oscillator_margin_ppm = 1000;
  const double max_drift_ppm =
      std::floor(session.get_max_clock_drift_ppm()) - oscillator_margin_ppm;
  assign_if_present(clock.offset,
                    table.find_number("offset_ms", -1e12, 1e12).transform(from_milliseconds));
  assign_if_present(clock.drift_ppm, table.find_number("drift_ppm", -max_drift_ppm, max_drift_ppm));
  assign_if_present(clock.wall_offset_file, find_path(table, "wall_offset_file"));
  table.reject_unknown_keys();
}

std::optional<path> find_config_file(const RelayArguments& arguments) {
  if (arguments.config_file) {
    return arguments.config_file;
  }
  const path file = arguments.data_directory / relay_config_file_name;
  // A dangling link is an unreadable configuration, not an absent one.
  return exists(symlink_status(file)) ? std::optional(file) : std::nullopt;
}

/// The defaults, a one-site deployment that anyone may watch, must not stand in for a
/// configuration that was truncated or not passed.
void reject_accidental_defaults(const RelayArguments& arguments, const RelayConfig& config,
                                bool has_file_keys) {
  if (config.config_file && !has_file_keys) {
    throw_error(
        "{} has no keys; restore it, or replace it with the one-site configuration that "
        "`zephyr init` writes",
        config.config_file->string());
  }
  if (config.settings.contains("node.topology_file") ||
      config.settings.contains("node.join_address")) {
    return;
  }
  for (const std::string_view name : {configuration_file_name, site_id_file_name}) {
    if (const path file = arguments.data_directory / name; exists(file)) {
      throw_error(
          "node.topology_file is not set, but {} shows that this data directory belongs to a node "
          "of a larger deployment; pass that node's configuration, or use another --data-dir",
          file.string());
    }
  }
  if (!arguments.config_file && exists(arguments.data_directory / topology_file_name)) {
    throw_error(
        "node.topology_file is not set, but {} has a {}; pass this node's relay-SITE-INDEX.toml "
        "with --config",
        arguments.data_directory.string(), topology_file_name);
  }
}

/// Returns the file's keys with `--set` applied, and fills the settings of `config`.
toml::table read_document(const RelayArguments& arguments, RelayConfig& config) {
  config.config_file = find_config_file(arguments);
  toml::table document = config.config_file ? read_toml_file(*config.config_file) : toml::table();
  const Settings file_settings = collect_settings(document);
  toml::table overrides;
  for (const std::string& assignment : arguments.overrides) {
    apply_toml_override(document, assignment);
    apply_toml_override(overrides, assignment);
  }
  for (const auto& [key, value] : collect_settings(overrides)) {
    if (const auto setting = file_settings.find(key); setting != file_settings.end()) {
      config.overridden_settings.insert(*setting);
    }
  }
  config.settings = collect_settings(document);
  reject_accidental_defaults(arguments, config, !file_settings.empty());
  return document;
}

}  // namespace

RelayConfig load_relay_config(const RelayArguments& arguments) {
  RelayConfig config;
  const toml::table document = read_document(arguments, config);
  TomlTable root(document);
  read_node(root.get_table("node"), arguments, config);
  config.token_policy = read_auth(root.get_table("auth"), config, config.token_key_source);
  config.webhook = read_webhook(root.get_table("webhook"));
  read_backbone(root.get_table("backbone"), config);
  read_link(root.get_table("link"), config.core.backbone.channel);
  read_routing(root.get_table("routing"), config.core.backbone.router);
  read_forwarding(root.get_table("forwarding"), config.core.backbone.forwarding);
  const TlsContext tls_context = read_tls(root.get_table("tls"));
  config.edge.tls_context = tls_context;
  read_admin(root.get_table("admin"), config);
  config.listeners.native =
      read_tcp_listeners(root.get_table("native"), "0.0.0.0:7401", tls_context);
  config.listeners.rtmp = read_tcp_listeners(root.get_table("rtmp"), "0.0.0.0:1935", tls_context);
  config.listeners.http = read_tcp_listeners(root.get_table("http"), "0.0.0.0:8080", tls_context);
  read_srt(root.get_table("srt"), config.listeners);
  read_webrtc(root.get_table("webrtc"), config.listeners);
  read_session(root.get_table("session"), config.core.session);
  read_record(root.get_table("record"), config);
  read_edge(root.get_table("edge"), config);
  read_clock(root.get_table("clock"), config.core.session, config.clock);
  root.reject_unknown_keys();
  return config;
}

}  // namespace zephyr
