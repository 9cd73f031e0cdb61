#include "storage/spool/spool.h"

#include <spdlog/spdlog.h>

#include "wire/segment_format.h"

namespace zephyr::storage {
namespace {

constexpr Duration spool_retry_delay = 1s;
/// These two bound the delay of the journal, whose writes wait for the group in progress.
constexpr size_t max_spool_group_file_count = 1024;
constexpr uint64_t max_spool_group_bytes = uint64_t{64} << 20;

bool is_part_of_broadcast(const SpoolKey& key) {
  return !key.is_context && key.id.generation != 0;
}

}  // namespace

Spool::Spool(const StorageConfig& config, SpoolDisk& disk, TimerQueue& timers,
             BroadcastWriter& broadcasts, const DeletionFence& fence, TimePoint now)
    : config_(config),
      disk_(disk),
      timers_(timers),
      broadcasts_(broadcasts),
      fence_(fence),
      restored_files_(disk.list_files()),
      ledger_(disk, timers, broadcasts, restored_files_, now) {
  for (const SpoolFile& file : restored_files_) {
    insert_entry(std::make_shared<Entry>(Entry{file, {file.name, file.key.id}}));
  }
}

void Spool::insert_entry(const EntryPtr& entry) {
  const SpoolKey& key = entry->file.key;
  if (const EntryPtr previous = std::exchange(entries_[key], entry)) {
    set_location(*previous, Location::removed);
  } else if (is_part_of_broadcast(key)) {
    broadcasts_.add_pending_segment(key.id);
  }
}

void Spool::erase_entry(const SpoolKey& key, TimePoint now) {
  entries_.erase(key);
  if (is_part_of_broadcast(key)) {
    broadcasts_.remove_pending_segment(key.id, now);
  }
}

Spool::EntryPtr Spool::find_entry(const SpoolKey& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : entry->second;
}

std::vector<SpoolFile> Spool::list_files(StreamId stream) const {
  std::vector<SpoolFile> files;
  for (auto entry = entries_.lower_bound({{stream}});
       entry != entries_.end() && entry->first.id.stream == stream; ++entry) {
    files.push_back(entry->second->file);
  }
  return files;
}

std::vector<uint64_t> Spool::list_generations(const StreamName& name) const {
  std::vector<uint64_t> generations;
  for (const SpoolFile& file : list_files(name.get_id())) {
    if (file.name == name) {
      generations.push_back(file.key.id.generation);
    }
  }
  // A recovered segment has left `entries_` before the disk has it.
  for (const auto* entries : {&write_queue_, &written_entries_}) {
    for (const EntryPtr& entry : *entries) {
      if (entry->file.state == SpoolState::recovered && entry->file.name == name) {
        generations.push_back(entry->file.key.id.generation);
      }
    }
  }
  return generations;
}

bool Spool::is_synced(const SpoolKey& key) const {
  const EntryPtr entry = find_entry(key);
  return entry && entry->location == Location::disk;
}

bool Spool::is_refused(const SpoolKey& key) const {
  const EntryPtr entry = find_entry(key);
  return entry && entry->has_failed_write && entry->location != Location::disk;
}

bool Spool::is_writing(const SpoolKey& key) const {
  const EntryPtr entry = find_entry(key);
  return entry && (entry->location == Location::queued || entry->location == Location::writing);
}

void Spool::save_segment(const SpoolFile& file, SharedBytes bytes, TimePoint now,
                         SaveCallback callback) {
  if (is_deleted(file.name, file.key.id)) {
    if (callback) {
      callback(/*is_synced=*/true, now);
    }
    return;
  }
  const SegmentHeader header = verify_segment(bytes.get_span()).value();
  Entry version{
      file, {file.name, file.key.id, header.duration}, Location::dropped, std::move(bytes)};
  const EntryPtr previous = find_entry(file.key);
  if (!previous || previous->location != Location::queued) {
    const auto entry = std::make_shared<Entry>(std::move(version));
    insert_entry(entry);
    queue_write(entry, std::move(callback));
    return;
  }
  // The new version keeps the position in the queue.
  set_location(*previous, Location::removed);
  version.callbacks = std::move(previous->callbacks);
  if (callback) {
    version.callbacks.push_back(std::move(callback));
  }
  *previous = std::move(version);
  set_location(*previous, Location::queued);
}

void Spool::write_recovered_segment(const SpoolFile& file, SharedBytes bytes,
                                    std::function<void()> handle_sync) {
  if (is_deleted(file.name, file.key.id)) {
    handle_sync();
  } else if (queued_bytes_ < config_.max_pending_bytes / 2) {
    queue_recovered_write(file, std::move(bytes),
                          [handle_sync = std::move(handle_sync)](bool is_synced, TimePoint) {
                            if (is_synced) {
                              handle_sync();
                            }
                          });
  }
}

void Spool::queue_recovered_write(SpoolFile file, SharedBytes bytes, SaveCallback callback) {
  file.state = SpoolState::recovered;
  queue_write(std::make_shared<Entry>(
                  Entry{.file = std::move(file), .bytes = std::move(bytes), .is_retried = false}),
              std::move(callback));
}

void Spool::queue_write(const EntryPtr& entry, SaveCallback callback) {
  if (callback) {
    entry->callbacks.push_back(std::move(callback));
  }
  set_location(*entry, Location::queued);
  write_queue_.push_back(entry);
  schedule_group();
}

void Spool::flush_writes() {
  is_flushing_ = true;
  while (!write_queue_.empty()) {
    write_group();
  }
}

// Deferred, so that all segments of one iteration share a group.
void Spool::schedule_group() {
  if (!write_queue_.empty() && (written_entries_.empty() || is_flushing_) &&
      !std::exchange(is_group_scheduled_, true)) {
    // The first timer supplies the current time, at which the second follows all that are due.
    timers_.schedule_timer(TimePoint::min(), [this](TimePoint now) {
      timers_.schedule_timer(now, [this](TimePoint) {
        is_group_scheduled_ = false;
        write_group();
        schedule_group();
      });
    });
  }
}

void Spool::write_group() {
  std::vector<SpoolDisk::FileContent> files;
  uint64_t size_bytes = 0;
  while (!write_queue_.empty() && files.size() < max_spool_group_file_count &&
         size_bytes < max_spool_group_bytes) {
    const EntryPtr entry = std::move(write_queue_.front());
    write_queue_.pop_front();
    // `remove_deleted_segments` finds no recovered segment.
    if (entry->location == Location::queued && is_deleted(entry->file.name, entry->file.key.id)) {
      set_location(*entry, Location::removed);
    }
    if (entry->location != Location::queued) {
      timers_.schedule_timer(TimePoint::min(),
                             std::bind_front(&Spool::finish_write, this, entry, Result<void>()));
      continue;
    }
    set_location(*entry, Location::writing);
    files.push_back({entry->file, entry->bytes});
    size_bytes += entry->bytes.size();
    written_entries_.push_back(entry);
  }
  if (!files.empty()) {
    group_bytes_ += size_bytes;
    disk_.write_files(std::move(files),
                      [this, size_bytes](const std::vector<Result<void>>& results, TimePoint time) {
                        group_bytes_ -= size_bytes;
                        for (const Result<void>& result : results) {
                          finish_write(written_entries_.front(), result, time);
                          written_entries_.pop_front();
                        }
                        schedule_group();
                      });
  }
}

void Spool::finish_write(const EntryPtr& entry, const Result<void>& result, TimePoint now) {
  // The file or the ledger has taken over. A prefix from the journal must not fill a stated gap.
  if (entry->file.state == SpoolState::proven) {
    journal_.release_segment(entry->file.key.id);
  }
  if (entry->location == Location::writing && entry->is_retried && !result) {
    handle_write_failure(entry, result.error(), now);
  } else if (entry->location == Location::writing) {
    set_location(*entry, Location::disk);
    if (entry->is_retried && !entry->file.key.is_context) {
      ledger_.clear_risk(entry->file.key.id, now);
    }
  }
  for (const SaveCallback& callback : std::exchange(entry->callbacks, {})) {
    callback(result.has_value(), now);
  }
}

void Spool::handle_write_failure(const EntryPtr& entry, const Error& error, TimePoint now) {
  // One segment of any size can wait for room.
  set_location(*entry,
               refused_bytes_ < config_.max_pending_bytes ? Location::memory : Location::dropped);
  entry->has_failed_write = true;
  record_risk(*entry, now);
  if (entry->location == Location::dropped) {
    if (entry->file.state == SpoolState::recovered && !entry->file.key.is_context) {
      ledger_.record_loss(entry->summary, /*is_proven=*/false, now);
    }
    return;
  }
  failed_entries_.push_back(entry);
  if (!std::exchange(is_retrying_, true)) {
    spdlog::error("the spool refuses segment {} of stream {}: {}",
                  format_segment_id(entry->file.key.id), entry->file.name.get_text(),
                  error.message);
    timers_.schedule_timer(now + spool_retry_delay, std::bind_front(&Spool::retry_writes, this));
  }
}

void Spool::retry_writes(TimePoint /*now*/) {
  while (!failed_entries_.empty() && failed_entries_.front()->location != Location::memory) {
    failed_entries_.pop_front();
  }
  is_retrying_ = !failed_entries_.empty();
  if (!is_retrying_) {
    return;
  }
  const EntryPtr entry = std::move(failed_entries_.front());
  failed_entries_.pop_front();
  queue_write(entry, [this](bool is_synced, TimePoint now) {
    timers_.schedule_timer(is_synced ? now : now + spool_retry_delay,
                           std::bind_front(&Spool::retry_writes, this));
  });
}

void Spool::set_location(Entry& entry, Location location) {
  const size_t size_bytes = entry.bytes.size();
  queued_bytes_ -= entry.location == Location::queued ? size_bytes : 0;
  refused_bytes_ -= entry.location == Location::memory ? size_bytes : 0;
  entry.location = location;
  if (location == Location::queued) {
    queued_bytes_ += size_bytes;
  } else if (location == Location::memory) {
    refused_bytes_ += size_bytes;
  } else if (location != Location::writing) {
    entry.bytes = {};
  }
}

void Spool::record_risk(const Entry& entry, TimePoint now) {
  if (!entry.file.key.is_context) {
    ledger_.record_risk(entry.summary, entry.file.state == SpoolState::proven, now);
  }
}

void Spool::load_segment(const SpoolKey& key, SpoolDisk::ReadCallback callback, TimePoint now) {
  const EntryPtr entry = find_entry(key);
  if (!entry || entry->location != Location::disk) {
    const Result<SharedBytes> bytes = entry && !entry->bytes.empty()
                                          ? Result<SharedBytes>(entry->bytes)
                                          : make_error("neither the disk nor memory had room");
    timers_.schedule_timer(now, std::bind_front(std::move(callback), bytes));
    return;
  }
  disk_.read_file(key, [key, callback = std::move(callback)](const Result<SharedBytes>& bytes,
                                                             TimePoint time) {
    const auto header = bytes ? verify_segment(bytes->get_span()) : std::unexpected(bytes.error());
    if (!header) {
      callback(std::unexpected(header.error()), time);
    } else {
      callback(header->id == key.id ? bytes : make_error("its file has another segment"), time);
    }
  });
}

void Spool::prove_segment(const SpoolKey& key, TimePoint now) {
  const EntryPtr entry = find_entry(key);
  if (!entry || std::exchange(entry->file.state, SpoolState::proven) == SpoolState::proven) {
    return;
  }
  // The file of an earlier version has only a prefix of the segment.
  if (entry->location != Location::queued) {
    disk_.change_state(entry->file);
  }
  if (entry->location == Location::memory || entry->location == Location::dropped) {
    record_risk(*entry, now);
  }
}

void Spool::forbid_recovery(const SpoolKey& key) {
  if (const EntryPtr entry = find_entry(key)) {
    entry->is_recoverable = false;
  }
}

void Spool::recover_segment(const SpoolKey& key, TimePoint now) {
  const EntryPtr entry = find_entry(key);
  if (!entry || !entry->is_recoverable) {
    remove_segment(key, now);
    return;
  }
  entry->file.state = SpoolState::recovered;
  disk_.change_state(entry->file);
  erase_entry(key, now);
  if (entry->location == Location::dropped && !key.is_context) {
    ledger_.record_loss(entry->summary, /*is_proven=*/false, now);
  }
}

void Spool::remove_segment(const SpoolKey& key, TimePoint now) {
  if (const EntryPtr entry = find_entry(key)) {
    set_location(*entry, Location::removed);
    disk_.remove_file(key);
    if (!key.is_context) {
      ledger_.clear_risk(key.id, now);
    }
    erase_entry(key, now);
  }
}

void Spool::abandon_segment(const SpoolKey& key, TimePoint now) {
  journal_.release_segment(key.id);
  if (const EntryPtr entry = find_entry(key)) {
    set_location(*entry, Location::removed);
    ledger_.record_loss(entry->summary, /*is_proven=*/true, now);
    // Whatever the file still has is left to the operator.
    recover_segment(key, now);
  }
}

void Spool::abandon_journaled_segment(const JournaledSegment& segment, TimePoint now) {
  const SpoolFile& file = segment.file;
  const SegmentId& id = file.key.id;
  spdlog::error("segment {} of stream {} is lost: the journal has only {} of its frames",
                format_segment_id(id), file.name.get_text(), segment.builder.get_frames().size());
  ledger_.record_loss({file.name, id, segment.duration}, /*is_proven=*/true, now);
  recover_segment(file.key, now);
  const auto release_segment = [this, id](bool /*is_synced*/, TimePoint /*time*/) {
    ledger_.call_when_synced([this, id] { journal_.release_segment(id); });
  };
  if (segment.builder.get_frames().empty()) {
    release_segment(/*is_synced=*/true, now);
  } else {
    queue_recovered_write(file, segment.builder.encode_segment(id), release_segment);
  }
}

void Spool::remove_deleted_segments(StreamId stream, TimePoint now) {
  journal_.release_deleted_segments(stream);
  for (const SpoolFile& file : list_files(stream)) {
    if (is_deleted(file.name, file.key.id)) {
      remove_segment(file.key, now);
    }
  }
}

void Spool::collect_metrics(MetricsSink& sink) const {
  sink.add_gauge("storage_spooled_segments", "Segments that wait for a proof or a store.",
                 entries_.size());
  sink.add_gauge("storage_spool_memory_bytes", "Bytes that the spool's disk has not synced.",
                 queued_bytes_ + group_bytes_ + refused_bytes_);
  ledger_.collect_metrics(sink);
  journal_.collect_metrics(sink);
}

}  // namespace zephyr::storage
