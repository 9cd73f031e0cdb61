#pragma once

#include <nlohmann/json.hpp>

#include "testbed/history.h"
#include "testbed/scenario.h"

/// The join times and freezes of subscriptions, by last-mile profile; see docs/testing/report.md.
namespace zephyr {

/// A longer time between the send times of two displayed pictures is a freeze.
inline constexpr Duration max_picture_interval = 200ms;

/// What one subscription displayed.
struct View {
  const ViewerHistory* viewer = nullptr;
  /// The arrival of the first decodable picture.
  std::optional<Duration> picture_time;
  /// Its sample in `join_ms`, if it has one.
  std::optional<Duration> join_delay;
  bool has_freeze = false;
};

/// The keys `freeze_free_view_ratio` and `views_by_profile`.
nlohmann::ordered_json describe_views(const Scenario& scenario, const History& history,
                                      std::vector<View> views);

}  // namespace zephyr
