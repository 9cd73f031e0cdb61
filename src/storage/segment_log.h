#pragma once

#include <filesystem>
#include <memory>

#include "storage/damage_report.h"
#include "storage/post_completion.h"
#include "storage/segment_disk.h"

namespace zephyr {

struct SegmentLogConfig {
  /// The log refuses writes below this much free space, which keeps room for the metadata database.
  uint64_t min_free_bytes = uint64_t{1} << 30;
  /// A new log file starts after this size. Start-up verifies the newest file in full.
  uint64_t max_file_bytes = uint64_t{256} << 20;
  /// A release up to 0.3.0 has run since the last boot. It omits its files from the manifest.
  bool was_used_by_older_release = false;
  /// This many consecutive file numbers share a `LogIndex`. Start-up reads the summaries of the
  /// last such group.
  uint64_t files_per_index = 256;
};

/// Opens the `SegmentDisk` of a real node: append-only files in `directory`, written with
/// `O_DIRECT` by one thread and read by another. Creates `directory` if needed, and throws if it is
/// unusable. `damage_report` and `post` must stay usable until the disk is destroyed.
std::unique_ptr<SegmentDisk> open_segment_log(const std::filesystem::path& directory,
                                              const SegmentLogConfig& config,
                                              DamageReport& damage_report, PostCompletion post);

}  // namespace zephyr
