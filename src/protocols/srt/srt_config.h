#pragma once

#include <string>

#include "base/time.h"

namespace zephyr {

struct SrtConfig {
  /// `host:port`; empty disables SRT.
  std::string address;
  /// The longest wait for a missing packet, unless the publisher asks for longer. It counts against
  /// the deadlines of the frames behind that packet. The default is as long as libsrt keeps a
  /// packet for retransmission, so that one too late for viewers is still recorded. See
  /// journal/srt-ingest.md.
  Duration latency = 1s;
  /// If not empty, publishers must encrypt with it.
  std::string passphrase;
};

}  // namespace zephyr
