#include "protocols/webrtc/webrtc_endpoint.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "edge/edge_server.h"

namespace zephyr {
namespace {

// An inline worker runs its next handler only after the control thread's sleep, or a pause.
TEST(WebrtcEndpointTest, SendsItsDatagramsWithTheWritesOfTheIteration) {
  const Clock clock;
  EdgeServer server({.worker_count = 1}, clock, [] {});
  const SocketAddress address = SocketAddress::resolve("127.0.0.1:0").value();
  const UdpSocket socket(address);
  const UdpSocket receiver(address);
  WebrtcContext context{.candidates = {socket.get_local_address(), {}}};
  WebrtcEndpoint endpoint(server.get_worker(0), context, socket);

  std::ranges::fill(endpoint.allocate_datagram({receiver.get_local_address(), {}}, 100), 0);
  server.get_worker(0).get_write_scheduler().flush_send_batches();

  pollfd request{.fd = receiver.get_descriptor(), .events = POLLIN};
  EXPECT_EQ(poll(&request, 1, /*timeout=*/5000), 1);
}

}  // namespace
}  // namespace zephyr
