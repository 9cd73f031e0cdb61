#pragma once

#include "relay/admin/admin_request.h"
#include "relay/core/node_core.h"
#include "relay/core_task_queue.h"

namespace zephyr {

/// The reply to `GET /v1/streams/STREAM/broadcasts`, for a `listing` that has its segments.
AdminResponse describe_broadcasts(const SegmentsListed& listing, bool is_partial);

/// Answers `DELETE /v1/streams/STREAM/recordings`, on the control thread, which runs `tasks`.
void request_deletion(NodeCore& core, CoreTaskQueue& tasks, const AdminRequest& request,
                      const AdminResponder& respond, TimePoint now);

}  // namespace zephyr
