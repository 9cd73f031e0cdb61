#pragma once

#include <variant>

#include "storage/storage_context.h"

/// Quorum operations on the extent index. Each callback runs once, after its function returns.
namespace zephyr::storage {

/// A registration counts only the votes that arrive within this time of its start.
inline constexpr Duration registration_timeout = 1500ms;

/// Below this size, one lost disk can hold a quorum's only copy of an entry.
inline constexpr size_t min_trusted_cell_size = 3;

/// The union of the answers of a cell's members.
template <typename Value>
struct IndexAnswer {
  Value value;
  /// If false, `value` may lack anything that was registered.
  bool has_quorum = false;
  /// Of a lookup: the generation of the stream's running session, or 0. After a failover, no holder
  /// knows of that session until it has stored a segment.
  uint64_t live_generation = 0;
  /// Of a lookup: a member of release 0.2.0 may have voted, which sends no `live_generation`.
  bool lacks_session_state = false;
  /// Of a lookup: the holders that a member reaches. The local topology may lack them.
  HolderSet reachable_holders;
};

using Registration = IndexAnswer<ExtentRecord>;
using ExtentLookup = IndexAnswer<absl::btree_map<ExtentId, ExtentRecord>>;
using SessionLookup = IndexAnswer<std::monostate>;

/// Merges `record` into the extent's entry at the members of the name's cell. A record with
/// `is_expired` does not prolong the entry's life, and replaces its `retained_segments`. The
/// `retained_segments` and `durable_segments` of any other record take a second round if another
/// holder has reported the extent's deletion.
void register_extent(StorageContext& context, const StreamName& name, const ExtentId& id,
                     ExtentRecord record,
                     std::function<void(const Registration&, TimePoint)> callback, TimePoint now);

/// Reads the stream's extents. Only recovered members count for the quorum, and a cell that is too
/// small to survive the loss of a disk has none.
void look_up_extents(StorageContext& context, const StreamName& name,
                     std::function<void(const ExtentLookup&, TimePoint)> callback, TimePoint now);

/// Reads only the stream's `live_generation`, for which a cell of any size has a quorum. The
/// members send its extents from `first`, whose marks distinguish release 0.3.0 from 0.2.0.
void look_up_session(StorageContext& context, const StreamName& name, const ExtentId& first,
                     std::function<void(const SessionLookup&, TimePoint)> callback, TimePoint now);

enum class ScanResult : uint8_t { failed, unrecovered, recovered };

/// Reads one member's index page by page: the extents of `stream` or, without one, all of them.
void scan_member_extents(StorageContext& context, const CellSpec& cell, NodeId member,
                         std::optional<StreamId> stream,
                         std::function<void(const pb::Response& page, TimePoint)> handle_page,
                         std::function<void(ScanResult, TimePoint)> callback, TimePoint now);

}  // namespace zephyr::storage
