#pragma once

#include <string_view>
#include <utility>
#include <vector>

namespace zephyr {

/// Label values come from a bounded set, such as site names; never from stream names.
using MetricLabels = std::vector<std::pair<std::string_view, std::string_view>>;

/// Receives the values that a module reports from its `collect_metrics` function. Names omit the
/// `zephyr_` prefix; a counter's name ends in `_total`.
class MetricsSink {
 public:
  virtual ~MetricsSink() = default;

  virtual void add_counter(std::string_view name, std::string_view help, double value,
                           const MetricLabels& labels = {}) = 0;
  virtual void add_gauge(std::string_view name, std::string_view help, double value,
                         const MetricLabels& labels = {}) = 0;
};

}  // namespace zephyr
