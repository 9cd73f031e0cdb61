#include "testbed/last_mile/last_mile_model.h"

#include <gmock/gmock.h>

#include "testbed/last_mile/profile_parser.h"

namespace zephyr {
namespace {

constexpr auto downlink = LastMileDirection::downlink;
constexpr auto uplink = LastMileDirection::uplink;

LastMileProfile parse_profile(std::string_view text) {
  const toml::table document = parse_toml_text(text, "profile.toml");
  TomlTable table(document);
  return read_profile(table, get_builtin_profiles());
}

TEST(LastMileModelTest, DelaysByQueueRateAndHalfTheRoundTrip) {
  LastMileModel model(parse_profile("round_trip_ms = 60\nrate_mbps = 10\nuplink_mbps = 1"), 1);
  EXPECT_EQ(model.transmit_packet(downlink, 1250, {}), TimePoint(31ms));
  EXPECT_EQ(model.transmit_packet(downlink, 1250, {}), TimePoint(32ms));
  EXPECT_EQ(model.transmit_packet(uplink, 1250, {}), TimePoint(40ms));
}

TEST(LastMileModelTest, DropsBeyondTheQueue) {
  LastMileModel model(parse_profile("rate_mbps = 10"), 1);
  for (int count = 0; count < 300; ++count) {
    EXPECT_EQ(model.transmit_packet(downlink, 1250, {}).has_value(), count <= 250) << count;
  }
  EXPECT_EQ(model.get_counters(downlink).queue_drop_count, 49);
  EXPECT_EQ(model.transmit_packet(downlink, 1250, TimePoint(1ms)), TimePoint(252ms));
}

TEST(LastMileModelTest, LosesPacketsInBothDirections) {
  LastMileModel model(get_builtin_profile("weak-4g"), 1);
  for (const LastMileDirection direction : {downlink, uplink}) {
    for (int count = 0; count < 20'000; ++count) {
      model.transmit_packet(direction, 100, TimePoint(count * 1ms));
    }
    EXPECT_NEAR(model.get_counters(direction).loss_drop_count, 600, 90);
  }
}

TEST(LastMileModelTest, AppliesChangesFromTheStartTime) {
  const TimePoint start(100s);
  LastMileModel model(parse_profile(R"(rate_mbps = 10
      changes = [{at_s = 1, rate_mbps = 1}, {at_s = 2, block_udp = true, new_address = true}])"),
                      1, start);
  EXPECT_EQ(model.transmit_packet(uplink, 1250, start + 999ms), start + 1s);
  EXPECT_EQ(model.transmit_packet(uplink, 1250, start + 999ms), start + 1010ms);
  EXPECT_EQ(model.transmit_packet(uplink, 1250, start + 2s), std::nullopt);
  EXPECT_EQ(model.transmit_packet(uplink, 1250, start + 2s, false), start + 2010ms);
  EXPECT_EQ(model.get_address_index(start + 1999ms), 0);
  EXPECT_EQ(model.get_address_index(start + 2s), 1);
}

TEST(LastMileModelTest, HoldsBothDirectionsOncePerStallInterval) {
  LastMileModel model(parse_profile("stall_ms = 300\nstall_interval_s = 2"), 7);
  std::array<Duration, 5> max_delays{};
  for (TimePoint now; now < TimePoint(10s); now += 1ms) {
    const std::optional<TimePoint> arrival = model.transmit_packet(downlink, 100, now);
    ASSERT_TRUE(arrival);
    EXPECT_EQ(model.transmit_packet(uplink, 100, now), arrival);
    Duration& max_delay = max_delays[now.time_since_epoch() / 2s];
    max_delay = std::max(max_delay, *arrival - now);
  }
  for (size_t index = 0; index < max_delays.size(); ++index) {
    EXPECT_NEAR(to_milliseconds(max_delays[index]), index == 0 ? 0 : 300, 1.1);
  }
}

TEST(LastMileModelTest, NamesTheKeyOfAnInvalidProfile) {
  for (const auto& [text, message] :
       {std::pair("base = '5g'", "defined profiles: wifi, 4g, weak-4g"),
        std::pair("stall_ms = 6000", "not less than stall_interval_s"),
        std::pair("changes = [{at_s = 2}, {at_s = 1}]", "at_s"), std::pair("rtt = 1", "rtt")}) {
    EXPECT_THAT([input = text] { parse_profile(input); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(message)));
  }
}

}  // namespace
}  // namespace zephyr
