#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <functional>

#include "base/key_value_store.h"
#include "session/entry_map.h"
#include "session/session_context.h"

namespace zephyr {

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
  using Iterator = EntryMap::Iterator;
  using SyncCallback = std::function<void(EntryKey key, TimePoint now)>;
  using LoadCallback = absl::FunctionRef<void(const RegistrarEntry& entry)>;

  /// Loads the entries of `region`. `handle_sync` is called for each entry that becomes synced.
  EntryTable(SessionContext& context, KeyValueStore& store, const std::string& region,
             SyncCallback handle_sync, LoadCallback handle_loaded_entry);

  [[nodiscard]] const EntryMap& get_entries() const { return entries_; }
  /// The results of these four are valid until the next `advance_time`.
  [[nodiscard]] RegistrarEntry* find_entry(EntryKey key) { return entries_.find_entry(key); }
  [[nodiscard]] RegistrarEntry* find_entry(const StreamName& name) {
    return entries_.find_entry(name);
  }
  [[nodiscard]] const RegistrarEntry* find_entry(const StreamName& name) const {
    return entries_.find_entry(name);
  }
  RegistrarEntry& find_or_add_entry(const StreamName& name);

  /// Takes effect on disk with the next commit.
  void delete_entry(EntryKey key);

  [[nodiscard]] uint64_t get_highest_loaded_ban_generation() const {
    return highest_loaded_ban_generation_;
  }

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
  /// A member that leaves its cell misses later entries, so it is a newcomer if it returns. Its
  /// next counter still exceeds the erased one, which the witnesses keep.
  void erase_counter();
  [[nodiscard]] uint64_t get_former_counter() const { return former_counter_; }
  /// See `session_proto::DiskRecord`. The value is stored with the next counter.
  void set_merged_cell_version(uint64_t version);
  [[nodiscard]] std::optional<uint64_t> get_merged_cell_version() const {
    return merged_cell_version_;
  }
  /// The last cell version that has replaced a member, and in which this table has then synced
  /// every entry of the former cell.
  [[nodiscard]] std::optional<uint64_t> get_replacement_version() const {
    return replacement_version_;
  }
  void store_replacement_version(uint64_t version);
  [[nodiscard]] std::optional<session_proto::ReplacedMember> find_replaced_member(
      uint64_t cell_version) const {
    return replaced_member_ && replaced_member_->cell_version() == cell_version ? replaced_member_
                                                                                : std::nullopt;
  }
  void store_replaced_member(const session_proto::ReplacedMember& member);

  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const {
    return (changed_.empty() && !is_counter_due_) || is_committing_ ? never : next_commit_;
  }

 private:
  void start_commit();
  void handle_commit(const Result<void>& result, std::optional<uint64_t> counter, TimePoint now);

  SessionContext& context_;
  KeyValueStore& store_;
  std::string key_prefix_;
  std::string counter_key_;
  std::string replacement_key_;
  std::string replaced_member_key_;
  SyncCallback handle_sync_;
  /// A lookup unpacks its entry.
  mutable EntryMap entries_;
  absl::btree_set<EntryKey> changed_;
  absl::btree_set<EntryKey> committing_;
  uint64_t highest_loaded_ban_generation_ = 0;
  uint64_t disk_counter_ = 0;
  uint64_t former_counter_ = 0;
  uint64_t first_counter_ = 0;
  std::optional<uint64_t> next_counter_;
  bool is_counter_due_ = false;
  std::optional<uint64_t> merged_cell_version_;
  std::optional<uint64_t> replacement_version_;
  std::optional<session_proto::ReplacedMember> replaced_member_;
  bool is_committing_ = false;
  TimePoint next_commit_ = immediately;
  bool has_failed_commit_ = false;
};

}  // namespace zephyr
