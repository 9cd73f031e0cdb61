#pragma once

#include "session/entry_table.h"

namespace zephyr {

/// Copies the bans of a sole member to another node, since one lost disk would lift them all. That
/// node is no member, and keeps them in its own table of the cell until a reset reads them back.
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
  /// A reachable node has yet to store the ban of `key`.
  [[nodiscard]] bool is_pending(EntryKey key) const {
    return unsent_keys_.contains(key) || sent_keys_.contains(key);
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

  SessionContext& context_;
  CopyCallback handle_copied_ban_;
  /// Of every entry that has had a ban.
  absl::btree_set<EntryKey> keys_;
  std::optional<Recipient> recipient_;
  absl::btree_set<EntryKey> unsent_keys_;
  /// The batch of `nonce_`.
  absl::btree_set<EntryKey> sent_keys_;
  uint64_t nonce_ = 0;
  TimePoint retransmission_time_;
};

}  // namespace zephyr
