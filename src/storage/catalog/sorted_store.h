#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <stdexcept>
#include <string>

#include "base/bytes.h"

/// The blocking key-value interfaces below the catalog.
namespace zephyr::storage {

/// Aborts a transaction.
class TransactionError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Both functions throw `TransactionError` if the disk cannot be read.
class SortedReader {
 public:
  /// Returns whether to continue. It may read, and must not write.
  using Visitor = absl::FunctionRef<bool(std::string_view key, ByteSpan value)>;

  virtual ~SortedReader() = default;

  virtual std::optional<Bytes> find_value(std::string_view key) = 0;
  /// `end` is exclusive, and not below `first`.
  virtual void scan_range(std::string_view first, std::string_view end, Visitor visitor) = 0;
};

/// An empty value erases its key.
using SortedWrites = absl::btree_map<std::string, std::optional<Bytes>>;

class SortedStore : public SortedReader {
 public:
  /// Applies `writes` atomically, and syncs them. Another thread may read meanwhile.
  [[nodiscard]] virtual bool try_commit_writes(const SortedWrites& writes) = 0;
  /// If an operation has found damage, empties the store and returns true.
  virtual bool discard_if_damaged() = 0;
};

/// Uncommitted writes on top of another reader.
class WriteBuffer final : public SortedReader {
 public:
  explicit WriteBuffer(SortedReader& base) : base_(base) {}
  WriteBuffer(const WriteBuffer&) = delete;

  std::optional<Bytes> find_value(std::string_view key) override;
  void scan_range(std::string_view first, std::string_view end, Visitor visitor) override;
  void write_value(const std::string& key, std::optional<Bytes> value);

  [[nodiscard]] const SortedWrites& get_writes() const { return writes_; }
  SortedWrites take_writes();
  /// Of the keys and values in the buffer.
  [[nodiscard]] size_t get_size_bytes() const { return size_bytes_; }
  /// Of the reads that have depended on a buffered write.
  [[nodiscard]] uint64_t get_hit_count() const { return hit_count_; }

 private:
  SortedReader& base_;
  SortedWrites writes_;
  size_t size_bytes_ = 0;
  uint64_t hit_count_ = 0;
};

}  // namespace zephyr::storage
