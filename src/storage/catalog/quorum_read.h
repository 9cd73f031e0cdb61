#pragma once

#include "storage/catalog/catalog_client.h"

namespace zephyr::storage {

/// Reads `range` page by page from all `members`, until a write quorum has answered or all have
/// failed. `request` names the stream and its members. Unless `required_voters` is empty, a quorum
/// includes one of them.
void start_quorum_read(RpcEndpoint& rpc, pb::Request request, StreamId stream,
                       const HolderSet& members, HolderSet required_voters, CatalogRange range,
                       CatalogClient::ReadCallback callback, TimePoint now);

/// Whether `reply` is the answer of release f418d12 to a catalog request.
inline bool is_older_release(const Reply& reply) {
  return reply.boot_id != BootId{} && !reply.response.has_catalog();
}

}  // namespace zephyr::storage
