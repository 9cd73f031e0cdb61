#pragma once

#include <absl/container/btree_set.h>

#include <functional>
#include <map>

#include "base/key_value_store.h"
#include "session/entry_key.h"
#include "session/session_context.h"

namespace zephyr {

/// While `void_generation` is that of the cell, a name's tickets from `first_generation` on are
/// valid nevertheless; see `SurvivorSurvey`.
struct TicketExemption {
  uint64_t void_generation = 0;
  uint64_t first_generation = 0;

  auto operator<=>(const TicketExemption&) const = default;
};

/// What a registrar remembers of one stream name. The stored values only rise.
struct RegistrarEntry {
  StreamName name;
  StreamRecord record;
  /// The highest generation promised to a ticket request.
  uint64_t reserved_generation = 0;
  TicketExemption exemption;
  Ban ban;
  /// Of the broadcast of `record`, in seconds since 1970; 0 if unknown.
  uint64_t start_time_s = 0;
  /// No ticket exceeds it with this registrar's answer. Not stored, so `reserved_generation` at
  /// first.
  uint64_t ticket_generation = reserved_generation;
  /// The start nonce of the last ticket request; detects its retransmission. Not stored.
  uint64_t last_start_nonce = 0;
  /// Not stored.
  TimePoint last_request_time = TimePoint::min();
  /// The `last_request_time` before the last start's ticket request. Not stored.
  TimePoint contention_time = TimePoint::min();
  /// The last epoch other than a stop that `record` had until `epoch_change_time`. Not stored.
  Epoch previous_epoch;
  TimePoint epoch_change_time = TimePoint::min();
  bool is_previous_epoch_stopped = false;
  /// The last recovery has shown that no later entry of the name was deleted. Not stored.
  bool is_confirmed = false;
  /// Set by the `EntryTable`.
  EntryKey key;

  [[nodiscard]] uint64_t get_generation() const {
    return std::max(reserved_generation, record.epoch.generation);
  }
};

void to_proto(const RegistrarEntry& entry, session_proto::Entry* output);
Result<RegistrarEntry> parse_entry(const session_proto::Entry& input);

inline constexpr std::string_view entry_key_prefix = "session/1/";
std::string format_entry_key_prefix(std::string_view region);
/// Returns nothing unless `value` is an entry of the stream that `stored_key` names.
std::optional<RegistrarEntry> parse_stored_entry(std::string_view stored_key, ByteSpan value);

/// A registrar's entries and their group commit: one commit is in flight at a time, and the next
/// one takes everything that changed meanwhile.
class EntryTable {
 public:
  using Iterator = std::map<EntryKey, RegistrarEntry>::const_iterator;
  using SyncCallback = std::function<void(EntryKey key)>;

  /// Loads the entries of `region`. `handle_sync` is called for each entry that becomes synced.
  EntryTable(SessionContext& context, KeyValueStore& store, const std::string& region,
             SyncCallback handle_sync);

  [[nodiscard]] const std::map<EntryKey, RegistrarEntry>& get_entries() const { return entries_; }
  [[nodiscard]] RegistrarEntry* find_entry(EntryKey key);
  [[nodiscard]] RegistrarEntry* find_entry(const StreamName& name);
  [[nodiscard]] const RegistrarEntry* find_entry(const StreamName& name) const;
  RegistrarEntry& find_or_add_entry(const StreamName& name);

  /// Takes effect on disk with the next commit.
  void delete_entry(EntryKey key);

  /// Resets `is_confirmed` of every entry.
  void clear_confirmations();

  /// Schedules the entry for the next commit.
  void mark_changed(const RegistrarEntry& entry);

  [[nodiscard]] bool is_synced(EntryKey key) const {
    return !changed_.contains(key) && !committing_.contains(key);
  }
  /// No change or deletion of a name with the id `stream` awaits its commit.
  [[nodiscard]] bool is_id_synced(StreamId stream) const;
  [[nodiscard]] bool is_fully_synced() const { return changed_.empty() && committing_.empty(); }

  /// The `session_proto::DiskCounter` on the disk; 0 for none.
  [[nodiscard]] uint64_t get_disk_counter() const { return disk_counter_; }
  /// The same, but 0 until the counter of the last `start_counter` is on the disk.
  [[nodiscard]] uint64_t get_voting_counter() const {
    return next_counter_ && disk_counter_ >= first_counter_ ? disk_counter_ : 0;
  }
  /// Stores a counter far above its own and `witnessed_counter`, and raises it with each commit.
  void start_counter(uint64_t witnessed_counter);
  /// During a recovery the counter stays, so that a further boot finds the same loss.
  void stop_counter() { next_counter_.reset(); }
  /// A member that leaves its cell misses later entries, so it is a newcomer if it returns.
  void erase_counter();

  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const {
    return (changed_.empty() && !is_counter_due_) || is_committing_ ? never : next_commit_;
  }

 private:
  void load_entry(std::string_view stored_key, ByteSpan value);
  void handle_commit(const Result<void>& result, std::optional<uint64_t> counter, TimePoint now);

  SessionContext& context_;
  KeyValueStore& store_;
  std::string key_prefix_;
  std::string counter_key_;
  SyncCallback handle_sync_;
  std::map<EntryKey, RegistrarEntry> entries_;
  absl::btree_set<EntryKey> changed_;
  absl::btree_set<EntryKey> committing_;
  uint64_t disk_counter_ = 0;
  uint64_t first_counter_ = 0;
  std::optional<uint64_t> next_counter_;
  bool is_counter_due_ = false;
  bool is_committing_ = false;
  TimePoint next_commit_ = immediately;
  bool has_failed_commit_ = false;
};

}  // namespace zephyr
