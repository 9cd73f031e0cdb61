#include "storage/catalog/transaction_runner.h"

#include <algorithm>

namespace zephyr::storage {
namespace {

/// A sequence of this many commits is not delayed on an idle database.
constexpr Duration max_commit_debt = 8 * TransactionRunner::group_commit_interval;
/// The fixed cost of a commit is a small part of a group with more.
constexpr size_t max_group_waiter_count = 32;
constexpr size_t max_group_bytes = size_t{64} << 10;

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
  if (status == TransactionStatus::unsynced && mode != SyncMode::skip) {
    group_waiter_count_ += mode == SyncMode::await_group ? 1 : 0;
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

TimePoint TransactionRunner::get_commit_time() const {
  const bool is_deferrable =
      group_waiter_count_ > 0 && group_waiter_count_ == open_waiters_.size() &&
      group_waiter_count_ < max_group_waiter_count && open_.get_size_bytes() < max_group_bytes;
  return is_deferrable ? commit_budget_.get_ready_time(max_commit_debt) : TimePoint::min();
}

void TransactionRunner::charge_commit(TimePoint now) {
  commit_budget_.consume_tokens(group_commit_interval, now);
  commit_budget_.limit_debt(max_commit_debt + group_commit_interval, now);
}

const SortedWrites* TransactionRunner::start_commit() {
  if (is_committing_) {
    return nullptr;
  }
  group_waiter_count_ = 0;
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
    group_waiter_count_ = 0;
    has_unreported_loss_ = true;
  }
}

}  // namespace zephyr::storage
