#pragma once

#include "storage/catalog/transaction_runner.h"
#include "storage/memory_key_value_store.h"

namespace zephyr {

/// A `CatalogDatabase` for tests and the simulator. Its keys are in `disk`, so that a snapshot or a
/// full disk covers both, as for the directory `metadata/`.
class MemoryCatalogDatabase final : public CatalogDatabase, storage::SortedStore {
 public:
  explicit MemoryCatalogDatabase(MemoryKeyValueStore& disk) : disk_(disk) {}

  void start_transaction(Transaction transaction, SyncMode mode, Callback callback) override;
  TransactionStatus run_transaction(const Transaction& transaction) override;

  [[nodiscard]] bool has_pending_transactions() const { return !pending_.empty(); }
  [[nodiscard]] bool has_pending_operations() const {
    return has_pending_transactions() || runner_->needs_commit();
  }
  /// Runs transactions and their callbacks until none is pending, and commits nothing.
  void run_transactions(TimePoint now);
  /// Also commits, and runs the callbacks that await that.
  void complete_operations(TimePoint now);
  /// Drops the pending transactions and the unsynced writes.
  void simulate_crash();
  /// The next transaction finds the database damaged.
  void simulate_damage() { is_damaged_ = true; }
  /// Of the values that transactions have read from `disk`.
  [[nodiscard]] uint64_t get_read_bytes() const { return read_bytes_; }

 private:
  struct Operation {
    Transaction transaction;
    SyncMode mode{};
    Callback callback;
  };

  void run_callbacks(TimePoint now);
  std::optional<Bytes> find_value(std::string_view key) override;
  void scan_range(std::string_view first, std::string_view end, Visitor visitor) override;
  bool try_commit_writes(const storage::SortedWrites& writes) override;
  bool discard_if_damaged() override;

  MemoryKeyValueStore& disk_;
  std::unique_ptr<storage::TransactionRunner> runner_ =
      std::make_unique<storage::TransactionRunner>(static_cast<SortedStore&>(*this));
  std::vector<Operation> pending_;
  uint64_t read_bytes_ = 0;
  bool is_damaged_ = false;
};

}  // namespace zephyr
