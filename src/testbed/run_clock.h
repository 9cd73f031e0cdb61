#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "base/clock.h"
#include "net/udp_socket.h"
#include "testbed/cluster_layout.h"

/// Gives the machines of a run one time base. The first machine answers time queries over UDP.
/// Nothing but times and a busy flag passes between runners.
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

/// This machine's view of run time 0. The first machine defines it and answers queries; every other
/// machine queries it throughout the run.
class RunClock {
 public:
  /// `start_time_s` is in Unix time. It also identifies the run: queries of other runs are ignored.
  RunClock(const std::string& server_host, const HostOptions& hosts, double start_time_s);

  /// By the local wall clock, which may be wrong.
  [[nodiscard]] TimePoint get_planned_start_time() const { return planned_start_time_; }

  /// Collects samples until shortly before the start. Throws if the server has not answered by
  /// then.
  [[nodiscard]] TimePoint wait_for_start_time() const;

  /// See `RunClockEstimator::compute_error_bound`; 0 on the server.
  [[nodiscard]] Duration compute_error_bound(TimePoint start_time) const;

  /// Declares this machine's clients finished, and waits until no machine reports unfinished ones,
  /// since they may still read segments from this machine's relays.
  void wait_for_other_hosts();

 private:
  void answer_queries(const std::stop_token& stop);
  void send_queries(const std::stop_token& stop);
  [[nodiscard]] bool is_peer_busy() const;
  [[nodiscard]] std::optional<TimePoint> find_start_time() const;

  Clock clock_;
  uint64_t run_id_;
  TimePoint planned_start_time_;
  SocketAddress server_;
  UdpSocket socket_;
  std::atomic<bool> is_busy_ = true;
  /// When a message last said that another machine's clients are running.
  std::atomic<TimePoint> peer_busy_time_;
  mutable std::mutex mutex_;
  RunClockEstimator estimator_;
  std::jthread thread_;
};

}  // namespace zephyr
