#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "base/clock.h"
#include "base/udp_socket.h"

/// Gives the machines of a run one time base. The first machine answers time queries over UDP, and
/// nothing else passes between runners.
namespace zephyr {

/// Estimates when the server's run time 0 is on the local clock.
class RunClockEstimator {
 public:
  /// Each window's best sample bounds the error during that window, so drift is included.
  static constexpr Duration window_length = 5s;

  /// The server read `run_time` between the local times `send_time` and `receive_time`.
  void add_sample(TimePoint send_time, Duration run_time, TimePoint receive_time);

  /// From the sample with the least round trip; empty without samples.
  [[nodiscard]] std::optional<TimePoint> find_start_time() const;

  /// The most by which a run clock that began at `start_time` can have differed from the server's
  /// in any window. It assumes nothing about the symmetry of the path.
  [[nodiscard]] Duration compute_error_bound(TimePoint start_time) const;

 private:
  struct Sample {
    TimePoint start_time;
    Duration uncertainty{};
  };

  std::map<int64_t, Sample> best_samples_;
};

class RunClockServer {
 public:
  /// `run_id` is equal on all machines of a run; queries with another one are ignored.
  RunClockServer(const SocketAddress& address, uint64_t run_id, TimePoint start_time);

 private:
  UdpSocket socket_;
  std::jthread thread_;
};

/// Queries the server throughout its lifetime.
class RunClockClient {
 public:
  RunClockClient(const SocketAddress& server, uint64_t run_id);

  [[nodiscard]] RunClockEstimator get_estimator() const;

 private:
  mutable std::mutex mutex_;
  RunClockEstimator estimator_;
  UdpSocket socket_;
  std::jthread thread_;
};

}  // namespace zephyr
