#include "relay/heap_reserve.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/clock.h"

namespace zephyr {
namespace {

size_t wait_for_larger_reserve(HeapReserve& reserve, double load_bps) {
  const Clock clock;
  const TimePoint deadline = clock.get_time() + 60s;
  const size_t previous_bytes = reserve.get_reserved_bytes();
  while (reserve.get_reserved_bytes() == previous_bytes && clock.get_time() < deadline) {
    reserve.update_reserve(load_bps);
    std::this_thread::sleep_for(1ms);
  }
  return reserve.get_reserved_bytes();
}

TEST(HeapReserveTest, FollowsLinkLoadUpToLimit) {
  HeapReserve reserve;
  EXPECT_EQ(wait_for_larger_reserve(reserve, 300e6), size_t{14} << 20);
  EXPECT_EQ(wait_for_larger_reserve(reserve, 100e9), size_t{84} << 20);
}

}  // namespace
}  // namespace zephyr
