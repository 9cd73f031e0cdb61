#include "relay/config_reloader.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

namespace zephyr {
namespace {

/// A whole table is listed only if a reload applies everything that its reader returns.
constexpr std::array<std::string_view, 3> reloadable_tables{"auth.", "tls.", "webhook."};
constexpr std::array<std::string_view, 6> reloadable_keys{
    "admin.token_file",     "admin.moderate_token_file", "admin.read_token_file",
    "node.drain_timeout_s", "node.secret_file",          "node.topology_file"};

bool is_reloadable(std::string_view key) {
  return std::ranges::count(reloadable_keys, key) > 0 ||
         std::ranges::any_of(reloadable_tables,
                             [&](std::string_view table) { return key.starts_with(table); });
}

void log_refusal(std::string_view reason) {
  spdlog::error("reload refused; the running configuration stays: {}", reason);
}

void log_summary(const ReloadSummary& summary, const std::string& topology_note) {
  std::string details;
  for (const auto& [label, keys] :
       {std::pair("applied", &summary.applied_keys),
        std::pair("not applied until a restart", &summary.restart_keys),
        std::pair("not applied, because --set overrides the file", &summary.overridden_keys)}) {
    if (!keys->empty()) {
      details += fmt::format("; {}: {}", label, fmt::join(*keys, ", "));
    }
  }
  details += topology_note.empty() ? "" : "; " + topology_note;
  if (summary.restart_keys.empty() && summary.overridden_keys.empty() && topology_note.empty()) {
    spdlog::info("configuration reloaded{}", details.empty() ? "; no key changed" : details);
  } else {
    spdlog::warn("configuration partly reloaded{}", details);
  }
}

}  // namespace

ReloadSummary summarize_reload(const RelayConfig& initial, const RelayConfig& previous,
                               const RelayConfig& next) {
  ReloadSummary summary{list_changed_keys(previous.settings, next.settings),
                        list_changed_keys(initial.settings, next.settings),
                        list_changed_keys(previous.overridden_settings, next.overridden_settings)};
  std::erase_if(summary.applied_keys, std::not_fn(is_reloadable));
  std::erase_if(summary.restart_keys, is_reloadable);
  // The default of this key follows the node's entry in the topology.
  if (const std::string key = "backbone.listen";
      next.backbone_address != initial.backbone_address &&
      std::ranges::count(summary.restart_keys, key) == 0) {
    summary.restart_keys.push_back(key);
  }
  return summary;
}

ConfigReloader::ConfigReloader(RelayArguments arguments, const RelayConfig& config, Relay& relay,
                               boost::asio::io_context& control_context)
    : arguments_(std::move(arguments)),
      initial_(config),
      previous_(config),
      admin_credentials_{config.admin_tokens, config.edge.tls_context},
      relay_(relay),
      control_context_(control_context) {}

void ConfigReloader::reload_config() {
  try {
    // The defaults must not replace a file that has been deleted.
    arguments_.config_file = previous_.config_file;
    arguments_.configuration = relay_.copy_configuration();
    const RelayConfig next = load_relay_config(arguments_);
    validate_config(next);
    relay_.post_reload(next, [this, next](const Result<std::string>& result) {
      boost::asio::post(control_context_, [this, next, result] { complete_reload(next, result); });
    });
  } catch (const std::exception& failure) {
    log_refusal(failure.what());
  }
}

void ConfigReloader::validate_config(const RelayConfig& next) const {
  if (next.cluster_secret != initial_.cluster_secret) {
    throw_error("a change of the cluster secret in node.secret_file needs a restart");
  }
  if (next.node != initial_.node || next.is_standalone != initial_.is_standalone ||
      next.join_request) {
    throw_error("a change of node.name needs a restart");
  }
  for (const auto& address : {std::optional(initial_.admin_address), initial_.admin_tls_address}) {
    if (address && !address->is_loopback() && next.admin_tokens.empty()) {
      throw_error("the admin API listens on {} until a restart, so admin.token_file is required",
                  address->to_string());
    }
  }
}

void ConfigReloader::complete_reload(const RelayConfig& next,
                                     const Result<std::string>& topology_note) {
  if (!topology_note) {
    log_refusal(topology_note.error().message);
    return;
  }
  admin_credentials_.tokens = next.admin_tokens;
  if (next.edge.tls_context) {
    admin_credentials_.tls_context = next.edge.tls_context;
  }
  relay_.post_file_write([directory = arguments_.data_directory, source = next.token_key_source,
                          summary = summarize_reload(initial_, previous_, next),
                          note = *topology_note] {
    record_token_key_source(directory, source);
    log_summary(summary, note);
  });
  previous_ = next;
}

}  // namespace zephyr
