#pragma once

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <map>
#include <ranges>
#include <string>

#include "base/metrics.h"

namespace zephyr {

/// Collects one scrape.
class PrometheusSink final : public MetricsSink {
 public:
  void add_counter(std::string_view name, std::string_view help, double value,
                   const MetricLabels& labels) override {
    add_metric(name, help, prometheus::MetricType::Counter, labels).counter.value = value;
  }

  void add_gauge(std::string_view name, std::string_view help, double value,
                 const MetricLabels& labels) override {
    add_metric(name, help, prometheus::MetricType::Gauge, labels).gauge.value = value;
  }

  [[nodiscard]] std::string format_text() const {
    const auto families = std::views::values(families_);
    return prometheus::TextSerializer().Serialize({families.begin(), families.end()});
  }

 private:
  prometheus::ClientMetric& add_metric(std::string_view name, std::string_view help,
                                       prometheus::MetricType type, const MetricLabels& labels) {
    const std::string full_name = "zephyr_" + std::string(name);
    prometheus::ClientMetric& metric =
        families_
            .try_emplace(full_name, prometheus::MetricFamily{full_name, std::string(help), type})
            .first->second.metric.emplace_back();
    for (const auto& [label, value] : labels) {
      metric.label.push_back({std::string(label), std::string(value)});
    }
    return metric;
  }

  std::map<std::string, prometheus::MetricFamily> families_;
};

}  // namespace zephyr
