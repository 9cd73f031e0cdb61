#include "testbed/port_reservation.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>

#include "base/digest.h"

namespace zephyr {
namespace {

constexpr uint16_t first_reservable_port = 10'000;
/// The default start of net.ipv4.ip_local_port_range.
constexpr uint16_t first_ephemeral_port = 32'768;

template <typename Protocol>
bool is_port_free(boost::asio::io_context& context, uint16_t port) {
  typename Protocol::socket socket(context, Protocol::v4());
  boost::system::error_code error;
  return !socket.bind({boost::asio::ip::address_v4::loopback(), port}, error);
}

}  // namespace

ClusterLayout PortReservation::reserve_layout(const Scenario& scenario) {
  constexpr size_t block_count = (first_ephemeral_port - first_reservable_port) / ports_per_node;
  const std::vector<NodeId> nodes = scenario.list_nodes();
  ClusterLayout layout{.local_nodes = {nodes.begin(), nodes.end()}};
  const size_t first_block = generate_random_uint64() % block_count;
  for (size_t offset = 0; offset < block_count && layout.nodes.size() < nodes.size(); ++offset) {
    const uint16_t port =
        first_reservable_port + (first_block + offset) % block_count * ports_per_node;
    if (try_reserve_block(port)) {
      layout.nodes.emplace(nodes[layout.nodes.size()], NodeAddress{"127.0.0.1", port});
    }
  }
  if (layout.nodes.size() < nodes.size()) {
    throw_error("ports {} to {} have room for {} nodes; the scenario has {}", first_reservable_port,
                first_ephemeral_port - 1, layout.nodes.size(), nodes.size());
  }
  return layout;
}

bool PortReservation::try_reserve_block(uint16_t first_port) {
  using boost::asio::local::datagram_protocol;
  datagram_protocol::socket lock(context_, datagram_protocol());
  boost::system::error_code error;
  if (lock.bind(fmt::format("{}zephyr-ports-{}", '\0', first_port), error)) {
    return false;
  }
  for (uint16_t port = first_port; port < first_port + ports_per_node; ++port) {
    if (!is_port_free<boost::asio::ip::tcp>(context_, port) ||
        !is_port_free<boost::asio::ip::udp>(context_, port)) {
      return false;
    }
  }
  locks_.push_back(std::move(lock));
  return true;
}

}  // namespace zephyr
