#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/time.h"

namespace zephyr {

inline constexpr Duration default_retention_age = 72h;

struct StorageConfig {
  /// If false, this node records none of its publishers; it still stores, indexes and replays.
  bool is_recording_enabled = true;
  /// If not empty, only these regions store the recordings of this node's publishers.
  std::vector<std::string> regions;
  /// Where the edge chooses the boundaries, a segment ends at the first keyframe after this time.
  Duration target_segment_duration = 2s;
  /// Such a segment ends after this time even without a keyframe.
  Duration max_segment_duration = 6s;
  /// Segments that an ingest node holds in memory while it copies them. Beyond this, new ones go to
  /// the local disk only, and repair makes their second copies.
  uint64_t max_pending_bytes = uint64_t{1} << 30;
  /// Frames, uploads and requests that wait for the storage thread; see `StorageClient`.
  uint64_t max_queued_bytes = uint64_t{1} << 30;

  /// From this many starts and ends that wait for a quorum of an event log, the node's registrars
  /// issue no ticket. As many again remain for the broadcasts that run.
  size_t max_event_backlog_count = 1'000'000;

  /// An extent leaves this store when its last segment has this age; see `Evictor`.
  /// 0 sets no limit.
  Duration retention_age = default_retention_age;
  /// Above this many stored bytes a node moves or trims its oldest extents. 0 sets no limit.
  uint64_t retention_bytes = 0;

  /// The copies of a store that has been unreachable for this long are rebuilt elsewhere.
  Duration replacement_delay = 30s;
  /// Each extent's copies are counted at this interval, besides after writes and failures.
  Duration verification_interval = 1h;
  /// The rate at which a store rereads its segments to find corruption. 0 disables scrubbing.
  uint64_t scrub_bytes_per_second = uint64_t{8} << 20;
  /// The pause between two scrub passes.
  Duration scrub_pause = 6h;

  /// The data directory is a copy, so its catalog may lack commits.
  bool is_disk_restored = false;

  /// Reads the wall clock, which may step. By default it equals the monotonic time `now`.
  std::function<WallTime(TimePoint now)> get_wall_time = [](TimePoint now) {
    return WallTime(now.time_since_epoch());
  };

  /// A short retention shortens it, so that a holder that has missed a trim erases its copy soon.
  [[nodiscard]] Duration get_verification_interval() const {
    return std::min(verification_interval, std::max<Duration>(retention_age, 1min));
  }
};

}  // namespace zephyr
