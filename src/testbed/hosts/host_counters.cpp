#include "testbed/hosts/host_counters.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <numeric>
#include <sstream>

namespace zephyr {

ProcessorTicks read_processor_ticks() {
  std::ifstream processor_file("/proc/stat");
  std::string name;
  processor_file >> name;
  // user, nice, system, idle, iowait, irq, softirq and steal
  std::array<uint64_t, 8> ticks{};
  for (uint64_t& value : ticks) {
    processor_file >> value;
  }
  return {.total = std::reduce(ticks.begin(), ticks.end()),
          .idle = ticks[3] + ticks[4],
          .steal = ticks[7]};
}

HostCounters read_host_counters() {
  HostCounters counters{.ticks = read_processor_ticks()};
  std::ifstream device_file("/proc/net/dev");
  for (std::string line; std::getline(device_file, line);) {
    std::istringstream fields(line);
    // Eight receive counters precede the transmit counters; each group starts with its bytes.
    std::array<uint64_t, 9> values{};
    std::string name;
    std::getline(fields >> std::ws, name, ':');
    for (uint64_t& value : values) {
      fields >> value;
    }
    if (fields && name != "lo") {
      counters.devices[name] = {.received = values.front(), .sent = values.back()};
    }
  }
  return counters;
}

void append_host_load(const HostCounters& previous, const HostCounters& current,
                      HostRecord& record) {
  constexpr uint64_t bytes_per_megabit = 125'000;
  const uint64_t ticks = std::max<uint64_t>(current.ticks.total - previous.ticks.total, 1);
  const uint64_t steal_ticks = current.ticks.steal - previous.ticks.steal;
  const uint64_t unused_ticks = current.ticks.idle - previous.ticks.idle + steal_ticks;
  record.busy_percent.push_back(100 * (ticks - std::min(ticks, unused_ticks)) / ticks);
  record.steal_percent.push_back(100 * steal_ticks / ticks);
  HostCounters::DeviceBytes maximum;
  for (const auto& [name, bytes] : current.devices) {
    if (const auto entry = previous.devices.find(name); entry != previous.devices.end()) {
      maximum.received = std::max(maximum.received, bytes.received - entry->second.received);
      maximum.sent = std::max(maximum.sent, bytes.sent - entry->second.sent);
    }
  }
  record.sent_mbps.push_back(maximum.sent / bytes_per_megabit);
  record.received_mbps.push_back(maximum.received / bytes_per_megabit);
}

}  // namespace zephyr
