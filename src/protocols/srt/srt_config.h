#pragma once

#include <string>

#include "base/time.h"

namespace zephyr {

struct SrtConfig {
  /// `host:port`; empty disables SRT.
  std::string address;
  /// How long a packet waits for retransmissions, unless the publisher asks for longer. It
  /// precedes a frame's deadline. See journal/srt-ingest.md.
  Duration latency = 400ms;
  /// If not empty, publishers must encrypt with it.
  std::string passphrase;
};

}  // namespace zephyr
