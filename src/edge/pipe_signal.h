#pragma once

#include <csignal>

namespace zephyr {

/// Blocks `SIGPIPE` in the calling thread, because `splice` has no flag that suppresses it.
inline void block_pipe_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace zephyr
