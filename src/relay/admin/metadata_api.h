#pragma once

#include "relay/admin/admin_request.h"
#include "relay/admin/stream_tracer.h"

namespace zephyr {

/// Answers `POST /v1/streams/STREAM/metadata` by passing its item to the stream's ingest node.
void post_metadata(StreamTracer& tracer, const AdminRequest& request, const AdminResponder& respond,
                   TimePoint now);

/// At the ingest node. Returns the `status` of the request, and its `error` unless that is 200.
nlohmann::json apply_metadata(NodeCore& core, const StreamName& name, MetadataItem item,
                              TimePoint now);

}  // namespace zephyr
