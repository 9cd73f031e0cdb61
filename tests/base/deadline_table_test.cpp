#include "base/deadline_table.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <memory>
#include <random>
#include <string>

namespace zephyr {
namespace {

struct DeadlineOwner {
  DeadlineOwner(DeadlineTable<DeadlineOwner>& table, char owner_key)
      : key(owner_key), deadline(table, *this) {}

  char key;
  DeadlineTable<DeadlineOwner>::Deadline deadline;
};

std::string take_due_owners(DeadlineTable<DeadlineOwner>& table, TimePoint now) {
  std::string keys;
  table.handle_due_deadlines(now, [&](const DeadlineOwner& owner) { keys += owner.key; });
  return keys;
}

TEST(DeadlineTableTest, HandlesOnlyTheLatestTimeOfEachOwnerOnceAndEarliestFirst) {
  DeadlineTable<DeadlineOwner> table;
  DeadlineOwner postponed(table, 'p');
  DeadlineOwner advanced(table, 'a');
  DeadlineOwner cancelled(table, 'c');
  postponed.deadline.set_time(TimePoint(1s));
  postponed.deadline.set_time(TimePoint(3s));
  advanced.deadline.set_time(TimePoint(4s));
  advanced.deadline.set_time(TimePoint(2s));
  cancelled.deadline.set_time(TimePoint(1s));
  cancelled.deadline.set_time(never);
  EXPECT_EQ(take_due_owners(table, TimePoint(1s)), "");
  EXPECT_EQ(table.get_next_wakeup(), TimePoint(2s));
  EXPECT_EQ(take_due_owners(table, TimePoint(3s)), "ap");
  EXPECT_EQ(table.get_next_wakeup(), never);
}

TEST(DeadlineTableTest, RoundsTheWakeupUp) {
  DeadlineTable<DeadlineOwner> table;
  DeadlineOwner owner(table, 'a');
  EXPECT_EQ(table.get_next_wakeup(), never);
  owner.deadline.set_time(TimePoint(51ms));
  EXPECT_EQ(table.get_next_wakeup(), TimePoint(75ms));
  owner.deadline.set_time(TimePoint(50ms));
  EXPECT_EQ(table.get_next_wakeup(), TimePoint(50ms));
}

TEST(DeadlineTableTest, LetsAHandlerSetItsDeadlineOrDestroyItsOwner) {
  DeadlineTable<DeadlineOwner> table;
  auto destroyed = std::make_unique<DeadlineOwner>(table, 'd');
  DeadlineOwner repeated(table, 'r');
  destroyed->deadline.set_time(TimePoint(1s));
  repeated.deadline.set_time(TimePoint(1s));
  table.handle_due_deadlines(TimePoint(1s), [&](DeadlineOwner& owner) {
    owner.deadline.set_time(TimePoint(2s));
    if (&owner == destroyed.get()) {
      destroyed.reset();
    }
  });
  const DeadlineOwner successor(table, 's');
  EXPECT_EQ(take_due_owners(table, TimePoint(2s)), "r");
}

TEST(DeadlineTableTest, HandlesEachDeadlineOfALargeTableWithinOneWakeupInterval) {
  DeadlineTable<DeadlineOwner> table;
  std::deque<DeadlineOwner> owners;
  std::map<const DeadlineOwner*, TimePoint> expected_times;
  std::mt19937 random(1);
  while (owners.size() < 20'000) {
    DeadlineOwner& owner = owners.emplace_back(table, 'a');
    expected_times[&owner] = TimePoint(Duration(1 + random() % 1'000'000));
    owner.deadline.set_time(expected_times[&owner]);
  }
  for (TimePoint now = table.get_next_wakeup(); now != never; now = table.get_next_wakeup()) {
    table.handle_due_deadlines(now, [&](const DeadlineOwner& owner) {
      EXPECT_GE(now, expected_times.at(&owner));
      EXPECT_LT(now, expected_times.at(&owner) + 25ms);
      expected_times.erase(&owner);
    });
  }
  EXPECT_TRUE(expected_times.empty());
}

}  // namespace
}  // namespace zephyr
