#pragma once

#include <string>

#include "base/time.h"

namespace zephyr {

struct SrtConfig {
  /// `host:port`; empty disables SRT.
  std::string address;
  /// How long a packet waits for retransmissions, unless the publisher asks for longer.
  Duration latency = 120ms;
  /// If not empty, publishers must encrypt with it.
  std::string passphrase;
};

}  // namespace zephyr
