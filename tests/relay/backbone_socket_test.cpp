#include "relay/backbone_socket.h"

#include <gtest/gtest.h>

#include <thread>

#include "relay/shard_sockets.h"

namespace zephyr {
namespace {

class BackboneSocketTest : public testing::Test {
 protected:
  static constexpr size_t datagram_count = 100;
  /// Half of the datagrams are small.
  static constexpr size_t size_step = 12;

  /// The socket sends to itself. Rising sizes keep the datagrams from forming a train.
  BackboneSocketTest() {
    socket.set_peer_addresses({{NodeId{}, SocketAddress::from_socket(socket.get_descriptor())}});
    // The kernel enables receive timestamps asynchronously.
    std::this_thread::sleep_for(200ms);
    send_datagrams();
  }

  void send_datagrams() {
    for (size_t size = 1; size <= datagram_count; ++size) {
      std::ranges::fill(socket.allocate_datagram({}, size * size_step), 0);
    }
    socket.flush_datagrams();
  }

  BackboneSocket::ReceiveResult receive_slowly() {
    return socket.receive_datagrams(
        [this](ByteSpan /*datagram*/, TimePoint arrival_time, TimePoint now) {
          ++received_count;
          last_age = now - arrival_time;
          std::this_thread::sleep_for(4ms);
        },
        3ms, monitor, clock);
  }

  Clock clock;
  LoopMonitor monitor{clock.get_time()};
  BackboneSocket socket{
      std::move(bind_shard_sockets(*SocketAddress::resolve("127.0.0.1:0"), 1)[0])};
  size_t received_count = 0;
  Duration last_age{};
};

TEST_F(BackboneSocketTest, InterruptsLongReceivePhaseAndReportsBacklog) {
  std::this_thread::sleep_for(20ms);
  BackboneSocket::ReceiveResult result = receive_slowly();
  // If the test was descheduled, the backlog counts as that of a pause.
  for (size_t attempt_count = 1; last_age > 350ms; ++attempt_count) {
    ASSERT_LT(attempt_count, 10) << "the test was descheduled in every attempt";
    while (received_count < datagram_count) {
      receive_slowly();
    }
    received_count = 0;
    send_datagrams();
    std::this_thread::sleep_for(20ms);
    result = receive_slowly();
  }
  EXPECT_LT(received_count, datagram_count);
  EXPECT_EQ(result.backlog_age, last_age);
}

TEST_F(BackboneSocketTest, ReadsWholeBacklogOfPause) {
  std::this_thread::sleep_for(600ms);
  EXPECT_EQ(receive_slowly().backlog_age, 0ms);
  EXPECT_EQ(received_count, datagram_count);
}

TEST_F(BackboneSocketTest, DiscardsOldLargeDatagramsUnderSustainedOverload) {
  while (!monitor.has_standing_queue()) {
    monitor.record_backlog(100ms);
    monitor.take_sample({}, clock.get_time());
  }
  std::this_thread::sleep_for(600ms);
  receive_slowly();
  EXPECT_EQ(received_count, datagram_count / 2);
  monitor.take_sample({}, clock.get_time());
  EXPECT_EQ(monitor.get_load().drop_ratio, 1);
}

}  // namespace
}  // namespace zephyr
