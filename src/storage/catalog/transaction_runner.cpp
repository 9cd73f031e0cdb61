#include "storage/catalog/transaction_runner.h"

#include <algorithm>

namespace zephyr::storage {
namespace {

void move_writes(WriteBuffer& source, WriteBuffer& destination) {
  for (auto& [key, value] : source.take_writes()) {
    destination.write_value(key, std::move(value));
  }
}

}  // namespace

void TransactionRunner::run_transaction(const CatalogDatabase::Transaction& transaction,
                                        SyncMode mode, CatalogDatabase::Callback callback) {
  TransactionStatus status =
      has_unreported_loss_ ? TransactionStatus::lost : apply_transaction(transaction);
  discard_if_damaged();
  if (std::exchange(has_unreported_loss_, false)) {
    status = TransactionStatus::lost;
  }
  if (status == TransactionStatus::unsynced && mode == SyncMode::await) {
    open_waiters_.push_back(std::move(callback));
  } else {
    completions_.push_back({std::move(callback), status});
  }
}

TransactionStatus TransactionRunner::apply_transaction(
    const CatalogDatabase::Transaction& transaction) {
  const auto count_hits = [this] { return open_.get_hit_count() + committing_.get_hit_count(); };
  const uint64_t hit_count = count_hits();
  WriteBuffer buffer(static_cast<SortedReader&>(open_));
  try {
    transaction(buffer);
  } catch (const TransactionError&) {
    return TransactionStatus::failed;
  }
  if (buffer.get_writes().empty()) {
    return hit_count == count_hits() ? TransactionStatus::synced : TransactionStatus::unsynced;
  }
  if (open_.get_size_bytes() + committing_.get_size_bytes() > max_unsynced_bytes) {
    return TransactionStatus::failed;
  }
  move_writes(buffer, open_);
  return TransactionStatus::unsynced;
}

const SortedWrites* TransactionRunner::start_commit() {
  if (is_committing_) {
    return nullptr;
  }
  move_writes(open_, committing_);
  if (committing_.get_writes().empty()) {
    complete_waiters(open_waiters_, TransactionStatus::synced);
    return nullptr;
  }
  is_committing_ = true;
  committing_waiters_ = std::exchange(open_waiters_, {});
  return &committing_.get_writes();
}

void TransactionRunner::finish_commit(bool is_synced) {
  is_committing_ = false;
  if (is_synced) {
    committing_.take_writes();
  }
  complete_waiters(committing_waiters_,
                   is_synced ? TransactionStatus::synced : TransactionStatus::unsynced);
  discard_if_damaged();
}

TransactionStatus TransactionRunner::run_and_commit(
    const CatalogDatabase::Transaction& transaction) {
  const size_t index = completions_.size();
  run_transaction(transaction, SyncMode::await, nullptr);
  if (const SortedWrites* writes = start_commit()) {
    finish_commit(store_.try_commit_writes(*writes));
  }
  const auto completion =
      std::ranges::find_if(completions_.begin() + static_cast<ptrdiff_t>(index), completions_.end(),
                           [](const Completion& other) { return !other.callback; });
  const TransactionStatus status = completion->status;
  completions_.erase(completion);
  return status;
}

void TransactionRunner::complete_waiters(std::vector<CatalogDatabase::Callback>& waiters,
                                         TransactionStatus status) {
  for (CatalogDatabase::Callback& callback : std::exchange(waiters, {})) {
    completions_.push_back({std::move(callback), status});
  }
}

void TransactionRunner::discard_if_damaged() {
  if (!is_committing_ && store_.discard_if_damaged()) {
    open_.take_writes();
    committing_.take_writes();
    complete_waiters(open_waiters_, TransactionStatus::failed);
    has_unreported_loss_ = true;
  }
}

}  // namespace zephyr::storage
