#pragma once

#include "base/time.h"

namespace zephyr {

/// The duration of a view in a swiped feed at `quantile`, from 0 to 1. It interpolates the
/// logarithms of published quantiles of 35.8 million views on Kuaishou; see
/// docs/testing/scenarios.md.
Duration compute_measured_watch_time(double quantile);

}  // namespace zephyr
