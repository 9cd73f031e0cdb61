#pragma once

#include <map>
#include <string>

#include "base/metrics.h"

namespace zephyr {

/// Returns the sum over all labels of the metric `name` of `source`. Throws if there is none.
/// `arguments` precede the sink in the call of `collect_metrics`.
template <typename Source>
double sum_metric(const Source& source, std::string_view name, auto... arguments) {
  struct Sink final : MetricsSink {
    void add_counter(std::string_view metric, std::string_view /*help*/, double value,
                     const MetricLabels& /*labels*/) override {
      sums[std::string(metric)] += value;
    }
    void add_gauge(std::string_view metric, std::string_view help, double value,
                   const MetricLabels& labels) override {
      add_counter(metric, help, value, labels);
    }

    std::map<std::string, double> sums;
  } sink;
  source.collect_metrics(arguments..., sink);
  return sink.sums.at(std::string(name));
}

}  // namespace zephyr
