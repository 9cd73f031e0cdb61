#include "storage/spool/loss_ledger.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr Duration ledger_retry_delay = 1s;
/// A publisher that resumes at another edge can upload a lost segment until the seal.
constexpr Duration gap_review_interval = 30s;
/// Beyond this many records, a further loss keeps only the last uncommitted gap of its attempt.
constexpr size_t max_ledger_record_count = 16'384;

}  // namespace

LossLedger::LossLedger(SpoolDisk& disk, TimerQueue& timers, BroadcastWriter& broadcasts,
                       std::span<const SpoolFile> spooled_files, TimePoint now)
    : disk_(disk), timers_(timers), broadcasts_(broadcasts) {
  LedgerContent newest;
  for (const Bytes& slot : disk_.read_ledger()) {
    if (Result<LedgerContent> content = parse_ledger(slot);
        content && content->version > newest.version) {
      newest = std::move(*content);
    }
  }
  version_ = newest.version;
  lost_count_ = newest.lost_count;
  bool is_outdated = false;
  for (const LostSegment& gap : newest.gaps) {
    // The process has ended between the write of the segment and that of the ledger.
    if (std::ranges::binary_search(spooled_files, SpoolKey{gap.id}, {}, &SpoolFile::key)) {
      lost_count_ -= std::min<uint64_t>(lost_count_, 1);
      is_outdated = true;
      continue;
    }
    records_[gap.id] = {.segment = gap, .is_proven = true, .is_lost = true};
    start_commit(gap.id, now);
  }
  if (is_outdated) {
    write_ledger();
  }
  if (lost_count_ != 0) {
    spdlog::warn("this node has lost {} segments that no disk accepted", lost_count_);
  }
}

void LossLedger::record_risk(const LostSegment& segment, bool is_proven, TimePoint now) {
  const auto [entry, is_new] = records_.try_emplace(segment.id);
  entry->second.segment = segment;
  at_risk_count_ += is_new ? 1 : 0;
  const bool becomes_gap = is_proven && !std::exchange(entry->second.is_proven, true);
  if (becomes_gap) {
    start_commit(segment.id, now);
  }
  if (is_new || becomes_gap) {
    write_ledger();
  }
}

void LossLedger::clear_risk(const SegmentId& id, TimePoint now) {
  if (records_.contains(id)) {
    erase_record(id, now);
    write_ledger();
  }
}

void LossLedger::erase_record(const SegmentId& id, TimePoint now) {
  const Record record = std::move(records_.extract(id).mapped());
  at_risk_count_ -= record.is_lost ? 0 : 1;
  if (record.awaits_commit()) {
    broadcasts_.remove_uncommitted_gap(id, now);
  }
}

void LossLedger::record_loss(const LostSegment& segment, bool is_proven, TimePoint now) {
  record_risk(segment, is_proven, now);
  Record& record = records_.at(segment.id);
  if (!std::exchange(record.is_lost, true)) {
    ++lost_count_;
    --at_risk_count_;
  }
  if (!record.is_proven || record.is_final) {
    erase_record(segment.id, now);
  } else if (records_.size() > max_ledger_record_count) {
    limit_records(segment.id, now);
  }
}

bool LossLedger::is_implied(Records::const_iterator record) const {
  const auto get_attempt_start = [](SegmentId id) {
    id.index -= id.index % indexes_per_attempt;
    return id;
  };
  const auto next = std::next(record);
  return next != records_.end() && next->second.is_proven &&
         get_attempt_start(next->first) == get_attempt_start(record->first);
}

void LossLedger::limit_records(const SegmentId& id, TimePoint now) {
  auto record = records_.find(id);
  if (!record->second.is_committed && !is_implied(record)) {
    if (record == records_.begin()) {
      return;
    }
    --record;
    if (!record->second.is_lost || !is_implied(record)) {
      return;
    }
  }
  overflow_count_ += record->second.awaits_commit() ? 1 : 0;
  erase_record(SegmentId(record->first), now);
}

void LossLedger::call_when_synced(std::function<void()> callback) {
  if (is_writing_ || is_retry_scheduled_) {
    sync_callbacks_.push_back(std::move(callback));
  } else {
    callback();
  }
}

void LossLedger::start_commit(const SegmentId& id, TimePoint now) {
  broadcasts_.add_uncommitted_gap(id);
  timers_.schedule_timer(now, std::bind_front(&LossLedger::commit_record, this, id, nullptr));
}

void LossLedger::commit_record(const SegmentId& id, const RetryQueue::Completion& completion,
                               TimePoint now) {
  const auto handle_result = [this, id, completion](const CatalogWrite& result, TimePoint time) {
    if (completion) {
      completion(result.has_quorum ? RetryQueue::Outcome::succeeded : RetryQueue::Outcome::failed,
                 time);
    }
    handle_commit(id, result, time);
  };
  if (const auto record = records_.find(id); record != records_.end()) {
    const LostSegment& gap = record->second.segment;
    broadcasts_.commit_gap(gap.name, id, gap.duration, handle_result, now);
  } else if (completion) {
    completion(RetryQueue::Outcome::skipped, now);
  }
}

void LossLedger::handle_commit(const SegmentId& id, const CatalogWrite& result, TimePoint now) {
  const auto entry = records_.find(id);
  if (entry == records_.end() || !entry->second.is_proven) {
    return;
  }
  Record& record = entry->second;
  if (result.has_quorum && !std::exchange(record.is_committed, true)) {
    broadcasts_.remove_uncommitted_gap(id, now);
  }
  const CatalogEntry* committed = result.record.find_entry(id);
  // A shorter segment is a prefix from the journal.
  const bool is_replaced = committed != nullptr && committed->has_bytes() &&
                           committed->duration >= record.segment.duration;
  const auto broadcast = result.record.broadcasts.find(id.generation);
  record.is_final = result.has_quorum &&
                    (committed == nullptr ||
                     (broadcast != result.record.broadcasts.end() && broadcast->second.is_sealed));
  if (record.is_lost && record.is_committed && (is_replaced || record.is_final)) {
    if (is_replaced && lost_count_ != 0) {
      --lost_count_;
      ++replaced_count_;
    }
    records_.erase(entry);
    write_ledger();
  } else if (record.is_committed) {
    timers_.schedule_timer(now + gap_review_interval,
                           std::bind_front(&LossLedger::commit_record, this, id, nullptr));
  } else {
    retries_.add_attempt(id.stream, std::bind_front(&LossLedger::commit_record, this, id), now);
  }
}

void LossLedger::write_ledger() {
  has_unwritten_change_ = is_writing_;
  if (std::exchange(is_writing_, true)) {
    return;
  }
  LedgerContent content{version_ + 1, lost_count_ + at_risk_count_};
  // A full slot omits the last ones.
  std::vector<LostSegment> implied_gaps;
  std::vector<LostSegment> committed_gaps;
  for (auto record = records_.begin(); record != records_.end(); ++record) {
    if (const Record& value = record->second; value.is_proven) {
      (value.is_committed   ? committed_gaps
       : is_implied(record) ? implied_gaps
                            : content.gaps)
          .push_back(value.segment);
    }
  }
  for (std::vector<LostSegment>* gaps : {&implied_gaps, &committed_gaps}) {
    std::ranges::move(*gaps, std::back_inserter(content.gaps));
  }
  const auto handle_result = [this, count = content.lost_count](const Result<void>& result,
                                                                TimePoint now) {
    is_writing_ = false;
    written_count_ = count;
    if (result) {
      ++version_;
      if (has_unwritten_change_) {
        write_ledger();
      }
      for (std::function<void()>& callback : std::exchange(sync_callbacks_, {})) {
        call_when_synced(std::move(callback));
      }
    } else if (!std::exchange(is_retry_scheduled_, true)) {
      timers_.schedule_timer(now + ledger_retry_delay, [this](TimePoint /*time*/) {
        is_retry_scheduled_ = false;
        write_ledger();
      });
    }
  };
  disk_.write_ledger(content.version % 2, encode_ledger(content), handle_result);
}

void LossLedger::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("storage_dropped_segments_total",
                   "Segments lost because no disk had room, over all boots.",
                   lost_count_ + replaced_count_);
  sink.add_counter("storage_unrecorded_gaps_total",
                   "Lost segments that a full ledger has left to a later gap of their broadcast.",
                   overflow_count_);
}

}  // namespace zephyr::storage
