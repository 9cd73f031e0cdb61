#pragma once

#include "base/edge_messages.h"
#include "protocols/hls/hls_player.h"
#include "protocols/hls/hls_playlist_pin.h"

namespace zephyr {

/// What edges have served of a pinned playlist. No URL can carry it, so they share it as a
/// `PlaylistState`.
struct HlsPlaylistCheckpoint {
  /// The pin of the URL, with its anchor moved to the last served entry. `gaps` end at `end_id`.
  HlsPlaylistPin pin;
  /// The start of the next entry. Its stored segment may have only one copy yet, so it is no
  /// anchor.
  SegmentId end_id;
  Duration end_time{};
  /// See `PlaylistState`.
  uint64_t gap_count = 0;
  bool is_restored = false;
};

/// `segments` are in id order.
bool contains_anchor(std::span<const SegmentInfo> segments, const HlsPlaylistPin& pin);

PlaylistState encode_playlist_checkpoint(const HlsPlaylistCheckpoint& checkpoint, uint64_t version);
/// Returns the checkpoint of the redirect to `url_pin` if `state` has no valid value.
HlsPlaylistCheckpoint decode_playlist_checkpoint(const HlsPlaylistPin& url_pin,
                                                 const PlaylistState& state);

/// Returns the successor of `checkpoint`, or nothing if `segments` add and remove no entry. They
/// are in id order, from a listing that started after `checkpoint` was read.
std::optional<HlsPlaylistCheckpoint> advance_playlist_checkpoint(HlsPlaylistCheckpoint checkpoint,
                                                                 std::vector<SegmentInfo> segments,
                                                                 const HlsPlayer& player = {});

/// Reduces `segments` to those of the playlist at `checkpoint`, and returns the pin that numbers
/// them. Changes and returns nothing if they contain the anchor of neither pin.
std::optional<HlsPlaylistPin> apply_playlist_checkpoint(const HlsPlaylistPin& url_pin,
                                                        const HlsPlaylistCheckpoint& checkpoint,
                                                        bool is_running,
                                                        std::vector<SegmentInfo>& segments);

}  // namespace zephyr
