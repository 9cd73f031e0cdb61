#include "storage/spool/frame_journal.h"

namespace zephyr::storage {

FrameJournal::FrameJournal(SpoolDisk& disk, TimerQueue& timers, const DeletionFence& fence)
    : disk_(disk), timers_(timers), fence_(fence), restored_segments_(disk.read_journal()) {
  for (const auto& [id, segment] : restored_segments_) {
    entries_[id] = {.record = {segment.file}, .is_written = true};
  }
}

void FrameJournal::append_frames(const SpoolFile& session, const SegmentId& id,
                                 const SegmentBuilder& segment, TimePoint now) {
  if (fence_.contains(session.name.get_text(), id)) {
    return;
  }
  const auto [entry, is_new] = entries_.try_emplace(id);
  JournalFrames& record = entry->second.record;
  if (is_new) {
    record.file = {{id}, session.name, session.epoch, SpoolState::proven};
    record.configuration = segment.get_frames().front().configuration;
  }
  const auto frames =
      std::span(segment.get_frames()).subspan(record.first_frame_index + record.frames.size());
  record.frames.insert(record.frames.end(), frames.begin(), frames.end());
  record.duration =
      std::max(record.duration, segment.get_elapsed_time(segment.get_frames().back()));
  has_unwritten_frames_ = true;
  schedule_write(now);
}

void FrameJournal::release_segment(const SegmentId& id) {
  if (const auto entry = entries_.extract(id); entry && entry.mapped().is_written) {
    disk_.release_journaled_segment(id);
  }
}

void FrameJournal::release_deleted_segments(StreamId stream) {
  for (auto entry = entries_.lower_bound({stream});
       entry != entries_.end() && entry->first.stream == stream;) {
    if (const SpoolFile file = (entry++)->second.record.file;
        fence_.contains(file.name.get_text(), file.key.id)) {
      release_segment(file.key.id);
    }
  }
}

void FrameJournal::schedule_write(TimePoint now) {
  if (has_unwritten_frames_ && !std::exchange(is_write_pending_, true)) {
    timers_.schedule_timer(now + sync_interval,
                           std::bind_front(&FrameJournal::write_records, this));
  }
}

void FrameJournal::write_records(TimePoint now) {
  has_unwritten_frames_ = false;
  std::vector<JournalFrames> records;
  for (auto& [id, entry] : entries_) {
    if (JournalFrames& record = entry.record; !record.frames.empty()) {
      records.push_back({record.file, record.first_frame_index, record.duration,
                         std::exchange(record.frames, {}), record.configuration});
      record.first_frame_index += records.back().frames.size();
      entry.is_written = true;
    }
  }
  if (records.empty()) {
    is_write_pending_ = false;
    return;
  }
  disk_.append_journal(std::move(records), [this, now](const Result<void>& result, TimePoint) {
    failure_count_ += result ? 0 : 1;
    is_write_pending_ = false;
    schedule_write(now);
  });
}

void FrameJournal::collect_metrics(MetricsSink& sink) const {
  sink.add_counter("storage_failed_journal_writes_total",
                   "Writes of the frames of open segments that the spool's disk refused.",
                   failure_count_);
}

}  // namespace zephyr::storage
