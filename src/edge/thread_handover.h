#pragma once

#include <atomic>
#include <cstdint>

namespace zephyr {

/// Transfers the state of a worker thread to one controlling thread and back. The controlling
/// thread never blocks.
class ThreadHandover {
 public:
  /// The worker thread calls it between iterations. Returns true after a suspension.
  bool suspend_if_requested() {
    State expected = State::requested;
    if (!state_.compare_exchange_strong(expected, State::suspended)) {
      return false;
    }
    state_.wait(State::suspended);
    return true;
  }

  /// The controlling thread calls the other functions. Valid initially and after `resume_thread`.
  void request_suspension() { state_ = State::requested; }

  /// Also cancels a request.
  void resume_thread() {
    state_ = State::running;
    state_.notify_one();
  }

  /// If true, the caller owns the worker's state until it calls `resume_thread`.
  [[nodiscard]] bool is_suspended() const { return state_ == State::suspended; }

 private:
  enum class State : uint32_t { running, requested, suspended };

  std::atomic<State> state_ = State::running;
};

}  // namespace zephyr
