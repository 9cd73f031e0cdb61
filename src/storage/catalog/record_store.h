#pragma once

#include "base/stream_name.h"
#include "storage/catalog/catalog_codec.h"
#include "storage/catalog/sorted_store.h"

namespace zephyr::storage {

/// Of every key in a `CatalogDatabase`.
inline constexpr std::string_view catalog_key_prefix = "catalog/";
/// A page of a read or a pull ends with the part at which it reaches this size.
inline constexpr size_t max_page_bytes = size_t{48} << 10;

/// Two names can have the same `StreamId`. An empty name holds the entries of an extent index,
/// which has no names, until a record with that id adopts them.
struct RecordKey {
  StreamId stream{};
  std::string name;

  auto operator<=>(const RecordKey&) const = default;
};

inline RecordKey get_record_key(const StreamName& name) {
  return {name.get_id(), name.get_text()};
}

enum class PartKind : uint8_t {
  /// One for each generation.
  broadcast,
  /// The entries and promises of an extent.
  extent,
  /// It is last, so that a pull copies it after the entries to which it refers.
  order,
};

/// A part is the unit in which a record is stored and compared.
struct PartId {
  PartKind kind{};
  SegmentId first;

  auto operator<=>(const PartId&) const = default;
};

inline PartId get_extent_part(const SegmentId& id) {
  return {PartKind::extent, get_extent_id(id).first_segment};
}

struct RecordSummary {
  /// Without the order and its ballots.
  CatalogHead head;
  /// Of the key and all values, without the ages.
  uint64_t digest = 0;
  uint64_t entry_count = 0;
  uint64_t broadcast_count = 0;
};

struct PartSummary {
  uint64_t digest = 0;
  uint64_t entry_count = 0;
  HolderSet holders;
  /// Of the entries.
  Duration min_age{};
};

/// The values that belong to no record. Each is the message of its name.
enum class StateKind : char { history = 'h', store_positions = 's' };

struct RecordPage {
  CatalogRecord record;
  /// Empty on the last page.
  std::optional<SegmentId> next;
};

/// A member's records within one transaction. A record has a summary, and each of its parts a value
/// and a summary. An operation reads only the parts that it concerns.
class RecordStore {
 public:
  /// Visitors return whether to continue. They may read, and must not write.
  using RecordVisitor = absl::FunctionRef<bool(const RecordKey&, const RecordSummary&)>;
  using PartVisitor = absl::FunctionRef<bool(const PartId&, const PartSummary&)>;

  /// The disk has each age minus the member's `uptime`.
  RecordStore(WriteBuffer& buffer, Duration uptime) : buffer_(buffer), uptime_(uptime) {}

  /// Returns `CatalogRecord::select_values` of the merged record.
  CatalogRecord merge_record(const RecordKey& key, const CatalogRecord& delta);
  /// Moves the nameless record with the same stream id, if any, into the record of `key`.
  void adopt_nameless_record(const RecordKey& key);
  void erase_record(const RecordKey& key);

  std::optional<RecordSummary> find_summary(const RecordKey& key);
  /// Adds the values of a part to `record`, and returns their size on disk.
  size_t read_part(const RecordKey& key, const PartId& id, CatalogRecord& record);
  /// Has `head`, and the values from `first` to `end` that fit on a page. Omits the order.
  /// With `response`, the extents that lie wholly in that range are added to it undecoded instead.
  RecordPage read_page(const RecordKey& key, const CatalogHead& head, const SegmentId& first,
                       const std::optional<SegmentId>& end,
                       catalog_pb::Response* response = nullptr);

  void scan_records(const RecordKey& first, RecordVisitor visitor);
  void scan_parts(const RecordKey& key, const PartId& first, PartVisitor visitor);

  std::optional<Bytes> find_state(StateKind kind);
  void write_state(StateKind kind, Bytes value);

  /// Of all records.
  uint64_t read_entry_count();
  /// Set if this object has changed the count.
  [[nodiscard]] std::optional<uint64_t> get_new_entry_count() const { return new_entry_count_; }

  /// For the other tables of the database.
  [[nodiscard]] WriteBuffer& get_buffer() const { return buffer_; }

 private:
  /// The value of a part before a merge; empty if it does not exist.
  struct StoredPart {
    Bytes value;
    size_t entry_count = 0;
  };
  using StoredParts = absl::btree_map<PartId, StoredPart>;

  /// Erases the parts that lie between `summary.head.compaction_point` and `point`, and adds those
  /// that contain `point` to `parts`.
  void erase_compacted_parts(const RecordKey& key, const SegmentId& point, RecordSummary& summary,
                             StoredParts& parts);
  void write_part(const RecordKey& key, const PartId& id, const CatalogRecord& values,
                  const StoredPart& previous, RecordSummary& summary);
  void erase_part(const RecordKey& key, const PartId& id);
  void decode_part(const RecordKey& key, ByteSpan value, CatalogRecord& record) const;
  void change_entry_count(uint64_t previous_count, uint64_t count);

  WriteBuffer& buffer_;
  Duration uptime_;
  std::optional<uint64_t> new_entry_count_;
};

}  // namespace zephyr::storage
