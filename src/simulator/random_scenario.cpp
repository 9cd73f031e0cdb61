#include "simulator/random_scenario.h"

#include <fmt/core.h>

namespace zephyr {
namespace {

LinkConditions draw_link_conditions(RandomSource& random) {
  return {.delay_ms = random.draw_real(1, 30),
          .jitter_ms = random.draw_real(0, 3),
          .reorder_percent = random.draw_real(0, 2),
          .loss_percent = random.draw_real(0, 2)};
}

}  // namespace

Scenario generate_random_scenario(RandomSource& random) {
  Scenario scenario{.name = "random"};
  const size_t site_count = 4 + random.draw_index(5);
  // Two regions of seven or eight sites give the first one a cell of five.
  const size_t region_count = site_count >= 6 && random.draw_chance(40) ? 3 : 2;
  for (size_t index = 0; index < site_count; ++index) {
    const size_t region = index < 2 * region_count ? index / 2 : 0;
    scenario.sites.push_back({.name = fmt::format("site{}", index),
                              .region = fmt::format("region{}", region),
                              .latitude = random.draw_real(-10, 10),
                              .longitude = 30.0 * region + random.draw_real(-10, 10),
                              .node_count = random.draw_chance(20) ? 2U : 1U});
  }
  if (random.draw_chance(25)) {
    scenario.sites[random.draw_index(site_count)].node_count = 5 + random.draw_index(8);
  }
  for (size_t first = 0; first < site_count; ++first) {
    for (size_t second = first + 1; second < site_count; ++second) {
      const bool is_on_ring = second == first + 1 || second - first == site_count - 1;
      if (is_on_ring || random.draw_chance(15)) {
        scenario.links.push_back({static_cast<SiteId>(first), static_cast<SiteId>(second),
                                  draw_link_conditions(random)});
      }
    }
  }
  return scenario;
}

Scenario generate_large_site_scenario(RandomSource& random) {
  Scenario scenario{.name = "large-site"};
  const size_t site_count = 3 + random.draw_index(2);
  for (size_t index = 0; index < site_count; ++index) {
    const size_t node_count =
        index == 0 ? 3 + random.draw_index(6) : 1 + random.draw_index(index == 1 ? 8 : 2);
    scenario.sites.push_back({.name = fmt::format("site{}", index),
                              .region = fmt::format("region{}", index / 2),
                              .longitude = 10.0 * static_cast<double>(index),
                              .node_count = static_cast<uint32_t>(node_count)});
    for (size_t other = 0; other < index; ++other) {
      scenario.links.push_back(
          {static_cast<SiteId>(other), static_cast<SiteId>(index), draw_link_conditions(random)});
    }
  }
  return scenario;
}

}  // namespace zephyr
