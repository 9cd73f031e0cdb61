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

}  // namespace
}  // namespace zephyr
