#pragma once

#include <span>
#include <vector>

#include "base/frame.h"
#include "base/prefetch.h"

// Lists of frames that have left the cache. Each release of a frame is a series of atomic
// operations, so without these functions its cache misses would not overlap.
namespace zephyr {

inline void prefetch_frames(std::span<const FramePtr> frames) {
  for (const FramePtr& frame : frames) {
    prefetch_shared_object(*frame);
  }
}

/// Call `prefetch_frames` first.
inline void release_first_frames(std::vector<FramePtr>& frames, size_t count) {
  for (const FramePtr& frame : std::span(frames).first(count)) {
    prefetch_reference_count(frame->media.payload);
  }
  frames.erase(frames.begin(), frames.begin() + static_cast<ptrdiff_t>(count));
}

/// Starts loading the element that the next `push_back` writes.
inline void prefetch_list_end(const std::vector<FramePtr>& frames) {
  prefetch_bytes(frames.data() + frames.size(), 1);
}

}  // namespace zephyr
