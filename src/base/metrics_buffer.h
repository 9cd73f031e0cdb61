#pragma once

#include <map>
#include <string>

#include "base/metrics.h"

namespace zephyr {

/// Holds metrics for a later scrape, and adds up those of the same name and labels.
class MetricsBuffer final : public MetricsSink {
 public:
  void add_counter(std::string_view name, std::string_view help, double value,
                   const MetricLabels& labels) override {
    add_value(name, help, /*is_counter=*/true, value, labels);
  }

  void add_gauge(std::string_view name, std::string_view help, double value,
                 const MetricLabels& labels) override {
    add_value(name, help, /*is_counter=*/false, value, labels);
  }

  void collect_metrics(MetricsSink& sink) const {
    for (const auto& [name, family] : families_) {
      for (const auto& [labels, value] : family.values) {
        const auto add_metric =
            family.is_counter ? &MetricsSink::add_counter : &MetricsSink::add_gauge;
        (sink.*add_metric)(name, family.help, value, {labels.begin(), labels.end()});
      }
    }
  }

  /// The sum of the metric `name` over all labels.
  [[nodiscard]] double sum_values(const std::string& name) const {
    double sum = 0;
    for (const auto& [labels, value] : families_.at(name).values) {
      sum += value;
    }
    return sum;
  }

 private:
  using Labels = std::vector<std::pair<std::string, std::string>>;

  struct Family {
    std::string help;
    bool is_counter = false;
    std::map<Labels, double> values;
  };

  void add_value(std::string_view name, std::string_view help, bool is_counter, double value,
                 const MetricLabels& labels) {
    families_.try_emplace(std::string(name), Family{std::string(help), is_counter})
        .first->second.values[Labels(labels.begin(), labels.end())] += value;
  }

  std::map<std::string, Family> families_;
};

}  // namespace zephyr
