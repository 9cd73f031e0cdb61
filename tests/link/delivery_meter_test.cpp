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

}  // namespace
}  // namespace zephyr
