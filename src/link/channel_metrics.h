#pragma once

#include "base/metrics.h"
#include "link/channel_counters.h"
#include "link/channel_measurements.h"

namespace zephyr {

void collect_channel_metrics(ChannelState state, const ChannelMeasurements& measurements,
                             const ChannelCounters& counters, MetricsSink& sink,
                             const MetricLabels& labels);

}  // namespace zephyr
