#include "storage/catalog/rocks_catalog_database.h"

#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include "base/batch_thread.h"
#include "base/byte_codec.h"
#include "base/clock.h"
#include "storage/catalog/checked_file_system.h"
#include "storage/catalog/transaction_runner.h"
#include "storage/commit_mirror.h"
#include "storage/file_system.h"
#include "storage/space_reserve.h"

namespace zephyr {
namespace {

using storage::TransactionRunner;

/// A start replays this much of the write-ahead log for each. A lightly loaded member fills one.
constexpr size_t memtable_bytes = size_t{4} << 20;
constexpr int max_memtable_count = 8;
constexpr double memtable_filter_size_ratio = 0.02;
constexpr size_t max_manifest_bytes = size_t{4} << 20;
/// Each open file keeps its index and its filter in memory.
constexpr int max_open_file_count = 64;
constexpr double filter_bits_per_key = 10;
/// Retention and deletions free a full disk only after a commit, and so after a reopening, which
/// writes a table of the log.
constexpr size_t reserve_bytes = 2 * memtable_bytes;
/// Between attempts to open a database that is not writable.
constexpr Duration reopen_interval = 1s;
/// RocksDB takes a damaged length in its log or its manifest for a torn write, and silently drops
/// the later records of that file. So each commit replaces the key with the previous commit's
/// number by its own, and the first leaves the key of number 0. Lost commits then leave a further
/// key, or no key 0, or a lower number than the file beside the directory has.
constexpr std::string_view commit_key_prefix = "~commit/";

std::string format_commit_key(uint64_t number) {
  Bytes key = to_bytes(to_byte_span(commit_key_prefix));
  ByteWriter(key).write_uint<8>(number);
  return std::string(to_string_view(key));
}

/// `RocksStore` logs the failures itself.
class NullLogger final : public rocksdb::Logger {
 public:
  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

rocksdb::Options create_database_options(rocksdb::Env* environment) {
  rocksdb::Options options;
  options.env = environment;
  options.create_if_missing = true;
  options.info_log = std::make_shared<NullLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  options.write_buffer_size = memtable_bytes;
  options.max_write_buffer_number = max_memtable_count;
  options.memtable_whole_key_filtering = true;
  options.memtable_prefix_bloom_size_ratio = memtable_filter_size_ratio;
  options.max_manifest_file_size = max_manifest_bytes;
  options.max_open_files = max_open_file_count;
  options.table_cache_numshardbits = 0;
  options.max_file_opening_threads = 1;
  options.allow_fallocate = false;
  options.level_compaction_dynamic_level_bytes = true;
  // The entries are packed, and mostly checksums and sizes.
  options.compression = rocksdb::kNoCompression;
  // The default silently drops the synced records after a damaged one.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kTolerateCorruptedTailRecords;
  rocksdb::BlockBasedTableOptions table;
  // The blocks are not compressed, so it would only duplicate the kernel's page cache.
  table.no_block_cache = true;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(filter_bits_per_key));
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return options;
}

ByteSpan from_slice(const rocksdb::Slice& slice) {
  return to_byte_span(slice.ToStringView());
}

/// Only `try_commit_writes` may run beside the reads.
class RocksStore final : public storage::SortedStore {
 public:
  RocksStore(std::filesystem::path directory, DamageReport& damage_report)
      : directory_(std::move(directory)), damage_report_(damage_report) {
    synced_commit_count_ = commit_mirror_.read_count(damage_report_);
    if (std::error_code error;
        synced_commit_count_ != 0 && !std::filesystem::exists(directory_, error)) {
      damage_report_.add_file(directory_, "the database is missing; an empty one replaces it");
      reset_commit_count();
    }
    open_database();
    discard_if_damaged();
    if (!database_ && !is_empty_) {
      throw std::runtime_error(
          fmt::format("cannot use the catalog database in {}: {}", directory_.string(), error_));
    }
  }

  /// RocksDB accepts no write after a failed one.
  void reopen_after_failure() {
    const auto now = std::chrono::steady_clock::now();
    if (is_damaged_ || now < reopen_time_) {
      return;
    }
    reopen_time_ = now + reopen_interval;
    if (is_writable_) {
      reserve_.allocate_space();
      return;
    }
    if (is_disk_full_.exchange(false)) {
      reserve_.release_space();
    }
    // On a failed disk the open database still has its buffers. A deleted one is
    // damaged, and must not come back empty unnoticed.
    if (std::string content; is_empty_ || check_status(rocksdb::ReadFileToString(
                                              options_.env, directory_ / "CURRENT", &content))) {
      open_database();
    }
  }

  std::optional<Bytes> find_value(std::string_view key) override {
    if (is_empty_) {
      return std::nullopt;
    }
    rocksdb::PinnableSlice value;
    rocksdb::DB& database = get_database();
    const rocksdb::Status status = database.Get({}, database.DefaultColumnFamily(), key, &value);
    if (status.IsNotFound()) {
      return std::nullopt;
    }
    check_read(status);
    return to_bytes(from_slice(value));
  }

  void scan_range(std::string_view first, std::string_view end, Visitor visitor) override {
    if (is_empty_) {
      return;
    }
    const rocksdb::Slice upper_bound(end);
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &upper_bound;
    const std::unique_ptr<rocksdb::Iterator> entry(get_database().NewIterator(options));
    entry->Seek(first);
    while (entry->Valid() && visitor(entry->key().ToStringView(), from_slice(entry->value()))) {
      entry->Next();
    }
    check_read(entry->status());
  }

  bool try_commit_writes(const storage::SortedWrites& writes) override {
    if (!is_writable_) {
      return false;
    }
    rocksdb::WriteBatch batch;
    for (const auto& [key, value] : writes) {
      if (!check_status(value ? batch.Put(key, to_string_view(*value)) : batch.Delete(key))) {
        return false;
      }
    }
    const std::string previous_key = format_commit_key(commit_count_);
    const std::string key = format_commit_key(commit_count_ + 1);
    rocksdb::WriteOptions options;
    options.sync = true;
    is_writable_ = check_status(commit_count_ == 0 ? batch.Put(previous_key, {})
                                                   : batch.SingleDelete(previous_key)) &&
                   check_status(batch.Put(key, {})) &&
                   check_status(database_->Write(options, &batch));
    if (is_writable_) {
      synced_commit_count_ = ++commit_count_;
      commit_mirror_.write_count(commit_count_);
    }
    return is_writable_;
  }

  bool discard_if_damaged() override {
    if (!is_damaged_) {
      return false;
    }
    database_.reset();
    is_damaged_ = false;
    is_writable_ = false;
    is_empty_ = true;
    if (damage_report_.try_set_aside_file(directory_, error_)) {
      reset_commit_count();
      open_database();
    } else {
      reopen_time_ = std::chrono::steady_clock::time_point::max();
    }
    return true;
  }

 private:
  void open_database() {
    database_.reset();
    reopen_time_ = std::chrono::steady_clock::now() + reopen_interval;
    is_writable_ = false;
    is_empty_ = is_empty_ && synced_commit_count_ == 0 &&
                options_.env->FileExists(directory_ / "CURRENT").IsNotFound();
    rocksdb::DB* database = nullptr;
    // Opening for writes fails on a full disk, and deletes what damage has made unreachable.
    if (!is_empty_) {
      check_status(rocksdb::DB::OpenForReadOnly(options_, directory_, &database));
      database_.reset(database);
      if (!database_ || !check_status(verify_commits())) {
        return;
      }
    }
    if (is_damaged_) {
      return;
    }
    const rocksdb::Status status = rocksdb::DB::Open(options_, directory_, &database);
    // RocksDB reports any failure to open `CURRENT` here as an invalid argument.
    if (check_status(status.IsInvalidArgument() && database_
                         ? rocksdb::Status::IOError(status.ToString())
                         : status)) {
      database_.reset(database);
      is_empty_ = false;
      is_writable_ = true;
      restrict_to_owner(directory_);
      std::error_code error;
      for (std::filesystem::directory_iterator file(directory_, error), end; file != end;
           file.increment(error)) {
        restrict_to_owner(file->path());
      }
      const std::lock_guard lock(error_mutex_);
      error_ = is_damaged_ ? error_ : "";
    }
  }

  /// See `commit_key_prefix`. Sets `commit_count_`.
  rocksdb::Status verify_commits() {
    std::vector<uint64_t> numbers;
    const std::unique_ptr<rocksdb::Iterator> entry(database_->NewIterator({}));
    for (entry->Seek(commit_key_prefix); entry->Valid(); entry->Next()) {
      numbers.push_back(
          ByteReader(from_slice(entry->key()).subspan(commit_key_prefix.size())).read_uint<8>());
    }
    if (!entry->status().ok()) {
      return entry->status();
    }
    const uint64_t count = numbers.empty() ? 0 : numbers.back();
    if (count < synced_commit_count_) {
      return rocksdb::Status::Corruption(
          fmt::format("it has {} of at least {} commits", count, synced_commit_count_));
    }
    if (count != 0 && numbers != std::vector<uint64_t>{0, count}) {
      return rocksdb::Status::Corruption(fmt::format("it lacks commits before number {}", count));
    }
    commit_count_ = count;
    return rocksdb::Status::OK();
  }

  void reset_commit_count() {
    synced_commit_count_ = commit_count_ = 0;
    commit_mirror_.remove_files();
  }

  rocksdb::DB& get_database() {
    if (!database_) {
      throw storage::TransactionError("the database is not open");
    }
    return *database_;
  }

  /// Returns whether `status` is a success. An I/O error is damage only if a file is missing;
  /// `environment_` reports the unreadable ones.
  bool check_status(const rocksdb::Status& status) {
    if (status.ok()) {
      return true;
    }
    const std::lock_guard lock(error_mutex_);
    is_disk_full_ = is_disk_full_ || status.IsNoSpace();
    if (is_damaged_) {
      return false;
    }
    is_damaged_ = status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound() ||
                  status.IsInvalidArgument() || status.IsNotSupported();
    if (std::exchange(error_, status.ToString()).empty() && !is_damaged_) {
      spdlog::error("the catalog database in {} has failed: {}", directory_.string(), error_);
    }
    return false;
  }

  void check_read(const rocksdb::Status& status) {
    if (!check_status(status)) {
      throw storage::TransactionError(status.ToString());
    }
  }

  std::filesystem::path directory_;
  DamageReport& damage_report_;
  const storage::CommitMirror commit_mirror_{directory_.string() + "-commits"};
  uint64_t synced_commit_count_ = 0;
  /// Can include a commit whose sync has failed.
  uint64_t commit_count_ = 0;
  std::mutex error_mutex_;
  /// The last one since the database was opened for writing.
  std::string error_;
  std::chrono::steady_clock::time_point reopen_time_;
  bool is_writable_ = false;
  std::atomic<bool> is_damaged_ = false;
  std::atomic<bool> is_disk_full_ = false;
  storage::SpaceReserve reserve_{directory_.string() + "-reserve", reserve_bytes};
  /// There is no database yet, because the disk has not accepted one.
  bool is_empty_ = true;
  // The threads of the database use the members above.
  const std::unique_ptr<rocksdb::Env> environment_ =
      storage::create_checked_environment([this](const std::string& description) {
        check_status(rocksdb::Status::Corruption(description));
      });
  const rocksdb::Options options_ = create_database_options(environment_.get());
  std::unique_ptr<rocksdb::DB> database_;
};

class RocksCatalogDatabase final : public CatalogDatabase {
 public:
  RocksCatalogDatabase(std::filesystem::path directory, DamageReport& damage_report,
                       PostCompletion post)
      : store_(std::move(directory), damage_report), post_(std::move(post)) {}

  ~RocksCatalogDatabase() override {
    const std::lock_guard lock(stop_mutex_);
    is_stopping_ = true;
  }

  void start_transaction(Transaction transaction, SyncMode mode, Callback callback) override {
    transaction_thread_.submit_operation([this, transaction = std::move(transaction), mode,
                                          callback = std::move(callback)]() mutable {
      runner_.run_transaction(transaction, mode, std::move(callback));
    });
    transaction_thread_.enable_idle_batches();
  }

  TransactionStatus run_transaction(const Transaction& transaction) override {
    return runner_.run_and_commit(transaction);
  }

 private:
  using Task = std::function<void()>;

  /// An empty batch repeats a failed commit.
  void run_tasks(std::vector<Task>& batch) {
    for (Task& task : batch) {
      std::exchange(task, {})();
    }
    if (!runner_.is_committing() && (batch.empty() || runner_.needs_commit())) {
      start_commit_if_due();
    }
    if (auto completions = runner_.take_completions(); !completions.empty()) {
      post_([completions = std::move(completions)](TimePoint now) {
        for (const TransactionRunner::Completion& completion : completions) {
          completion.callback(completion.status, now);
        }
      });
    }
  }

  void start_commit_if_due() {
    const TimePoint now = clock_.get_time();
    if (const TimePoint commit_time = runner_.get_commit_time(); commit_time > now) {
      transaction_thread_.schedule_batch(commit_time - now);
      return;
    }
    store_.reopen_after_failure();
    if (const storage::SortedWrites* writes = runner_.start_commit()) {
      runner_.charge_commit(now);
      sync_thread_.submit_operation(writes);
    }
  }

  void commit_writes(const std::vector<const storage::SortedWrites*>& batch) {
    const bool is_synced = store_.try_commit_writes(*batch.front());
    const std::lock_guard lock(stop_mutex_);
    if (!is_stopping_) {
      transaction_thread_.submit_operation([this, is_synced] { runner_.finish_commit(is_synced); });
    }
  }

  RocksStore store_;
  TransactionRunner runner_{store_};
  PostCompletion post_;
  Clock clock_;
  /// `transaction_thread_` ends first, and must get no further task then.
  std::mutex stop_mutex_;
  bool is_stopping_ = false;
  BatchThread<const storage::SortedWrites*> sync_thread_{
      "catalog-sync", std::bind_front(&RocksCatalogDatabase::commit_writes, this)};
  BatchThread<Task> transaction_thread_{"catalog",
                                        std::bind_front(&RocksCatalogDatabase::run_tasks, this)};
};

}  // namespace

std::unique_ptr<CatalogDatabase> open_catalog_database(std::filesystem::path directory,
                                                       DamageReport& damage_report,
                                                       PostCompletion post) {
  return std::make_unique<RocksCatalogDatabase>(std::move(directory), damage_report,
                                                std::move(post));
}

}  // namespace zephyr
