#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>

#include "configuration/configuration_service.h"
#include "session/session_context.h"
#include "session/sessions.h"
#include "storage/memory_key_value_store.h"

namespace zephyr {

struct PublisherHistory {
  size_t node = 0;
  StreamName name;
  /// The highest generation issued or accepted for the stream before the ticket request.
  uint64_t earlier_generation = 0;
  Bytes ticket;
  TimePoint last_contention_time = never;
  /// The result of `Sessions::query_epoch`.
  std::optional<TimePoint> confirmed_end_time;
  std::optional<Epoch> epoch;
  TimePoint accept_time;
  std::optional<PublisherClosed> closure;
  /// Closed by its client, by the protocol or by a crash.
  bool is_gone = false;
  /// See `SessionCluster::claim_after_closing`.
  bool has_closed_earlier_attempts = false;
};

/// `Sessions` objects on a scripted network, one site per node. Nodes 0 to `member_count - 1` form
/// the cell of the region "home". After every step it checks that no session holds a lease once a
/// higher one has been accepted, and that each ticket is higher than all that preceded its request.
class SessionCluster {
 public:
  /// Returns the one-way delay of a message, or nothing to drop it.
  using DelayFunction = std::function<std::optional<Duration>(size_t source, size_t destination,
                                                              const session_proto::Message&)>;

  class Node;

  /// Of every session.
  static constexpr FrameSequence end_sequence{100};

  /// With `has_configuration`, each node also runs a `ConfigurationService`. The last
  /// `last_site_size` nodes share a site.
  SessionCluster(size_t node_count, size_t member_count, SessionConfig config = {},
                 bool has_configuration = false, size_t last_site_size = 1);
  ~SessionCluster();

  void run_for(Duration duration);
  /// Returns false if `condition` is still false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 10s);
  bool run_until_ready();
  bool run_until_accepted(PublisherId publisher, Duration timeout = 10s);
  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] TimePoint get_node_time(size_t node) const;

  void stop_node(size_t node);
  /// Starts a new boot; stops the node first if it is running. See `SessionConfig` for the number.
  void restart_node(size_t node, uint64_t declared_incarnation = 0);
  void pause_node(size_t node, Duration duration);
  /// The pause starts after the node has read `now`, and before it reads its messages.
  void pause_node_within_step(size_t node, Duration duration);
  void set_clock_rate(size_t node, double rate);
  /// Gives the cell "home" these members in the topology of one node, as if that were committed.
  /// With `has_configuration`, it edits and reloads the node's file, and returns false if that is
  /// refused.
  bool reload_members(size_t node, uint32_t version, const std::vector<size_t>& members);
  /// The topology file that the next boot of `node` reads.
  [[nodiscard]] Topology& get_topology(size_t node);
  [[nodiscard]] ConfigurationService& get_configuration(size_t node);

  void set_link(size_t source, size_t destination, bool is_up);
  /// Cuts both directions between `node` and each of `others`.
  void disconnect_node(size_t node, const std::vector<size_t>& others);
  void isolate_node(size_t node);
  void restore_links();
  /// Of every path in the views, and of the messages between sites unless there is a delay
  /// function.
  void set_path_delay(Duration delay);
  void set_delay_function(DelayFunction function) { delay_function_ = std::move(function); }
  void set_duplicate_percent(uint64_t percent) { duplicate_percent_ = percent; }

  PublisherId request_ticket(size_t node, std::string_view name);
  PublisherId claim_stream(size_t node, std::string_view name, Bytes ticket, uint32_t attempt,
                           bool is_resume_only = false, const PublishOptions& options = {});
  /// The client leaves the lower attempts of `ticket` without telling their edges, and says so in
  /// its claim. Their leases may then overlap the higher attempts of `ticket`, but no other epoch.
  PublisherId claim_after_closing(size_t node, std::string_view name, Bytes ticket,
                                  uint32_t attempt);
  /// Runs until the ticket is issued; throws if it is not.
  Bytes obtain_ticket(size_t node, std::string_view name);
  void close_publisher(PublisherId publisher, bool ends_stream);
  void query_epoch(PublisherId publisher);

  [[nodiscard]] bool is_running(size_t node) const;
  /// The first cell that the running `node` uses.
  [[nodiscard]] CellSpec get_cell(size_t node) const;
  [[nodiscard]] bool has_lease(PublisherId publisher) const;
  [[nodiscard]] const PublisherHistory& get_history(PublisherId publisher) const;
  [[nodiscard]] Sessions& get_sessions(size_t node);
  [[nodiscard]] MemoryKeyValueStore& get_disk(size_t node);
  [[nodiscard]] StreamState get_state(size_t node, std::string_view name);
  [[nodiscard]] double get_metric(size_t node, std::string_view name);
  [[nodiscard]] uint64_t get_message_count() const { return message_count_; }
  /// The most entries that one node has unpacked between two steps, without those of its boot.
  [[nodiscard]] uint64_t get_max_step_entry_count() const { return max_step_entry_count_; }
  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  struct Message {
    size_t source = 0;
    size_t destination = 0;
    Bytes payload;
    /// Unset for a datagram of the `DocumentExchange`.
    std::optional<Service> service = Service::session;
  };

  [[nodiscard]] NodeId to_node_id(size_t node) const;
  void run_step();
  void check_leases();
  void run_configuration(Node& node, std::span<const Message> inbox);
  void notify_network_change();
  PublisherId add_publisher(size_t node, std::string_view name);

  SessionConfig config_;
  bool has_configuration_;
  size_t last_site_;
  uint64_t deployment_id_ = 0;
  /// By version: the first document that a node has used.
  std::map<uint64_t, Configuration> documents_;
  TimePoint now_;
  std::mt19937_64 random_{1};
  std::vector<std::unique_ptr<Node>> nodes_;
  std::multimap<TimePoint, Message> messages_;
  std::set<std::pair<size_t, size_t>> failed_links_;
  Duration path_delay_ = 10ms;
  DelayFunction delay_function_;
  uint64_t duplicate_percent_ = 0;
  uint64_t message_count_ = 0;
  uint64_t max_step_entry_count_ = 0;
  std::vector<PublisherHistory> histories_;
  /// Accepted publishers that are not known to be gone.
  std::vector<PublisherId> accepted_publishers_;
  /// Both by name.
  std::map<std::string, Epoch> highest_epochs_;
  std::map<std::string, uint64_t> highest_generations_;
  std::vector<std::string> violations_;
};

}  // namespace zephyr
