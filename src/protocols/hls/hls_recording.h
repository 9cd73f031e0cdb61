#pragma once

#include <functional>
#include <span>

#include "auth/publish_token.h"
#include "protocols/hls/hls_segment_plan.h"

namespace zephyr {

/// Times since the start of the first entry of the selected broadcasts, which is a remaining one
/// unless `HlsRecording::counts_trimmed_entries`.
struct ClipRange {
  Duration start{};
  Duration end = Duration::max();

  bool operator==(const ClipRange&) const = default;
};

/// The committed facts that a playlist is a function of.
struct HlsRecording {
  /// The whole stream, since entries outside `generations` also advance times and numbers.
  std::span<const TimelineEntry> timeline;
  /// After the trimmed entries, which precede `timeline`.
  TimelineState trimmed_state;
  /// The broadcasts of the playlist.
  GenerationRange generations;
  /// Further entries of those broadcasts are expected.
  bool is_running = false;
  ClipRange clip;
  /// The last entry is complete although `is_running`, because only a later broadcast can follow.
  bool is_last_part_closed = false;
  /// `generations` is one broadcast, and `clip` counts its trimmed entries too.
  bool counts_trimmed_entries = false;
};

/// A closed broadcast that was resuming when a playlist was opened.
struct AwaitedResumption {
  /// The next position. Its late entry is no end, unless the resumption was sealed before it.
  uint64_t position = 0;
  /// See `BroadcastInfo`.
  uint32_t sealed_resumption = 0;

  bool operator==(const AwaitedResumption&) const = default;
};

/// The part of a timeline that a reloaded playlist has.
struct ReloadedEntries {
  size_t count = 0;
  /// The broadcast that was resuming when the playlist was opened still has not been reopened.
  bool awaits_resumption = false;
};

/// A late entry follows an end that players may have seen, so only a later broadcast of
/// `generations` continues the playlist beyond it.
ReloadedEntries select_reloaded_entries(std::span<const TimelineEntry> timeline,
                                        const GenerationRange& generations,
                                        const std::optional<AwaitedResumption>& resumption);

/// False for a segment that is lost or deleted.
bool has_media(const TimelineEntry& entry);

struct HlsEntry : JoinedEntry {
  /// Comparable with a `ClipRange`.
  Duration start_offset{};
  /// The clip ends in this entry, whose `duration` is cut accordingly.
  bool ends_clip = false;
};

/// Gets an entry and its stored segments.
using HlsEntryVisitor = std::function<void(const HlsEntry&, std::span<const TimelineEntry>)>;

/// Which entry has the spacing between two parts, so that a later part changes no earlier entry.
enum class PartSpacing : uint8_t {
  /// The last entry of a part, already while a later broadcast can follow.
  trailing,
  /// The first entry of the next part. The recording ends with its last frames.
  leading,
  /// As `trailing`, but none before a late part. For a playlist that no broadcast can continue.
  between_broadcasts,
};

/// Visits the entries of `recording.generations` in its clip, except leading ones that are deleted
/// in whole or in part.
void visit_hls_entries(const HlsRecording& recording, AudioSelection selection,
                       const HlsEntryVisitor& visit, PartSpacing spacing = PartSpacing::leading);

/// True if the clip of `recording` ends in an entry that cannot change.
bool has_clip_ended(const HlsRecording& recording);

/// True if `plan` starts a late part with `first_segment`, inside a group of pictures.
bool needs_late_references(const HlsSegmentPlan& plan, const TimelineEntry& first_segment);

/// Returns the earlier stored segments of that group, or none unless `timeline` has them all.
/// Other broadcasts can lie between them and the late part.
std::vector<ReferenceSegment> find_late_references(const HlsSegmentPlan& plan,
                                                   std::span<const TimelineEntry> timeline);

/// A URL outlasts the references and the sources that it names. This removes the references of
/// `plan` if one has no media in `recording`. It replaces each such source by the nearest one that
/// is not in `excluded_codec`, or else removes the track.
void replace_absent_segments(const HlsRecording& recording, Codec excluded_codec,
                             HlsSegmentPlan& plan);

}  // namespace zephyr
