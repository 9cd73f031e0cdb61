#pragma once

#include "testbed/checker/findings.h"
#include "testbed/checker/stream_evidence.h"

namespace zephyr {

/// Checks what one stream's publishers were told and what its replays returned: the order of the
/// accepted epochs, the fencing of segments, and `durability`.
void check_publishers(const StreamEvidence& stream, const FaultTimeline& timeline,
                      Findings& findings);

}  // namespace zephyr
