#include "testbed/hosts/host_record.h"

#include <algorithm>

namespace zephyr {

std::vector<TimeRange> HostRecord::list_exempt_stalls() const {
  std::vector<TimeRange> stalls = nodes.empty() ? load_stalls : std::vector<TimeRange>();
  for (const auto* ranges : {&processor_stalls, &steal_stalls, &network_stalls}) {
    std::ranges::copy(*ranges, std::back_inserter(stalls));
  }
  return stalls;
}

}  // namespace zephyr
