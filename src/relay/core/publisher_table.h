#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <ranges>
#include <set>

#include "base/edge_messages.h"
#include "base/prefetch_group.h"
#include "base/publisher_timeline.h"
#include "media/metadata_writer.h"
#include "relay/core/configuration_repeater.h"
#include "relay/core/ingest_meter.h"
#include "relay/core/rendition_splitter.h"

namespace zephyr {

/// ```
/// claiming -> accepted <-> lapsed -> closing -> recording_only
///                                       `-> closable <-'
/// ```
/// A publisher can leave the table in any state.
enum class PublisherEntryState : uint8_t {
  /// The ticket or the claim is outstanding.
  claiming,
  accepted,
  /// A frame has arrived without a lease, and the leases have not been renewed since.
  lapsed,
  /// The client has left during a lapse. Its viewers wait until `PublisherEntry::close_deadline`.
  closing,
  /// The viewers know the session's end, and only the recording waits for the leases.
  recording_only,
  /// The client has left, and the held frames have been admitted.
  closable,
};

struct PublisherEntry {
  WorkerIndex worker = 0;
  StreamName name;
  PublishOptions options;
  /// Only `PublisherTable` changes it.
  PublisherEntryState state = PublisherEntryState::claiming;
  /// Valid unless `state` is `claiming`.
  Epoch epoch;
  /// Frames that arrived while the leases had lapsed, and their memory in bytes.
  std::vector<PublishFrame> held_frames;
  size_t held_bytes = 0;
  /// The spool has frames from before the acceptance.
  bool has_unclaimed_frames = false;
  /// See `PublisherClosed`. The state is then `claiming`, without a claim.
  std::optional<Epoch> void_epoch;
  /// Valid if `has_left`.
  ClosePublisher close_command;
  TimePoint close_deadline;
  /// After the last frame, whether it was admitted, held or dropped.
  FrameSequence end_sequence;
  TimePoint last_frame_time = never;
  /// `is_end_unknown` as of `ClosePublisher`; empty until that command.
  std::optional<bool> has_unknown_end;
  /// Null with `PublishOptions::has_timeline`.
  std::unique_ptr<PublisherTimeline> timeline;
  ConfigurationRepeater configuration_repeater;
  /// Of the broadcast, in seconds since 1970.
  uint64_t start_time_s = 0;
  IngestMeter meter;
  /// Of the control API's items.
  MetadataRateLimit metadata_rate;
  /// Of those items that were submitted after `metadata_picture_count` reference pictures.
  size_t pending_metadata_bytes = 0;
  uint64_t metadata_picture_count = 0;
  /// Null until a frame has had lower renditions.
  std::unique_ptr<RenditionSplitter> splitter;

  [[nodiscard]] bool has_left() const { return state >= PublisherEntryState::closing; }
  [[nodiscard]] bool awaits_lease() const {
    return state >= PublisherEntryState::lapsed && state != PublisherEntryState::closable;
  }
  /// Unless it ends the broadcast itself, the silence of an RTMP, SRT or WHIP publisher, which has
  /// attempt 0, may be an outage of its uplink.
  [[nodiscard]] bool is_end_unknown(TimePoint now) const {
    return has_unknown_end.value_or(epoch.attempt == 0 &&
                                    last_frame_time < now - relay_frame_deadline);
  }
  /// Held frames go to the spool, unless the publisher uploads them again or has no recording.
  [[nodiscard]] bool spools_held_frames() const {
    return options.record && !options.has_client_segments;
  }

  /// The streams of the session's renditions; the first is the published one.
  [[nodiscard]] auto list_streams() const {
    return std::views::iota(RenditionIndex{0},
                            splitter ? splitter->get_rendition_count() : RenditionIndex{1}) |
           std::views::transform(std::bind_front(get_rendition_id, name.get_id()));
  }
};

/// The publishers of one node, their states, and the frames that wait for their leases.
class PublisherTable {
 public:
  /// Replaces an entry in the state `claiming`.
  void add_publisher(PublisherId id, PublisherEntry publisher);
  /// Returns the entry with its held frames, which no longer count against the limits.
  std::optional<PublisherEntry> remove_publisher(PublisherId id);

  /// Starts loading the entries of `ids`, and returns those that exist.
  [[nodiscard]] PrefetchGroup<const PublisherEntry*> prefetch_publishers(
      std::span<const PublisherId> ids) const;
  [[nodiscard]] PublisherEntry* find_publisher(PublisherId id);
  /// Null also in the state `claiming`.
  [[nodiscard]] PublisherEntry* find_accepted_publisher(PublisherId id);
  [[nodiscard]] PublisherEntry& get_publisher(PublisherId id) { return publishers_.at(id); }
  [[nodiscard]] const PublisherEntry& get_publisher(PublisherId id) const {
    return publishers_.at(id);
  }
  [[nodiscard]] bool is_empty() const { return publishers_.empty(); }

  /// The lists are ascending, so that simulations are deterministic.
  [[nodiscard]] std::vector<PublisherId> list_publishers() const;
  /// Those for which `PublisherEntry::awaits_lease` holds.
  [[nodiscard]] std::vector<PublisherId> list_lapsed_publishers() const {
    return {lapsed_ids_.begin(), lapsed_ids_.end()};
  }
  /// Those for which `PublisherEntry::has_left` holds.
  [[nodiscard]] std::vector<PublisherId> list_closing_publishers() const {
    return {closing_ids_.begin(), closing_ids_.end()};
  }

  /// Those that have left the state `claiming`, by the id of their name.
  [[nodiscard]] const auto& get_accepted_publishers() const { return accepted_publishers_; }

  PublisherEntry& accept_publisher(PublisherId id, const Epoch& epoch);
  /// Starts or continues a lapse. Returns false if a memory limit drops `frame`.
  bool try_hold_frame(PublishFrame&& frame);
  /// Ends a lapse. Requires `PublisherEntry::awaits_lease`.
  std::vector<PublishFrame> take_held_frames(PublisherId id);
  /// Moves a publisher from `lapsed` to `closing`.
  void defer_close(const ClosePublisher& command, TimePoint deadline);
  /// Moves a publisher from `closing` to `recording_only`.
  void end_live_session(PublisherId id);

  /// Makes `id` the publisher of `stream`, which is one of its renditions.
  void set_stream_source(StreamId stream, PublisherId id) { stream_sources_[stream] = id; }
  [[nodiscard]] std::optional<PublisherId> find_stream_source(StreamId stream) const;

 private:
  absl::flat_hash_map<PublisherId, PublisherEntry> publishers_;
  absl::flat_hash_map<StreamId, PublisherId> stream_sources_;
  absl::btree_set<std::pair<StreamId, PublisherId>> accepted_publishers_;
  std::set<PublisherId> lapsed_ids_;
  std::set<PublisherId> closing_ids_;
  /// The sum of `PublisherEntry::held_bytes`.
  size_t total_held_bytes_ = 0;
};

}  // namespace zephyr
