#include "testbed/checker/wait_checker.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

namespace zephyr {
namespace {

class WaitChecker {
 public:
  WaitChecker(const StreamEvidence& stream, const ViewerHistory& viewer,
              const ViewerExceptions& exceptions, const ViewerArrivals& arrivals,
              Findings& findings)
      : stream_(stream),
        viewer_(viewer),
        exceptions_(exceptions),
        arrivals_(arrivals),
        findings_(findings),
        end_(std::min(viewer.leave_time, stream.plan->stop_time)) {}

  void check_join() {
    const TimeRange wait{std::max(viewer_.subscribe_time, stream_.live_time),
                         arrivals_.picture_times.empty() ? end_ : arrivals_.picture_times.front()};
    View& view = findings_.views.emplace_back(&viewer_);
    view.has_freeze = arrivals_.has_freeze;
    if (!arrivals_.picture_times.empty()) {
      view.picture_time = wait.end;
    }
    // A viewer that leaves without a picture counts with its whole wait, once frames were due.
    if (!arrivals_.picture_times.empty() || end_ > arrivals_.latest_start) {
      const Duration length = exceptions_.measure_wait(wait).length;
      if (viewer_.subscribe_time >= stream_.live_time) {
        findings_.join.add_sample(length);
        view.join_delay = length;
      } else {
        findings_.early_join.add_sample(length);
      }
    }
  }

  void check_stalls() {
    visit_waits(arrivals_.frames, &FrameArrival::time, [&](TimeRange wait) {
      // Measuring is costly, and most waits can neither set a record nor break the bound.
      const Duration length = wait.end - wait.begin;
      if (length >= std::min(findings_.stall.length, max_stall) ||
          (length >= findings_.edge_failover_stall.length && exceptions_.has_edge_failures())) {
        check_stall(wait);
      }
    });
  }

  void check_freezes(const std::vector<Duration>& times, LongestWait& longest) {
    visit_waits(times, std::identity(), [&](TimeRange wait) {
      if (wait.end - wait.begin >= longest.length) {
        const WaitMeasurement measurement = measure_wait_before_switch(wait);
        if (!measurement.has_edge_failure) {
          record_wait(longest, wait, measurement.length);
        }
      }
    });
  }

  void check_reconnects() {
    const Duration start = std::min(
        arrivals_.latest_start, arrivals_.frames.empty() ? end_ : arrivals_.frames.front().time);
    for (const SessionHistory* session : stream_.reconnects) {
      const Duration begin = session->connect_time;
      if (begin < start || begin >= end_) {
        continue;
      }
      const auto arrival = std::ranges::find_if(
          arrivals_.frames, [&](const FrameArrival& frame) { return frame.connect_time >= begin; });
      const bool has_arrived = arrival != arrivals_.frames.end();
      const Duration length =
          exceptions_.measure_wait({begin, has_arrived ? arrival->time : end_}).length;
      if (has_arrived || length > max_reconnect) {
        findings_.reconnect.add_sample(length);
      }
      if (length > max_reconnect) {
        findings_.add_violation(
            Promise::single_publisher,
            {begin, stream_.index, viewer_.viewer_id,
             fmt::format("no frame of the reconnected publisher arrived for {:.0f} ms",
                         to_milliseconds(length))});
      }
    }
  }

 private:
  /// Visits the wait before each arrival and after the last one.
  template <typename Arrival, typename Projection, typename Visitor>
  void visit_waits(const std::vector<Arrival>& arrivals, Projection get_time, Visitor visit) const {
    Duration begin = arrivals_.latest_start;
    for (const Arrival& arrival : arrivals) {
      const Duration time = std::invoke(get_time, arrival);
      if (time > begin) {
        visit(TimeRange{begin, time});
      }
      begin = time;
    }
    if (end_ > begin) {
      visit(TimeRange{begin, end_});
    }
  }

  /// From the start of a network switch to its first frame, a wait counts under `reconnect_ms`.
  [[nodiscard]] WaitMeasurement measure_wait_before_switch(TimeRange wait) const {
    if (!stream_.reconnects.empty()) {
      const auto next =
          std::ranges::upper_bound(arrivals_.frames, wait.begin, {}, &FrameArrival::time);
      for (const SessionHistory* session : stream_.reconnects) {
        if (session->cause == SessionCause::network_switch && next != arrivals_.frames.begin() &&
            session->connect_time > std::prev(next)->connect_time) {
          wait.end = std::clamp(session->connect_time, wait.begin, wait.end);
        }
      }
    }
    return exceptions_.measure_wait(wait);
  }

  void check_stall(TimeRange wait) {
    const WaitMeasurement measurement = measure_wait_before_switch(wait);
    record_wait(measurement.has_edge_failure ? findings_.edge_failover_stall : findings_.stall,
                wait, measurement.length);
    if (measurement.length > (measurement.is_far_from_home ? max_reconnect : max_stall)) {
      findings_.add_violation(
          Promise::stall,
          {wait.begin, stream_.index, viewer_.viewer_id,
           fmt::format("no frame arrived for {:.0f} ms{}", to_milliseconds(measurement.length),
                       measurement.has_edge_failure ? " after an edge failed" : "")});
    }
  }

  void record_wait(LongestWait& longest, TimeRange wait, Duration length) const {
    longest = std::max(longest, {length, wait.begin, stream_.index, viewer_.viewer_id});
  }

  const StreamEvidence& stream_;
  const ViewerHistory& viewer_;
  const ViewerExceptions& exceptions_;
  const ViewerArrivals& arrivals_;
  Findings& findings_;
  /// The viewer waits for frames until this time.
  Duration end_;
};

}  // namespace

void check_waits(const StreamEvidence& stream, const ViewerHistory& viewer,
                 const ViewerExceptions& exceptions, const ViewerArrivals& arrivals,
                 Findings& findings) {
  WaitChecker checker(stream, viewer, exceptions, arrivals, findings);
  checker.check_join();
  checker.check_stalls();
  checker.check_freezes(arrivals.decodable_times, findings.freeze);
  checker.check_freezes(arrivals.picture_times, findings.picture_freeze);
  checker.check_reconnects();
}

}  // namespace zephyr
