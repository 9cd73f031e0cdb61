#pragma once

#include <utility>
#include <vector>

#include "base/token_bucket.h"
#include "storage/catalog/catalog_database.h"
#include "storage/catalog/sorted_store.h"

namespace zephyr::storage {

/// Runs transactions while the writes of earlier ones are being committed, so that a slow sync
/// delays no read. The writes of a failed commit stay readable, and are a part of the next one.
class TransactionRunner {
 public:
  struct Completion {
    CatalogDatabase::Callback callback;
    TransactionStatus status = TransactionStatus::failed;
  };

  /// While more bytes are not synced, transactions that write fail.
  static constexpr size_t max_unsynced_bytes = size_t{64} << 20;

  /// Between the commits of a busy database, unless a transaction has `SyncMode::await`. A commit
  /// costs as much as three transactions; see journal/recording-cost.md.
  static constexpr Duration group_commit_interval = 50ms;

  explicit TransactionRunner(SortedStore& store) : store_(store), committing_(store) {}

  /// Blocks while it reads.
  void run_transaction(const CatalogDatabase::Transaction& transaction, SyncMode mode,
                       CatalogDatabase::Callback callback);
  /// When `start_commit` is due, if `needs_commit`.
  [[nodiscard]] TimePoint get_commit_time() const;
  /// Counts a commit that starts at `now` toward `group_commit_interval`.
  void charge_commit(TimePoint now);
  /// Returns the writes to commit, which stay valid until `finish_commit`; or null if there are
  /// none or a commit is in progress.
  const SortedWrites* start_commit();
  void finish_commit(bool is_synced);
  /// Runs `transaction` and a commit on the calling thread. No commit may be in progress.
  TransactionStatus run_and_commit(const CatalogDatabase::Transaction& transaction);

  /// The caller runs their callbacks.
  std::vector<Completion> take_completions() { return std::exchange(completions_, {}); }
  [[nodiscard]] bool is_committing() const { return is_committing_; }
  /// A transaction has written since the start of the last commit, or awaits the next one.
  [[nodiscard]] bool needs_commit() const {
    return !open_.get_writes().empty() || !open_waiters_.empty();
  }

 private:
  TransactionStatus apply_transaction(const CatalogDatabase::Transaction& transaction);
  void complete_waiters(std::vector<CatalogDatabase::Callback>& waiters, TransactionStatus status);
  void discard_if_damaged();

  SortedStore& store_;
  /// Of the commit in progress, or of one that has failed.
  WriteBuffer committing_;
  WriteBuffer open_{static_cast<SortedReader&>(committing_)};
  std::vector<CatalogDatabase::Callback> committing_waiters_;
  std::vector<CatalogDatabase::Callback> open_waiters_;
  std::vector<Completion> completions_;
  TokenBucket commit_budget_;
  /// Those of `open_waiters_` with `SyncMode::await_group`.
  size_t group_waiter_count_ = 0;
  bool is_committing_ = false;
  /// The next transaction reports it.
  bool has_unreported_loss_ = false;
};

}  // namespace zephyr::storage
