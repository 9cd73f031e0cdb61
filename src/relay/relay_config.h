#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "auth/publish_token.h"
#include "base/clock.h"
#include "edge/edge_config.h"
#include "net/socket_address.h"
#include "protocols/client_listeners.h"
#include "relay/admin/admin_tokens.h"
#include "relay/admin/webhook_sender.h"
#include "relay/core/node_core.h"
#include "relay/deployment_join.h"
#include "relay/relay_settings.h"
#include "relay/token_key_source.h"
#include "storage/segment_log.h"

namespace zephyr {

/// The names under which `zephyr init` writes these files.
inline constexpr std::string_view relay_config_file_name = "relay.toml";
inline constexpr std::string_view topology_file_name = "topology.toml";

/// The arguments of `zephyr relay`.
struct RelayArguments {
  /// If unset, `relay.toml` in `data_directory` is read, provided that it exists.
  std::optional<std::filesystem::path> config_file;
  std::filesystem::path data_directory = "zephyr-data";
  /// Each has the form `KEY=VALUE`.
  std::vector<std::string> overrides;
  /// If set, it replaces the one that is stored in `data_directory`.
  std::optional<LocalConfiguration> configuration;
};

/// Everything that docs/guides/configuration.md describes, validated, with the files it names read.
struct RelayConfig {
  /// The file that was read, if any.
  std::optional<std::filesystem::path> config_file;
  /// The keys in effect.
  Settings settings;
  /// The keys of `config_file` that `--set` overrides, with the file's values.
  Settings overridden_settings;

  /// The stored document and the topology file.
  LocalConfiguration configuration;
  /// Not empty if the data directory is that of release 0.3.1, which has stored cells too.
  SiteIds older_release_site_ids;
  /// The deployment of the stored document if that lacks this node, and otherwise 0.
  uint64_t previous_deployment_id = 0;
  /// Set if the node has neither a document nor a file. `topology` and `node` are then unset.
  std::optional<JoinRequest> join_request;
  /// The relay has no topology file and no peers, and stores no document.
  bool is_standalone = false;
  /// That of `configuration`.
  Topology topology;
  NodeId node;
  Bytes cluster_secret;
  TokenPolicy token_policy;
  TokenKeySource token_key_source;

  SocketAddress backbone_address;
  ClientListenerConfig listeners;
  SocketAddress admin_address;
  std::optional<SocketAddress> admin_tls_address;
  AdminTokens admin_tokens;
  /// The state directory of a `zephyr up` whose emulated links the dashboard may fail. Unset by
  /// default, since every admin client could then do so; see journal/dashboard.md.
  std::optional<std::filesystem::path> admin_fault_directory;
  std::optional<WebhookConfig> webhook;

  /// The control thread starts an iteration at most this often, which fills its batches under load.
  Duration batch_interval = 500us;
  /// The time between iterations while the workers are inline, or 0; see `InlineController`.
  Duration inline_interval = 2500us;
  /// Gives every shard a thread whatever the load, which saves a sudden load the 40 ms until it
  /// gets threads. Off, because idle threads cost wake-ups and latency; turn it on for a relay that
  /// has its cores to itself and stands by for a busy one. See journal/sharding.md.
  bool has_dedicated_threads = false;
  Duration drain_timeout = 3s;

  ClockConfig clock;
  NodeCoreConfig core;
  EdgeConfig edge;
  SegmentLogConfig segment_log;
  /// See `RecoveredDirectory::Limits`.
  uint64_t max_recovered_bytes = uint64_t{10} << 30;
};

/// Throws an error that names the key, and its file and line.
RelayConfig load_relay_config(const RelayArguments& arguments);

}  // namespace zephyr
