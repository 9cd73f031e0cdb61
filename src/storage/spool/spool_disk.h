#pragma once

#include <array>
#include <functional>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "storage/spool/journal_format.h"

namespace zephyr {

/// A node's spooled segments, frame journal, recovered recordings and loss ledger. Operations take
/// effect in call order. Callbacks run on the caller's thread, after the call returns.
class SpoolDisk {
 public:
  using WriteCallback = std::function<void(const Result<void>& result, TimePoint now)>;
  using ReadCallback = std::function<void(const Result<SharedBytes>& bytes, TimePoint now)>;
  struct FileContent {
    SpoolFile file;
    SharedBytes bytes;
  };
  /// Gets one result for each file, in order.
  using GroupCallback =
      std::function<void(const std::vector<Result<void>>& results, TimePoint now)>;
  /// The name and the generation of a recovered recording.
  using RecoveredBroadcast = std::pair<StreamName, uint64_t>;
  using RecoveredCallback = std::function<void(std::vector<RecoveredBroadcast>, TimePoint now)>;

  /// The ledger has two slots, so that a torn write leaves the previous version intact.
  using LedgerSlots = std::array<Bytes, 2>;
  static constexpr size_t ledger_slot_bytes = size_t{256} << 10;

  virtual ~SpoolDisk() = default;

  /// The held and proven files, in key order. Call these three once, at start-up.
  [[nodiscard]] virtual std::vector<SpoolFile> list_files() = 0;
  /// A slot can have trailing bytes.
  [[nodiscard]] virtual LedgerSlots read_ledger() = 0;
  [[nodiscard]] virtual JournaledSegments read_journal() = 0;

  /// A group commit: each file succeeds after its sync. A held or proven one atomically replaces
  /// the file with its key.
  virtual void write_files(std::vector<FileContent> files, GroupCallback callback) = 0;
  /// The caller verifies the bytes, and repeats the call after a temporary error.
  virtual void read_file(const SpoolKey& key, ReadCallback callback) = 0;
  /// Gives the file with `file.key`, if any, the state `file.state`. A failure keeps the old state.
  virtual void change_state(const SpoolFile& file) = 0;
  virtual void remove_file(const SpoolKey& key) = 0;
  virtual void list_recovered(RecoveredCallback callback) = 0;
  /// Erases the recovered recordings and the released journal frames of `name` in the inclusive
  /// range of generations. Succeeds once that and the earlier removals are durable.
  virtual void erase_broadcasts(const StreamName& name, uint64_t first_generation,
                                uint64_t last_generation, WriteCallback callback) = 0;

  /// Succeeds after the sync.
  virtual void append_journal(std::vector<JournalFrames> records, WriteCallback callback) = 0;
  /// A power failure may undo it.
  virtual void release_journaled_segment(const SegmentId& id) = 0;

  /// Overwrites preallocated space, so it succeeds on a full disk.
  virtual void write_ledger(size_t slot_index, Bytes bytes, WriteCallback callback) = 0;
};

}  // namespace zephyr
