#include "storage/spool/memory_spool_disk.h"

namespace zephyr {

std::vector<SpoolFile> MemorySpoolDisk::list_files() {
  std::vector<SpoolFile> files;
  files.reserve(state_.files.size());
  for (const auto& [key, entry] : state_.files) {
    files.push_back(entry.file);
  }
  return files;
}

void MemorySpoolDisk::store_file(const SpoolFile& file, const SharedBytes& bytes) {
  if (file.state == SpoolState::recovered) {
    state_.recovered_segments[file.key.id] = bytes;
  } else {
    state_.files[file.key] = {file, bytes};
  }
}

void MemorySpoolDisk::write_file(const SpoolFile& file, SharedBytes bytes, WriteCallback callback) {
  pending_.emplace_back(
      [this, file, bytes = std::move(bytes), callback = std::move(callback)](TimePoint now) {
        if (is_full_) {
          callback(make_error("the simulated disk is full"), now);
          return;
        }
        store_file(file, bytes);
        callback({}, now);
      });
}

void MemorySpoolDisk::read_file(const SpoolKey& key, ReadCallback callback) {
  pending_.emplace_back([this, key, callback = std::move(callback)](TimePoint now) {
    const auto entry = state_.files.find(key);
    callback(entry != state_.files.end() ? Result<SharedBytes>(entry->second.bytes)
                                         : make_error("the simulated spool has no such file"),
             now);
  });
}

void MemorySpoolDisk::change_state(const SpoolFile& file) {
  pending_.emplace_back([this, file](TimePoint /*now*/) {
    if (const auto entry = state_.files.extract(file.key)) {
      store_file(file, entry.mapped().bytes);
    }
  });
}

void MemorySpoolDisk::remove_file(const SpoolKey& key) {
  pending_.emplace_back([this, key](TimePoint /*now*/) { state_.files.erase(key); });
}

void MemorySpoolDisk::delete_recovered(const StreamName& name, uint64_t last_generation,
                                       WriteCallback callback) {
  pending_.emplace_back([this, stream = name.get_id(), last_generation,
                         callback = std::move(callback)](TimePoint now) {
    std::erase_if(state_.recovered_segments, [&](const auto& segment) {
      return segment.first.stream == stream && segment.first.generation <= last_generation;
    });
    callback({}, now);
  });
}

void MemorySpoolDisk::append_journal(std::vector<JournalFrames> records, WriteCallback callback) {
  pending_.emplace_back(
      [this, records = std::move(records), callback = std::move(callback)](TimePoint now) {
        if (is_full_) {
          callback(make_error("the simulated disk is full"), now);
          return;
        }
        for (const JournalFrames& record : records) {
          apply_journal_record(record, state_.journal);
        }
        callback({}, now);
      });
}

void MemorySpoolDisk::release_journaled_segment(const SegmentId& id) {
  pending_.emplace_back([this, id](TimePoint /*now*/) { state_.journal.erase(id); });
}

void MemorySpoolDisk::write_ledger(size_t slot_index, Bytes bytes, WriteCallback callback) {
  pending_.emplace_back(
      [this, slot_index, bytes = std::move(bytes), callback = std::move(callback)](TimePoint now) {
        state_.ledger.at(slot_index) = bytes;
        callback({}, now);
      });
}

void MemorySpoolDisk::complete_operations(TimePoint now) {
  for (const auto& operation : std::exchange(pending_, {})) {
    operation(now);
  }
}

}  // namespace zephyr
