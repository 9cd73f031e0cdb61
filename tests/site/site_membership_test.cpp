#include "site/site_membership.h"

#include <gtest/gtest.h>

namespace zephyr {
namespace {

class RecordingSender final : public MessageSender {
 public:
  void send_message(NodeId destination, Service /*service*/, Bytes payload,
                    const SendOptions& /*options*/, TimePoint /*now*/) override {
    payloads[destination.index].push_back(std::move(payload));
  }

  std::map<NodeIndex, std::vector<Bytes>> payloads;
};

class SiteMembershipTest : public testing::Test {
 protected:
  TimePoint now;
  RecordingSender first_sender;
  RecordingSender second_sender;
  SiteMembership first{{SiteId{0}, 0}, first_sender};
  SiteMembership second{{SiteId{0}, 1}, second_sender};
};

TEST_F(SiteMembershipTest, NodeIsLiveWithAChannelAndAReport) {
  first.handle_channel_state(1, true, now);
  first.publish_report({.status = {.boot_id = BootId{7}}}, 0, now);
  second.publish_report({.status = {.boot_id = BootId{8}}}, 1, now);
  EXPECT_FALSE(second.handle_message(0, first_sender.payloads[1].back(), now));
  EXPECT_EQ(second.select_advertiser(BootId{7}), 1);
  EXPECT_TRUE(second.handle_channel_state(0, true, now));
  EXPECT_EQ(second.select_advertiser(std::nullopt), 0);
  EXPECT_EQ(second.select_advertiser(BootId{8}), 1);
  EXPECT_TRUE(second.handle_channel_state(0, false, now));
  EXPECT_EQ(second.get_reports().size(), 1);
}

TEST_F(SiteMembershipTest, IgnoresReorderedAndMalformedReports) {
  first.handle_channel_state(1, true, now);
  second.handle_channel_state(0, true, now);
  first.publish_report({}, 0, now);
  first.publish_report({.status = {.is_store_writable = true}}, 0, now);
  EXPECT_TRUE(second.handle_message(0, first_sender.payloads[1].at(1), now));
  EXPECT_FALSE(second.handle_message(0, first_sender.payloads[1].at(0), now));
  EXPECT_FALSE(second.handle_message(0, Bytes(3, 0xff), now));
  EXPECT_TRUE(second.get_reports().at(0).status.is_store_writable);
  EXPECT_EQ(second.get_invalid_message_count(), 1);
}

TEST_F(SiteMembershipTest, SendsChangedMeasurementsOnlyToTheAdvertiser) {
  for (const NodeIndex node : {1, 2, 3}) {
    first.handle_channel_state(node, true, now);
  }
  first.publish_report({.links = {{SiteId{1}, {.load_bps = 100e6}}}}, 2, now);
  first.publish_report({.links = {{SiteId{1}, {.load_bps = 100.1e6}}}}, 2, now + 50ms);
  EXPECT_EQ(first_sender.payloads[2].size(), 1);
  first.publish_report({.links = {{SiteId{1}, {.load_bps = 102e6}}}}, 2, now + 100ms);
  EXPECT_EQ(first_sender.payloads[2].size(), 2);
  EXPECT_EQ(first_sender.payloads[3].size(), 1);
}

}  // namespace
}  // namespace zephyr
