#pragma once

#include "storage/deletion/deletion_request.h"
#include "storage/storage_context.h"

namespace zephyr::storage {

/// Commits the deletion in the catalog, and then asks every node to erase what it has.
void delete_recordings(StorageContext& context, DeleteRecordings request, TimePoint now);

/// The deletion on request that covers `generation`, if `record` has one.
std::optional<Deletions> find_requested_deletion(const CatalogRecord& record, uint64_t generation);

/// The trim point between `previous_point` and `point` that removes about `max_count` positions of
/// `order`, or `point` if that removes fewer.
SegmentId select_trim_step(const SegmentOrder& order, const SegmentId& previous_point,
                           const SegmentId& point, uint32_t max_count);

/// With `CatalogWrite::has_quorum`, stores may erase the segments of `deletions`, which has either
/// a trim point or generations.
void commit_deletions(StorageContext& context, const StreamName& name, const Deletions& deletions,
                      CatalogClient::WriteCallback callback, TimePoint now);

}  // namespace zephyr::storage
