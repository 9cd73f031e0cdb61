#pragma once

#include "testbed/checker/findings.h"
#include "testbed/checker/stream_evidence.h"

namespace zephyr {

/// A ratio below this breaks `deadline`: overall, for a site, or for a stream with at least
/// `min_judged_stream_frames` expected frames.
inline constexpr double min_on_time_ratio = 0.99;
inline constexpr uint64_t min_judged_stream_frames = 1000;

/// Checks what the viewers of one stream received against what its publishers sent.
void check_viewers(const Scenario& scenario, const FaultTimeline& timeline,
                   const StreamEvidence& stream, Findings& findings);

/// Adds a violation of `deadline` if too few of `frames` were on time. `scope` names their viewers.
void check_on_time_ratio(const FrameCounts& frames, std::string_view scope, Violation violation,
                         Findings& findings);

}  // namespace zephyr
