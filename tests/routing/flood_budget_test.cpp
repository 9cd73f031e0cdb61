#include <gmock/gmock.h>

#include "routing/link_state_database.h"
#include "routing/origination_schedule.h"
#include "wire/common_codec.h"

namespace zephyr {
namespace {

class OriginationBudgetTest : public testing::Test {
 protected:
  OriginationBudgetTest() {
    flooded.nodes[0] = {};
    flooded.links[SiteId{1}] = {.is_up = true, .capacity_bps = 1e9};
    for (OriginationSchedule& schedule : schedules) {
      schedule.set_site_count(90);
    }
  }

  /// Offers a change every 10 ms for 20 s, during each of which the other sites flood
  /// `other_count` advertisements. `change` returns the index of the node that writes it.
  int count_originations(int other_count, const std::function<size_t(Advertisement&)>& change) {
    int count = 0;
    for (const TimePoint end_time = now + 20s; now < end_time; now += 10ms) {
      network_count += other_count;
      for (OriginationSchedule& schedule : schedules) {
        schedule.record_network_count(network_count, now);
        schedule.record_advertisement(flooded, now);
      }
      Advertisement next = flooded;
      OriginationSchedule& writer = schedules.at(change(next));
      if (writer.get_origination_time(&flooded, next) <= now) {
        writer.record_origination(now);
        flooded = next;
        ++flooded.stamp.sequence;
        ++count;
      }
    }
    return count;
  }

  RouterConfig config;
  std::vector<OriginationSchedule> schedules{10, OriginationSchedule(config)};
  Advertisement flooded;
  uint64_t network_count = 0;
  TimePoint now{100s};
};

TEST_F(OriginationBudgetTest, NodesThatTakeTurnsAsAdvertiserShareOneBudget) {
  const int count = count_originations(0, [&](Advertisement& next) {
    const size_t writer = (next.stamp.sequence + 1) % schedules.size();
    next.stamp.boot_id = BootId{writer};
    return writer;
  });
  EXPECT_THAT(count, testing::AllOf(testing::Ge(40), testing::Le(45)));
}

TEST_F(OriginationBudgetTest, LoadsAreAdvertisedLessOftenWhileAllSitesFlood) {
  const auto change_capacity = [](Advertisement& next) {
    next.links.at(SiteId{1}).capacity_bps *= 1.02;
    return 0;
  };
  count_originations(1, change_capacity);
  EXPECT_GE(count_originations(1, change_capacity), 36);
  EXPECT_LE(count_originations(3, change_capacity), 12);
}

TEST(DigestAnswerTest, RepeatedDigestsGetOnlyTheTwoSitesUntilTheBudgetRefills) {
  struct CountingSender final : MessageSender {
    void send_message(NodeId, Service, Bytes payload, const SendOptions&, TimePoint) override {
      count += parse_message<proto::link_state::Update>(payload)->advertisements_size();
    }
    int count = 0;
  } sender;
  const RouterConfig config;
  LinkStateDatabase database(config, {SiteId{0}, 0}, sender, never);
  const TimePoint now{100s};
  for (int site = 0; site < 90; ++site) {
    database.originate_advertisement(
        {.site = static_cast<SiteId>(site), .stamp = {.boot_id = BootId{7}}}, now);
  }
  proto::link_state::Update digest;
  digest.set_version(1);
  digest.mutable_digest();
  const auto count_answered = [&](TimePoint time) {
    database.handle_message({SiteId{1}, 0}, serialize_message(digest), time);
    return std::exchange(sender.count, 0);
  };
  for (int index = 0; index < 6; ++index) {
    EXPECT_EQ(count_answered(now), 90);
  }
  EXPECT_EQ(count_answered(now), 2);
  EXPECT_EQ(count_answered(now + 1s), 90);
}

}  // namespace
}  // namespace zephyr
