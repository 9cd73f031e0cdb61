#include "storage/catalog/memory_catalog_database.h"

#include "storage/catalog/record_store.h"

namespace zephyr {

void MemoryCatalogDatabase::start_transaction(Transaction transaction, SyncMode mode,
                                              Callback callback) {
  pending_.push_back({std::move(transaction), mode, std::move(callback)});
}

TransactionStatus MemoryCatalogDatabase::run_transaction(const Transaction& transaction) {
  return runner_->run_and_commit(transaction);
}

void MemoryCatalogDatabase::run_transactions(TimePoint now) {
  while (!pending_.empty()) {
    for (Operation& operation : std::exchange(pending_, {})) {
      runner_->run_transaction(operation.transaction, operation.mode,
                               std::move(operation.callback));
    }
    run_callbacks(now);
  }
}

void MemoryCatalogDatabase::complete_operations(TimePoint now) {
  run_transactions(now);
  if (const storage::SortedWrites* writes = runner_->start_commit()) {
    runner_->finish_commit(try_commit_writes(*writes));
  }
  run_callbacks(now);
}

void MemoryCatalogDatabase::run_callbacks(TimePoint now) {
  for (const auto& completion : runner_->take_completions()) {
    completion.callback(completion.status, now);
  }
}

void MemoryCatalogDatabase::simulate_crash() {
  pending_.clear();
  runner_ = std::make_unique<storage::TransactionRunner>(static_cast<SortedStore&>(*this));
}

std::optional<Bytes> MemoryCatalogDatabase::find_value(std::string_view key) {
  const auto entry = disk_.get_snapshot().find(key);
  if (entry == disk_.get_snapshot().end()) {
    return std::nullopt;
  }
  read_bytes_ += entry->second.size();
  return entry->second;
}

void MemoryCatalogDatabase::scan_range(std::string_view first, std::string_view end,
                                       Visitor visitor) {
  const MemoryKeyValueStore::Entries& entries = disk_.get_snapshot();
  for (auto entry = entries.lower_bound(first); entry != entries.end() && entry->first < end;
       ++entry) {
    read_bytes_ += entry->second.size();
    if (!visitor(entry->first, entry->second)) {
      return;
    }
  }
}

bool MemoryCatalogDatabase::try_commit_writes(const storage::SortedWrites& writes) {
  if (disk_.is_full()) {
    return false;
  }
  for (const auto& [key, value] : writes) {
    disk_.apply_write({key, value});
  }
  return true;
}

bool MemoryCatalogDatabase::discard_if_damaged() {
  if (is_damaged_) {
    MemoryKeyValueStore::Entries entries = disk_.get_snapshot();
    std::erase_if(entries, [](const auto& entry) {
      return entry.first.starts_with(storage::catalog_key_prefix);
    });
    disk_.restore_snapshot(std::move(entries));
  }
  return std::exchange(is_damaged_, false);
}

}  // namespace zephyr
