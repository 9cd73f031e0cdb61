#pragma once

#include "base/key_value_store.h"
#include "base/metrics.h"
#include "configuration/document_exchange.h"
#include "configuration/local_configuration.h"
#include "configuration/version_consensus.h"

namespace zephyr {

/// What the daemon or the simulator does for a `ConfigurationService`.
class ConfigurationHost {
 public:
  virtual ~ConfigurationHost() = default;

  /// Replaces the stored state, with the contract of `KeyValueStore::commit_writes`.
  virtual void store_state(Bytes state, KeyValueStore::CommitCallback callback) = 0;
  /// The running node has used other site ids or hash targets than `local`, and must start again
  /// with it. The service does nothing further.
  virtual void request_restart(const LocalConfiguration& local) = 0;
  /// For the datagrams of the `DocumentExchange`.
  virtual DatagramSink& get_exchange_sink() = 0;
};

/// Keeps this node on the newest configuration, and commits changes; see
/// docs/internals/configuration.md. Sans-I/O.
class ConfigurationService final : DatagramSink {
 public:
  static constexpr Duration poll_interval = 200ms;
  /// A change that is not committed within this time is reported as undecided.
  static constexpr Duration change_timeout = 8s;

  struct Config {
    BootId boot_id{};
    Bytes cluster_secret;
    /// Longer than any lease of a session, on any clock.
    Duration lease_timeout{};
    /// Puts `topology` into the view before it returns.
    std::function<void(const Topology& topology, TimePoint now)> apply_topology;
    /// See `DocumentExchange::Config`.
    std::optional<Bytes> secondary_secret;
  };

  /// The references outlive the service, and `host` runs no callback after its destruction.
  struct Environment {
    const NetworkView& view;
    MessageSender& sender;
    ConfigurationHost& host;
  };

  /// Gets the version that has the requested target.
  using ChangeCallback = std::function<void(const Result<uint64_t>& version)>;

  /// The view has `local.build_topology()`.
  ConfigurationService(const Config& config, LocalConfiguration local,
                       const Environment& environment, TimePoint now);

  /// The version that would adopt `file`, or nothing if it asks for no change. A file without a
  /// `version` key counts as an edit of the current version.
  [[nodiscard]] Result<std::optional<Configuration>> check_file(const TopologyFile& file,
                                                                bool is_forced) const;
  /// Commits `file` if no other change is committed first. Calls `callback` once, maybe at once.
  void apply_file(TopologyFile file, bool is_forced, ChangeCallback callback, TimePoint now);
  /// Replaces the node's own file, or fails and changes nothing. If the file asks for a change, the
  /// node proposes it until it is committed or stale. Unless it fails, calls `callback` once.
  Result<void> reload_file(TopologyFile file, ChangeCallback callback, TimePoint now);
  /// Joins a deployment of release 0.3.1, which uses `cells`. No effect on a node with a document.
  void adopt_older_release_cells(std::vector<CellSpec> cells, TimePoint now);

  /// Handles a datagram for which `DocumentExchange::is_exchange_datagram` holds.
  void handle_datagram(ByteSpan datagram, TimePoint now);
  /// Queues a `Service::configuration` message for `advance_time`.
  void handle_message(NodeId source, ByteSpan payload);
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const {
    return inbox_.empty() && outbox_.empty() ? next_poll_ : TimePoint::min();
  }

  [[nodiscard]] const LocalConfiguration& get_local() const { return local_; }
  [[nodiscard]] const std::set<NodeId>& get_foreign_peers() const {
    return exchange_.get_foreign_peers();
  }
  /// These two are for the node's `NodeStatus`; poll them.
  [[nodiscard]] uint64_t get_stored_version() const { return stored_version_; }
  [[nodiscard]] uint64_t get_founding_digest() const {
    return !local_.find_configuration() || (can_found_alone_ && stored_version_ > 0)
               ? founding_digest_
               : 0;
  }
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct PendingChange {
    TopologyFile file;
    bool is_forced = false;
    /// The version that `file` derives from, unless it has a `version` key.
    uint64_t version = 0;
    ChangeCallback callback;
    TimePoint deadline;
  };

  struct NodeBoot {
    /// Empty while the node is absent.
    std::optional<BootId> boot_id;
    TimePoint change_time;
  };

  MutableByteSpan allocate_datagram(NodeId destination, size_t size) override {
    return outbox_.emplace_back(destination, Bytes(size)).second;
  }
  /// Sends each datagram of `exchange_` directly, and also through the overlay if that reaches the
  /// peer: a firewall may pass only what leaves from the address that a channel has learned.
  void flush_datagrams(TimePoint now);
  void poll_state(TimePoint now);
  void update_founding_digest();
  void try_found_deployment(TimePoint now);
  /// Ends `LocalConfiguration::awaits_confirmation` once a peer has no later version.
  void try_confirm_document(TimePoint now);
  void handle_document(Bytes document, TimePoint now);
  /// Uses, stores and serves the document that `local_` has just got.
  void activate_configuration(TimePoint now);
  /// Returns false if the node has to restart instead.
  bool try_apply_topology(TimePoint now);
  void store_state(std::function<void(TimePoint)> handle_success = {});
  /// Reports the outcome of `change` and resets it, once there is one.
  void finish_change(std::optional<PendingChange>& change, TimePoint now);
  /// Records the nodes that have started or stopped since the last call.
  void track_node_boots(TimePoint now);
  void propose_change(TimePoint now);
  [[nodiscard]] Result<Configuration> build_change(const Topology& target, bool is_forced) const;
  /// Fails if `target` changes the cells, and a node would run the former ones alone after losing
  /// its disk. With `is_own_file`, `target` is from this node's file, which is therefore current.
  [[nodiscard]] Result<void> validate_founder_files(const Topology& target, bool is_own_file) const;
  void submit_document(const Configuration& next, bool is_forced, TimePoint now);
  void log_problem(std::string problem);

  const NetworkView& view_;
  MessageSender& sender_;
  ConfigurationHost& host_;
  std::function<void(const Topology&, TimePoint)> apply_topology_;
  LocalConfiguration local_;
  /// The first `advance_time` moves it, because the constructor precedes the loading of the disks.
  TimePoint boot_time_;
  const Duration lease_timeout_;
  /// When this boot got its document.
  TimePoint activation_time_ = boot_time_;
  DocumentExchange exchange_;
  VersionConsensus consensus_;
  /// The last one that the host has applied.
  Topology applied_topology_;
  std::optional<PendingChange> applied_change_;
  std::optional<PendingChange> reloaded_change_;
  std::vector<std::pair<NodeId, configuration_proto::Message>> inbox_;
  std::vector<std::pair<NodeId, Bytes>> outbox_;
  uint64_t dropped_message_count_ = 0;
  uint64_t stored_version_ = 0;
  /// Of the node's file; 0 without one.
  uint64_t founding_digest_ = 0;
  /// The file has one site, whose voter is this node.
  bool can_found_alone_ = false;
  /// Since when a peer has been live while the document awaits confirmation.
  TimePoint peer_contact_time_ = never;
  TimePoint last_poll_time_;
  TimePoint next_poll_;
  TimePoint next_submission_ = TimePoint::min();
  TimePoint next_store_retry_ = never;
  /// Those that were running while the change that the file asks for was refused.
  std::set<NodeId> nodes_at_refusal_;
  /// As of the view's version `tracked_view_version_`.
  std::map<NodeId, NodeBoot> node_boots_;
  std::optional<uint64_t> tracked_view_version_;
  /// The view's version at which the planner last found no step.
  std::optional<uint64_t> idle_view_version_;
  /// The last reason for which the node waits, so that each is logged once.
  std::string logged_problem_;
  bool has_started_ = false;
  bool is_restarting_ = false;
};

}  // namespace zephyr
