#pragma once

#include <memory>
#include <optional>

#include "base/key_value_store.h"
#include "base/message_sender.h"
#include "base/metrics.h"
#include "session/moderation.h"
#include "session/session_config.h"
#include "session/session_listener.h"
#include "topology/cell_map.h"
#include "topology/network_view.h"

namespace zephyr {

namespace proto::session {
class Message;
}  // namespace proto::session

class CellTable;
class Claimant;
class DiskWitness;
class GenerationFloor;
class NodeSurvey;
class OlderReleaseCells;
class Registrar;
struct MessageArrival;
struct SessionContext;

/// Publisher sessions of one node: the claims of its edge, and its registrars. Sans-I/O; see
/// docs/internals/sessions.md. Outgoing messages are batched until the next `advance_time`.
class Sessions {
 public:
  /// `boot_id` differs on every boot and seeds the nonces. `cluster_secret` signs tickets. Reads
  /// the topology from `view` and the registrars' entries from `store`; calls no listener. The
  /// references outlive this object, and `store` runs no callback after its destruction.
  Sessions(const SessionConfig& config, BootId boot_id, ByteSpan cluster_secret,
           const NetworkView& view, MessageSender& sender, KeyValueStore& store,
           SessionListener& listener, TimePoint now);
  ~Sessions();

  /// A publisher has one request at a time: a ticket request, then a claim, or only a claim.
  void request_ticket(const RequestTicket& command, TimePoint now);
  void claim_stream(const ClaimStream& command, TimePoint now);
  /// Ignores an unknown or closed publisher.
  void close_publisher(const ClosePublisher& command, TimePoint now);
  /// See `SessionListener::try_copy_start`. Has no effect unless `publisher` still waits.
  void finish_start_copy(PublisherId publisher, TimePoint now);
  /// Asks until when `epoch`, that of the closed `publisher`, was the highest accepted one.
  /// Answered by `handle_epoch_confirmed` or `handle_publisher_closed`, without a timeout.
  void query_epoch(PublisherId publisher, const StreamName& name, const Epoch& epoch,
                   TimePoint now);

  /// `callback` follows within the quorum timeout, under the rules of `SessionListener`. After a
  /// successful stop, no earlier session has a lease.
  void moderate_stream(const ModerateStream& command, ModerationCallback callback, TimePoint now);
  /// The epoch of `publisher` while its start is being copied, which makes that an event.
  [[nodiscard]] std::optional<Epoch> find_copied_start(PublisherId publisher) const;
  /// When the broadcast of the accepted `publisher` started, in seconds since 1970.
  [[nodiscard]] uint64_t get_start_time_s(PublisherId publisher) const;

  /// Returns the epoch to stamp on a frame or a backfill upload, or nothing if the publisher is
  /// not accepted or its leases have lapsed; they may resume. `now` must have been read after the
  /// frame was. One hash lookup.
  [[nodiscard]] std::optional<Epoch> find_leased_epoch(PublisherId publisher, TimePoint now) const;
  /// Starts loading what `find_leased_epoch` reads into the cache.
  void prefetch_publisher(PublisherId publisher) const;

  /// The highest record that a local registrar knows for `stream`.
  [[nodiscard]] std::optional<StreamRecord> find_record(const StreamName& name) const;

  /// The work of the local registrars so far; see `EntryMap::get_unpacked_count`.
  [[nodiscard]] uint64_t get_unpacked_entry_count() const;

  /// Every local registrar votes; true on a node without one. For `NodeStatus`; poll it.
  [[nodiscard]] bool is_recovered() const;
  /// A local registrar has not completed the last step of its cell, so the node must not advertise
  /// the version with that step; see `EntryMerge`.
  [[nodiscard]] bool is_merging() const;
  /// Adopts the cells of `topology` that are new or newer. It keeps every cell and hash target.
  /// Call it before `topology` is in the view.
  void set_cells(const Topology& topology, TimePoint now);
  /// See `OlderReleaseCells::take_cells`.
  std::optional<std::vector<CellSpec>> take_older_release_cells();
  /// The cells in use, which can be newer than those of the configuration.
  [[nodiscard]] std::span<const CellSpec> get_cells() const { return cell_map_.get_cells(); }
  /// Whether `get_cells` has changed since the last call.
  bool take_cell_change() { return std::exchange(has_cell_change_, false); }
  /// See `NodeStatus::recovered_cell_mask`.
  [[nodiscard]] uint64_t get_recovered_cell_mask() const;

  /// Recovered, and edges have claimed their current epochs here again. For `/healthz`.
  [[nodiscard]] bool is_ready() const;

  [[nodiscard]] bool is_isolated() const { return is_isolated_; }
  /// Unlike `!is_isolated()`, false after a boot until the links are up.
  [[nodiscard]] bool can_reach_quorum() const;

  /// Handles a `Service::session` message.
  void handle_message(NodeId source, ByteSpan payload, TimePoint now);
  void handle_network_change(TimePoint now);
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;
  void collect_metrics(MetricsSink& sink) const;

 private:
  /// `message` is empty if its payload is malformed.
  void dispatch_message(NodeId source, std::optional<proto::session::Message> message,
                        const MessageArrival& arrival, TimePoint now);
  Registrar* find_registrar(std::string_view region);
  void handle_cell_change(const CellSpec& cell, bool is_single_step, TimePoint now);
  [[nodiscard]] bool can_reach_cell_quorum(const CellSpec& cell) const;
  void update_isolation(TimePoint now);
  void advance_survey(TimePoint now);
  /// Discards what applies only until the local registrars have recovered from this boot.
  void finish_boot();

  KeyValueStore& store_;
  Topology topology_;
  CellMap cell_map_;
  std::unique_ptr<SessionContext> context_;
  std::unique_ptr<Claimant> claimant_;
  std::unique_ptr<GenerationFloor> floor_;
  std::unique_ptr<DiskWitness> witness_;
  std::unique_ptr<NodeSurvey> survey_;
  std::unique_ptr<CellTable> cell_table_;
  std::unique_ptr<OlderReleaseCells> older_release_;
  /// One per cell, whether or not this node is a member.
  std::vector<std::unique_ptr<Registrar>> registrars_;
  /// The time of the last `advance_time`; `get_next_wakeup` returns it when output is waiting.
  TimePoint last_advance_;
  /// Isolation is not evaluated before this time, while the links come up; then `never`.
  TimePoint first_isolation_check_;
  /// Until this time the first check waits for a quorum that is live to recover.
  TimePoint boot_recovery_end_;
  bool has_started_ = false;
  bool is_isolated_ = false;
  bool has_cell_change_ = false;
};

}  // namespace zephyr
