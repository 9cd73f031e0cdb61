#include "testbed/load/watch_time.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace zephyr {
namespace {

struct WatchQuantile {
  double quantile;
  double duration_s;
};

/// The first and the last entry are assumptions.
constexpr std::array<WatchQuantile, 10> watch_quantiles{{{0, 0.5},
                                                         {0.1, 1.2},
                                                         {0.25, 1.9},
                                                         {0.5, 6.2},
                                                         {0.75, 34},
                                                         {0.9, 187},
                                                         {0.95, 524},
                                                         {0.99, 2457},
                                                         {0.999, 6808},
                                                         {1, 6808}}};

}  // namespace

Duration compute_measured_watch_time(double quantile) {
  const auto* const upper =
      std::ranges::lower_bound(watch_quantiles.begin() + 1, watch_quantiles.end() - 1, quantile, {},
                               &WatchQuantile::quantile);
  const auto* const lower = upper - 1;
  const double weight = (quantile - lower->quantile) / (upper->quantile - lower->quantile);
  return from_seconds(lower->duration_s * std::pow(upper->duration_s / lower->duration_s, weight));
}

}  // namespace zephyr
