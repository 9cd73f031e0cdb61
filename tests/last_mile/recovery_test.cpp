#include <gtest/gtest.h>

#include "last_mile/simulated_session.h"

namespace zephyr::last_mile {
namespace {

TEST(SessionRecoveryPropertyTest, DeliversEveryFrameWithin10SecondsAfterAnyHistory) {
  constexpr Duration history_duration = 12s;
  constexpr Duration recovery_end = history_duration + 10s;
  for (uint64_t seed = 1; seed <= 15; ++seed) {
    std::mt19937_64 random(seed);
    const LastMileConditions healthy{.round_trip_ms = 40, .downlink_mbps = 15};
    LastMileProfile profile{.conditions = healthy};
    for (Duration time = 2s; time < history_duration; time += (200 + random() % 4000) * 1ms) {
      profile.changes.push_back({time,
                                 {.round_trip_ms = 10.0 + random() % 300,
                                  .jitter_ms = 10.0 * (random() % 5),
                                  .loss_percent = 10.0 * (random() % 5),
                                  .downlink_mbps = 0.1 * (1 << random() % 8),
                                  .queue_ms = 20.0 + random() % 1000}});
    }
    profile.changes.push_back({history_duration, healthy});
    std::vector<SimulatedFrame> frames = generate_frames({.duration = recovery_end + 3s}, seed);
    SimulatedSession(profile, seed).send_frames(frames);
    const auto is_lost_after_recovery = [&](const SimulatedFrame& frame) {
      return frame.ingest_time >= TimePoint(recovery_end) &&
             frame.delivery_time > get_arrival_deadline(frame, 40ms);
    };
    EXPECT_EQ(std::ranges::count_if(frames, is_lost_after_recovery), 0) << "seed " << seed;
  }
}

}  // namespace
}  // namespace zephyr::last_mile
