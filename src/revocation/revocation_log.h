#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>

#include "auth/revocation_list.h"
#include "base/key_value_store.h"
#include "wire/revocation.pb.h"

namespace zephyr {

namespace revocation_proto = proto::revocation;

/// A node's copy of every origin's revocations, in memory and on its disk. Of each origin it has
/// all that are unexpired up to a sequence number, so that one number tells what it lacks.
class RevocationLog {
 public:
  struct Origin {
    uint64_t received_sequence = 0;
    uint64_t stored_sequence = 0;
    absl::btree_map<uint64_t, Revocation> revocations;
  };

  /// Loads the revocations of `store`, which outlives this object. A store that was replaced while
  /// the node ran may have holes, so its revocations become the first ones of `local_origin`.
  RevocationLog(KeyValueStore& store, uint64_t local_origin);

  [[nodiscard]] const RevocationList& get_list() const { return list_; }
  [[nodiscard]] const std::map<uint64_t, Origin>& get_origins() const { return origins_; }
  /// An unknown origin is empty.
  [[nodiscard]] const Origin& get_origin(uint64_t origin) const;
  [[nodiscard]] uint64_t get_failed_commit_count() const { return failed_commit_count_; }

  void set_complete(bool is_complete) { list_.set_complete(is_complete); }
  /// `revocation` follows the received ones of its origin.
  void append_revocation(const Revocation& revocation);
  /// The revocations of `origin` that are missing up to `sequence` have expired.
  void skip_expired_revocations(uint64_t origin, uint64_t sequence);
  void remove_expired_revocations(uint64_t time_s, size_t max_count);

  void advance_time(TimePoint now);
  [[nodiscard]] TimePoint get_next_wakeup() const {
    return changes_.empty() ? never : next_commit_time_;
  }

 private:
  /// The disk gets the revocation of this origin and sequence number, or loses it if it is absent.
  using Change = std::pair<uint64_t, uint64_t>;

  [[nodiscard]] KeyValueWrite create_write(const Change& change) const;
  void insert_revocation(const Revocation& revocation);
  void handle_commit(size_t change_count, const Result<void>& result, TimePoint now);

  KeyValueStore& store_;
  RevocationList list_;
  /// An origin without revocations stays until the next boot.
  std::map<uint64_t, Origin> origins_;
  /// The expiry, origin and sequence number of the revocations that expire.
  absl::btree_set<std::tuple<uint64_t, uint64_t, uint64_t>> expiries_;
  /// Committed in order, so that the disk never has a hole.
  std::deque<Change> changes_;
  /// `never` during a commit.
  TimePoint next_commit_time_ = TimePoint::min();
  uint64_t failed_commit_count_ = 0;
  bool has_start_key_ = false;
};

/// These omit `Revocation::origin`.
void to_proto(const Revocation& revocation, revocation_proto::Entry* output);
std::optional<Revocation> parse_revocation(const revocation_proto::Entry& input, uint64_t origin);

}  // namespace zephyr
