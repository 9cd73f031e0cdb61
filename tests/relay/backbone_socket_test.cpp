#include "relay/backbone_socket.h"

#include <gtest/gtest.h>

#include <thread>

namespace zephyr {
namespace {

class BackboneSocketTest : public testing::Test {
 protected:
  static constexpr size_t datagram_count = 100;

  /// The socket sends to itself. Rising sizes keep the datagrams from forming a train.
  BackboneSocketTest() {
    socket.set_peer_addresses({{NodeId{}, SocketAddress::from_socket(socket.get_descriptor())}});
    // The kernel enables receive timestamps asynchronously.
    std::this_thread::sleep_for(200ms);
    for (size_t size = 1; size <= datagram_count; ++size) {
      std::ranges::fill(socket.allocate_datagram({}, size), 0);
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
        3ms, clock);
  }

  Clock clock;
  BackboneSocket socket{bind_udp_socket(*SocketAddress::resolve("127.0.0.1:0"))};
  size_t received_count = 0;
  Duration last_age{};
};

TEST_F(BackboneSocketTest, InterruptsLongReceivePhaseAndReportsBacklog) {
  std::this_thread::sleep_for(20ms);
  const BackboneSocket::ReceiveResult result = receive_slowly();
  if (last_age > 350ms) {
    GTEST_SKIP() << "the test was descheduled, so the backlog counts as that of a pause";
  }
  EXPECT_LT(received_count, datagram_count);
  EXPECT_EQ(result.backlog_age, last_age);
}

TEST_F(BackboneSocketTest, ReadsWholeBacklogOfPause) {
  std::this_thread::sleep_for(600ms);
  EXPECT_EQ(receive_slowly().backlog_age, 0ms);
  EXPECT_EQ(received_count, datagram_count);
}

TEST_F(BackboneSocketTest, DiscardsOldDatagramsUnderSustainedOverload) {
  for (Duration backlog_age = 1ms; backlog_age > 0ms;) {
    const Duration previous_age = last_age;
    backlog_age = receive_slowly().backlog_age;
    if (last_age - previous_age > 100ms) {
      GTEST_SKIP() << "the test was descheduled, so the backlog counts as that of a pause";
    }
  }
  EXPECT_LT(received_count, datagram_count);
}

}  // namespace
}  // namespace zephyr
