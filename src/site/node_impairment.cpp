#include "site/node_impairment.h"

#include <algorithm>
#include <ranges>

namespace zephyr {
namespace {

/// Returns the loss of each node of `reports`, as far as the paths show whose it is.
std::map<NodeIndex, int> attribute_loss(const std::map<NodeIndex, NodeReport>& reports,
                                        const std::map<NodeIndex, InSitePath>& paths) {
  std::map<NodeIndex, int> loss_percents;
  // One path does not tell which end is at fault.
  if (paths.size() < 2) {
    return loss_percents;
  }
  size_t queued_path_count = 0;
  for (const auto& [node, path] : paths) {
    loss_percents[node] = std::max(path.loss_percent, reports.at(node).advertiser_loss_percent);
    queued_path_count += path.queue_delay > max_gateway_excess_delay ? 1 : 0;
  }
  // The loss that over two thirds of the paths share is the advertiser's; the estimate of a thin
  // path can miss it. If most paths have a queue, so is that, and the loss that one shows first.
  const auto values = loss_percents | std::views::values;
  std::vector<int> percents(values.begin(), values.end());
  std::ranges::sort(percents);
  const bool has_common_queue = 2 * queued_path_count > paths.size();
  if (const int shared_percent =
          has_common_queue ? percents.back() : percents[(percents.size() - 1) / 3];
      shared_percent > 0) {
    for (const NodeIndex node : reports | std::views::keys) {
      loss_percents[node] = paths.contains(node) ? 0 : shared_percent;
    }
  }
  return loss_percents;
}

}  // namespace

std::map<NodeIndex, NodeImpairment> assess_impairments(
    const std::map<NodeIndex, NodeReport>& reports, const std::map<NodeIndex, InSitePath>& paths,
    const NodeSet& flapping_nodes) {
  std::map<NodeIndex, int> loss_percents = attribute_loss(reports, paths);
  std::map<NodeIndex, NodeImpairment> impairments;
  for (const auto& [node, report] : reports) {
    impairments[node] = {
        flapping_nodes[node] ? 100 : std::max<int>(report.health.lag_percent, loss_percents[node]),
        report.health.core_load_percent};
  }
  // No third node can relay around the only path, so an unimpaired advertiser owns all streams.
  if (paths.size() == 1 && paths.begin()->second.round_trip > max_gateway_excess_delay &&
      std::ranges::all_of(impairments, [&](const auto& entry) {
        return paths.contains(entry.first) || entry.second.percent < min_impairment_percent;
      })) {
    impairments.at(paths.begin()->first).percent = 100;
  }
  return impairments;
}

}  // namespace zephyr
