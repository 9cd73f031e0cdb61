#pragma once

#include <map>

#include "testbed/duration_histogram.h"
#include "testbed/history.h"

/// Measures what arrived behind each last-mile profile. Unlike the checker of the promises, it
/// starts from the frames that the encoder produced, sent or not, and excuses none.
namespace zephyr {

struct TrackCounts {
  uint64_t expected = 0;
  uint64_t on_time = 0;
  uint64_t decodable = 0;
  /// Delivered after the deadline.
  uint64_t late = 0;

  TrackCounts& operator+=(const TrackCounts& other);
};

/// The clients of one profile at one site. A publisher counts with the frames of all its viewers.
struct LastMileFigures {
  uint64_t client_count = 0;
  /// Accepted publisher sessions, or the subscriptions that viewers sent to an edge.
  uint64_t session_count = 0;
  /// Indexed by `Track`.
  std::array<TrackCounts, 2> tracks;
  /// Indexed by `Track`, then by the second of the capture time.
  std::array<std::vector<TrackCounts>, 2> tracks_by_second;
  /// The video frames that viewers received, by rendition.
  std::array<uint64_t, max_rendition_count> rendition_frame_counts{};
  DurationHistogram latency;
  /// The payload that viewers received, or that publishers sent.
  uint64_t media_bytes = 0;
  LastMileCounters counters;

  LastMileFigures& operator+=(const LastMileFigures& other);
};

struct LastMileKey {
  ClientRole role = ClientRole::viewer;
  /// Into `Scenario::profiles`.
  size_t profile_index = 0;
  SiteId site{};

  auto operator<=>(const LastMileKey&) const = default;
};

using LastMileFindings = std::map<LastMileKey, LastMileFigures>;

LastMileFindings check_last_mile(const Scenario& scenario, const History& history);

}  // namespace zephyr
