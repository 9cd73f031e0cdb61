#pragma once

#include <absl/container/btree_map.h>

#include "base/media_info.h"
#include "storage/deletion/deletions.h"
#include "storage/region_limit.h"

namespace zephyr::storage {

/// A Paxos ballot: a round in the high 32 bits, and a random number in the low 32 bits.
enum class Ballot : uint64_t {
  /// Of a value that nobody has proposed, such as a segment that was found in a store.
  none = 0,
  /// Belongs to the first session of a broadcast, which therefore needs no prepare phase.
  first_session = 1,
};

/// One stored segment, or a gap: a segment that is known to exist and whose bytes are unknown.
struct CatalogEntry {
  Ballot ballot{};
  /// 0 for a gap.
  uint32_t size_bytes = 0;
  uint32_t checksum = 0;
  /// From the segment's header.
  Duration duration{};
  std::optional<MediaInfo> media_info;
  /// The stores that have or had a copy.
  HolderSet holders;
  /// Stores in two regions have synced the segment.
  bool is_durable = false;
  /// A lower bound of the time since the recording, measured by monotonic clocks only.
  Duration age{};

  [[nodiscard]] bool has_bytes() const { return size_bytes != 0; }
  [[nodiscard]] bool conflicts_with(const CatalogEntry& other) const {
    return has_bytes() && other.has_bytes() &&
           (size_bytes != other.size_bytes || checksum != other.checksum);
  }
  /// Of conflicting entries, the higher ballot wins.
  void merge_entry(const CatalogEntry& other);

  bool operator==(const CatalogEntry&) const = default;
};

/// By stored id, so a truncated segment has its incomplete id.
using CatalogEntries = absl::btree_map<SegmentId, CatalogEntry>;

/// All sessions of one generation.
struct Broadcast {
  /// Wall times, for display only. 0 if unknown.
  Duration start_time{};
  Duration end_time{};
  /// The ingest nodes, and the stores that they have chosen.
  HolderSet nodes;
  RegionLimit regions;
  /// Stores that an extent index names without saying which segments they have.
  HolderSet unverified_holders;
  /// A promise for every id of the generation.
  Ballot fence{};
  /// The broadcast has ended. The ingest node seals one that cannot resume, with `end_time`.
  /// `BroadcastMonitor` seals any other without, and a native publisher can still resume that.
  bool is_sealed = false;
  /// On request, with all its segments, also later ones. Its entries stay until a trim, which keeps
  /// only this flag.
  bool is_deleted = false;
  /// The highest id of an entry, apart from incomplete ids.
  SegmentId last_id;
  /// `last_id` at the monitor's latest seal. Empty if it was written beside release 0.4.0.
  SegmentId sealed_id;
  /// The `resumption` of the end event at that seal, which also rises without a further entry.
  uint32_t sealed_resumption = 0;

  /// Sealed, and not resumed with further entries since.
  [[nodiscard]] bool has_current_seal() const {
    return has_final_seal() || (is_sealed && (sealed_id == SegmentId() || sealed_id >= last_id));
  }
  [[nodiscard]] bool has_final_seal() const { return is_sealed && end_time != 0s; }
  void merge_broadcast(const Broadcast& other);

  bool operator==(const Broadcast&) const = default;
};

/// The positions of a stream's playlists. They are only appended, and removed from the front.
struct SegmentOrder {
  /// Entries with consecutive indexes at consecutive positions.
  struct Run {
    SegmentId first;
    uint32_t count = 1;
    /// Set if the entries were gaps when they got their positions.
    std::optional<Duration> gap_duration;
    bool is_late = false;
    /// Of a late run: that of the order when the run was appended.
    uint32_t sealed_resumption = 0;

    [[nodiscard]] SegmentId get_id(uint32_t offset) const {
      return {first.stream, first.generation, first.start_nonce, first.index + offset};
    }

    bool operator==(const Run&) const = default;
  };

  uint64_t first_position = 0;
  /// See `SegmentsListed::trim_cursor`.
  std::string trim_cursor;
  std::vector<Run> runs;
  /// An entry below this id that has no position is late. Lower generations are closed.
  SegmentId next_id;
  /// No entry below this id gains a position. It rises before the record's trim point.
  SegmentId trim_point;
  /// That of the last closed broadcast. Its rise ends the playlists that await a resumption.
  uint32_t sealed_resumption = 0;

  bool operator==(const SegmentOrder&) const = default;
};

/// The values of a record that exist once.
struct CatalogHead {
  /// The segments below this id are deleted.
  SegmentId trim_point;
  /// At most `trim_point`. No position needs the entries below this id, so they are erased.
  SegmentId compaction_point;
  /// A request has deleted all lower generations, and a later trim has replaced its trim point.
  /// Retention spares recovered recordings, and a request does not.
  uint64_t deleted_generation_end = 0;
  /// The Paxos state of `order`.
  Ballot order_promise{};
  Ballot order_ballot{};
  SegmentOrder order;

  void merge_head(const CatalogHead& other);

  bool operator==(const CatalogHead&) const = default;
};

/// The catalog of one stream, a part of it, or a change to it. Merges are idempotent and commute,
/// so replicas need no leader and no log.
struct CatalogRecord : CatalogHead {
  /// May include trimmed entries.
  CatalogEntries entries;
  /// Promises above the ballots of the entries.
  absl::btree_map<SegmentId, Ballot> promises;
  /// By generation. A merged record has one for each entry.
  absl::btree_map<uint64_t, Broadcast> broadcasts;

  void merge_record(const CatalogRecord& other);
  void merge_deletions(const Deletions& deletions);
  /// Erases the broadcasts of which only an extent index knows, and no store. That of release 0.2.0
  /// has no checksum, and a damaged generation would close or delete the stream's next broadcasts.
  void erase_index_only_broadcasts();

  [[nodiscard]] const RegionLimit& get_region_limit(uint64_t generation) const;
  [[nodiscard]] bool is_broadcast_deleted(uint64_t generation) const;
  /// `id` is below the trim point, or its broadcast is deleted.
  [[nodiscard]] bool is_trimmed(const SegmentId& id) const;
  /// Null if `id` is trimmed or has no entry.
  [[nodiscard]] const CatalogEntry* find_entry(const SegmentId& id) const;
  [[nodiscard]] bool has_bytes(const SegmentId& id) const {
    const CatalogEntry* entry = find_entry(id);
    return entry != nullptr && entry->has_bytes();
  }
  /// The lowest ballot that may still decide the bytes of `id`.
  [[nodiscard]] Ballot get_promise(const SegmentId& id) const;
  /// For a record that has merged `delta`: no ballot of `delta` is superseded.
  [[nodiscard]] bool accepts_delta(const CatalogRecord& delta) const;
  [[nodiscard]] Ballot find_highest_ballot() const;
  /// The values under the keys of `delta`. Omits the order unless `delta` has a promise for it.
  [[nodiscard]] CatalogRecord select_values(const CatalogRecord& delta) const;

  bool operator==(const CatalogRecord&) const = default;

 private:
  void erase_compacted_values();
};

/// The lowest id of `generation`.
inline SegmentId get_first_id(StreamId stream, uint64_t generation) {
  return {stream, generation, 0, 0};
}

}  // namespace zephyr::storage
