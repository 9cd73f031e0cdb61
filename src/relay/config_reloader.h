#pragma once

#include <boost/asio/io_context.hpp>

#include "relay/admin/admin_server.h"
#include "relay/relay.h"

namespace zephyr {

/// What became of the keys that differ in a reloaded configuration.
struct ReloadSummary {
  std::vector<std::string> applied_keys;
  /// They differ from the values with which the relay started.
  std::vector<std::string> restart_keys;
  /// They changed in the file, but `--set` takes precedence.
  std::vector<std::string> overridden_keys;
};

/// `initial` started the relay, and `previous` is the last configuration that it accepted. A key
/// needs a restart unless it is known to be reloadable.
ReloadSummary summarize_reload(const RelayConfig& initial, const RelayConfig& previous,
                               const RelayConfig& next);

/// Handles SIGHUP on the control thread: loads the configuration, has the relay apply it, and logs
/// the outcome for each changed key. A configuration is accepted or refused as a whole.
class ConfigReloader {
 public:
  /// `relay` was started with `config`. `control_context` and `relay` outlive the reloader.
  ConfigReloader(RelayArguments arguments, const RelayConfig& config, Relay& relay,
                 boost::asio::io_context& control_context);

  void reload_config();

  /// The reference stays valid, and follows each accepted reload.
  [[nodiscard]] const AdminCredentials& get_admin_credentials() const { return admin_credentials_; }

 private:
  /// Throws if `next` would change the node's identity or expose its admin API.
  void validate_config(const RelayConfig& next) const;
  void complete_reload(const RelayConfig& next, const Result<std::string>& topology_note);

  RelayArguments arguments_;
  const RelayConfig initial_;
  RelayConfig previous_;
  AdminCredentials admin_credentials_;
  Relay& relay_;
  boost::asio::io_context& control_context_;
};

}  // namespace zephyr
