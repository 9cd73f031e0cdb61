#include "protocols/srt/srt_timestamp_corrector.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

constexpr uint32_t sequence_mask = 0x7fffffff;

class SrtTimestampCorrectorTest : public testing::Test {
 protected:
  /// Sends a packet 10 ms after the last one. Returns how long libsrt holds it beyond the latency.
  /// `path_delay` includes `socket_delay`.
  Duration send_packet(Duration path_delay, Duration socket_delay = 0s) {
    send_time_ += 10ms;
    const int64_t read_time = (send_time_ + path_delay).count();
    const Duration sender_time = send_time_ + source_offset_ + send_time_ * drift_ppm_ / 1'000'000;
    timestamps_.push_back(corrector_.correct_data_timestamp(
        ++sequence_ & sequence_mask, static_cast<uint32_t>(sender_time.count()), read_time,
        [&] { return socket_delay; }));
    return Duration(static_cast<int32_t>(timestamps_.back() - read_time + handshake_delay.count()));
  }

  static constexpr Duration handshake_delay = 900ms;
  SrtTimestampCorrector corrector_{0, handshake_delay.count()};
  Duration send_time_ = 2s;
  Duration source_offset_{};
  int drift_ppm_ = 0;
  /// Wraps after 10 packets.
  uint32_t sequence_ = sequence_mask - 10;
  std::vector<uint32_t> timestamps_;
};

TEST_F(SrtTimestampCorrectorTest, RemovesQueueThatOutlastsTheHandshake) {
  for (Duration delay = handshake_delay; delay > 0s; delay -= 5ms) {
    EXPECT_EQ(send_packet(delay), 0s);
  }
}

TEST_F(SrtTimestampCorrectorTest, KeepsAgeOfBacklog) {
  for (int pause_count = 0; pause_count < 10; ++pause_count) {
    for (Duration delay = 4s; delay > 0s; delay -= 10ms) {
      ASSERT_EQ(send_packet(delay == 4s ? 0s : delay), delay == 4s ? 0s : -delay);
    }
  }
}

TEST_F(SrtTimestampCorrectorTest, FollowsLongerPath) {
  send_packet(0s);
  while (send_time_ < 23s) {
    send_packet(2s);
  }
  EXPECT_EQ(send_packet(2s), 0s);
}

TEST_F(SrtTimestampCorrectorTest, SchedulesNoPacketOfALongerPathBeforeItsArrival) {
  corrector_.set_latency(400ms);
  send_packet(0s);
  EXPECT_EQ(send_packet(300ms), -300ms);
  while (send_time_ < 23s) {
    ASSERT_GE(send_packet(2s), -400ms);
  }
  EXPECT_EQ(send_packet(2s), 0s);
}

TEST_F(SrtTimestampCorrectorTest, KeepsAgeOfPacketsThatWaitedDuringAPauseOfTheRelay) {
  corrector_.set_latency(400ms);
  send_packet(0s);
  // The later packets have waited at the caller.
  for (Duration delay = 4s; delay > 0s; delay -= 10ms) {
    ASSERT_EQ(send_packet(delay, delay > 3s ? delay : 0s), -delay);
  }
}

TEST_F(SrtTimestampCorrectorTest, FollowsSourceTimeThatStepsBack) {
  for (const Duration offset : {0ms, 1500ms, 0ms, -700ms}) {
    source_offset_ = offset;
    EXPECT_EQ(send_packet(20ms), 0s);
  }
  // A retransmission of the early packet changes nothing.
  corrector_.correct_data_timestamp((sequence_ - 2) & sequence_mask, 3'520'000, 2'070'000);
  EXPECT_EQ(send_packet(20ms), 0s);
}

// libsrt takes a timestamp near 2^32 for an approaching wrap, and then holds packets for 71 min.
TEST_F(SrtTimestampCorrectorTest, DatesNoPacketBeforeTheHandshake) {
  source_offset_ = 5s;
  send_packet(0s);
  EXPECT_EQ(corrector_.get_undelayed_timestamp(3'000'000), 2'100'000);
  EXPECT_EQ(corrector_.correct_data_timestamp((sequence_ - 1) & sequence_mask, 0, 3'000'000), 0);
}

TEST_F(SrtTimestampCorrectorTest, FollowsSlowClockAcrossTimestampWrap) {
  drift_ppm_ = -200;
  while (send_time_ < 80min) {
    ASSERT_LT(std::chrono::abs(send_packet(20ms)), 5ms) << send_time_.count();
  }
}

TEST_F(SrtTimestampCorrectorTest, ParityRestoresTimestampOfLostPacket) {
  EXPECT_FALSE(corrector_.compute_parity_timestamp(sequence_, true, send_time_.count()));
  corrector_.set_filter_config("fec,arq:never,cols:4,layout:even,rows:-3");
  for (int index = 0; index < 12; ++index) {
    if (index == 7) {
      ++sequence_;
    } else {
      send_packet(handshake_delay - index * 7ms);
    }
  }
  const uint32_t lost_sequence = (sequence_ - 4) & sequence_mask;
  const uint32_t row = corrector_.compute_parity_timestamp(lost_sequence, true, 0).value();
  const uint32_t column =
      corrector_.compute_parity_timestamp(sequence_ & sequence_mask, false, 0).value();
  EXPECT_EQ(row ^ timestamps_[4] ^ timestamps_[5] ^ timestamps_[6], timestamps_[7]);
  EXPECT_EQ(column ^ timestamps_[3] ^ timestamps_[10], timestamps_[7]);
  EXPECT_EQ(corrector_.correct_data_timestamp(lost_sequence, 0, (send_time_ + 1s).count()),
            timestamps_[7]);
}

}  // namespace
}  // namespace zephyr
