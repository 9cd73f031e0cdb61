#pragma once

#include <map>

#include "base/key_value_store.h"

namespace zephyr {

/// A `KeyValueStore` for tests and the simulator. It outlives the simulated process that uses it;
/// its owner decides when writes become durable. Header-only, so any module's tests can use it.
class MemoryKeyValueStore final : public KeyValueStore {
 public:
  using Entries = std::map<std::string, Bytes, std::less<>>;

  void scan_prefix(std::string_view prefix, const Visitor& visitor) const override {
    for (auto entry = entries_.lower_bound(prefix);
         entry != entries_.end() && entry->first.starts_with(prefix); ++entry) {
      visitor(entry->first, entry->second);
    }
  }

  void commit_writes(std::vector<KeyValueWrite> writes, CommitCallback callback) override {
    pending_.push_back({std::move(writes), std::move(callback)});
  }

  [[nodiscard]] bool has_pending_operations() const { return !pending_.empty(); }

  /// Syncs the pending commits and runs their callbacks. Commits that those start stay pending.
  void complete_operations(TimePoint now) {
    for (Commit& commit : std::exchange(pending_, {})) {
      if (is_full_) {
        commit.callback(make_error("the simulated disk is full"), now);
        continue;
      }
      for (KeyValueWrite& write : commit.writes) {
        apply_write(std::move(write));
      }
      commit.callback({}, now);
    }
  }

  /// Makes `write` durable at once.
  void apply_write(KeyValueWrite write) {
    if (write.value) {
      entries_[write.key] = std::move(*write.value);
    } else {
      entries_.erase(write.key);
    }
  }

  /// Drops the pending commits and their callbacks. Call it when the simulated process ends.
  void simulate_crash() { pending_.clear(); }

  /// While full, every commit fails.
  void set_full(bool is_full) { is_full_ = is_full; }
  [[nodiscard]] bool is_full() const { return is_full_; }

  /// The durable state. Restoring an earlier value simulates a stale disk; `{}` an empty one.
  [[nodiscard]] const Entries& get_snapshot() const { return entries_; }
  void restore_snapshot(Entries entries) { entries_ = std::move(entries); }

 private:
  struct Commit {
    std::vector<KeyValueWrite> writes;
    CommitCallback callback;
  };

  Entries entries_;
  std::vector<Commit> pending_;
  bool is_full_ = false;
};

}  // namespace zephyr
