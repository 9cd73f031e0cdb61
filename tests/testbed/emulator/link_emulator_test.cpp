#include "testbed/emulator/link_emulator.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

#include "base/clock.h"
#include "net/udp_socket.h"

namespace zephyr {
namespace {

class LinkEmulatorTest : public testing::Test {
 protected:
  static constexpr LinkConditions conditions{.delay_ms = 30};
  static constexpr Duration timeout = 30s;

  LinkEmulatorTest() { emulator.start_forwarding(); }

  void send_text(std::string_view text) {
    socket.queue_datagram(route_address, to_byte_span(text));
    socket.flush_datagrams();
  }

  /// Returns fewer than `count` datagrams only after `timeout`.
  std::vector<std::string> receive_texts(size_t count) {
    std::vector<std::string> texts;
    pollfd request{.fd = socket.get_descriptor(), .events = POLLIN};
    while (texts.size() < count && poll(&request, 1, timeout / 1ms) == 1) {
      socket.receive_trains([&](const DatagramTrain& train) {
        train.for_each_datagram([&](ByteSpan bytes) { texts.emplace_back(to_string_view(bytes)); });
      });
    }
    return texts;
  }

  Clock clock;
  UdpSocket socket{*SocketAddress::resolve("127.0.0.1:0")};
  LinkEmulator emulator{{conditions}, 1, 1};
  SocketAddress route_address = emulator.add_route(0, socket.get_local_address());
};

TEST_F(LinkEmulatorTest, DelaysDatagramsAndKeepsBoundariesAndOrder) {
  const std::vector<std::string> texts{"first", "other", "a longer one", "x"};
  const TimePoint send_time = clock.get_time();
  for (const std::string& text : texts) {
    send_text(text);
  }
  EXPECT_EQ(receive_texts(texts.size()), texts);
  EXPECT_GE(clock.get_time() - send_time, 29ms);
}

TEST_F(LinkEmulatorTest, DropsWhileFailed) {
  emulator.set_direction(0, conditions, true);
  send_text("dropped");
  const TimePoint deadline = clock.get_time() + timeout;
  while (emulator.get_statistics().directions[0].failure_drop_count == 0) {
    ASSERT_LT(clock.get_time(), deadline);
    std::this_thread::yield();
  }
  emulator.set_direction(0, conditions, false);
  send_text("forwarded");
  EXPECT_EQ(receive_texts(1), std::vector<std::string>{"forwarded"});
}

TEST_F(LinkEmulatorTest, BacklogOnSeveralRoutesCausesNoQueueDrop) {
  LinkEmulator late_emulator({conditions}, 1, 1);
  const std::array addresses{late_emulator.add_route(0, socket.get_local_address()),
                             late_emulator.add_route(0, socket.get_local_address())};
  for (int round = 0; round < 3; ++round) {
    for (const SocketAddress& address : addresses) {
      socket.queue_datagram(address, to_byte_span("backlog"));
    }
    socket.flush_datagrams();
    std::this_thread::sleep_for(2 * LinkModel::max_queue_delay);
  }
  late_emulator.start_forwarding();
  EXPECT_EQ(receive_texts(6).size(), 6);
  EXPECT_EQ(late_emulator.get_statistics().directions[0].queue_drop_count, 0);
}

}  // namespace
}  // namespace zephyr
