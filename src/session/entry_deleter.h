#pragma once

#include <set>

#include "session/entry_table.h"
#include "session/generation_floor.h"

namespace zephyr {

/// Deletes the entries of unused names while a registrar's table is nearly full.
///
/// `SessionContext::deleted_generation` replaces them. An entry is deleted only once no other
/// member has an older one of its name, which would vouch for a superseded ticket.
class EntryDeleter {
 public:
  using EntryPredicate = std::function<bool(const RegistrarEntry& entry, TimePoint now)>;

  EntryDeleter(SessionContext& context, EntryTable& table, GenerationFloor& floor,
               EntryPredicate is_unused, std::function<void(EntryKey)> handle_deletion)
      : context_(context),
        table_(table),
        floor_(floor),
        is_unused_(std::move(is_unused)),
        handle_deletion_(std::move(handle_deletion)) {}

  /// Call it when the membership changes.
  void cancel_batch() { batch_.clear(); }
  void handle_reply(NodeId source, const session_proto::DeletionReply& reply);

  /// Call these only while the registrar votes in `cell`.
  void advance_time(const CellSpec& cell, TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

 private:
  void start_batch(const CellSpec& cell, TimePoint now);
  void send_requests(const CellSpec& cell, TimePoint now);
  void delete_batch(TimePoint now);

  SessionContext& context_;
  EntryTable& table_;
  GenerationFloor& floor_;
  EntryPredicate is_unused_;
  std::function<void(EntryKey)> handle_deletion_;
  EntryKey next_key_;
  std::vector<RegistrarEntry> batch_;
  uint64_t batch_nonce_ = 0;
  /// The members that have not confirmed `batch_`.
  std::set<NodeId> pending_members_;
  TimePoint next_attempt_ = immediately;
};

}  // namespace zephyr
