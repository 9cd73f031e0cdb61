#include "client/access_monitor.h"

#include <algorithm>
#include <bit>

#include "client/client.h"

namespace zephyr {

void AccessMonitor::set_alternate_edges(const std::string& address, EdgeList edges) {
  alternates_[address] = std::move(edges);
}

void AccessMonitor::probe_alternate_edges(const std::string& silent_address, bool probes_all_ranks,
                                          TimePoint now) {
  const auto entry = alternates_.find(silent_address);
  const EdgeList edges = entry == alternates_.end() ? nullptr : entry->second;
  const std::vector<size_t> indexes =
      edges ? select_probe_targets(client_, edges, {silent_address}, now) : std::vector<size_t>();
  const std::string& best_address = indexes.empty() ? silent_address : (*edges)[indexes.front()];
  client_.probe_edge(best_address, now);
  if (probes_all_ranks && !indexes.empty()) {
    for (const size_t index :
         select_probe_targets(client_, edges, {silent_address, best_address}, now)) {
      client_.probe_edge((*edges)[index], now);
    }
  }
}

std::vector<size_t> select_probe_targets(const Client& client, const EdgeList& edges,
                                         std::initializer_list<std::string_view> excluded_addresses,
                                         TimePoint now) {
  std::vector<size_t> healthy_indexes;
  std::vector<size_t> failed_indexes;
  for (size_t index = 0; index < edges->size(); ++index) {
    if (const std::string& address = (*edges)[index];
        std::ranges::count(excluded_addresses, address) == 0) {
      (client.is_edge_healthy(address, now) ? healthy_indexes : failed_indexes).push_back(index);
    }
  }
  const std::vector<size_t>& ranked = healthy_indexes.empty() ? failed_indexes : healthy_indexes;
  std::vector<size_t> targets;
  for (size_t rank = 1; rank <= ranked.size(); ++rank) {
    if (std::has_single_bit(rank) || rank == ranked.size()) {
      targets.push_back(ranked[rank - 1]);
    }
  }
  return targets;
}

}  // namespace zephyr
