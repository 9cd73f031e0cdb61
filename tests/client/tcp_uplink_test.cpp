// A `TcpUplink` behind a FIFO bottleneck with a round trip.

#include "client/tcp_uplink.h"

#include <gtest/gtest.h>

#include <random>

namespace zephyr {
namespace {

class BottleneckStream final : public ByteStream, public ByteStreamListener {
 public:
  static constexpr Duration min_round_trip = 40ms;

  BottleneckStream() { clock_.add_sample({now_ - min_round_trip, now_, now_}); }

  /// Offers keyframes at `source_mbps`. Returns the longest wait at the bottleneck.
  Duration send_media(double source_mbps, Duration duration) {
    constexpr Duration step = 10ms;
    Duration max_queue_delay{};
    const SharedBytes payload(Bytes(static_cast<size_t>(source_mbps * 1250)));
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += step) {
      uplink.send_frame({.content = {.media = {.payload = payload}},
                         .traits = {.kind = MessageKind::keyframe, .deadline = now_ + 2s}},
                        now_);
      uplink.advance_time(now_);
      appended_bytes_ += std::exchange(output_, {}).size();
      const double bytes_per_second = rate_mbps * 125'000;
      passed_bytes_ =
          std::min(appended_bytes_,
                   passed_bytes_ + static_cast<uint64_t>(bytes_per_second * to_seconds(step)));
      acknowledgements_.emplace_back(now_ + min_round_trip + foreign_queue_delay, passed_bytes_);
      max_queue_delay = std::max(
          max_queue_delay,
          from_seconds(static_cast<double>(appended_bytes_ - passed_bytes_) / bytes_per_second));
    }
    return max_queue_delay;
  }

  double rate_mbps = 3;
  Duration foreign_queue_delay{};

 private:
  Bytes& prepare_output() override { return output_; }
  [[nodiscard]] uint64_t get_appended_bytes() const override {
    return appended_bytes_ + output_.size();
  }
  [[nodiscard]] uint64_t get_written_bytes() const override { return appended_bytes_; }
  [[nodiscard]] uint64_t get_delivered_bytes() override {
    for (; !acknowledgements_.empty() && acknowledgements_.front().first <= now_;
         acknowledgements_.pop_front()) {
      delivered_bytes = acknowledgements_.front().second;
    }
    return delivered_bytes;
  }
  [[nodiscard]] bool has_pending_input() override { return false; }
  void set_reading_paused(bool /*is_paused*/) override {}
  void handle_connect(TimePoint /*now*/) override {}
  void handle_bytes(ByteSpan /*bytes*/, TimePoint /*now*/) override {}
  void handle_disconnect(const Error& /*error*/, TimePoint /*now*/) override {}

  TimePoint now_{10s};
  EdgeClock clock_;
  Bytes output_;
  uint64_t appended_bytes_ = 0;
  uint64_t passed_bytes_ = 0;
  std::deque<std::pair<TimePoint, uint64_t>> acknowledgements_;

 public:
  uint64_t delivered_bytes = 0;
  TcpUplink uplink{*this, clock_, *this};
};

TEST(TcpUplinkTest, QueueStaysShortUnderLastingOverload) {
  BottleneckStream stream;
  stream.send_media(4, 2s);
  const uint64_t start_bytes = stream.delivered_bytes;
  EXPECT_LT(stream.send_media(4, 60s), 150ms);
  EXPECT_GT(stream.delivered_bytes - start_bytes, 0.95 * 60 * 3 * 125'000);
}

TEST(TcpUplinkTest, UsesMostOfTheRateBehindAForeignQueue) {
  BottleneckStream stream;
  stream.send_media(2, 2s);
  stream.foreign_queue_delay = 200ms;
  stream.send_media(2, 10s);
  const uint64_t start_bytes = stream.delivered_bytes;
  stream.send_media(2, 20s);
  EXPECT_GT(stream.delivered_bytes - start_bytes, 0.98 * 20 * 2 * 125'000);
}

TEST(TcpUplinkTest, BacklogStaysShortWhenAForeignQueueBuildsUp) {
  for (const Duration queue_delay : {100ms, 150ms, 200ms, 300ms}) {
    for (const int step_count : {1, 5, 20}) {
      BottleneckStream stream;
      stream.rate_mbps = 100;
      stream.send_media(2, 3s);
      const uint64_t start_bytes = stream.delivered_bytes;
      Duration max_wait{};
      for (int step = 1; step <= 50; ++step) {
        stream.foreign_queue_delay = queue_delay * std::min(step, step_count) / step_count;
        stream.send_media(2, 100ms);
        const auto delivered_s =
            static_cast<double>(stream.delivered_bytes - start_bytes) / 250'000;
        max_wait = std::max(max_wait,
                            step * 100ms - from_seconds(delivered_s) - stream.foreign_queue_delay);
      }
      EXPECT_LT(max_wait, 3 * queue_delay) << to_milliseconds(queue_delay) << ", " << step_count;
    }
  }
}

TEST(TcpUplinkPropertyTest, RestoresRateAndShortQueueWithin15SecondsAfterAnyHistory) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    BottleneckStream stream;
    for (int step = 0; step < 8; ++step) {
      stream.rate_mbps = 0.1 * (1 << random() % 8);
      stream.foreign_queue_delay = random() % 2 * (random() % 800) * 1ms;
      const double source_mbps = 0.5 * (1 << random() % 4);
      stream.send_media(source_mbps, random() % 8000 * 1ms);
    }
    stream.rate_mbps = 3;
    stream.foreign_queue_delay = {};
    stream.send_media(4, 15s);
    const uint64_t start_bytes = stream.delivered_bytes;
    EXPECT_LT(stream.send_media(4, 5s), 150ms);
    EXPECT_GT(stream.delivered_bytes - start_bytes, 0.95 * 5 * 3 * 125'000);
  }
}

}  // namespace
}  // namespace zephyr
