#include "edge/viewer_limit.h"

#include <gtest/gtest.h>

#include <deque>

#include "known_issue.h"

namespace zephyr {
namespace {

/// Offers `offered_count` viewers per sample for 30 s to a worker that can serve `capacity`. A
/// viewer starts to cost 2 s after it joins. Returns how many were admitted.
size_t count_admitted_viewers(size_t capacity, size_t offered_count, double burst_ratio = 0) {
  ViewerLimit limit;
  std::vector<ViewerLimit::Reservation> reservations;
  LoopMonitor monitor(TimePoint{});
  SchedulerTimes times;
  std::vector<size_t> counts(2s / LoopMonitor::sample_interval);
  for (int index = 0; index < 30s / LoopMonitor::sample_interval; ++index) {
    while (reservations.size() < counts.back() + offered_count && !limit.is_reached() &&
           !monitor.get_load().is_saturated) {
      reservations.push_back(limit.reserve_connection(viewer_cost::tcp));
    }
    counts.push_back(reservations.size());
    // The load is higher by `burst_ratio` in one half of each keyframe interval, and lower in the
    // other.
    const double load = static_cast<double>(counts[index]) / static_cast<double>(capacity) *
                        (index % 40 < 20 ? 1 + burst_ratio : 1 - burst_ratio);
    times.running += from_seconds(load * to_seconds(LoopMonitor::sample_interval));
    monitor.take_sample(times, monitor.get_sample_time() + LoopMonitor::sample_interval);
    limit.record_sample(monitor.get_load().utilization);
  }
  return counts.back();
}

TEST(ViewerLimitTest, FillsWorkerWithFlashCrowdButNotBeyondCapacity) {
  for (const size_t capacity : {6'000, 12'000, 100'000}) {
    const size_t count = count_admitted_viewers(capacity, 50'000);
    EXPECT_GE(count, capacity * 85 / 100);
    EXPECT_LE(count, capacity);
  }
}

TEST(ViewerLimitTest, StopsBelowInitialLimitIfViewersAreCostly) {
  const size_t count = count_admitted_viewers(1000, 2);
  EXPECT_GE(count, 900);
  EXPECT_LE(count, 1050);
}

TEST(ViewerLimitTest, AdmitsNoMoreViewersBetweenKeyframeBursts) {
  EXPECT_LE(count_admitted_viewers(12'000, 50'000, 0.15), 12'000 * 90 / 100);
}

/// Offers 140 native viewers per second to a worker that can serve `capacity`. They get frames from
/// the next keyframe on. Returns how many were admitted before the first refusal.
size_t count_viewers_until_refusal(size_t capacity) {
  ViewerLimit limit;
  std::vector<ViewerLimit::Reservation> reservations;
  LoopMonitor monitor(TimePoint{});
  SchedulerTimes times;
  size_t active_count = 0;
  for (int index = 0; !limit.is_reached(); ++index) {
    for (int count = 0; count < 7; ++count) {
      reservations.push_back(limit.reserve_connection(viewer_cost::native_udp));
    }
    for (; index % 40 == 0 && active_count < reservations.size(); ++active_count) {
      reservations[active_count].mark_active();
    }
    times.running += LoopMonitor::sample_interval * active_count / capacity;
    monitor.take_sample(times, monitor.get_sample_time() + LoopMonitor::sample_interval);
    limit.record_sample(monitor.get_load().utilization);
  }
  return reservations.size();
}

TEST(ViewerLimitTest, MeasuresCostOfViewersWhileTheyJoin) {
  for (const size_t capacity : {1400, 2200, 4000}) {
    const size_t count = count_viewers_until_refusal(capacity);
    EXPECT_GE(count, capacity * 80 / 100);
    EXPECT_LE(count, capacity * 90 / 100);
  }
}

TEST(ViewerLimitTest, CountsViewersThatCostAtOnceOnlyOnce) {
  ViewerLimit limit;
  std::vector<ViewerLimit::Reservation> reservations;
  limit.record_sample(0);
  for (int sample = 0; sample < 3s / LoopMonitor::sample_interval; ++sample) {
    for (int count = 0; count < 80; ++count) {
      ASSERT_FALSE(limit.is_reached()) << reservations.size() << " viewers";
      reservations.push_back(limit.reserve_connection(viewer_cost::tcp));
    }
    limit.record_sample(static_cast<double>(reservations.size()) * viewer_cost::tcp);
  }
}

TEST(ViewerLimitTest, IsExceededByGrowingDatagramQueueButNotAfterAPause) {
  ViewerLimit limit;
  for (const Duration delay : {3000ms, 1500ms, 400ms, 0ms, 60ms, 100ms, 140ms}) {
    limit.record_sample(1, delay);
    EXPECT_FALSE(limit.is_exceeded()) << to_milliseconds(delay) << " ms";
  }
  limit.record_sample(1, 160ms);
  EXPECT_TRUE(limit.is_exceeded());
}

// A fluid model of 4,500 waiting viewers whose stream starts at a worker that can serve 1,500.
TEST(ViewerLimitTest, KnownIssueEvictsOnlyTheViewersBeyondTheCapacity) {
  constexpr double capacity = 1500;
  ViewerLimit limit;
  double viewer_count = 3 * capacity;
  // The unserved input of each sample, in the samples that the worker needs for it.
  std::deque<double> queue;
  for (int index = 0; index < 10s / LoopMonitor::sample_interval; ++index) {
    queue.push_back(viewer_count / capacity);
    double spare_work = 1;
    while (!queue.empty() && queue.front() <= spare_work) {
      spare_work -= queue.front();
      queue.pop_front();
    }
    if (!queue.empty()) {
      queue.front() -= spare_work;
    }
    limit.record_sample(1, std::ssize(queue) * LoopMonitor::sample_interval);
    // As `ViewerQuota::evict_newest_udp_viewers`.
    viewer_count *= limit.is_exceeded() ? 0.9 : 1;
  }
  ASSERT_TRUE(queue.empty());
  expect_known_issue([&] { EXPECT_GT(viewer_count, 0.7 * capacity); });
}

TEST(ViewerLimitTest, IsNotExceededByTheSetupOfAFailedEdgesViewers) {
  ViewerLimit limit;
  std::vector<ViewerLimit::Reservation> reservations;
  Duration delay{};
  for (int index = 0; index < 8; ++index) {
    reservations.push_back(limit.reserve_connection(150 * viewer_cost::native_udp));
    limit.record_sample(1, delay += 40ms);
    EXPECT_FALSE(limit.is_exceeded()) << index;
  }
  for (int index = 0; index < 10; ++index) {
    limit.record_sample(1, delay += 10ms);
  }
  EXPECT_TRUE(limit.is_exceeded());
}

TEST(ViewerLimitTest, KeepsReserveForResumedViewersAndReleasesClosedConnections) {
  ViewerLimit limit;
  std::vector<ViewerLimit::Reservation> reservations;
  for (const bool is_resuming : {false, true}) {
    while (!limit.is_reached(is_resuming)) {
      reservations.push_back(limit.reserve_connection(viewer_cost::native_udp));
    }
    EXPECT_NEAR(reservations.size(), is_resuming ? 1288 : 1190, 1);
  }
  while (reservations.size() > 1000) {
    reservations.pop_back();
  }
  EXPECT_FALSE(limit.is_reached());
}

/// Offers 100 viewers per second for 30 s to a worker that can serve 1,500. Each first takes a
/// handshake of `handshake_time`. Returns how many were admitted before the first refusal.
size_t count_tls_viewers_until_refusal(Duration handshake_time) {
  ViewerLimit limit;
  std::vector<ViewerLimit::Reservation> reservations;
  LoopMonitor monitor(TimePoint{});
  SchedulerTimes times;
  for (int index = 0; index < 30s / LoopMonitor::sample_interval && !limit.is_reached(); ++index) {
    for (int count = 0; count < 5; ++count) {
      limit.add_handshake_time(handshake_time);
      times.running += handshake_time;
      reservations.push_back(limit.reserve_connection(viewer_cost::tcp));
    }
    times.running += LoopMonitor::sample_interval * reservations.size() / 1500;
    monitor.take_sample(times, monitor.get_sample_time() + LoopMonitor::sample_interval);
    limit.record_sample(monitor.get_load().utilization);
  }
  return reservations.size();
}

TEST(ViewerLimitTest, CountsNoHandshakeAsTheCostOfViewers) {
  EXPECT_GE(count_tls_viewers_until_refusal(5ms), 1200);
  EXPECT_LE(count_tls_viewers_until_refusal(0ms), 1500);
}

}  // namespace
}  // namespace zephyr
