#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/time.h"

// One cell of the sweep of partial faults. Five simulated sites carry streams in both directions,
// and every fault leaves each stream a healthy path, or each client a healthy edge.
//
//   fra --90-- bkk --13-- sin
//    |8         |18     /8
//   lon --100-- cgk ----
namespace zephyr {

enum class DegradedPart : uint8_t {
  /// The link from bkk to sin.
  short_link,
  /// The link from fra to bkk.
  long_link,
  /// The network of node 0 of sin, which also carries its clients' delay.
  node,
  /// All links of sin, which has clients.
  edge_site,
  /// All links of bkk, which has none.
  transit_site,
};
inline constexpr std::array<std::string_view, 5> degraded_part_names{
    "short_link", "long_link", "node", "edge_site", "transit_site"};

enum class DegradationKind : uint8_t {
  /// The amount is the added delay in milliseconds.
  delay,
  /// The amount is the loss in percent.
  loss,
  /// The amount is the lost capacity, in percent of twice the rate of one direction's streams.
  capacity,
};
inline constexpr std::array<std::string_view, 3> degradation_kind_names{"delay", "loss",
                                                                        "capacity"};

/// Relative to the node, the site, or the second site of the link.
enum class DegradedDirection : uint8_t { incoming, outgoing, both };
inline constexpr std::array<std::string_view, 3> degraded_direction_names{"incoming", "outgoing",
                                                                          "both"};

struct Degradation {
  DegradedPart part{};
  DegradationKind kind{};
  DegradedDirection direction{};
  double amount = 0;
  /// The amount grows linearly for this time; 0 is a step.
  Duration ramp_duration{};
  /// Of each site.
  int node_count = 1;
  uint64_t seed = 1;
};

std::string format_degradation(const Degradation& degradation);

struct DegradationOutcome {
  /// The longest interval between two timely frames of a viewer.
  Duration max_frame_stall{};
  /// The same for decodable frames.
  Duration max_picture_stall{};
  /// From the start of the fault to the end of that stall.
  Duration stall_end_time{};
  /// Moves of clients away from the degraded node or site, and away from other nodes.
  int degraded_move_count = 0;
  int healthy_move_count = 0;
};

/// The clients are phones with a round trip of 100 ms, and fail over like the client library.
/// With `is_traced`, their moves and stalls are printed.
DegradationOutcome simulate_degradation(const Degradation& degradation, bool is_traced = false);

}  // namespace zephyr
