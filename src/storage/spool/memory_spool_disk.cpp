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
    state_.recovered_names[file.key.id.stream] = file.name;
  } else {
    state_.files[file.key] = {file, bytes};
  }
}

void MemorySpoolDisk::write_files(std::vector<FileContent> files, GroupCallback callback) {
  pending_.emplace_back(
      [this, files = std::move(files), callback = std::move(callback)](TimePoint now) {
        if (is_full_) {
          callback({files.size(), make_error("the simulated disk is full")}, now);
          return;
        }
        for (const auto& [file, bytes] : files) {
          store_file(file, bytes);
        }
        callback(std::vector<Result<void>>(files.size()), now);
      });
}

void MemorySpoolDisk::read_file(const SpoolKey& key, ReadCallback callback) {
  pending_.emplace_back([this, key, callback = std::move(callback)](TimePoint now) {
    if (is_unreadable_) {
      callback(std::unexpected(
                   Error{"the simulated process has no free descriptor", /*is_temporary=*/true}),
               now);
      return;
    }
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

void MemorySpoolDisk::list_recovered(RecoveredCallback callback) {
  pending_.emplace_back([this, callback = std::move(callback)](TimePoint now) {
    std::vector<RecoveredBroadcast> broadcasts;
    for (const auto& [id, bytes] : state_.recovered_segments) {
      if (const auto name = state_.recovered_names.find(id.stream);
          name != state_.recovered_names.end()) {
        broadcasts.emplace_back(name->second, id.generation);
      }
    }
    callback(std::move(broadcasts), now);
  });
}

void MemorySpoolDisk::erase_broadcasts(const StreamName& name, uint64_t first_generation,
                                       uint64_t last_generation, WriteCallback callback) {
  pending_.emplace_back([=, this, callback = std::move(callback)](TimePoint now) {
    std::erase_if(state_.recovered_segments, [&](const auto& segment) {
      const SegmentId& id = segment.first;
      return id.stream == name.get_id() && first_generation <= id.generation &&
             id.generation <= last_generation;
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
