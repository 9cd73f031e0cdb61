#pragma once

#include <map>

#include "base/metrics.h"
#include "storage/broadcast_writer.h"
#include "storage/retry_queue.h"
#include "storage/spool/ledger_format.h"
#include "storage/spool/spool_disk.h"
#include "storage/timer_queue.h"

namespace zephyr::storage {

/// Counts lost segments across restarts, and commits those of a broadcast as gaps. A segment that
/// only memory holds is *at risk*: the disk counts it as lost already, so a crash needs no write.
/// A gap that is not committed yet delays the seal of its broadcast. A loss is taken back if the
/// publisher uploads the segment at another edge.
class LossLedger {
 public:
  /// `spooled_files` are those of `SpoolDisk::list_files`.
  LossLedger(SpoolDisk& disk, TimerQueue& timers, BroadcastWriter& broadcasts,
             std::span<const SpoolFile> spooled_files, TimePoint now);

  /// Only a segment that `is_proven` becomes a gap. A later call can raise `is_proven`.
  void record_risk(const LostSegment& segment, bool is_proven, TimePoint now);
  /// A disk has the segment, or nothing needs it.
  void clear_risk(const SegmentId& id, TimePoint now);
  void record_loss(const LostSegment& segment, bool is_proven, TimePoint now);
  /// Runs `callback` once the disk has all earlier changes, possibly before the function returns.
  void call_when_synced(std::function<void()> callback);

  [[nodiscard]] uint64_t get_lost_count() const { return lost_count_; }
  /// A segment counts once the write that includes it has ended.
  [[nodiscard]] uint64_t get_at_risk_count() const {
    return std::min(at_risk_count_, std::max(written_count_, lost_count_) - lost_count_);
  }
  [[nodiscard]] bool is_writing() const { return is_writing_; }
  void collect_metrics(MetricsSink& sink) const;

 private:
  struct Record {
    LostSegment segment;
    bool is_proven = false;
    bool is_committed = false;
    bool is_lost = false;
    /// The broadcast is sealed or trimmed, so no upload will replace the gap.
    bool is_final = false;

    [[nodiscard]] bool awaits_commit() const { return is_proven && !is_committed; }
  };

  using Records = std::map<SegmentId, Record>;

  /// The next record is a later gap of the same attempt, so a listing takes `record` for a hole.
  [[nodiscard]] bool is_implied(Records::const_iterator record) const;
  /// Erases the lost segment `id` or its predecessor, if the catalog can state it without a record.
  void limit_records(const SegmentId& id, TimePoint now);
  void start_commit(const SegmentId& id, TimePoint now);
  void erase_record(const SegmentId& id, TimePoint now);
  /// `completion` is set for an attempt of `retries_`.
  void commit_record(const SegmentId& id, const RetryQueue::Completion& completion, TimePoint now);
  void handle_commit(const SegmentId& id, const CatalogWrite& result, TimePoint now);
  void write_ledger();

  SpoolDisk& disk_;
  TimerQueue& timers_;
  BroadcastWriter& broadcasts_;
  RetryQueue retries_{timers_};
  /// The segments at risk, and the lost ones whose gap is not committed or not final.
  Records records_;
  std::vector<std::function<void()>> sync_callbacks_;
  uint64_t lost_count_ = 0;
  /// Lost segments that have been stored after all, since the boot.
  uint64_t replaced_count_ = 0;
  uint64_t at_risk_count_ = 0;
  /// The sum of both in the last write that has ended.
  uint64_t written_count_ = 0;
  uint64_t overflow_count_ = 0;
  /// Of the last successful write.
  uint64_t version_ = 0;
  bool is_writing_ = false;
  bool has_unwritten_change_ = false;
  bool is_retry_scheduled_ = false;
};

}  // namespace zephyr::storage
