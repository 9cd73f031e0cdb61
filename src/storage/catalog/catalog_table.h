#pragma once

#include <atomic>

#include "storage/catalog/catalog_database.h"
#include "storage/catalog/record_store.h"
#include "storage/storage_context.h"

namespace zephyr::storage {

/// The storage thread's access to a member's records, which are only on disk. Transactions run in
/// call order.
class CatalogTable {
 public:
  /// `result` is empty if the transaction has failed. `is_synced`: the disk has all that the
  /// transaction has read and written.
  template <typename Value>
  using Callback = std::function<void(std::optional<Value> result, bool is_synced, TimePoint now)>;
  using Body = std::function<void(RecordStore& records)>;

  /// `handle_loss` runs when the database has been damaged and is empty. Every transaction that was
  /// started before then fails.
  CatalogTable(StorageContext& context, CatalogDatabase& database,
               std::function<void(TimePoint now)> handle_loss, TimePoint now);

  /// `function` takes a `RecordStore&`. It runs on another thread, so it must own what it uses.
  template <typename Function, typename Value = std::invoke_result_t<Function, RecordStore&>>
  void start_transaction(Function function, std::type_identity_t<Callback<Value>> callback,
                         TimePoint now, SyncMode mode = SyncMode::skip) {
    const auto result = std::make_shared<std::optional<Value>>();
    start_body([result, function = std::move(function)](
                   RecordStore& records) { result->emplace(function(records)); },
               [result, callback = std::move(callback)](TransactionStatus status, TimePoint time) {
                 if (status == TransactionStatus::failed) {
                   result->reset();
                 }
                 callback(std::move(*result), status == TransactionStatus::synced, time);
               },
               mode, now);
  }

  /// Blocks: for start-up only. Returns whether the transaction is synced, and throws if it fails.
  bool run_transaction(const Body& body, TimePoint now);

  /// Awaits the commit. The result has the merged values under the keys of `delta`.
  void merge_record(RecordKey key, CatalogRecord delta, Callback<CatalogRecord> callback,
                    TimePoint now, SyncMode mode = SyncMode::await);

  /// The disk gets `value` no earlier than the writes of earlier transactions.
  void write_state(StateKind kind, Bytes value, TimePoint now);

  [[nodiscard]] uint64_t get_entry_count() const { return *entry_count_; }
  /// Since the boot.
  [[nodiscard]] uint64_t get_loss_count() const { return loss_count_; }
  [[nodiscard]] uint64_t get_failure_count() const { return failure_count_; }

 private:
  /// `callback` gets `failed` in place of `lost`.
  void start_body(Body body, CatalogDatabase::Callback callback, SyncMode mode, TimePoint now);

  StorageContext& context_;
  CatalogDatabase& database_;
  std::function<void(TimePoint now)> handle_loss_;
  /// Written by the transactions, which may outlive this object.
  std::shared_ptr<std::atomic<uint64_t>> entry_count_ = std::make_shared<std::atomic<uint64_t>>();
  uint64_t loss_count_ = 0;
  /// Of the transactions that have failed, or have awaited a commit that has.
  uint64_t failure_count_ = 0;
};

}  // namespace zephyr::storage
