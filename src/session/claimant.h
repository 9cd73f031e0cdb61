#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <bitset>
#include <map>

#include "base/timer_queue.h"
#include "session/registrar_channel.h"
#include "session/ticket.h"

namespace zephyr {

/// The edge's side of the protocol: collects quorums for tickets and claims, and checks leases.
class Claimant {
 public:
  Claimant(SessionContext& context, ByteSpan cluster_secret);

  void request_ticket(const RequestTicket& command, TimePoint now);
  void claim_stream(const ClaimStream& command, TimePoint now);
  void close_publisher(const ClosePublisher& command, TimePoint now);
  void finish_start_copy(PublisherId publisher, TimePoint now);
  void query_epoch(PublisherId publisher, const StreamName& name, const Epoch& epoch,
                   TimePoint now);
  void moderate_stream(const ModerateStream& command, ModerationCallback callback, TimePoint now);
  [[nodiscard]] std::optional<Epoch> find_copied_start(PublisherId publisher) const;
  [[nodiscard]] uint64_t get_start_time_s(PublisherId publisher) const {
    return publishers_.at(publisher)->start_time_s;
  }
  [[nodiscard]] std::optional<Epoch> find_leased_epoch(PublisherId publisher, TimePoint now) const;
  void prefetch_publisher(PublisherId publisher) const;

  /// If `is_single_step`, keeps the votes of the members that stay.
  void set_membership(const CellSpec& spec, bool is_single_step);
  void handle_renewal(const std::string& region, NodeId source,
                      const session_proto::Renewal& renewal, TimePoint now);

  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;
  [[nodiscard]] size_t get_request_count() const { return requests_.size(); }

 private:
  struct Cell {
    CellSpec spec;
    /// Parallel to `spec.members`.
    std::vector<RegistrarChannel> channels;
    absl::btree_set<uint64_t> request_ids;
    /// The tickets and claims that have no quorum yet.
    absl::btree_set<uint64_t> undecided_request_ids;
    TimePoint next_heartbeat = never;
    bool needs_flush = false;
  };

  enum class Stage : uint8_t { reserving, claiming, accepted, querying, releasing };

  /// A stop or a change of a ban. Each attempt reserves a generation with one request, as for a
  /// ticket, and writes with a second one.
  struct Moderation {
    ModerateStream command;
    ModerationCallback callback;
    TimePoint arrival_time;
    /// The highest that a member has refused a stop for.
    uint64_t known_generation = 0;
    /// The highest that a member has reported to a read.
    std::optional<uint64_t> epoch_generation;
    size_t attempt_count = 0;
    /// The newest that a member has reported.
    Ban ban;
  };

  struct Request {
    Stage stage = Stage::reserving;
    /// Until this time a quorum's leases are known to hold.
    mutable TimePoint cached_lease_expiry = TimePoint::min();
    /// While reserving, only `start_nonce` is set.
    Epoch epoch;
    uint64_t id = 0;
    PublisherId publisher{};
    StreamName name;
    Cell* cell = nullptr;
    /// The level that each member should confirm: a generation while reserving (0 until a quorum
    /// has answered), and a `session_proto::Phase` afterwards.
    uint64_t target_level = 0;
    /// What each member has confirmed under its current grant; 0 for nothing.
    std::array<uint64_t, max_cell_size> levels{};
    TimePoint deadline;
    /// While reserving, the latest that a member has reported; see `TicketIssued`.
    TimePoint last_contention_time = TimePoint::min();
    /// While querying, the earliest that a member has reported.
    TimePoint superseded_time = never;
    /// Set at the release of an accepted claim.
    FrameSequence end_sequence;
    /// Until it is set, no registrar knows the request, and closing it needs no release.
    bool was_sent = false;
    /// Also once the start has been passed to `SessionListener::try_copy_start`.
    bool was_accepted = false;
    bool awaits_start_copy = false;
    /// See `ClaimStream`.
    bool is_resume_only = false;
    bool has_closed_earlier_attempts = false;
    bool has_unconfirmed_end = false;
    /// The members that have answered `REFUSAL_UNKNOWN_BROADCAST` or `REFUSAL_UNRESERVED_TICKET`,
    /// and wait for another one's vote.
    std::bitset<max_cell_size> abstaining_members;
    /// The members that have answered `REFUSAL_DELETED_NAME` or `REFUSAL_NOT_RESUMABLE`. The others
    /// can still be a quorum.
    std::bitset<max_cell_size> members_without_ticket;

    /// What the registrars merge: the ban that a moderation sets, or for a ticket the newest one
    /// that a member has reported.
    Ban ban;
    /// The members that have refused the ticket because of `ban`.
    std::bitset<max_cell_size> banning_members;
    /// The earliest of the local time of the claim and those that members have reported.
    uint64_t start_time_s = 0;
    /// While querying: see `session_proto::Answer`.
    bool is_superseded_by_stop = false;
    /// Set until the release, in place of `publisher`.
    std::shared_ptr<Moderation> moderation;

    [[nodiscard]] bool is_confirmed_by(size_t member_index) const {
      return levels[member_index] >= std::max<uint64_t>(target_level, 1);
    }
  };

  Request* try_add_request(PublisherId publisher, const StreamName& name, TimePoint now);
  Request& add_request(PublisherId publisher, const StreamName& name, TimePoint now);
  void erase_request(Request& request);
  void set_target_level(Request& request, uint64_t level);
  void set_deadline(Request& request, TimePoint deadline);
  void write_request(uint64_t request_id, session_proto::Request& output, TimePoint now);
  void flush_heartbeats(Cell& cell, bool is_heartbeat_due, TimePoint now);

  /// When the leases of the last quorum that confirmed `level` expire.
  static TimePoint compute_quorum_expiry(const Request& request, uint64_t level);
  void handle_answer(Cell& cell, size_t member_index, const session_proto::Answer& answer,
                     TimePoint now);
  void handle_refusal(Cell& cell, size_t member_index, const session_proto::Refusal& refusal,
                      bool is_revocation, TimePoint now);
  static void retry_abstaining_members(Request& request);
  void handle_deadline(Request& request, TimePoint now);
  void try_decide_request(Request& request, TimePoint now);
  /// Starts the copy if `request`, which has a quorum, needs one. Returns true while it is pending.
  bool await_start_copy(Request& request, TimePoint now);
  /// Issues the ticket, or starts another round. Requires a quorum of answers.
  void advance_reservation(Request& request, TimePoint now);
  void release_request(Request& request, bool ends_stream, TimePoint now);
  void report_closure(PublisherClosed event, TimePoint now);

  // These are in claimant_moderation.cpp.
  /// Reserves if `generation` is 0, and otherwise writes with it.
  void send_moderation(const std::shared_ptr<Moderation>& moderation, uint64_t generation,
                       TimePoint now);
  /// Returns false if `answer` does not count.
  static bool merge_answer_ban(Request& request, const session_proto::Answer& answer);
  /// Returns false if `answer` does not count, because the moderation may override a request that
  /// arrived after it. If that is certain, the moderation fails and `request` is erased.
  bool check_moderation_order(Request& request, const RegistrarChannel& channel,
                              const session_proto::Answer& answer, TimePoint now);
  /// Requires a quorum of answers.
  void advance_moderation(Request& request, TimePoint now);
  void retry_moderation(Request& request, const session_proto::Refusal& refusal,
                        std::string_view detail, TimePoint now);
  void finish_moderation(Request& request, const Result<ModerationResult>& result, TimePoint now);
  void handle_ban_refusal(Request& request, size_t member_index, const Ban& ban, TimePoint now);
  /// Closes the publisher if the newest ban of a quorum is in force.
  bool try_close_banned_publisher(Request& request, TimePoint now);

  SessionContext& context_;
  Digest ticket_key_;
  std::optional<Digest> secondary_ticket_key_;
  std::map<std::string, Cell, std::less<>> cells_;
  std::map<uint64_t, Request> requests_;
  /// The requests that are not releasing.
  absl::flat_hash_map<PublisherId, Request*> publishers_;
  TimerQueue<uint64_t> deadlines_;
  uint64_t next_request_id_ = 1;
};

}  // namespace zephyr
