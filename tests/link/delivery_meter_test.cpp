#include "link/delivery_meter.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace zephyr {
namespace {

/// The queue cycles through 0 to 18 ms, or is random with `is_jitter`. `get_loss_ratio` takes its
/// delay, and returns the probability that a sample reports a loss.
bool detect_overflow(bool is_jitter, const std::function<double(Duration)>& get_loss_ratio) {
  std::mt19937_64 random(is_jitter ? 1 : 2);
  DeliveryMeter meter;
  DeliverySample sample{.send_time = TimePoint{1h}};
  bool has_overflow_loss = false;
  for (int index = 0; index < 4000; ++index) {
    const Duration delay = 2ms * static_cast<int>(is_jitter ? random() % 10 : index % 10);
    sample.send_time += 5ms;
    sample.arrival_time = sample.send_time + delay;
    sample.sent_bytes += 14'000;
    sample.delivered_bytes +=
        std::bernoulli_distribution(get_loss_ratio(delay))(random) ? 12'600 : 14'000;
    meter.add_sample(sample, {}, sample.send_time);
    has_overflow_loss |= meter.has_overflow_loss();
  }
  return has_overflow_loss;
}

TEST(DeliveryMeterTest, DetectsLossThatCoincidesWithAShortQueue) {
  EXPECT_TRUE(detect_overflow(false, [](Duration delay) { return delay > 14ms ? 1.0 : 0.0; }));
}

TEST(DeliveryMeterTest, TakesNoRandomLossForOverflow) {
  for (const bool is_jitter : {false, true}) {
    EXPECT_FALSE(detect_overflow(is_jitter, [](Duration) { return 0.4; })) << is_jitter;
  }
}

class FullLinkTest : public testing::Test {
 protected:
  /// The host is always 20 ms late.
  void run_link(Duration duration, Duration queue_delay, double delivery_ratio) {
    for (const TimePoint end = sample.send_time + duration; sample.send_time < end;) {
      sample.send_time += 5ms;
      sample.arrival_time = sample.send_time + queue_delay;
      sample.sent_bytes += 14'000;
      sample.delivered_bytes += static_cast<uint64_t>(14'000 * delivery_ratio);
      meter.add_sample(sample, 20ms, sample.send_time);
    }
  }

  DeliveryMeter meter;
  DeliverySample sample{.send_time = TimePoint{1h}};
};

TEST_F(FullLinkTest, DetectsOverflowOfAQueueThatNeverDrains) {
  run_link(1s, 0ms, 0.9);
  EXPECT_FALSE(meter.has_overflow_loss());
  run_link(300ms, 18ms, 0.5);
  EXPECT_TRUE(meter.has_overflow_loss());
}

TEST_F(FullLinkTest, OverflowLastsUntilTheLossModelHasForgottenIt) {
  run_link(1s, 0ms, 1);
  run_link(1s, 18ms, 0.5);
  run_link(25s, 0ms, 1);
  EXPECT_TRUE(meter.has_overflow_loss());
  run_link(15s, 0ms, 1);
  EXPECT_FALSE(meter.has_overflow_loss());
}

TEST_F(FullLinkTest, RandomLossEndsTheOverflow) {
  run_link(1s, 0ms, 1);
  run_link(1s, 18ms, 0.5);
  run_link(500ms, 0ms, 0.9);
  EXPECT_FALSE(meter.has_overflow_loss());
}

}  // namespace
}  // namespace zephyr
