#include "base/token_bucket.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

constexpr TimePoint start_time{100s};

TEST(TokenBucketTest, IsReadyAtAnyTimeBeforeItsFirstUse) {
  const TokenBucket bucket;
  EXPECT_EQ(bucket.get_debt(start_time), 0us);
  EXPECT_EQ(bucket.get_ready_time(1s), TimePoint::min());
}

TEST(TokenBucketTest, AdmitsItsBurstAndThenItsRate) {
  TokenBucket bucket;
  int admitted_count = 0;
  for (TimePoint now = start_time; now < start_time + 1s; now += 1ms) {
    for (; bucket.get_ready_time(50ms) <= now; ++admitted_count) {
      bucket.consume_tokens(10ms, now);
    }
  }
  EXPECT_EQ(admitted_count, 5 + 100);
}

TEST(TokenBucketTest, SavesNoTokensWhileFull) {
  TokenBucket bucket;
  bucket.consume_tokens(10ms, start_time);
  bucket.consume_tokens(30ms, start_time + 1h);
  EXPECT_EQ(bucket.get_debt(start_time + 1h + 5ms), 25ms);
}

TEST(TokenBucketTest, LimitsOnlyALargerDebt) {
  TokenBucket bucket;
  bucket.consume_tokens(30ms, start_time);
  bucket.limit_debt(40ms, start_time);
  EXPECT_EQ(bucket.get_debt(start_time), 30ms);
  bucket.limit_debt(20ms, start_time);
  EXPECT_EQ(bucket.get_debt(start_time), 20ms);
}

}  // namespace
}  // namespace zephyr
