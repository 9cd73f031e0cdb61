#include "net/udp_socket.h"

#include <gmock/gmock.h>
#include <poll.h>

namespace zephyr {
namespace {

SocketAddress get_loopback_address() {
  return get_value_or_throw(SocketAddress::resolve("127.0.0.1:0"));
}

std::vector<Bytes> receive_datagrams(UdpSocket& socket, size_t expected_count) {
  std::vector<Bytes> datagrams;
  pollfd descriptor{socket.get_descriptor(), POLLIN, 0};
  while (datagrams.size() < expected_count && poll(&descriptor, 1, 5000) == 1) {
    socket.receive_trains([&](const DatagramTrain& train) {
      EXPECT_GT(train.kernel_timestamp.tv_sec, 0);
      train.for_each_datagram([&](ByteSpan datagram) { datagrams.push_back(to_bytes(datagram)); });
    });
  }
  return datagrams;
}

TEST(UdpSocketTest, PreservesBoundariesAndDestinationsAcrossTrains) {
  UdpSocket sender(get_loopback_address());
  std::array receivers{UdpSocket(get_loopback_address()), UdpSocket(get_loopback_address())};
  std::array<std::vector<Bytes>, 2> expected;
  for (size_t index = 0; index < 140; ++index) {
    const size_t receiver_index = index > 100 ? index % 2 : 0;
    const Bytes datagram(index > 70 && index % 7 < 2 ? index : 1400, static_cast<uint8_t>(index));
    sender.queue_datagram(receivers[receiver_index].get_local_address(), datagram);
    expected[receiver_index].push_back(datagram);
  }
  sender.flush_datagrams();
  EXPECT_EQ(sender.get_counters().sent_datagrams, 140);
  EXPECT_EQ(receive_datagrams(receivers[0], expected[0].size()), expected[0]);
  EXPECT_EQ(receive_datagrams(receivers[1], expected[1].size()), expected[1]);
}

TEST(UdpSocketTest, DeferredBindingTakesPortWithFirstDatagram) {
  const SocketAddress address = get_value_or_throw(SocketAddress::resolve("127.0.0.2:0"));
  UdpSocket sender(bind_udp_socket(address, PortBinding::deferred));
  UdpSocket receiver(get_loopback_address());
  EXPECT_EQ(sender.get_local_address(), address);
  sender.queue_datagram(receiver.get_local_address(), Bytes(10, 1));
  sender.flush_datagrams();
  EXPECT_THAT(receive_datagrams(receiver, 1), testing::SizeIs(1));
  EXPECT_NE(sender.get_local_address(), address);
  EXPECT_EQ(sender.get_local_address().with_port(0), address);
}

TEST(UdpSocketTest, ReceivesShortTrainsAfterLongOnes) {
  UdpSocket sender(get_loopback_address());
  UdpSocket receiver(get_loopback_address());
  const Bytes long_datagram(60'000, 1);
  for (size_t index = 0; index < 20; ++index) {
    sender.queue_datagram(receiver.get_local_address(), long_datagram);
    sender.flush_datagrams();
    ASSERT_THAT(receive_datagrams(receiver, 1), testing::ElementsAre(long_datagram));
  }
  // Each datagram is longer than the previous one, so each is a train.
  for (size_t size = 1; size <= 5; ++size) {
    sender.queue_datagram(receiver.get_local_address(), Bytes(size, 2));
  }
  sender.flush_datagrams();
  EXPECT_THAT(receive_datagrams(receiver, 5), testing::SizeIs(5));
}

TEST(UdpSocketTest, CountsRefusedDatagramAndSendsTheRest) {
  UdpSocket sender(get_loopback_address());
  UdpSocket receiver(get_loopback_address());
  const Bytes datagram(10, 1);
  sender.queue_datagram(get_loopback_address(), datagram);  // Port 0 is not a valid destination.
  sender.queue_datagram(receiver.get_local_address(), datagram);
  sender.flush_datagrams();
  EXPECT_EQ(sender.get_counters().unsent_datagrams, 1);
  EXPECT_THAT(receive_datagrams(receiver, 1), testing::ElementsAre(datagram));
}

TEST(UdpSocketTest, SendsDatagramsSeparatelyWhenKernelRefusesSegmentation) {
  UdpSocket sender(get_loopback_address());
  UdpSocket receiver(get_loopback_address());
  const int enabled = 1;  // The kernel does not segment for a socket without checksums.
  ASSERT_EQ(setsockopt(sender.get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &enabled, sizeof(int)), 0);
  const std::vector<Bytes> expected{Bytes(1400, 1), Bytes(1400, 2), Bytes(90, 3), Bytes(500, 4)};
  for (const Bytes& datagram : expected) {
    sender.queue_datagram(receiver.get_local_address(), datagram);
  }
  sender.flush_datagrams();
  EXPECT_EQ(sender.get_counters().sent_datagrams, expected.size());
  EXPECT_EQ(receive_datagrams(receiver, expected.size()), expected);
}

TEST(UdpSocketTest, RepliesFromAddressOfRequest) {
  UdpSocket server(get_value_or_throw(SocketAddress::resolve("0.0.0.0:0")));
  UdpSocket client(get_loopback_address());
  const auto receive_train = [](UdpSocket& socket) {
    pollfd descriptor{socket.get_descriptor(), POLLIN, 0};
    poll(&descriptor, 1, 5000);
    DatagramTrain result;
    socket.receive_trains([&](const DatagramTrain& train) { result = train; });
    return result;
  };
  const SocketAddress secondary_address = get_value_or_throw(
      SocketAddress::resolve(fmt::format("127.0.0.2:{}", server.get_local_address().get_port())));
  client.queue_datagram(secondary_address, Bytes(10, 1));
  client.flush_datagrams();
  const DatagramTrain request = receive_train(server);
  for (int count = 0; count < 2; ++count) {
    std::ranges::fill(server.allocate_datagram(request.source, 10, request.local_address), 2);
  }
  server.flush_datagrams();
  EXPECT_EQ(receive_train(client).source, secondary_address);
}

TEST(UdpSocketTest, NamesAddressThatIsInUse) {
  const UdpSocket socket(get_loopback_address());
  const SocketAddress address = socket.get_local_address();
  EXPECT_THAT([&] { UdpSocket{address}; },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(address.to_string())));
}

}  // namespace
}  // namespace zephyr
