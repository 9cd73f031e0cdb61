#include "configuration/configuration_service.h"

#include <spdlog/spdlog.h>

#include "configuration/change_planner.h"
#include "topology/cell_map.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

/// A node gives its peers this long to send a document. A registrar is silent for longer anyway.
constexpr Duration founding_delay = 1s;
/// A node that is still provisional after this time logs what it waits for.
constexpr Duration provisional_log_delay = 5s;
constexpr Duration retry_interval = 1s;
/// After the stop of a node, every catalog member advertises within this time that it is counting.
constexpr Duration count_announcement_delay = 1s;
/// Further messages of one iteration are dropped, and their senders retry.
constexpr size_t max_inbox_size = 512;

/// Packets, stored data and registrars that have used `running` stay valid under `next`.
bool is_compatible(const Topology& running, const Topology& next) {
  return CellMap(running).get_region_digest() == CellMap(next).get_region_digest() &&
         std::ranges::all_of(running.sites,
                             [&](const SiteSpec& site) {
                               const SiteSpec* next_site = next.find_site(site.name);
                               return next_site == nullptr || next_site->id == site.id;
                             }) &&
         std::ranges::all_of(running.cells, [&](const CellSpec& cell) {
           return std::ranges::count(next.cells, cell.region, &CellSpec::region) != 0;
         });
}

}  // namespace

ConfigurationService::ConfigurationService(const Config& config, LocalConfiguration local,
                                           const Environment& environment, TimePoint now)
    : view_(environment.view),
      sender_(environment.sender),
      host_(environment.host),
      apply_topology_(config.apply_topology),
      local_(std::move(local)),
      boot_time_(now),
      lease_timeout_(config.lease_timeout),
      exchange_(
          {config.cluster_secret, std::nullopt,
           std::bind_front(&ConfigurationService::handle_document, this), config.secondary_secret},
          view_, *this),
      consensus_(config.boot_id, view_, sender_,
                 {std::bind_front(&ConfigurationService::store_state, this),
                  std::bind_front(&ConfigurationService::handle_document, this)},
                 now),
      applied_topology_(view_.get_topology()),
      next_poll_(now) {
  update_founding_digest();
  if (const Configuration* configuration = local_.find_configuration()) {
    exchange_.set_document(*configuration, to_bytes(local_.get_document()));
    consensus_.set_configuration(*configuration, local_.get_stored_voter_state());
    if (!local_.awaits_confirmation()) {
      local_.confirm_document();
    }
    // The site's id can change at a restart within the process.
    if (const auto node = local_.find_document_node();
        !node || node->site != view_.get_local_node().site) {
      local_.set_document_node(view_.get_local_node());
    }
    // The state may come from a migration, a restart within the process or a new file.
    next_store_retry_ = now;
  }
}

void ConfigurationService::update_founding_digest() {
  const TopologyFile* file = local_.find_file();
  founding_digest_ = file ? compute_founding_digest(file->topology) : 0;
  const NodeId local_node = view_.get_local_node();
  can_found_alone_ =
      file != nullptr && file->topology.sites.size() == 1 &&
      create_configuration(file->topology, 0).voters.front().node.index == local_node.index;
}

Result<void> ConfigurationService::validate_founder_files(const Topology& target,
                                                          bool is_own_file) const {
  const Topology& current = local_.find_configuration()->target;
  if (std::ranges::equal(current.cells, target.cells, std::ranges::is_permutation,
                         &CellSpec::members, &CellSpec::members)) {
    return {};
  }
  for (const NodeId node : target.list_nodes()) {
    const NodeStatus status = view_.find_node_status(node).value_or(NodeStatus{});
    if (node == view_.get_local_node()
            ? can_found_alone_ && !is_own_file
            : status.configuration_version > 0 && status.founding_digest != 0) {
      return make_error(
          "the topology file of {0} has only its own site, so {0} would found the deployment again "
          "if it lost its disk and reached no peer. To change the cells, make the new topology the "
          "file of {0}, and reload it there",
          target.format_node(node));
    }
  }
  return {};
}

Result<Configuration> ConfigurationService::build_change(const Topology& target,
                                                         bool is_forced) const {
  Result<Configuration> next = start_change(*local_.find_configuration(), target, is_forced, view_);
  if (const size_t size = next ? encode_configuration(*next).size() : 0;
      size > max_document_bytes) {
    return make_error("the compressed configuration would have {} bytes; the limit is {}", size,
                      max_document_bytes);
  }
  if (!next || is_forced || next->topology.cells.size() == 1) {
    return next;
  }
  for (const auto& [node, boot] : node_boots_) {
    if (applied_topology_.find_node(node) != nullptr && target.find_node(node) == nullptr &&
        !view_.find_node_status(node) &&
        (boot.boot_id || last_poll_time_ < boot.change_time + count_announcement_delay)) {
      return make_error(
          "{} has just stopped, and the catalog is still counting the segments that have no "
          "reachable copy; retry later",
          applied_topology_.format_node(node));
    }
  }
  return next;
}

Result<std::optional<Configuration>> ConfigurationService::check_file(const TopologyFile& file,
                                                                      bool is_forced) const {
  const Configuration* current = local_.find_configuration();
  if (current == nullptr) {
    return make_error("this node has not yet founded or joined a deployment");
  }
  if (local_.awaits_confirmation()) {
    return make_error("this node has a restored configuration, which no peer has confirmed yet");
  }
  const auto target = local_.resolve_file(file, current->topology.version);
  if (!target) {
    return std::unexpected(target.error());
  }
  // Forcing the current target ends a change that has lost a quorum since it started.
  if (!*target && (!is_forced || has_same_content(current->topology, current->target))) {
    return std::nullopt;
  }
  if (const Result<void> result =
          validate_founder_files(target->value_or(current->target), /*is_own_file=*/false);
      !result) {
    return std::unexpected(result.error());
  }
  return build_change(target->value_or(current->target), is_forced);
}

void ConfigurationService::apply_file(TopologyFile file, bool is_forced, ChangeCallback callback,
                                      TimePoint now) {
  const auto next = check_file(file, is_forced);
  if (!next) {
    callback(std::unexpected(next.error()));
  } else if (!*next) {
    callback(local_.find_configuration()->target.version);
  } else if (applied_change_) {
    callback(make_error("this node is still committing {}", applied_change_->file.name));
  } else {
    applied_change_ = {std::move(file), is_forced, local_.find_configuration()->topology.version,
                       std::move(callback), now + change_timeout};
    next_poll_ = next_submission_ = now;
  }
}

Result<void> ConfigurationService::reload_file(TopologyFile file, ChangeCallback callback,
                                               TimePoint now) {
  const auto target = local_.resolve_own_file(file);
  if (!target) {
    return std::unexpected(target.error());
  }
  if (*target) {
    if (const Result<Configuration> next = build_change(**target, /*is_forced=*/false); !next) {
      return std::unexpected(next.error());
    }
  }
  if (const auto replaced = std::exchange(reloaded_change_, std::nullopt)) {
    replaced->callback(make_error("a later reload has replaced the file"));
  }
  local_.set_file(file, local_.has_local_addresses());
  nodes_at_refusal_.clear();
  update_founding_digest();
  if (try_apply_topology(now) && local_.find_configuration()) {
    store_state();
  }
  if (*target) {
    reloaded_change_ = {std::move(file), false, local_.find_configuration()->topology.version,
                        std::move(callback), now + change_timeout};
    next_poll_ = next_submission_ = now;
  } else {
    callback(applied_topology_.version);
  }
  return {};
}

void ConfigurationService::adopt_older_release_cells(std::vector<CellSpec> cells, TimePoint now) {
  if (local_.find_configuration() || is_restarting_) {
    return;
  }
  Topology topology = local_.find_file()->topology;
  topology.cells = std::move(cells);
  Configuration configuration = create_configuration(std::move(topology), 0);
  configuration.has_assumed_site_ids = true;
  handle_document(encode_configuration(configuration), now);
}

void ConfigurationService::try_found_deployment(TimePoint now) {
  const TopologyFile& file = *local_.find_file();
  // The deployment may have grown since the file was written, unless the file is the built-in one
  // of a lone relay, which has no name.
  if (exchange_.get_newest_version() > 1 ||
      (now < boot_time_ + founding_delay && !file.name.empty())) {
    return;
  }
  const auto has_same_file = [&](NodeId node) {
    const std::optional<NodeStatus> status = view_.find_node_status(node);
    return node == view_.get_local_node() ||
           (status && status->founding_digest == founding_digest_ &&
            status->configuration_version == 0);
  };
  const std::vector<NodeId> nodes = file.topology.list_nodes();
  const auto missing_node = std::ranges::find_if_not(nodes, has_same_file);
  Configuration founded = create_configuration(
      file.topology, file.deployment_id != 0 ? file.deployment_id : founding_digest_);
  const size_t voter_count = std::ranges::count_if(founded.voters, has_same_file, &Voter::node);
  const bool has_founded_node = std::ranges::any_of(nodes, [&](NodeId node) {
    const std::optional<NodeStatus> status = view_.find_node_status(node);
    return status && status->configuration_version > 0;
  });
  // A sole voter cannot tell its first boot from the replacement of its site's disks.
  const bool has_second_founder = std::ranges::any_of(nodes, [&](NodeId node) {
    const NodeId local_node = view_.get_local_node();
    return (file.topology.sites.size() > 1 ? node.site != local_node.site : node != local_node) &&
           has_same_file(node);
  });
  const bool has_founders =
      missing_node == nodes.end() ||
      (file.deployment_id == founding_digest_ && 2 * voter_count > founded.voters.size() &&
       has_second_founder && !has_founded_node);
  if (has_founders) {
    local_.set_configuration(std::move(founded));
    activate_configuration(now);
  } else if (now >= boot_time_ + provisional_log_delay) {
    log_problem(fmt::format(
        "no peer has sent a configuration. To join a running deployment, apply a topology with "
        "this node there. A new deployment starts once every node runs with this file, which {} "
        "does not; to start it with two sites and a majority of its voters, begin every node's "
        "file with deployment = \"{:016x}\"",
        file.topology.format_node(*missing_node), founding_digest_));
  }
}

void ConfigurationService::try_confirm_document(TimePoint now) {
  const bool has_peer = std::ranges::any_of(applied_topology_.list_nodes(), [&](NodeId node) {
    return node != view_.get_local_node() && view_.find_node_status(node);
  });
  peer_contact_time_ = has_peer ? std::min(peer_contact_time_, now) : never;
  if (peer_contact_time_ <= now - founding_delay &&
      exchange_.get_newest_version() <= local_.find_configuration()->topology.version) {
    local_.confirm_document();
    next_store_retry_ = now;
    try_apply_topology(now);
  } else if (now >= boot_time_ + provisional_log_delay) {
    log_problem(
        "the data directory has been copied or restored, and the topology may have changed since. "
        "This node accepts no publisher until it reaches a peer. If all of them are gone, stop it, "
        "run `zephyr recover`, and start it again");
  }
}

void ConfigurationService::handle_datagram(ByteSpan datagram, TimePoint now) {
  if (!is_restarting_) {
    exchange_.handle_datagram(datagram, now);
  }
}

void ConfigurationService::handle_message(NodeId source, ByteSpan payload) {
  auto message = parse_message<configuration_proto::Message>(payload);
  if (!message || inbox_.size() >= max_inbox_size) {
    ++dropped_message_count_;
  } else {
    inbox_.emplace_back(source, std::move(*message));
  }
}

void ConfigurationService::handle_document(Bytes document, TimePoint now) {
  Result<Configuration> next = decode_configuration(document);
  if (!next) {
    log_problem(next.error().message);
    return;
  }
  if (next->has_assumed_site_ids && local_.find_configuration()) {
    return;
  }
  const std::string label = applied_topology_.format_node(view_.get_local_node());
  // A site that is renamed keeps its id.
  const bool has_node =
      next->topology.parse_node(label) ||
      (local_.find_configuration() && next->topology.find_node(view_.get_local_node()) != nullptr);
  if (!has_node) {
    // The peers may need it, if this node was the proposer.
    exchange_.set_document(*next, std::move(document));
    exchange_.notify_peers();
    log_problem(fmt::format("version {} of the configuration lacks this node, {}; stop it",
                            next->topology.version, label));
    return;
  }
  if (next->topology.version == 1 && !local_.find_configuration() &&
      compute_founding_digest(next->topology) == founding_digest_) {
    // The founders' files can have different backbone addresses.
    copy_backbone_addresses(local_.find_file()->topology, next->topology);
    copy_backbone_addresses(local_.find_file()->topology, next->target);
    document = encode_configuration(*next);
  }
  local_.set_configuration(std::move(*next), document);
  activate_configuration(now);
}

void ConfigurationService::activate_configuration(TimePoint now) {
  const Configuration& configuration = *local_.find_configuration();
  spdlog::info("using version {} of the configuration of deployment {:016x}",
               configuration.topology.version, configuration.deployment_id);
  activation_time_ = now;
  local_.set_document_node(view_.get_local_node());
  exchange_.set_document(configuration, to_bytes(local_.get_document()));
  consensus_.set_configuration(configuration, {});
  if (try_apply_topology(now)) {
    exchange_.notify_peers();
    store_state();
    idle_view_version_.reset();
    tracked_view_version_.reset();
    next_poll_ = next_submission_ = now;
  }
}

bool ConfigurationService::try_apply_topology(TimePoint now) {
  Topology topology = local_.build_topology();
  if (topology == applied_topology_) {
    return true;
  }
  if (!is_compatible(applied_topology_, topology)) {
    is_restarting_ = true;
    next_poll_ = never;
    host_.request_restart(local_);
    return false;
  }
  applied_topology_ = std::move(topology);
  apply_topology_(applied_topology_, now);
  return true;
}

void ConfigurationService::store_state(std::function<void(TimePoint)> handle_success) {
  next_store_retry_ = never;
  host_.store_state(
      local_.encode_state(consensus_.get_voter_state()),
      [this, version = applied_topology_.version, handle_success = std::move(handle_success)](
          const Result<void>& result, TimePoint now) {
        if (!result) {
          log_problem("the configuration is not stored: " + result.error().message);
          next_store_retry_ = now + retry_interval;
          return;
        }
        stored_version_ = version;
        if (handle_success) {
          handle_success(now);
        }
      });
}

void ConfigurationService::finish_change(std::optional<PendingChange>& change, TimePoint now) {
  if (!change) {
    return;
  }
  const Configuration& current = *local_.find_configuration();
  const auto target = local_.resolve_file(change->file, change->version,
                                          /*is_own_file=*/&change == &reloaded_change_);
  Result<uint64_t> result = current.target.version;
  if (!target) {
    result = std::unexpected(target.error());
  } else if (*target || current.target.version <= change->version) {
    if (now < change->deadline) {
      return;
    }
    std::vector<std::string> labels;
    labels.reserve(current.voters.size());
    for (const Voter& voter : current.voters) {
      labels.push_back(current.topology.format_node(voter.node) +
                       (view_.find_node_status(voter.node) ? "" : " (down)"));
    }
    result = make_error(
        "no quorum of the voters {} has committed a successor of version {} within {} s; the "
        "change may still take effect when they return. If most voters have restarted together, a "
        "change needs all of them, except those that it removes. If their hosts are lost for good, "
        "remove or replace them with `zephyr topology apply --force`",
        fmt::join(labels, ", "), current.topology.version, to_seconds(change_timeout));
    if (const Result<void> files = validate_founder_files(target->value_or(current.target), true);
        !files) {
      result = std::unexpected(files.error());
    }
  }
  std::exchange(change, std::nullopt).value().callback(result);
}

void ConfigurationService::track_node_boots(TimePoint now) {
  if (std::exchange(tracked_view_version_, view_.get_membership_version()) ==
      view_.get_membership_version()) {
    return;
  }
  for (const NodeId node : applied_topology_.list_nodes()) {
    const NodeBoot boot{
        view_.find_node_status(node).transform([](const auto& status) { return status.boot_id; }),
        now};
    if (NodeBoot& known = node_boots_.try_emplace(node, boot).first->second;
        known.boot_id != boot.boot_id) {
      known = boot;
    }
  }
}

void ConfigurationService::propose_change(TimePoint now) {
  if (applied_change_) {
    if (const auto next = check_file(applied_change_->file, applied_change_->is_forced); !next) {
      std::exchange(applied_change_, std::nullopt).value().callback(std::unexpected(next.error()));
    } else if (*next) {
      submit_document(**next, applied_change_->is_forced, now);
      return;
    }
  }
  // A refusal that a running node causes must not end with that node's next restart.
  if (local_.get_requested_target() && std::ranges::any_of(nodes_at_refusal_, [&](NodeId node) {
        return !view_.find_node_status(node);
      })) {
    log_problem(
        fmt::format("{} stays refused; to propose it again, reload it", local_.find_file()->name));
    local_.withdraw_request();
    if (!try_apply_topology(now)) {
      return;
    }
  }
  if (const std::optional<Topology>& target = local_.get_requested_target()) {
    const Result<void> files = validate_founder_files(*target, /*is_own_file=*/true);
    const Result<Configuration> next =
        files ? build_change(*target, /*is_forced=*/false) : std::unexpected(files.error());
    if (next) {
      submit_document(*next, /*is_forced=*/false, now);
      return;
    }
    log_problem(
        fmt::format("{} is not applied: {}", local_.find_file()->name, next.error().message));
    for (const NodeId node : applied_topology_.list_nodes()) {
      // The upgrade restarts the others, and a file may wait for its end.
      if (view_.supports_protocol_version(node, ProtocolVersion::release_0_4)) {
        nodes_at_refusal_.insert(node);
      }
    }
    next_submission_ = now + retry_interval;
  }
  // Version 1 has no step, and must stay while nodes may run release 0.3.1.
  if (applied_topology_.version > 1 && idle_view_version_ != view_.get_version() &&
      consensus_.find_proposer() == view_.get_local_node()) {
    const bool have_leases_expired = now >= activation_time_ + lease_timeout_;
    std::set<NodeId> unsettled_nodes;
    for (const auto& [node, boot] : node_boots_) {
      if (now < boot.change_time + lease_timeout_) {
        unsettled_nodes.insert(node);
      }
    }
    if (const auto next = plan_next_step(*local_.find_configuration(), view_, have_leases_expired,
                                         unsettled_nodes)) {
      submit_document(*next, /*is_forced=*/false, now);
    } else if (have_leases_expired && unsettled_nodes.empty()) {
      idle_view_version_ = view_.get_version();
    }
  }
}

void ConfigurationService::submit_document(const Configuration& next, bool is_forced,
                                           TimePoint now) {
  configuration_proto::Message message;
  message.set_version(next.topology.version - 1);
  message.mutable_submission()->set_document(
      std::string(to_string_view(encode_configuration(next))));
  message.mutable_submission()->set_is_forced(is_forced);
  sender_.send_message(consensus_.find_proposer(), Service::configuration,
                       serialize_message(message), {}, now);
  next_submission_ = now + retry_interval;
}

void ConfigurationService::advance_time(TimePoint now) {
  if (!std::exchange(has_started_, true)) {
    boot_time_ = activation_time_ = now;
  }
  for (const auto& [source, message] : std::exchange(inbox_, {})) {
    if (message.has_exchange_datagram()) {
      handle_datagram(to_byte_span(message.exchange_datagram()), now);
    } else if (!applied_topology_.is_provisional() && !is_restarting_) {
      consensus_.handle_message(source, message, now);
    }
  }
  if (now >= next_poll_ && !is_restarting_) {
    poll_state(now);
  }
  flush_datagrams(now);
}

void ConfigurationService::flush_datagrams(TimePoint now) {
  for (const auto& [peer, datagram] : std::exchange(outbox_, {})) {
    std::ranges::copy(datagram,
                      host_.get_exchange_sink().allocate_datagram(peer, datagram.size()).begin());
    if (view_.supports_protocol_version(peer, ProtocolVersion::release_0_4)) {
      configuration_proto::Message message;
      message.set_exchange_datagram(std::string(to_string_view(datagram)));
      sender_.send_message(peer, Service::configuration, serialize_message(message), {}, now);
    }
  }
}

void ConfigurationService::poll_state(TimePoint now) {
  last_poll_time_ = now;
  next_poll_ = now + poll_interval;
  exchange_.poll_peers(now);
  if (local_.awaits_confirmation()) {
    try_confirm_document(now);
  } else if (!local_.find_configuration() && local_.find_file()) {
    try_found_deployment(now);
  }
  if (!local_.find_configuration() || is_restarting_) {
    return;
  }
  if (next_store_retry_ <= now) {
    store_state();
  }
  finish_change(applied_change_, now);
  finish_change(reloaded_change_, now);
  if (local_.awaits_confirmation()) {
    return;
  }
  consensus_.recover_voter_state(now);
  track_node_boots(now);
  // The view is empty at first, so it cannot show that a change is unsafe.
  if (std::max(next_submission_, boot_time_ + VersionConsensus::boot_silence) <= now) {
    propose_change(now);
  }
}

void ConfigurationService::log_problem(std::string problem) {
  if (problem != logged_problem_) {
    logged_problem_ = std::move(problem);
    spdlog::warn("{}", logged_problem_);
  }
}

void ConfigurationService::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("configuration_version", "The version that the node has stored and applied.",
                 static_cast<double>(stored_version_));
  sink.add_counter("configuration_dropped_messages_total", "Malformed or excess messages.",
                   static_cast<double>(dropped_message_count_));
  sink.add_counter("configuration_invalid_datagrams_total",
                   "Datagrams that were malformed or not authenticated.",
                   static_cast<double>(exchange_.get_invalid_datagram_count()));
}

}  // namespace zephyr
