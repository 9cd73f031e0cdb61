#include "edge/request_scheduler.h"

#include <gtest/gtest.h>

#include <thread>

namespace zephyr {
namespace {

/// Always has a backlog, and takes at least 1 ms for each read.
class BackloggedReader final : public RequestReader {
 public:
  bool read_requests() override {
    ++read_count;
    std::this_thread::sleep_for(1ms);
    return true;
  }
  void set_throttled(bool /*is_throttled*/) override {}

  int read_count = 0;
};

// The scheduler reads the real clock, so both bounds are such that a late wake-up keeps them.
TEST(RequestSchedulerTest, BacklogGetsHalfAsMuchTimeAsTheOtherWorkUpToALimit) {
  const Clock clock;
  RequestScheduler scheduler(clock);
  BackloggedReader reader;
  ASSERT_TRUE(scheduler.try_read_requests(reader));
  for (const auto& [other_work, min_time_slice] : {std::pair{20ms, 10ms}, {100ms, 15ms}}) {
    std::this_thread::sleep_for(other_work);
    reader.read_count = 0;
    const TimePoint start_time = clock.get_time();
    scheduler.serve_backlogs();
    EXPECT_GE(clock.get_time() - start_time, min_time_slice);
    EXPECT_LE(reader.read_count, 15);
  }
}

}  // namespace
}  // namespace zephyr
