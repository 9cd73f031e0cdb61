#pragma once

#include "storage/storage_context.h"

/// Quorum operations on the extent index. Each callback runs once, after its function returns.
namespace zephyr::storage {

/// A registration counts only the votes that arrive within this time of its start.
inline constexpr Duration registration_timeout = 1500ms;

using ExtentHolders = absl::btree_map<ExtentId, HolderSet>;

/// Adds `holders` to the extent at a quorum of the name's cell. `callback` gets all holders that
/// the quorum knows, or nothing if there was no quorum.
void register_extent(StorageContext& context, const StreamName& name, const ExtentId& id,
                     const HolderSet& holders,
                     std::function<void(const std::optional<HolderSet>&, TimePoint)> callback,
                     TimePoint now);

/// Unions the stream's extents at a quorum of recovered members. `callback` gets nothing if there
/// is no such quorum, or if the cell is too small to survive the loss of a disk.
void look_up_extents(StorageContext& context, const StreamName& name,
                     std::function<void(std::optional<ExtentHolders>, TimePoint)> callback,
                     TimePoint now);

enum class ScanResult : uint8_t { failed, unrecovered, recovered };

/// Reads one member's index page by page: the extents of `stream` or, without one, all of them.
void scan_member_extents(StorageContext& context, const CellSpec& cell, NodeId member,
                         std::optional<StreamId> stream,
                         std::function<void(const pb::Response& page, TimePoint)> handle_page,
                         std::function<void(ScanResult, TimePoint)> callback, TimePoint now);

}  // namespace zephyr::storage
