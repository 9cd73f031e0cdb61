#pragma once

#include <functional>

#include "base/time.h"

namespace zephyr {

namespace storage {
class WriteBuffer;
}  // namespace storage

enum class TransactionStatus : uint8_t {
  /// The disk has all that the transaction has read and written.
  synced,
  /// Later transactions see its writes, which wait in memory until the disk accepts them.
  unsynced,
  /// It has had no effect, and its results are invalid.
  failed,
  /// It has failed, and the database was damaged and is now empty.
  lost,
};

enum class SyncMode : uint8_t {
  /// The callback waits for the commit of all that the transaction has read and written.
  await,
  /// The same, but a busy database may delay that commit, so that more transactions share it.
  await_group,
  skip,
};

/// The disk of a node's catalog. Transactions run one at a time, in call order.
class CatalogDatabase {
 public:
  /// May run on another thread.
  using Transaction = std::function<void(storage::WriteBuffer& buffer)>;
  using Callback = std::function<void(TransactionStatus status, TimePoint now)>;

  virtual ~CatalogDatabase() = default;

  /// `callback` runs on the caller's thread, after this call has returned.
  virtual void start_transaction(Transaction transaction, SyncMode mode, Callback callback) = 0;
  /// Blocks: only before the first `start_transaction`.
  virtual TransactionStatus run_transaction(const Transaction& transaction) = 0;
};

}  // namespace zephyr
