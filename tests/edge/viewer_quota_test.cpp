#include "edge/viewer_quota.h"

#include <random>

#include "base/session_tag.h"
#include "edge/virtual_worker.h"

namespace zephyr {
namespace {

class Client final : public WriteTarget, public ViewerEncoder {
 public:
  Client(WriteScheduler& scheduler, uint64_t address) : WriteTarget(scheduler), key_{address} {}

  void flush_output(TimePoint /*now*/) override {}
  void write_frame(const StreamFrame& /*frame*/, OutputBatch& /*output*/) override {}
  void write_gap(const Gap& /*gap*/, OutputBatch& /*output*/) override {}
  ClientKey get_client_key() override { return key_; }
  [[nodiscard]] double get_viewer_cost() const override { return cost; }

  double cost = viewer_cost::tcp;
  std::map<int, std::unique_ptr<Subscription>> subscriptions;

 private:
  ClientKey key_;
};

class ViewerQuotaTest : public testing::Test {
 protected:
  Client& add_client(uint64_t address) { return clients_.emplace_back(worker_.scheduler, address); }

  /// Admits as `Worker::open_subscription` does below the limit of viewers.
  bool try_subscribe(Client& client, const std::string& text) {
    const StreamName name = *StreamName::parse(text);
    if (worker_.table.find_stream(name) == nullptr && !quota_.reserve_waiting_stream(client)) {
      return false;
    }
    const int id = ++last_id_;
    client.subscriptions[id] = quota_.create_subscription(
        worker_.table.open_stream(name), client, client, {},
        [&client, id](const std::string& /*reason*/) { client.subscriptions.erase(id); },
        worker_.now);
    worker_.table.report_changes();
    return true;
  }

  void subscribe_to_new_names(Client& client, int count) {
    for (int index = 0; index < count; ++index) {
      try_subscribe(client, fmt::format("name-{}", ++last_id_));
    }
  }

  VirtualWorker worker_;
  EdgeConfig config_{.max_waiting_stream_count = 100};
  std::atomic<size_t> waiting_count_ = 0;
  ViewerQuota quota_{config_, worker_.statistics, waiting_count_};
  std::deque<Client> clients_;
  int last_id_ = 0;
};

TEST_F(ViewerQuotaTest, SharesWaitingStreamsAmongAddressesAndThenConnections) {
  Client& first = add_client(1);
  Client& second = add_client(1);
  Client& other_address = add_client(2);
  for (Client* client : {&first, &second, &other_address}) {
    subscribe_to_new_names(*client, 500);
  }
  EXPECT_NEAR(first.subscriptions.size(), 25, 1);
  EXPECT_NEAR(second.subscriptions.size(), 25, 1);
  EXPECT_NEAR(other_address.subscriptions.size(), 50, 1);
  EXPECT_EQ(waiting_count_, 100);
}

TEST_F(ViewerQuotaTest, OverloadEvictsOnlyTheNewestViewersOnUdpAndEndsTheirAdmission) {
  ViewerLimit limit;
  for (size_t index = 0; index < 400; ++index) {
    Client& client = add_client(index);
    client.cost = index % 2 == 0 ? viewer_cost::native_udp : viewer_cost::tcp;
    client.reservation.emplace(limit.reserve_connection(client.cost));
    ASSERT_TRUE(try_subscribe(client, "show"));
  }
  quota_.evict_newest_udp_viewers("overload");
  EXPECT_EQ(worker_.statistics.evicted_viewers.get(), 20);
  for (int count = 0; count < 100; ++count) {
    quota_.evict_newest_udp_viewers("overload");
  }
  for (size_t index = 0; index < clients_.size(); ++index) {
    const bool is_kept = index % 2 == 1 || index / 2 < ViewerQuota::min_udp_viewer_count;
    EXPECT_EQ(clients_[index].subscriptions.size(), is_kept ? 1 : 0) << "client " << index;
    EXPECT_EQ(clients_[index].reservation.has_value(), is_kept) << "client " << index;
  }
}

TEST_F(ViewerQuotaTest, AdmitsViewerWhileAnotherWaitsForACollidingName) {
  const StreamName name = *StreamName::parse("e2cd405791ee6d82");
  const StreamName colliding_name = *StreamName::parse("ffd3356230bef6c1");
  ASSERT_EQ(name.get_id(), colliding_name.get_id());
  Client& waiting_client = add_client(1);
  ASSERT_TRUE(try_subscribe(waiting_client, colliding_name.get_text()));
  ASSERT_TRUE(try_subscribe(add_client(2), name.get_text()));
  const Epoch epoch{1, 2, 0, create_connection_id(name, 2, 0x1234'5678'9abc)};
  EXPECT_EQ(worker_.table.find_stream(name.get_id(), epoch)->get_name(), name);
  EXPECT_FALSE(has_tag_of_other_name(epoch, name.derive_rendition_name(1)));
  quota_.handle_stream_start(name);
  EXPECT_FALSE(quota_.has_waiting_player(name));
  EXPECT_TRUE(quota_.has_waiting_player(colliding_name));
  EXPECT_EQ(waiting_client.subscriptions.size(), 1);
}

TEST_F(ViewerQuotaTest, OpensNoRenditionOfACollidingName) {
  const StreamName name = *StreamName::parse("e2cd405791ee6d82");
  Client& client = add_client(1);
  const auto subscribe_to_rendition = [&](const StreamName& requested_name) {
    auto subscription =
        quota_.create_subscription(worker_.table.open_stream(requested_name), client, client,
                                   {.resume_rendition = 1}, nullptr, worker_.now);
    worker_.table.report_changes();
    return subscription;
  };
  const auto first = subscribe_to_rendition(name);
  ASSERT_EQ(first->get_stream().get_name(), name.derive_rendition_name(1));
  EXPECT_EQ(&subscribe_to_rendition(name)->get_stream(), &first->get_stream());
  const auto second = subscribe_to_rendition(*StreamName::parse("ffd3356230bef6c1"));
  EXPECT_NE(&second->get_stream(), &first->get_stream());
}

TEST_F(ViewerQuotaTest, KeepsAudienceAndOtherAddressesDuringFloodOfConnections) {
  for (int index = 0; index < 1000; ++index) {
    ASSERT_TRUE(try_subscribe(add_client(1), "celebrity"));
  }
  subscribe_to_new_names(add_client(2), 1);
  for (int index = 0; index < 1000; ++index) {
    subscribe_to_new_names(add_client(1), 1);
  }
  for (size_t index = 0; index <= 1000; ++index) {
    EXPECT_EQ(clients_[index].subscriptions.size(), 1) << index;
  }
  EXPECT_EQ(clients_.back().subscriptions.size(), 1);
  EXPECT_EQ(waiting_count_, 100);
}

TEST_F(ViewerQuotaTest, FullEdgeEvictsBulkSubscriptionsButNoAudience) {
  for (int index = 0; index < 50; ++index) {
    try_subscribe(add_client(1), "celebrity");
  }
  Client& bulk = add_client(1);
  for (int index = 0; index < 6; ++index) {
    try_subscribe(bulk, "celebrity");
  }
  EXPECT_FALSE(quota_.try_reserve_viewer(bulk));
  EXPECT_TRUE(quota_.try_reserve_viewer(add_client(1)));
  EXPECT_TRUE(quota_.try_reserve_viewer(add_client(2)));
  EXPECT_FALSE(quota_.try_reserve_viewer(add_client(3)));
  EXPECT_EQ(bulk.subscriptions.size(), ViewerQuota::max_player_subscription_count);
}

TEST_F(ViewerQuotaTest, StartedStreamIsNoLongerCharged) {
  try_subscribe(add_client(1), "show");
  EXPECT_EQ(waiting_count_, 1);
  quota_.handle_stream_start(*StreamName::parse("show"));
  EXPECT_EQ(waiting_count_, 0);
}

TEST_F(ViewerQuotaTest, RandomOperationsLeaveNoState) {
  std::mt19937 random(1);
  for (uint64_t index = 0; index < 40; ++index) {
    add_client(index % 3);
  }
  for (int step = 0; step < 20'000; ++step) {
    Client& client = clients_[random() % (1 + random() % clients_.size())];
    const std::string name = fmt::format("name-{}", random() % (1 + random() % 400));
    if (const uint32_t choice = random() % 20; choice < 15) {
      try_subscribe(client, name);
    } else if (choice < 17 && !client.subscriptions.empty()) {
      client.subscriptions.erase(client.subscriptions.begin());
    } else if (choice < 19) {
      quota_.try_reserve_viewer(client);
    } else {
      quota_.handle_stream_start(*StreamName::parse(name));
    }
  }
  EXPECT_GT(worker_.statistics.evicted_viewers.get(), 1000);
  clients_.clear();
  EXPECT_EQ(waiting_count_, 0);
  EXPECT_EQ(worker_.statistics.waiting_streams.get(), 0);
  EXPECT_FALSE(quota_.has_evictable_viewer());
}

TEST(ClientKeyTest, GroupsIpv6PrefixAndMappedIpv4) {
  const auto compute_key = [](std::string_view text) {
    return compute_client_key(*SocketAddress::resolve(text));
  };
  EXPECT_EQ(compute_key("[2001:db8::1]:1"), compute_key("[2001:db8::2:2]:2"));
  EXPECT_NE(compute_key("[2001:db8::1]:1"), compute_key("[2001:db8:0:1::1]:1"));
  EXPECT_EQ(compute_key("[::ffff:192.0.2.1]:1"), compute_key("192.0.2.1:2"));
  EXPECT_NE(compute_key("[::ffff:192.0.2.1]:1"), compute_key("[::ffff:192.0.2.2]:1"));
}

}  // namespace
}  // namespace zephyr
