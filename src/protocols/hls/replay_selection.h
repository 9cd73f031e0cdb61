#pragma once

#include "protocols/hls/hls_recording.h"

namespace zephyr {

/// The part of a stream's recording that a playlist or a download asks for.
struct ReplaySelection {
  /// The parameter of the URL.
  std::optional<uint64_t> generation;
  /// Those that both the grant and `generation` allow.
  GenerationRange generations;
  ClipRange clip;

  /// Returns the parameters that `parse_replay_selection` reads, each after an `&`.
  [[nodiscard]] std::string format_query() const;
};

/// Reads the query parameters `generation`, `start` and `end` of `target`.
Result<ReplaySelection> parse_replay_selection(std::string_view target,
                                               GenerationRange granted_generations);

/// False for an entry of a broadcast that has been deleted as a whole.
bool has_listed_broadcast(const SegmentsListed& listing, const TimelineEntry& entry);

/// Removes the entries without `has_listed_broadcast`. That changes the times and the numbers of
/// later entries, so a playlist that players reload keeps them as gaps.
void remove_deleted_broadcasts(SegmentsListed& listing);

}  // namespace zephyr
