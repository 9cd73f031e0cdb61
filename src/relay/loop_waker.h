#pragma once

#include <sys/eventfd.h>

#include <atomic>
#include <cstdint>

#include "base/file_descriptor.h"

namespace zephyr {

/// Ends the wait of one event loop from any thread, with a system call only if it is waiting. The
/// loop watches the descriptor in edge-triggered mode.
class LoopWaker {
 public:
  /// Call it after queueing work for the loop.
  void wake_loop() {
    if (state_.exchange(State::notified) == State::waiting) {
      eventfd_write(get_descriptor(), 1);
    }
  }

  /// The loop calls it before it looks for work.
  void start_iteration() { state_.exchange(State::running); }

  /// Returns false if the loop must not block, because work has been queued since that call.
  bool try_start_wait() {
    State expected = State::running;
    return state_.compare_exchange_strong(expected, State::waiting);
  }

  [[nodiscard]] int get_descriptor() const { return descriptor_.get_value(); }

 private:
  enum class State : uint8_t { running, notified, waiting };

  FileDescriptor descriptor_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  std::atomic<State> state_ = State::running;
};

}  // namespace zephyr
