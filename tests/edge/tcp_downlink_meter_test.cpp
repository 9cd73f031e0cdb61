#include "edge/tcp_downlink_meter.h"

#include <gtest/gtest.h>

#include "known_issue.h"

namespace zephyr {
namespace {

TEST(TcpDownlinkMeterTest, MeasuresCapacityBehindWriteThatFollowsBlockedWrite) {
  TcpDownlinkMeter meter;
  const TimePoint start_time(1h);
  meter.record_write(10'000, start_time);
  meter.record_write(80'000, start_time);
  for (const uint64_t index : {1, 2}) {
    meter.record_sample({.delivered_bytes = 15'000 * index,
                         .window_packets = 18,
                         .min_round_trip = 40ms,
                         .smoothed_round_trip = 160ms},
                        start_time + index * 150ms);
  }
  EXPECT_FALSE(meter.get_estimate().is_lower_bound);
  EXPECT_GT(meter.get_estimate().bytes_per_second, 50'000);
}

TEST(TcpDownlinkMeterTest, SilenceExcludesIdleTimeAndRestartsAtEachAcknowledgement) {
  TcpDownlinkMeter meter;
  const TimePoint start_time(1h);
  meter.record_sample({}, start_time);
  meter.record_write(10'000, start_time);
  meter.record_silence({.acknowledgement_silence = 5s}, start_time + 300ms);
  EXPECT_EQ(meter.get_silence_start(), start_time);
  meter.record_silence({.acknowledgement_silence = 100ms}, start_time + 900ms);
  EXPECT_EQ(meter.get_silence_start(), start_time + 800ms);
}

TEST(TcpDownlinkMeterTest, LimitsWritesUntilCapacityIsMeasured) {
  TcpDownlinkMeter meter;
  const TimePoint start_time(1h);
  const auto record_delivery = [&](uint64_t delivered_bytes, Duration elapsed) {
    meter.record_sample({.delivered_bytes = delivered_bytes,
                         .window_packets = 18,
                         .min_round_trip = 30ms,
                         .smoothed_round_trip = 90ms},
                        start_time + elapsed);
  };
  record_delivery(0, 0ms);
  EXPECT_EQ(meter.compute_write_limit(), 14'600);
  meter.record_write(10'000, start_time);
  EXPECT_FALSE(meter.is_sample_due(start_time));
  meter.record_write(21'500, start_time);
  EXPECT_TRUE(meter.is_sample_due(start_time));

  // A lower bound of 100 KB/s.
  record_delivery(21'500, 190ms);
  EXPECT_NEAR(meter.compute_backlog_limit(), 49'000, 1);
  meter.record_write(41'500, start_time + 190ms);
  EXPECT_NEAR(meter.compute_write_limit(), 29'000, 1);

  record_delivery(26'500, 270ms);
  record_delivery(31'500, 320ms);
  EXPECT_EQ(meter.compute_backlog_limit(), SIZE_MAX);
  EXPECT_GT(meter.compute_write_limit(), 1 << 30);
}

TEST(TcpDownlinkMeterTest, FirstCapacityReplacesSmallerLowerBound) {
  TcpDownlinkMeter meter;
  const TimePoint start_time(1h);
  TcpSample sample{.window_packets = 18, .min_round_trip = 60ms, .smoothed_round_trip = 120ms};
  meter.record_sample(sample, start_time);
  meter.record_write(70'000, start_time);
  sample.delivered_bytes = 9'000;
  meter.record_sample(sample, start_time + 80ms);
  sample.delivered_bytes = 27'000;
  meter.record_sample(sample, start_time + 120ms);
  EXPECT_FALSE(meter.get_estimate().is_lower_bound);
  EXPECT_NEAR(meter.get_estimate().bytes_per_second, 450'000, 1);
}

bool keeps_capacity_behind_foreign_queue(TcpDownlinkMeter meter) {
  constexpr Duration interval = 20ms;
  constexpr Duration round_trip = 240ms;
  TimePoint now(1h);
  // The path delivers whatever it gets: 600 KB/s for 2 s, and then a tenth of that.
  std::vector<uint64_t> total_bytes(round_trip / interval);
  for (int step = 0; step < 200; ++step, now += interval) {
    meter.record_sample({.delivered_bytes = total_bytes[step],
                         .window_packets = 200,
                         .min_round_trip = 1ms,
                         .smoothed_round_trip = round_trip},
                        now);
    total_bytes.push_back(total_bytes.back() + (step < 100 ? 12'000 : 1'200));
    meter.record_write(total_bytes.back(), now);
  }
  const DownlinkEstimate estimate = meter.get_estimate();
  return estimate.is_lower_bound || estimate.bytes_per_second > 500'000;
}

TEST(TcpDownlinkMeterTest, ForeignQueueLowersNoCapacity) {
  EXPECT_TRUE(keeps_capacity_behind_foreign_queue({}));
}

TEST(TcpDownlinkMeterTest, KnownIssueForeignQueueLowersNoCapacityOfAViewerWithoutDeadlines) {
  TcpDownlinkMeter meter;
  meter.disable_foreign_queue_detection();
  expect_known_issue([&] { EXPECT_TRUE(keeps_capacity_behind_foreign_queue(meter)); });
}

/// A connection on which a keyframe has shown a lower bound of 1 MB/s.
class TcpReaderTest : public testing::Test {
 protected:
  TcpReaderTest() {
    meter_.record_sample(sample_, now_);
    meter_.record_write(201'500, now_);
    deliver_bytes(201'500, 190ms, /*is_window_closed=*/false);
    meter_.record_write(300'000, now_);
  }

  /// Takes a sample every 50 ms, as for a blocked socket. The last one finds `byte_count` bytes.
  void deliver_bytes(uint64_t byte_count, Duration interval, bool is_window_closed) {
    const TimePoint end_time = now_ + interval;
    while ((now_ += 50ms) < end_time) {
      meter_.record_sample(sample_, now_);
    }
    now_ = end_time;
    sample_.delivered_bytes += byte_count;
    sample_.is_receive_window_closed = is_window_closed;
    meter_.record_sample(sample_, now_);
  }

  TcpDownlinkMeter meter_;
  TimePoint now_{1h};
  TcpSample sample_{.window_packets = 18, .min_round_trip = 1ms, .smoothed_round_trip = 1ms};
};

TEST_F(TcpReaderTest, PauseLeavesEstimateUnchanged) {
  deliver_bytes(10'000, 50ms, true);
  deliver_bytes(1'000, 50ms, true);
  // Zero-window probes fill the rest of the receive buffer, at growing intervals.
  for (const Duration interval : {210ms, 420ms, 840ms}) {
    deliver_bytes(1'000, interval, true);
  }
  deliver_bytes(84'500, 100ms, false);
  EXPECT_TRUE(meter_.get_estimate().is_lower_bound);
  EXPECT_NEAR(meter_.get_estimate().bytes_per_second, 1'000'000, 1);
}

TEST_F(TcpReaderTest, PauseKeepsCapacityOfSlowPath) {
  for (int index = 0; index < 5; ++index) {
    deliver_bytes(10'000, 100ms, false);
  }
  deliver_bytes(500, 100ms, true);
  deliver_bytes(500, 3s, false);
  EXPECT_FALSE(meter_.get_estimate().is_lower_bound);
  EXPECT_NEAR(meter_.get_estimate().bytes_per_second, 100'000, 1);
}

TEST_F(TcpReaderTest, SlowReaderCountsAsSlowPath) {
  for (int index = 0; index < 5; ++index) {
    deliver_bytes(10'000, 100ms, true);
  }
  EXPECT_FALSE(meter_.get_estimate().is_lower_bound);
  EXPECT_NEAR(meter_.get_estimate().bytes_per_second, 100'000, 1);
}

}  // namespace
}  // namespace zephyr
