#pragma once

#include "storage/catalog/shard_filter.h"
#include "storage/segment_store.h"

/// The requests of a member that catches up, and the pages with which a node answers them.
namespace zephyr::storage {

/// Adds the digests of the caller's own records from the cursor of `request` on, or of the parts of
/// its single record. Lowers `request.last_stream` if not all records fit.
void add_known_digests(RecordStore& records, const ShardFilter& filter, catalog_pb::Pull& request);

/// Adds the records of `filter`, or the parts of a single record, whose digests the caller lacks.
/// Of a long record it adds only the key.
void add_record_page(RecordStore& records, const ShardFilter& filter,
                     const catalog_pb::Pull& request, catalog_pb::Response& page);

void add_store_position(const SegmentStore& store, catalog_pb::Response& response);

/// Adds an entry for each local segment of the requested shards and extents. A salvaged segment is
/// left out: only an existing entry can prove that it is no part of another segment's payload.
/// Also adds the deletions that the store has applied, which restored members lack.
void add_inventory_page(const StorageContext& context, const SegmentStore& store,
                        const catalog_pb::Pull& request, catalog_pb::Response& page, TimePoint now);

}  // namespace zephyr::storage
