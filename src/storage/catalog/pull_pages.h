#pragma once

#include "storage/catalog/catalog_table.h"
#include "storage/segment_store.h"

/// The pages with which a node answers a member that catches up.
namespace zephyr::storage {

/// Adds the records of the requested shards, whether or not this node is still a member.
void add_record_page(const StorageContext& context, const CatalogTable& table,
                     const catalog_pb::Pull& request, catalog_pb::Response& page, TimePoint now);

/// Adds an entry for each local segment of the requested shards. A salvaged segment is left out:
/// only an existing entry can prove that it is no part of another segment's payload.
void add_inventory_page(const StorageContext& context, const SegmentStore& store,
                        const catalog_pb::Pull& request, catalog_pb::Response& page, TimePoint now);

}  // namespace zephyr::storage
