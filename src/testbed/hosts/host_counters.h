#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "testbed/hosts/host_record.h"

namespace zephyr {

/// The kernel's totals over all cores.
struct ProcessorTicks {
  uint64_t total = 0;
  uint64_t idle = 0;
  uint64_t steal = 0;
};

/// The kernel's totals for the machine and for the network namespace of this process.
struct HostCounters {
  struct DeviceBytes {
    uint64_t received = 0;
    uint64_t sent = 0;
  };

  ProcessorTicks ticks;
  /// By name, without the loopback device.
  std::map<std::string, DeviceBytes> devices;
};

ProcessorTicks read_processor_ticks();
HostCounters read_host_counters();

/// Appends the second between `previous` and `current` to the series of `record`.
void append_host_load(const HostCounters& previous, const HostCounters& current,
                      HostRecord& record);

}  // namespace zephyr
