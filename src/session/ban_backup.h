#pragma once

#include "session/entry_table.h"

namespace zephyr {

/// Copies the bans of a sole member to another node, since one lost disk would lift them all. That
/// node is no member, and keeps them in its own table of the cell until a reset reads them back.
/// A node that sends no receipt in time, as with a full disk, is replaced like an unreachable one.
class BanBackup {
 public:
  /// `handle_copied_ban` is called for each key for which `is_pending` becomes false.
  using CopyCallback = std::function<void(EntryKey key, TimePoint now)>;

  BanBackup(SessionContext& context, CopyCallback handle_copied_ban)
      : context_(context), handle_copied_ban_(std::move(handle_copied_ban)) {}

  /// The entry of `key` has a new ban, or has been loaded with one.
  void add_ban(EntryKey key);
  /// The entry of `key` has been deleted.
  void remove_ban(EntryKey key) { keys_.erase(key); }
  /// A reachable node that has not timed out has yet to store the ban of `key`.
  [[nodiscard]] bool is_pending(EntryKey key) const {
    return !has_recipient_timed_out() && (unsent_keys_.contains(key) || sent_keys_.contains(key));
  }

  /// Call it after every change of the network or of `cell`.
  void select_recipient(const CellSpec& cell, TimePoint now);
  void handle_receipt(NodeId source, uint64_t nonce, TimePoint now);

  /// Call these only while the registrar votes.
  void send_copies(const CellSpec& cell, EntryTable& table, TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const;

 private:
  struct Recipient {
    NodeId node;
    BootId boot_id{};

    bool operator==(const Recipient&) const = default;
  };

  [[nodiscard]] std::optional<Recipient> find_recipient(const CellSpec& cell) const;
  [[nodiscard]] bool has_recipient_timed_out() const {
    return std::ranges::count(timed_out_recipients_, recipient_) != 0;
  }
  void handle_receipt_timeout(const CellSpec& cell, TimePoint now);
  /// `was_awaited` tells whether the queued keys have been pending so far.
  void set_recipient(std::optional<Recipient> recipient, bool was_awaited, TimePoint now);

  SessionContext& context_;
  CopyCallback handle_copied_ban_;
  /// Of every entry that has had a ban.
  absl::btree_set<EntryKey> keys_;
  std::optional<Recipient> recipient_;
  /// Reachable nodes without a receipt since their last timeout, in the order of those timeouts.
  std::vector<Recipient> timed_out_recipients_;
  absl::btree_set<EntryKey> unsent_keys_;
  /// The `unsent_keys_` for which a request may wait. They are sent first.
  absl::btree_set<EntryKey> priority_keys_;
  /// The batch of `nonce_`.
  absl::btree_set<EntryKey> sent_keys_;
  uint64_t nonce_ = 0;
  TimePoint retransmission_time_;
  /// The sum of the batch's retransmission intervals, which excludes a pause of this node.
  Duration receipt_wait_duration_{};
};

}  // namespace zephyr
