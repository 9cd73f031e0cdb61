// Retransmission and deduplication between two endpoints, 5 ms apart.

#include "storage/rpc_endpoint.h"

#include <gmock/gmock.h>

#include "storage/storage_cluster.h"

namespace zephyr::storage {
namespace {

class RpcEndpointTest : public testing::Test {
 protected:
  struct Peer final : MessageSender {
    Peer(RpcEndpointTest& owner, size_t site, RpcEndpoint::RequestHandler handler)
        : test(owner),
          view(test.cluster.get_node(site)),
          peers(view, test.now),
          endpoint(BootId{site + 1}, view, peers, *this, test.timers, std::move(handler)) {}

    void send_message(NodeId, Service, Bytes payload, const SendOptions&, TimePoint time) override {
      ++sent_count;
      if (!test.is_path_down) {
        Peer& receiver = this == &test.client ? test.server : test.client;
        test.timers.schedule_timer(time + 5ms, [this, &receiver, payload](TimePoint arrival_time) {
          receiver.endpoint.handle_message(view.get_local_node(), payload, arrival_time);
        });
      }
    }

    RpcEndpointTest& test;
    const NetworkView& view;
    PeerTracker peers;
    RpcEndpoint endpoint;
    size_t sent_count = 0;
  };

  void start_calls(size_t count, size_t site = 1) {
    pb::Request request;
    request.mutable_erase_recordings();
    for (size_t index = 0; index < count; ++index) {
      client.endpoint.start_call(
          StorageCluster::get_node_id(site), request, {}, {.timeout = 10s},
          [this](const Reply& reply, TimePoint) { success_count += reply.is_ok() ? 1 : 0; }, now);
    }
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      timers.advance_time(now += 1ms);
    }
  }

  void handle_request(const Caller& caller, const pb::Request&, const SharedBytes&, TimePoint) {
    ++handled_count;
    if (mode == Mode::answer) {
      server.endpoint.send_status(caller, pb::STATUS_OK, now);
    } else if (mode == Mode::keep) {
      callers.push_back(caller);
    }
  }

  void answer_oldest_request() {
    server.endpoint.send_status(callers.front(), pb::STATUS_OK, now);
    callers.pop_front();
  }

  enum class Mode : uint8_t { answer, keep, drop };

  StorageCluster cluster{{}, 2, 1};
  TimePoint now = cluster.now;
  TimerQueue timers;
  Peer client{*this, 0, std::bind_front(&RpcEndpointTest::handle_request, this)};
  Peer server{*this, 1, std::bind_front(&RpcEndpointTest::handle_request, this)};
  Mode mode = Mode::answer;
  bool is_path_down = false;
  std::deque<Caller> callers;
  size_t handled_count = 0;
  size_t success_count = 0;
};

TEST_F(RpcEndpointTest, HandlerGetsNoRepetitionOfARequestInProgress) {
  mode = Mode::keep;
  start_calls(1, 0);
  start_calls(1, 1);
  run_for(9s);
  EXPECT_EQ(handled_count, 2);
}

TEST_F(RpcEndpointTest, HandlerGetsTheRepetitionOfADroppedRequest) {
  mode = Mode::drop;
  start_calls(1);
  run_for(3s);
  mode = Mode::answer;
  run_for(300ms);
  EXPECT_EQ(success_count, 1);
}

TEST_F(RpcEndpointTest, StalledNodeGetsFewRepetitions) {
  mode = Mode::keep;
  start_calls(1000);
  run_for(9s);
  EXPECT_LT(client.sent_count, 1050);
}

TEST_F(RpcEndpointTest, SlowNodeGetsFewRepetitions) {
  mode = Mode::keep;
  start_calls(1000);
  run_for(10ms);
  while (!callers.empty() && success_count < 1000) {
    answer_oldest_request();
    run_for(5ms);
  }
  EXPECT_EQ(success_count, 1000);
  EXPECT_LT(client.sent_count, 1050);
}

TEST_F(RpcEndpointTest, RepeatsAllLostRequestsWithinOneIntervalAndTwoRoundTrips) {
  for (const Duration outage : {10ms, 5000ms}) {
    success_count = 0;
    is_path_down = true;
    start_calls(1000);
    run_for(outage);
    is_path_down = false;
    run_for(290ms);
    EXPECT_EQ(success_count, 1000) << outage.count();
  }
}

TEST_F(RpcEndpointTest, BacksOffWhileLaterRequestsOvertakeEarlierOnes) {
  mode = Mode::keep;
  start_calls(1000);
  run_for(10ms);
  for (int index = 0; index < 90; ++index) {
    start_calls(1);
    run_for(10ms);
    server.endpoint.send_status(callers.back(), pb::STATUS_OK, now);
    run_for(90ms);
  }
  EXPECT_LT(client.sent_count, 9000);
}

}  // namespace
}  // namespace zephyr::storage
