#include "base/timer_queue.h"

#include <gtest/gtest.h>

#include <string>

namespace zephyr {
namespace {

std::string pop_due_keys(TimerQueue<char>& timers, TimePoint now) {
  std::string keys;
  while (const auto timer = timers.pop_due_timer(now)) {
    keys += timer->key;
  }
  return keys;
}

TEST(TimerQueueTest, PopsDueTimersByTimeAndThenByKey) {
  TimerQueue<char> timers;
  timers.add_timer(TimePoint(2s), 'b');
  timers.add_timer(TimePoint(3s), 'd');
  timers.add_timer(TimePoint(2s), 'a');
  timers.add_timer(TimePoint(1s), 'c');
  EXPECT_EQ(pop_due_keys(timers, TimePoint(2s)), "cab");
  EXPECT_EQ(timers.get_next_wakeup(), TimePoint(3s));
  EXPECT_EQ(pop_due_keys(timers, never), "d");
  EXPECT_EQ(timers.get_next_wakeup(), never);
}

TEST(TimerQueueTest, HandlesDueTimersInOrderAfterPrefetchingThem) {
  TimerQueue<int> timers;
  for (int key = 0; key < 100; ++key) {
    timers.add_timer(TimePoint(key * 1ms), key);
  }
  int prefetched_count = 0;
  int handled_count = 0;
  const auto prefetch_state = [&](int key) { EXPECT_EQ(key, prefetched_count++); };
  const auto handle_timer = [&](const TimerQueue<int>::Timer& timer) {
    EXPECT_EQ(timer.key, handled_count++);
    EXPECT_LT(timer.key, prefetched_count);
  };
  timers.handle_due_timers(TimePoint(69ms), prefetch_state, handle_timer);
  EXPECT_EQ(handled_count, 70);
  timers.handle_due_timers(never, prefetch_state, handle_timer);
  EXPECT_EQ(handled_count, 100);
}

TEST(TimerQueueTest, MovesAndCancelsTimers) {
  TimerQueue<char> timers;
  TimePoint time = never;
  timers.move_timer(time, TimePoint(1s), 'a');
  timers.move_timer(time, TimePoint(3s), 'a');
  timers.add_timer(TimePoint(2s), 'b');
  timers.add_timer(TimePoint(2s), 'c');
  timers.cancel_timer(TimePoint(2s), 'b');
  EXPECT_EQ(time, TimePoint(3s));
  EXPECT_EQ(pop_due_keys(timers, never), "ca");
}

TEST(TimerQueueTest, RoundsACoalescedWakeupUp) {
  TimerQueue<char> timers;
  EXPECT_EQ(timers.get_coalesced_wakeup(), never);
  timers.add_timer(TimePoint(51ms), 'a');
  EXPECT_EQ(timers.get_coalesced_wakeup(), TimePoint(75ms));
  timers.add_timer(TimePoint(50ms), 'b');
  EXPECT_EQ(timers.get_coalesced_wakeup(), TimePoint(50ms));
}

}  // namespace
}  // namespace zephyr
