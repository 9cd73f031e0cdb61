#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/key_value_store.h"
#include "session/session_context.h"

namespace zephyr {

/// The highest session of each name that this edge has accepted lately. After a cell has lost its
/// quorum, the logs of all nodes show which broadcasts may continue; see `SurvivorSurvey`.
///
/// A session counts as running for `resume_window` after its last lease, until it is closed or the
/// node restarts. It stays on the disk for twice that uptime, so it outlasts the running state of
/// every session that it has superseded. The log of a cell's member could be lost with the cell, so
/// it is also copied to two other nodes.
class AcceptanceLog {
 public:
  AcceptanceLog(SessionContext& context, KeyValueStore& store, TimePoint now);

  /// The session of `epoch` holds a lease at this edge now.
  void record_lease(const StreamName& name, const Epoch& epoch, TimePoint now);
  /// The session has ended, been superseded, or been released at a quorum. Ignores an `epoch` that
  /// is not the name's highest.
  void record_closure(const StreamName& name, const Epoch& epoch, TimePoint now);

  /// Handles `acceptance_request`, `acceptance_copy` and `acceptance_receipt`.
  void handle_message(NodeId source, const CellSpec& cell, const session_proto::Message& message,
                      TimePoint now);
  void handle_network_change() { has_network_change_ = true; }
  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;
  [[nodiscard]] size_t get_session_count() const { return sessions_.size(); }

 private:
  struct Session {
    StreamName name;
    /// Its state is `ended` after a closure, and otherwise `live`.
    StreamRecord record;
    TimePoint running_end = TimePoint::min();
    TimePoint expiry;
    bool is_copy = false;
  };

  struct Recipient {
    NodeId node;
    BootId boot_id{};
    /// The recipient has every earlier session.
    uint64_t next_sequence = 0;
    TimePoint next_send_time = immediately;
  };

  [[nodiscard]] const Session* find_session(const StreamName& name) const;
  void merge_session(Session session, TimePoint now);
  void erase_oldest_session();
  /// Writes the sessions from `first_sequence` on for which `is_selected` holds.
  void write_page(uint64_t first_sequence, const std::function<bool(const Session&)>& is_selected,
                  session_proto::AcceptancePage& page, TimePoint now) const;
  void select_recipients();
  void send_copies(TimePoint now);
  void commit_changes(TimePoint now);

  SessionContext& context_;
  KeyValueStore& store_;
  /// By the sequence number of their last change, which is also the order of their expiry.
  std::map<uint64_t, Session> sessions_;
  /// By name.
  absl::flat_hash_map<std::string, uint64_t> sequences_;
  uint64_t next_sequence_ = 0;
  /// After the last session that is no copy.
  uint64_t own_end_sequence_ = 0;
  /// The expiry of the last session that an overflow has erased.
  TimePoint incomplete_end_ = TimePoint::min();
  absl::btree_set<std::string> changed_names_;
  TimePoint next_commit_ = immediately;
  std::vector<Recipient> recipients_;
  bool has_network_change_ = true;
};

}  // namespace zephyr
