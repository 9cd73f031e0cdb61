#pragma once

#include <random>

#include "base/edge_messages.h"

namespace zephyr {

inline std::vector<TimelineEntry> create_timeline(const std::vector<SegmentInfo>& segments) {
  std::vector<TimelineEntry> timeline;
  timeline.reserve(segments.size());
  for (const SegmentInfo& segment : segments) {
    timeline.push_back({.position = timeline.size(), .info = segment});
  }
  return timeline;
}

/// Returns the listing of `timeline`, which is in id order. Only the last broadcast can be running.
inline SegmentsListed create_listing(std::vector<TimelineEntry> timeline, bool is_running = false) {
  SegmentsListed listing{.timeline = std::move(timeline), .is_finished = !is_running};
  for (const TimelineEntry& entry : listing.timeline) {
    const SegmentId& id = entry.info.id;
    if (entry.state == SegmentState::lost) {
      listing.missing_segments.push_back(id);
    } else {
      listing.segments->push_back(entry.info);
    }
    if (listing.broadcasts.empty() || listing.broadcasts.back().generation != id.generation) {
      listing.broadcasts.push_back(
          {.generation = id.generation,
           .is_finished =
               !is_running || id.generation != listing.timeline.back().info.id.generation});
    }
  }
  return listing;
}

/// Returns the committed entries of a stream with changing keyframe intervals, tracks and codecs,
/// pauses, jumps, resets, gaps, new broadcasts and late parts.
inline std::vector<TimelineEntry> create_random_timeline(uint32_t seed, size_t entry_count) {
  std::mt19937 random(seed);
  const auto is_drawn = [&](uint32_t period) { return random() % period == 0; };
  std::vector<TimelineEntry> timeline;
  SegmentId id{.generation = 1, .start_nonce = random()};
  SegmentId late_id{.generation = 1, .start_nonce = id.start_nonce, .index = 1'000'000};
  Duration time{};
  MediaInfo model{{{.codec = Codec::h264}, {.codec = Codec::aac}}};
  TrackMap<bool> has_track{!is_drawn(6), true};
  uint32_t keyframe_period = 1;
  size_t remaining_late_count = 0;
  while (timeline.size() < entry_count) {
    if (remaining_late_count == 0 && is_drawn(15)) {
      remaining_late_count = is_drawn(3) ? 1 + random() % 3 : 0;
      id = {.generation = id.generation + 1, .start_nonce = random()};
      model.audio.codec = std::array{Codec::aac, Codec::aac, Codec::mp3, Codec::opus}[random() % 4];
    }
    time += is_drawn(10) ? Duration(random() % 80'000'000) : 0s;
    time = is_drawn(40) ? 0s : time;
    keyframe_period = is_drawn(10) ? std::array{1, 1, 3, 30}[random() % 4] : keyframe_period;
    const auto duration_us = static_cast<uint32_t>(is_drawn(4) ? 1 + random() % 10'000'000 : 2e6);
    MediaInfo info;
    for (const Track track : all_tracks) {
      has_track[track] = has_track[track] ? !is_drawn(15) : is_drawn(4);
      model[track].record_checksum += is_drawn(25) ? 1 : 0;
      if (has_track[track] || (track == Track::audio && !has_track.video)) {
        info[track] = {time + Duration(random() % 30'000), duration_us,
                       model[track].record_checksum, model[track].codec};
      }
    }
    if (has_track.video && is_drawn(keyframe_period)) {
      info.video.keyframe_position =
          is_drawn(8) ? KeyframePosition::later : KeyframePosition::first;
    }
    const bool is_late = remaining_late_count > 0;
    remaining_late_count -= is_late ? 1 : 0;
    SegmentId& next_id = is_late ? late_id : id;
    TimelineEntry& entry = timeline.emplace_back(TimelineEntry{
        .position = timeline.size(),
        .is_late = is_late,
        .info = {.id = next_id, .duration = Duration(duration_us), .size_bytes = duration_us / 4}});
    ++next_id.index;
    time += Duration(duration_us);
    if (is_drawn(20)) {
      entry.state = SegmentState::lost;
      entry.info.duration *= static_cast<int>(random() % 3);
    } else {
      entry.info.media_info = info;
    }
  }
  return timeline;
}

}  // namespace zephyr
