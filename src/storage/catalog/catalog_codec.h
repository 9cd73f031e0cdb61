#pragma once

#include "storage/catalog/catalog_record.h"
#include "wire/catalog.pb.h"

/// Conversions between the catalog's types and `wire/catalog.proto`.
namespace zephyr::storage {

namespace catalog_pb = proto::catalog;

void encode_key(const SegmentId& id, catalog_pb::Key* output);
SegmentId decode_key(StreamId stream, const catalog_pb::Key& key);

void encode_order(const SegmentOrder& order, catalog_pb::Order* output);
SegmentOrder decode_order(StreamId stream, const catalog_pb::Order& order);
uint64_t compute_order_digest(const SegmentOrder& order);

/// Both functions add `age_offset` to the age of each entry. The name is left to the caller.
void encode_record(StreamId stream, const CatalogRecord& record, catalog_pb::Record* output,
                   Duration age_offset = {});
CatalogRecord decode_record(const catalog_pb::Record& record, Duration age_offset = {});

using PackedNodes = google::protobuf::RepeatedField<uint32_t>;

void encode_nodes(const HolderSet& nodes, PackedNodes* output);
HolderSet decode_nodes(const PackedNodes& nodes);

}  // namespace zephyr::storage
